# Bug 332: one cut of the healthy path kept `watch` on a slow path for 2 minutes

- **Found by** a model that tested the gateways and clients.
- **Symptom.** After a cut of 2.2 s, `watch` got no frames for 60 s. It was never released.
- **Cause.** The fix of [bug 311](bug-311-avoided-gateway-overloads-other-path.md) took the cut's stall as proof that the last alternative was slow too.
- **Fix.** A delay during a silence of 1 s, or up to 3 s after it, does not count against the last alternative.
- **Test.** `BadPath.ViewerReturnsToTheFastPathAfterItsCut`, which failed without the fix. The script passed.
- **The console** had it too. "stays away from a bad path after one cut of the good one" in `web/tests/unit/failover.test.ts` failed without its fix.
