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
  side of that boot, or, until bug 237, if the wall clock agreed with the confirmed times before and after. Otherwise the date is an estimate between
  those times, and is marked in the console's playback, the manifest, the command line and a header. A latest snapshot never takes
  its age from one.
- **The mark** is a skip cause that no camera has, in fields that only live blocks use. So no format changes, and 0.5.0 and 0.6.0
  store it and pass it on. A bit beside the keyframe flag would have read as a keyframe there.
- **Rejected on paper.** The kernel's boot ID as proof that the host kept running: the unit's `ProcSubset=pid` hid it.
  Bug 240 added it after all. Always preferring the wall clock to an unconfirmed gateway: a host without a
  real-time clock resumes its saved time, which looks like a running clock, and a lone gateway is usually right.
- **Tests.** `ClockHistoryTest`, `RadioPathTest.BootThatEndsBesideAWrongGatewayIsDatedByTheNextBoot`,
  `ArchiveReadTest.EstimatedDatesAreMarkedAndGiveNoAge`, and a case of the console's `ArchivePlayer`.
- **On the programs**, with a restart beside a gateway that is an hour slow: 30 of 79 blocks were misdated in 0.6.0, and none of 80
  now. If the node's wall clock is also reset, that boot keeps the gateway's date, and the manifest lists exactly its footage.
- **Later**, a review found that an export of over 32 MiB stated an estimated `Ridgeline-Capture-Time` without the mark, and that the
  console saved an MP4 file without it. Both show it now: `ArchiveReadTest.ExportWithoutASurveyMarksAnEstimatedCaptureTime`, and a
  case in `playback.test.ts`.
- **Limit.** Above 32 MiB, only the manifest lists estimates that begin after the first frames.

## Timelines

- **Cause.** The index has one row for a run of blocks, and neither it nor the replies had the mark.
- **Fix.** A run ends where the mark changes, and its row records it. New messages, `EstimateNotice` and `TimelineDates`, precede the
  old replies, so earlier versions skip them. The API has `estimated_dates`, and the console a color, a legend and a label. The
  command line has no timeline.
- **Upgrade.** Index version 4 adds columns without rewriting rows. The node then reads the directories of the old files, newest
  first. Footage that no checked file of a new node lists is `unchecked_dates`, and so is, in the console, all that an old gateway lists.
- **Rejected on paper.** Rebuilding the index makes gaps unavailable meanwhile, and forgets what has expired. Calling unchecked footage
  estimated would be false for nearly all of it.
- **Tests.** `ArchiveReadTest.TimelineMarksEstimatedDates`, `ArchiveEstimatedDates`, a case in `input.test.ts`, and
  `ReleasedFormat.EstimatedDatesOfAnUpgradedIndexAreUncheckedUntilTheirFileHasBeenRead`, on an index that 0.7.0 wrote.
- **Cost.** One read of each record's directory after the upgrade. After a downgrade, the index is rebuilt. Earlier versions count the
  new messages as malformed.
