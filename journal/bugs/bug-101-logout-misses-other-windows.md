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

**An unreachable host** served no page, so the browser stayed logged in there. Now each login installs a service worker
that serves only the logout page, from a cache. That page ends the login in the browser, and hands the session's token to
the window that logs out. This revokes it at the gateways that run, whose shared records reach the other when it returns.
Four tests pause the gateway, with a password and a token, and its window open and closed; another computer's session of
the same user survives.

Matching sessions by user, address and User-Agent was rejected: it would log out a colleague behind the same NAT.

**Open.** A browser refuses the worker if it only has an exception for the gateway's certificate, which also prevents
failover. The login form then names that gateway, also after a reload, and offers to try again. The same holds if the
pop-up is blocked. Expected-failure test: "names an unreachable host without a service worker".

No fix remains for that case. With its gateway down and no worker, no code of the other host's origin can be started, and browsers
share nothing else between sites. A gateway sees the same requests from that host's session as from one on a colleague's computer.
Ending both would stop the colleague's video during an outage.

**Cost.** The stored Low bandwidth choice is reset once. A session's token is in `localStorage` until the logout; the
origin's scripts could already read it from `/api/v1/session`.

**A closed window at another port** kept its login: its token was in that origin's `localStorage`, and the other port's login had
replaced the cookie. The tokens of a host's sessions are now one cookie, and a logout revokes all of them. Those that no gateway has confirmed
are retried at the next page load. Scripts at the host's other ports can read that cookie; their servers already received the
HttpOnly one. An API token is long-lived, so only half of it is a cookie, and a logout at any port deletes that half.

**One login for all hosts** would not end the open case. Its test uses an API token, which no revocation ends, and two sites can link their
logins only through the same pop-up window.
