# Bug 390: resends came late on long routes with jitter

- **Symptom.** Campaign seeds 7300009 and 7300030 were only 85 to 89% live long after their faults. Both have radios of 5 Mbit/s with
  2 to 30 ms of jitter. Eight variants of the second are 0.985 viewable, against 0.996 before [the change of loss recovery](../loss-recovery.md).
- **Cause.** A resend waited for probes, however long the link's timeout was.
- **Fix.** Resending at the first timeout of over 45 ms gave 0.997, for 24% more airtime. Limited to radios without retries that are under 40% busy, it
  passed both seeds and 40 others. But `LinkJitter.DoesNotThrottleABusyRoute` fell to 0.75 on one seed, where only feedback can have changed.
  So the rule is limited to video. It has no test of its own.
