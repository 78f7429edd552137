# Bug 191: `best` went back in time when the substream was dated early

- **Found by** a model that checked a record of clients' requests, and by the audit (`storage`, seed 1).
- **Symptom.** The first main picture was up to 0.25 s older than the last substream picture.
- **Cause.** A fallback allowed for skew between the streams' dates, and a return did not. Bug 190 caused the largest
  skews, and a session's first seconds smaller ones.
- **Fix.** No frame arrives before its capture, so the shortest time from date to arrival bounds how early the substream
  is dated. The return leaves that margin, up to 0.4 s.
- **Test.** `PlayoutTest.ReturnsWithoutGoingBackFromASubstreamThatIsDatedEarly`, which failed without the fix.
  `PlaysTheSubstreamOnlyWhileTheMainStreamIsAbsent` expects the longer delay.
- **Cost.** The substream of `best` is later by that margin, and a return skips as much. A skew of over 0.4 s still
  shows.
