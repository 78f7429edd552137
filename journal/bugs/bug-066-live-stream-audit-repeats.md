# Bug 66: `live.ts` wrote an audit line for every request

Found by a model that tested the clients.

**Symptom.** 20 requests in a second gave 20 `watch` lines, and a request refused with 400 gave one too.

**Cause.** The router logged the request, before the handler had checked it, and not as repeated viewing.

**Fix.** The handler logs it as repeated viewing, just before the response. An edit of groups, which had no entry, has one.

**Test.** `AuditTest.RepeatedLiveStreamsShareAnEntryAndRefusedOnesHaveNone`.
