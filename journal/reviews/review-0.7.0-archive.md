# Review of the fixes of the archive, the spool and the dates in 0.7.0

By a model that wrote none of it: bugs 21, 23, 24, 47, 172, 179, 183, 187, 188, 189, 202, 209, 211 and 215.

## Found

Regressions: [237](../bugs/bug-237-wall-clock-overrules-right-gateway.md), [238](../bugs/bug-238-restored-backup-displaces-newer-footage.md),
[239](../bugs/bug-239-stop-after-failed-sync-deletes-footage.md) and [242](../bugs/bug-242-viewer-position-renumbers-camera.md). Variants:
[240](../bugs/bug-240-reset-wall-clock-hides-host-restart.md), and one of [189](../bugs/bug-189-retirement-hides-footage.md).

## Tried on the programs

- A recording installation of 0.6.0 was upgraded node by node, downgraded and upgraded again, in two orders. It had a hold, a dead
  camera, and a camera with pending blocks of several boots. In the end no block was missing, misdated or out of order. The hold
  stayed, no snapshot's age was understated, and marks of estimated dates passed through nodes of 0.6.0.
- 11 runs of 16 random steps: restarts of a camera's process and host, with a wall clock that runs, stops or resets, beside all wired
  nodes, none, or a lone gateway that is right or an hour slow. They found bug 240, and no loss or wrong order.
- 23 sequences of additions, retirements and removals, through `provision` of both versions. The only new refusals were of additions
  after an unconfirmed step.

Bugs 179, 187 and 188 were only read and tested in the suites.

## Replaced tests

| Test | Verdict |
| --- | --- |
| The expected failures of 21, 23, 24 and 172 | As strict, with the same set-up. |
| That of 47 | Right. It omits only the time of the save and the request, and fails without the fix. |
| `check`, for renumbered blocks | Needed, but too lenient: it overwrote the `saved` and `read_back` events of the live number. Such a block is reported again now. |
| `read_test.cpp`, `format_test.cpp`, `players.test.ts` | As strict. |
| The campaign's longer drain (bug 224) | The old test was wrong, since 0.6.0 documents the 120 s. The events are unchanged, and everything must still be saved. It is less strict in one way: in those seeds, other backfill may stall for 120 s more. |

## Undone fixes

Undoing the fix of 21 (the wall clock), 23, 47, 172, 179, 187 (the restart of the log), 188, 209 or 211 failed its tests. With that of
183 undone, its test did not finish.

`FlippedBitIsNotCheckpointedIntoTheIndex` passed without the checksums of bug 187, since it damaged a frame that was no longer in
use. It damages a current one now, and fails without them.

## Leads, not reproduced

- Bug 202's check takes an installation in which every node has a restart pending for one that is not installed.
- A new disk beside a wall clock that is up to 30 days ahead gets such an epoch. A second new disk then depends on a gateway or an
  archive node that recalls it.
- A spool with over 256 boots in one outage dates the surplus ones as 0.6.0 did, unmarked. Since reproduced and fixed, as bug 263.

## Second review: bugs 232, 237 to 240 and 242

By a model that wrote none of it. It found no fault in these fixes. Their six scripts pass on the programs, as do these variants:

- 232: settings from a process substitution, a FIFO, the record itself, invalid ones, and a directory that 0.6.0 provisioned from a pipe.
- 237: a wall clock that is an hour ahead.
- 239: the stop's first sync fails, or all of them.

Bugs 238, 240 and 242 got no new variant, and no mixed versions were run. Undoing each of the six fixes failed its test.

| Replaced test | Verdict |
| --- | --- |
| `LiveVideoContinuesWhileTheDiskStalls` | As strict. The old mock dropped a stalled task when a second one came. |
| `FlippedBitIsNotCheckpointedIntoTheIndex` | Stricter. It fails if the log's checksums are not compared. |
| The script of 238 | The old limit of 8 s was too tight: 67 of 75 s stayed, beside 4 s of the backup. The new one is less strict, since it would pass if all footage were deleted. `DoesNotDisplaceNewerFootageFromAQuota` does require the newest blocks. |

The limits of bugs 24, 47 and 211 had no test, and each gives a wrong answer. Large exports and the console's downloads now mark
estimated dates. Timelines and a snapshot's age have expected failures, which the bugs' files name.
