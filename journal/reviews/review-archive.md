# Review of the archive's fixes

By a model that wrote none of it. It covers bugs 1 to 12, 73, 120, 128 to 130 and 134.

## Finds

All four are fixed: [139](../bugs/bug-139-upgrade-discards-large-index.md) and
[140](../bugs/bug-140-disk-outage-deletes-saved-footage.md) were regressions, and
[141](../bugs/bug-141-small-disk-stops-recording.md) and [147](../bugs/bug-147-restored-archive-rows-hide-footage.md) were variants.

## Tried on the real programs without a find

- A rolling upgrade of a recording 0.5.0 installation with two holds and a released one, archive nodes first and a gateway
  first. Then twice: add a node, retire one, remove it; with hashed and with placed cameras. No timeline lacked held or
  recent footage. Export manifests of held footage gave 503 while placements differed, and 200 otherwise.
- An upgrade with a hold on disks that had filled, and under a quota, there followed by a downgrade and another upgrade.
- Unequal small disks, and a hold on full ones (tmpfs).
- 40 flipped bits in a small index and its write-ahead log. No timeline changed, and none caused a rebuild, so this
  says little about the page checksums.
- `RidgelineArchiveQuorumLost` in Prometheus, with the new metric.

Bugs 2, 5, 9 and 134 were only read.

## Replaced tests

| test | verdict |
| --- | --- |
| `RetiresNodesOnceTheyReportThatTheyAreDrained` | Accepted. Its wait required reconciled nodes under two placements, which was bug 1. The assertions are unchanged, and 5 virtual seconds exceed the first inventory pass. |
| The quorum case of `alerts_test.yml` | Accepted. The times are unchanged. The old rule was bug 73. |
| Bug 129's script | Accepted. It injects errors into every chunk file instead of the only one, with the same verdict. |
| Bug 8's scripts | They no longer test the flipped bit, since their own checkpoint causes a rebuild. `FlippedBitNeverChangesAnAnswer` replaces them. |

## Leads

Three became bugs [187](../bugs/bug-187-flipped-bit-in-write-ahead-log.md), [188](../bugs/bug-188-bad-sectors-delay-boot.md) and
[189](../bugs/bug-189-retirement-hides-footage.md). 400 holes in one file of a full ext4 image, refilled meanwhile, gave no
error for an unprivileged process. XFS is untried.
