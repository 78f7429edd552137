# Review of the camera node's fixes

By a model that wrote none of it. It covers bugs 13 to 26, 40, 74 and 131 to 133.

## Found

Bugs 159, 160 and 161 were regressions, and 162 is a variant of 23. All four are fixed, and have files of their own. Part of bug 23 is
open: `RadioPathTest.BootThatEndsInALongOutageKeepsItsDrift`. No fix was tried.

## Mixed versions

On the real programs, one run each. "Old" is 0.5.0.

| case | camera | wired nodes | result |
| --- | --- | --- | --- |
| Radio outage of 65 s | new, old | old, new | All saved, once and in order |
| Upgrade with two old boots' pending blocks | new | new | All saved after 21 s, once, in order and rightly dated |
| The same | new | old | The same after 131 s |
| Restored disk with an epoch | new | new | Once and in order |
| The same | old, new | new, old | 16 blocks twice |
| Archive outage of 90 s | new, old | new, old | All saved after 91 s and 90 s |
| The same | new | old | 29 of 96 s after 121 s; see bug 161 |

## Tests against undone fixes

39 parts of the fixes were undone, one at a time; bugs 14, 16 and 18 were not, since their tests had been seen to fail. The tests
that their journal files name, the camera suite and one scenario caught 28. The other 11 now have tests that fail
without them:

- 17: an outage of the archive does not lower the backfill rate. The fix of bug 161 also ensures that.
- 20: the date check that keeps a new disk out of an old epoch, the lookup's timeout, and its suspension without a quorum.
- 22: the gateway passes a pong's round trip to its clock.
- 23: the correction of an outage's spooled blocks, and the provisional dates after it.
- 26: the camera gives its spool the background thread.
- 40: the limit on a status's wait. `GatewayThatResumesDoesNotBlameTheRouteOfAPeersCamera` passed without its fix, because the peer
  reconnected at once; that now takes 200 ms.
- 133: a write removes no file of an earlier boot.

## Replaced tests

| test | verdict |
| --- | --- |
| `SpoolTest.DiscardsOnlyThePendingBlocksOfEarlierBoots` | It required the deletion behind bugs 15 and 131. The replacement is stricter. |
| `Reboots.OnAnOldDiskDoNotArchiveItsPendingBlocksAgain` | The same. It fails if gateways do not answer the lookup. |
| `SpoolSyncTest.CountsAFailedSync`, `PosixFileSystem` | The same assertions; the removed call no longer exists. |
| `FeedbackTest` | Only the removed field is gone. |
| `AuditTest.EntriesOutlastADiskFailure` | 200 confirmed a pin that was not stored. The audit assertion is unchanged. |
| `RadioPathTest`'s fixture | Keeping the first header is stricter. It left the background thread untested, which it no longer is. |

## Reworded promises

- **A44** is stronger about loss: nothing is discarded, and a backup without an epoch is covered. It is weaker about repeats, which
  now occur with a camera node or gateway of 0.5.0, or if the lookup has no answer for 120 s. Accepted, since the old rule deleted
  footage that existed nowhere else.
- **T6** is weaker in its letter: a date can step at once after an outage. The old wording contradicted T4, since slewing left dates
  over 1 s wrong for minutes. The step needs a confirmed time and is bounded by the possible drift, so T7 holds. Accepted.

## Read, but not run

- A boot that begins within a long outage has that outage's drift in its earliest dates.
- If two boots in a row cannot list the spool and reach no gateway, the second cannot write blocks whose names the first has used.
- A hung read of one file suspends backfill, also of the blocks in memory.
