# Bug 101: Log out missed the other gateway's window

**Found** by a model that used the console in Chromium. A window of the other gateway stayed live, also after a reload. The
next user inherited Low bandwidth and the history, and could lose a session to the previous user's logout.

**Cause.** The logout was recorded in `localStorage`, which belongs to one origin. The session cookie belongs to a host, and
another host shares neither. Only the wall and the camera view marked their history entries with the user.

**Fix.** The record of a logout is a cookie, so it has the session cookie's scope, and works offline. For gateways on other
hosts, Log out opens a small window that visits each and logs out there; it obeys only a page of a listed gateway. Every
history entry has its user, and settings are per user.

**Rejected.** Browsers partition a cross-site iframe's storage. Revoking all of a user's sessions would end those on other
computers, and does nothing for an API token.

**Tests.** `web/tests/browser/session.test.ts` (password and token, one host and two), and `navigation.test.ts`.

**Limit.** A host that is unreachable at the logout serves no page, so the browser's login there remains. The login form names
that gateway, and offers to try again.

**Cost.** The stored Low bandwidth choice is reset once.
