# Review of the fixes of dates and the archive for 0.8.0

By a model that wrote none of it. It covers bugs 24, 47, 211, 237, 240, 256, 260, 262, 263, 273, 275, 276, 279, 280 and 283. Bug 276's
change was only read.

## Finds

All three are fixed, by the reviewer, so nobody else has checked those fixes.

| bug | what happened |
| --- | --- |
| [294](../bugs/bug-294-returning-gateway-misdates-spool.md) | The fixes of 279 and 280 together left a spool misdated when an isolated gateway returned. |
| [296](../bugs/bug-296-wrong-gateway-stops-saving-on-slow-route.md) | The fix of 283 stopped saving beside a wrong gateway without a majority. |
| [305](../bugs/bug-305-slow-route-keeps-outage-drift.md) | The fix of 283 left over 1 s of drift unmarked on a slow route. |

## Tried on the programs, without a find

- Rolling upgrades from 0.5.0, 0.6.0 and 0.7.0, node by node, with footage, holds, a released hold, a dead camera and a spool. Then a
  rollback of an archive node, a camera and a gateway, and the upgrade again. No footage or hold was lost, and snapshots were served.
  Pending footage of 0.5.0 and 0.6.0 became estimates, although its dates came from a right clock.
- An upgrade on a full disk. On a read-only disk a node serves nothing, as in 0.7.0.
- Read errors for 3 s during the search for estimated dates: 11 of 124 blocks were copied again.
- A rebuild of the index beside a hold that exceeds the quota. A hold on one of two cameras, with a wiped node and a release.
- A dead camera's snapshot after every wired host had restarted in turn, with a new monotonic clock and a step of -20 s, and after
  gateways started beside paused archive nodes. Its age stayed within 0.03 s of the first answer's.
- The installed units: only the camera's has `ProcSubset=all`, and its exposure level is 1.5, like the relay's. No unit ran under systemd.
- 120 s of recorded load with wired faults and 4 cameras. Every check of dates, snapshots, timelines and holds passed. The one check that failed
  expects the last two cameras to be unwatched, but the load pins the first four.

## Replaced tests

| test | verdict |
| --- | --- |
| The expected failures of 24, 211, 237 and 240 | As strict or stricter. Those of 237 and 240 now require the mark. The case without a boot ID remains. |
| `ArchiveArrivalTime.*` | Their mechanism is gone. `ArchiveCameraClocks.*` cover the same restarts and steps, with the same 100 ms, and one-sided. |
| Tests that now call `report_capture_time` | The assertions are unchanged. The calls state true or newer capture times, so they do not cause the expected refusals. |
| `RealTimeClockThatAgreesWithBothConfirmedTimesOverrulesAWrongGateway` | The same date. The old test required no mark on files that a stopped clock also leaves, so it was wrong. |
| Message lists and `Footage` values | Additions only. |

With the fixes of 24 (the search after an upgrade), 240, 256, 260, 262, 263, 273, 275, 279 and 283 undone, their tests failed.

## Leads, from reading only

- Since bug 280, a gateway that saves without a majority, and is wrong by 3 s, takes a camera with a right clock along after 3.5 hours,
  when drift could explain that. The manual's limit covers it, but 0.7.0 kept the camera's time.
- The search for estimated dates, like the scrub, pauses compaction for 1 s per record of an unreadable file.
- `hold release` takes a 404 of a 0.7.0 gateway as success, although only one archive node may have the release.
