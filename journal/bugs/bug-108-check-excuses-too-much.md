# Bug 108: `check` passes runs that break a promise

- **Found by** a model that read the journal and the checker.
- **Symptom.** Blocks without their keyframe counted as a picture, a camera without a substream was allowed one GOP
  more, one double fault ended the judging of dates, and a run that saved nothing passed.
- **Cause.** Each exemption was wider than the fault that justified it.
- **Fix.** `slow_reroute` counts only shown blocks, and excuses no shed video. A date is exempt only while a wrong clock
  cannot be outvoted, and for 5 s after. The new `never_saved` rejects a run that saves nothing, and backfill that
  stalls with capacity to spare. A pause, a full disk or a failed sync of a camera no longer excuses lost footage,
  unless the node is killed while the footage is in memory. The campaign checks recovery without link retries too.
  `held_back` now allows for the 100 ms that a simulated gateway runs after its recorded power loss, which sparse seed
  143 showed to be a false finding.
- **Test.** `CheckerTest.BlocksWithoutTheirKeyframeAreNoPicture`, `ShedVideoExcusesNoGap`,
  `FindsFootageThatIsNeverSavedDespiteSpareCapacity`, `ACameraFaultExcusesOnlyTheFootageThatItCanLose`,
  `FindsARunThatSavesNothing` and `AWrongClockExcusesDatesOnlyWhileItCannotBeOutvoted`.
- **Cost.** The report has one more kind of violation.
- **Unchanged.** A saved block beyond half the quota need not be read back, and promise 4 is judged only without link
  retries and events. The campaign still exempts blocks that lose over 30% of their symbols in weather without link
  retries (bug 35).
