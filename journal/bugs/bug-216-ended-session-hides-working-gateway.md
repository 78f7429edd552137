# 216: an ended session made a working gateway look dead

**Found by** a model that tested the console in Chromium. The session expired while its gateway lost power, and the console
said "No gateway answers" for good, with no login form.

**Cause.** Only an HTTP 401 ended the session, and HTTP went only to the gateway of the last WebSocket. A script cannot tell a
refused WebSocket from an unreachable gateway.

**Fix.** While it is disconnected, the console asks every gateway for its session. If one refuses it and none accepts it, the
login form appears.

**Test.** "offers the login if its gateway is down and the other refuses the session" in `session.test.ts`.
