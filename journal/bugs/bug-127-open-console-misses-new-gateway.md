# Bug 127: an open console never learned of a new gateway

**Found** by a model that tested the operator's tools. After a gateway's replacement, the next crash left an open console with
"No gateway answers", although the new gateway was live.

**Cause.** The console read the list of gateways once. Its Content-Security-Policy allows only those listed at its load, and
the gateways refuse a page whose own origin has left the list.

**Fix.** `web/src/app/gateway_list.ts` polls the list, and reloads the page when it has a new entry. A page whose origin is
refused moves to the gateway in use, with its session and view. Both wait while a dialog, a download, steering or Locate is
in progress.

**Rejected.** A policy that allows every host would need no reload, but would give up that protection, and would not help a
page of the removed gateway.

**Tests.** Two in `web/tests/browser/session.test.ts`.

**Cost.** Each open console reloads once per added gateway. A session that moves is kept in the browser's storage.
