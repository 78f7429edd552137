# Archive: quorum writes, repair, index and retention

The problem: 75 MB/s from 400 cameras, 5 billion blocks in 30 days, and no saved block lost when a node crashes or
returns with an empty or old disk. Figures are from `archive_bench` on a shared 32-vCPU virtual machine, with load
averages from 2 to 150, so single runs are noisy. Options without numbers were rejected on paper.

## Format and index

One record type serves both the log and the chunks: a directory of entries, then their media. A boot reads one directory
per commit and no media, and a reader gets a chunk's headers in one read. The price is that a damaged directory loses a
whole record on that node. Peers repair it.

An index row is a run of consecutive blocks in one chunk. With 4 GiB segments that is 18 million rows (2.3 GB) instead
of 5 billion; 1 GiB segments would give 72 million.

**Seek.** Capture times can go backwards, so the first version scanned the time index over the whole requested range
to find the lowest block number. For "from here to the end" on a cold index that took a median of 46 ms, at most 99 ms.
Skipping the scan on later pages did not help the first one (median 35 to 43 ms, at most 301 ms) and was removed.
Recording the few places where time reverses, and scanning only inside those, gave a median of 5 to 7 ms, at most 24 ms.

## When an ack counts

Voiding acks on disconnection is not enough. A gateway that is cut off from node A does not see it restart empty. A could
reconcile with B, B could then ack the block, and the gateway would call it saved while both A and C claim to be complete
without it. Passing boot IDs inside acks would close that, but boot IDs have no order. A lease is simpler: an ack counts
only within 1 s of an answered ping, and a restarted node waits that long before its first inventory pass.

## Repair

A Merkle tree per camera would need updates on every compaction, expiry and loss. Block numbers are consecutive, so an
inventory of ranges is already small, and it comes straight from the index. One pass per connection plus announcements
needs no periodic work. Its cost is a full index scan after each restart: 84 s for 30 days, cold, during which the
node serves blocks but cannot vouch for gaps.

## Retention

