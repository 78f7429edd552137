# A wrong gateway without a majority misdated footage

- **Found by** a review of the dates, and reproduced by a model that tested the camera node.
- **Symptom.** 31 of 46 blocks were an hour off, although none reached the archive before the majority was back.
- **Cause.** The gateway queued the blocks with their unconfirmed dates, and the camera's correction applied only to later blocks.
- **Fix.** Until it hears a gateway with a confirmed time or an archive quorum, the camera marks its live blocks as provisional, and
  gateways do not archive them. It stores the correction beside its spool, and backfills them with it.
- **Rejected on paper.** Waiting for a confirmed time alone: one gateway and one archive node whose clocks differ would never save.
- **Test.** `RadioPathTest.FootageIsNotArchivedWithTheTimeOfAGatewayThatHasNeitherAMajorityNorTheArchive`.
- **Cost.** Those blocks cross the radio twice. A new segment type, which a gateway of 0.5.0 skips.

## A boot that never learns the time

- **Cause.** Its blocks kept a wrong gateway's date, or one by the node's wall clock, and nothing showed that.
- **Fix.** The next boot with a final time dates them from the file `clocks`. They are exact if the host has kept running on either
  side of that boot, or if the wall clock agrees with the confirmed times before and after. Otherwise the date is an estimate between
  those times, and is marked in the console's playback, the manifest, the command line and a header. A latest snapshot never takes
  its age from one.
- **The mark** is a skip cause that no camera has, in fields that only live blocks use. So no format changes, and 0.5.0 and 0.6.0
  store it and pass it on. A bit beside the keyframe flag would have read as a keyframe there.
- **Rejected on paper.** The kernel's boot ID as proof that the host kept running: the unit's `ProcSubset=pid` hides it. The offset
  between the wall and monotonic clocks serves instead. Always preferring the wall clock to an unconfirmed gateway: a host without a
  real-time clock resumes its saved time, which looks like a running clock, and a lone gateway is usually right.
- **Tests.** `ClockHistoryTest`, `RadioPathTest.BootThatEndsBesideAWrongGatewayIsDatedByTheNextBoot`,
  `ArchiveReadTest.EstimatedDatesAreMarkedAndGiveNoAge`, and a case of the console's `ArchivePlayer`.
- **On the programs**, with a restart beside a gateway that is an hour slow: 30 of 79 blocks were misdated in 0.6.0, and none of 80
  now. If the node's wall clock is also reset, that boot keeps the gateway's date, and the manifest lists exactly its footage.
- **Later**, a review found that an export of over 32 MiB stated an estimated `Ridgeline-Capture-Time` without the mark, and that the
  console saved an MP4 file without it. Both show it now: `ArchiveReadTest.ExportWithoutASurveyMarksAnEstimatedCaptureTime`, and a
  case in `playback.test.ts`.
- **Open.** Timelines do not show the mark, since the archive's timeline replies lack it. No fix was tried.
  `ArchiveReadTest.TimelineDoesNotMarkEstimatedDates` expects that failure.
- **Limits.** Above 32 MiB, only the manifest lists estimates that begin after the first frames. Footage that 0.6.0 spooled has no
  recorded clocks, and is dated as before.
