# Bug 343: `watch` never reached a healthy third gateway while two paths were slow

- **Found by** a model that tested the gateways and clients.
- **Symptom.** With 60 kbit/s from gateways 0 and 1, `watch` had no picture for up to 57 s.
- **Cause.** Two slow connections counted as enough, so the third was closed before it could be an alternative. A delay was also forgotten at once, and hidden after a failover.
- **Fix.** Up to two paths that were slow do not count. A delay is remembered for 4 s, and a path that replaces a bad one must deliver live video or a notice within 2 s.
- **Test.** `SlowPaths.ViewerReachesAThirdGatewayWhileTwoPathsAreSlow`, which failed without the fix, and `RenumberedGateways.LeavesADelayedPathOnceTheAlternativeHasBeenHealthyForLongEnough`.
- **Cost.** On a line that is slow as a whole, a client keeps up to two more connections, and tries their gateways.
- **The console** had it too. "reaches a third gateway while two paths are bad" in `web/tests/unit/failover.test.ts` failed without its fix.