Any rule based on UTC lets one wrong clock delete footage, so age is running time, carried in records and file names.
Two follow-on problems: a wiped node would give old footage a new 30 days and feed it back to its peers (so age travels
with a block, and compaction separates ages), and a node would fetch what it had just deleted (so it records the end of
each epoch's expired blocks).

The first version deleted up to 10% of the data on any ENOSPC. The simulator's fault campaign lost saved blocks that
way in 1 of 3,000 seeds: half a second of ENOSPC on two nodes, and the third dead. The error must now persist for 30 s.

**A real full disk.** The tests only switched ENOSPC on and off. On a 200 MB tmpfs with 8 MiB segments, offered 20 MB/s,
the node stopped for good: each retry left another partly written segment (78 of them), and those took the space that
deletion freed. Removing them at once moved the deadlock: the gateway's backlog then filled the disk with valid segments,
which cannot be deleted and had no room to be compacted (11,915 of 32,008 blocks saved). With the backlog limited to three
segments and a commit to one, the node saved 22,717; the rest timed out in the gateway during the 30 s grace period.

**Catch-up under a quota** (campaign seed 6749 of the first 8,000). Up to eight segments of copied footage counted against the
quota, so retention deleted every chunk file, the newest included. Copies also shared files with live blocks, since their
ages differed by less than a sixteenth of 30 days. Catch-up now pauses at two segments, and a file's spread of ages is at
most a quarter of its age.

## Throughput: one node offered 225 MB/s, 1 GiB segments unless stated

| change | MB/s saved | note |
| --- | --- | --- |
| First version | 200 | |
| Drain large input before committing | 192 | Wrong guess at the bottleneck. Kept: the transport passes 2 MiB per turn, which would cap a slow-syncing disk. Median latency fell from 59 to 11 ms. |
| Evict compaction output from the page cache | 194, 217, 211 against 187, 131, 119, run alternately | Kept. |
| Also evict segments | 138 | Compaction then waits for one random read per block. Catch-up slowed from 8.8 to 14.5 s. Rejected. |
| 4 GiB segments; a full queue drops its oldest block | 180 | 37,000 more blocks were on disk than were reported saved: the oldest are the ones in flight. |
| 4 GiB segments; a full queue drops the new block | 217 | Kept. |
| 256 MiB segments | 220 to 225 | Not the default: 16 times the index. |

`strace` showed that syncs took a tenth of the time. `dd` found the cause: 225 MB/s buffered, nearly all system time,
against 1.4 GB/s with `oflag=direct` and 1.5 GB/s with `oflag=nocache`. This machine is slow to supply pages that it has
not used recently. `perf` agrees: 64% of the node's thread is the kernel clearing new pages.

A second attempt kept nothing. The host's load average was 15 to 200 and its disk was shared, and the 256 MiB control,
225 MB/s before, fell to 130 at the worst, so only a large gain could have shown.

| change, with 4 GiB segments | MB/s saved | load average |
| --- | --- | --- |
| None | 197, 167, 214; 140 | 14, 46, 39; 148 |
| Evict segments, and prefetch each compaction step's blocks. Clearing pages fell to 1% in one profile and 42% in another, but the hints took up to 35%. | 191, 205, 209 | 28, 51, 33 |
| The same, with `O_DIRECT` for the aligned part of each write | 165 | 52 |
| `O_DIRECT` for compaction's output only | 153 | 107 |
| Compaction runs at 17/16 of the input rate, not 5/4 | 139 | 209 |

## Throughput: sequential compaction, a second thread and direct writes

**The disk's limit.** `fio` with 4 MiB writes and a sync after each gave 0.55 to 2.3 GB/s with `O_DIRECT`, falling as the
host's cores filled, and 0.10 to 0.33 GB/s through the page cache. Sequential direct reads gave 1.3 GB/s, and random
40 KiB reads 0.27 GB/s. The checksums did not show in the profile; clearing new pages was 59% of it.

The old compaction needed two segments in the page cache, because it read in the order of its output. That was also a
flaw on real hardware: after a reboot the cache is cold, and a 4 GiB segment is 114,000 seeks. It now lays out the chunk
file first, reads the segment sequentially into a 128 MiB buffer, and writes each camera's run in a cyclic sweep. The
format is unchanged, and preallocation keeps a 1 GiB file in 9 to 26 extents.

One node, 1 GiB segments, single runs of 15 to 17 s at raised priority, with load averages of 22 to 54. Each row adds to
the one above. The host's noise is about ±30%, so the time per thread is given where it was traced.

| change | offered, MB/s | saved, MB/s | note |
| --- | --- | --- | --- |
| None | 400 | 111 | 76 and 238 in two runs at normal priority |
| Sequential compaction, and evict segments after each commit | 400 | 147 | A sync per step took a fifth of the thread. |
| Sync the output every 16 MiB, with `sync_file_range` between | 400, 300 | 227; 152 to 235 | The thread's reads, writes and syncs add up to 7 ms per MB. |
| Compaction on a second thread | 300 | 295 | Writes to the page cache still took 0.4 to 2.2 ms per MB. |
| `O_DIRECT` for the aligned part of large writes, instead of `sync_file_range` | 400 | 379 | A steady 1 ms per MB, and commit syncs fell from 2.4 to 1.1 ms or more. Compaction reached 250 to 345. |
| End each run on a sector boundary | 400 | 388 | Half the write calls, and no read of the boundary sector. Compaction reached 310 to 340. |
| Keep commits below 1.5 MB in the page cache | 225 | no change | See below. |
| Send to a slow node in order | 300 | 231, from 211 | With the disk at 0.7 to 0.8 GB/s. Twice as much was compacted, and p99 fell from 4.9 to 1.4 s. |

On an idle host, with the disk at 0.87 to 0.93 GB/s and 350 MB/s offered, the old code saved 95 MB/s and the new 299, in
one run each. Compaction fell behind at that rate, and kept pace at 225 with its thread 75% busy. Three nodes at
75 MB/s with 512 MiB segments had a p99 of 138 ms before, 135 and 176 ms after, and 116 ms with every commit written
directly. Single polls of 140 to 190 ms occur in all three; the next section has their cause.

- The earlier trials of eviction and of `O_DIRECT` failed because each left random reads, or the single thread, as the
  next bottleneck.
- **The trade-off.** A segment that is not cached costs a seek per block to replay, and the last minutes are what
  dispatchers replay. Ordinary commits therefore stay cached, and only heavy load bypasses the cache. No setting is
  needed: if caching is too slow, commits grow and cross the threshold.
- **Overload fed itself.** New blocks overtook those that waited in the gateway, so a camera's blocks lay up to 5 s
  apart in the segment, beyond the buffer, and runs shrank to a quarter of their size or less.
- **Preallocation and the quota.** The output now counts in full before it is written. During a catch-up beyond the
  quota, a file of old footage then displaced newer files, only to be deleted next; a test caught it. Such a file may now
  use the quota's headroom.
- **Inconclusive:** a commit interval of 30 ms under heavy load gave 306, 198 and 108 MB/s against 214, 267 and 87.
- **The remaining limit** is a quarter to a third of the disk's rate: two writes and a read per byte, and the syncs. Avoiding the read would take a
  whole segment in memory.

## Latency: freeing a segment stalled the commits

With three nodes on one disk and 512 MiB segments, p99 from decoded to saved was 135 to 176 ms against a target of 100.
The suspects were compaction's direct writes, its syncs, SQLite, and the removal of the segment. The figures below are
from 8-vCPU virtual machines with shared storage at 0.7 to 2.5 GB/s, and ext4 without a journal, mounted with `discard`.

**Diagnosis.** A preloaded library timed every file system call. On those machines, the commits' calls that took over
50 ms came while a background thread was in the `close` of an unlinked segment, which took 0.2 to 0.3 s for 512 MiB and
0.7 s for 2 GiB. That call discards the extents, and the disk's other requests wait behind it. The nodes seal their
segments together, so the quorum hides nothing. Compaction's syncs took at most 19 ms, and SQLite's under 20 ms in all.
As a control, never closing the file brought the longest `fdatasync` from 108 to 190 ms down to 10 to 13 ms, so pacing
compaction would have gained nothing. The earlier 26 and 35 ms with default segments came from runs of 80 s, which end
before the first segment is removed. The 32-vCPU machine showed the same stalls, up to 290 ms. At a load average of 200
it also had some of up to 150 ms outside any removal, which were not explained.

| how the segment is freed | p99, ms: median and worst of 12 runs | p99 with a journal, ms |
| --- | --- | --- |
| One `close` | 289 and 402 (in other series, of 20 s) | 58, 46, 54 |
| `ftruncate` by 8 MiB, no pause | 29 and 293 | |
| The same, pausing as long as each call took | 20 and 33 | 34, 43, 33 |
| By 2 MiB, pausing as long as each call took | 18 and 28 | |
| By 8 MiB, pausing 10 ms (kept) | 19 and 29 | 19, 26, 17 |

The runs last 15 s and alternate. The last column is ext4 on a loop device, at half the rate and segment size. Steps of
32 MiB with 20 ms pauses doubled the longest sync, to 17 to 28 ms.

- **No pause** looked sufficient in the first three runs (15 to 19 ms), and needs no exceptions. On a busier disk the
  discards left the commits too little time, and a backlog grew.
- **A proportional pause** costs nothing where freeing is cheap. But a journaling file system discards after the call
  has returned, so the call's duration says little there.
- **A fixed pause** limits freeing to 840 MB/s, so it is skipped on exit, with a backlog, and on a nearly full disk,
  where each further ENOSPC makes retention delete two more segments' worth.
- **Reusing segments** was rejected on paper: stale records would need a format change, and expiry frees as many bytes.

| old and new code, p99 in ms | old | new |
| --- | --- | --- |
| 3 nodes, 512 MiB segments, alternating | 292, 334, 296, 240, 250, 287 | 28, 23, 26, 24, 31, 28 |
| 3 nodes, 2 GiB segments, alternating | 215, 125, 41 | 20, 17, 19 |
| 1 node, 4 GiB segments, consecutive series | 23, 47, 45 | 19, 19, 17 |
| 1 node at 225 MB/s, 4 GiB segments, consecutive series | 469, 296, 497 | 97, 69, 83 |

Three nodes with 4 GiB segments need 36 GB, more than those machines have. On the loaded 32-vCPU machine, one run each
of 104 s gave 136 ms for the old code and 45 ms for steps without pauses; the final code did not run there.

**No gain in throughput.** Offered 650 MB/s, a node saved 336 and 379 MB/s with the CPUs 80% idle. In 20 s its threads
spent 15 s in direct writes, 4 s in reads, 2 s in syncs and 2 s in discards, so only fewer bytes on the disk would help.

**Left.** The node's own thread selects and lays out a 4 GiB segment's 114,000 blocks (about 100 ms), and later erases
them from its map (about 50 ms). The longest polls, up to 325 ms in untraced runs, are probably these. They delay under
1% of the blocks. Moving the layout to the second thread needs another state, since the quota needs the output's size
before the first step.

## Alignment of direct writes

The code assumed that 4 KiB suits every file system that accepts `O_DIRECT`. open(2) promises no alignment, and says that
a misaligned write either fails with EINVAL or is buffered. On ext4 over a loop device with 16 KiB sectors, every
compaction failed that way, so the node would have become unwritable after three segments. `STATX_DIOALIGN` reports the
alignment, but statx(2) lists only ext4, f2fs and XFS, since Linux 6.1, so others would still need a rule. A direct write
is now one attempt, and whatever it leaves, after EINVAL or a short write, goes through the page cache. The benchmark
then compacts and reads back every block on that device, and on tmpfs, ramfs and overlayfs, where the old code worked
too. ZFS was not tested.

## Do the tests find bugs?

The archive's own campaign passes 2,000 seeds. Each of these planted bugs failed the test suite:

| planted bug | found by |
| --- | --- |
| No file sync before the ack | Campaign seed 0; power loss and write error tests |
| No directory sync for a new segment | The same |
| Always claim to be reconciled | Two read tests. The campaign missed it in 24 seeds; with coinciding faults, seed 53 found it. |
| Acks survive a restart | Two replication tests; not the campaign's 24 seeds |
| Append to a segment after a failed write | Two full-disk tests |

## Figures of version 0.4.0

`build/bin/archive_bench COMMAND --directory DIR` runs real nodes and a client over loopback TCP, with 37.5 KB blocks of
400 cameras. The figures are ranges over three runs on 8-vCPU AMD EPYC virtual machines with shared storage, and ext4
without a journal, mounted with `discard`. Latency counts from decoded to saved. "Disk" is the rate of `fio --direct=1
--bs=4m --fdatasync=1` just before the runs.

| command | disk, GB/s | result | target |
| --- | --- | --- | --- |
| `throughput --nodes 1 --duration-s 110` | 1.0 to 1.3 | 75 MB/s through a whole compaction: p50 10 to 11 ms, p99 17 to 19 ms, maximum 340 ms | p99 100 ms |
| `throughput --duration-s 56 --segment-mib 2048` | 1.5 to 1.7 | 3 nodes on the one disk at 75 MB/s: p50 10 to 11 ms, p99 17 to 20 ms, maximum 167 ms | p99 100 ms |
| `throughput --duration-s 20 --segment-mib 512`, six runs | 0.7 to 1.0 | The same: p50 10 to 14 ms, p99 23 to 31 ms, maximum 54 ms. Reading back: 0.4 GB/s | p99 100 ms |
| `throughput --nodes 1 --rate-mb-s 225 --duration-s 60` | 0.76 to 0.92 | 224.9 to 225.0 MB/s through two compactions, every block saved, p99 69 to 97 ms | 225 MB/s |
| The same with `--duration-s 25 --segment-mib 1024` | 0.82 to 0.87 | 224.7 to 225.0 MB/s through four compactions, every block saved, p99 35 to 76 ms | 225 MB/s |
| `throughput --nodes 1 --rate-mb-s 350 --duration-s 18 --segment-mib 1024` | 0.83 to 0.85 | 299 MB/s, which does not last: compaction falls three segments behind | |
| `throughput --duration-s 15 --wipe` | 0.69 to 0.84 | A wiped node copies 1.1 GB in 4.9 to 5.6 s at 75 MB/s of input, with p99 32 to 36 ms | |
| `generate`, then `restart` | | 30 days (18 million rows) and a full segment, cold page cache: restart in 1.9 to 2.4 s with 221 MiB | 10 s, 1 GiB |
| | | Seek: median 10 to 19 ms, maximum 48 ms. Timeline of 30 days: 175 ms at most | seek 100 ms |
| `restart --nodes 2`, one run | | Two nodes with that index reconcile in 139 s | |

Under heavy load the disk is the limit, and the CPUs are mostly idle: each byte is written twice, read once, and
discarded. Allow four times the input rate in synced direct writes. Commits also wait while the node starts or finishes
a compaction, for up to 0.3 s with default segments. In the 30-day benchmark only the index has its real size; the chunk
files are empty except those that the seeks read. Nothing has been measured on rotating disks.
