# Bug 365: rerouting was slower if the radios slowed at the same time

- **Found by** a model that tested the fix of [bug 336](bug-336-heavy-rain-is-taken-for-dead-neighbors.md), which caused it. It was never released.
- **Symptom.** In `simulate`, ten relays died while all radios fell from 60 to 0.72 Mbit/s. 14 of 100 seeds froze for over 5 s; 4 of 200 had before.
- **Cause.** A relay limited its other links only after two silences of 250 ms, by when it had filled its radio.
- **Fix.** Silences count from 60 ms. 5 of 150 seeds then froze for over 5 s, which remains a case of bug 35.
- **Tried.** Thresholds of 0, 30 and 100 ms gave 1 of 100, 5 of 150 and 11 of 150. Also limiting silent links, at 250 ms, gave 14 of 100.
- **Test.** `SlowedRadios.DoNotDelayReroutingAroundDeadRelays`, of whose twelve seeds one failed without the fix.
- **Cost.** Bug 336's small rain scenario is 0.92 to 0.97 viewable, against 0.97 to 0.99 at 250 ms, and 0.54 before that fix.
  `gateway_storm` still meets its targets on seeds 21 and 7002, with 0.970 and 0.963 viewable, against 0.972 and 0.966.
