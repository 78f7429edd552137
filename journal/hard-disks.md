# An archive on hard disks

## Problem

30 days of the valley are 194 TB a node. In 0.8.0 one thread committed, read, indexed and scrubbed with blocking calls, in one directory.
On a model of a 12-disk array behind a 30-day index, with 75 MB/s arriving, that gave the first column below. The causes:

- Commits and compaction's scattered writes are partial stripes, so RAID-6 without a cache saved 76%. Twelve disks sought like one.
- A seek listed 1,024 blocks, in ten files, on three replicas: 32 disk accesses for 2.
- A time-lapse fetched twice its pictures, one read at a time, and its first 32 MiB twice. An export had 1 MiB in flight, from alternating replicas.
- Reconciliation walked 284,543 scattered index pages on the commit thread. Repair went through the log and compaction again.

## Results

`bench/archive/measure_disks.py`, through a real gateway's HTTP API, on the model of `disk_model.h`. The first column is from the
earlier measurement of 0.8.0, on its best array. The others are on twelve plain disks and an SSD. The quiet host had 32 idle cores (074b39c, three runs; c9c022c for the seek, on 9 days of footage, and for both refills, which ran side by side on 2 days).
The busy one had a load of 45 to 230 (three runs unless stated). **No physical hard disk was used.**

| with 30 days stored | 0.8.0 | limit | target | quiet host | busy host |
| --- | --- | --- | --- | --- | --- |
| Saved; p99 to saved, steady | 76% without a cache | | 100% | 100% | 100%; 16 ms, and **84** beside another benchmark (2 runs) |
| p99 during seeks, snapshots, time-lapses and exports | up to 3.7 s | | 50 ms | 12–18 ms | 15–39 ms, and **52–77** in 3 of 6 bursts of 50 snapshots |
| p99 during a timeline with a cold index | 3 s | | 50 ms | 12–18 ms | 14–21 ms |
| p99 while a dead disk's rows are dropped; during its refill | | | 50 ms | 13–14 ms; 14–18 ms | 21 ms; 20–21 ms (1 run) |
| p99 during a node's refill | | | 50 ms | 18–46 ms in six windows | 39–50 ms in four windows, **55 and 72** in two |
| Seek, median | 0.2 s | 0.02 s | 0.06 s | 37–39 ms | 43–51 ms |
| One moment of 50 cameras | 6 s | 0.07 s | 0.7 s | 0.18–0.20 s | 0.45, 0.54 and **1.0** s |
| One moment of 400 | 60 s | 0.6 s | 4 s | 1.28–1.35 s | 1.9–3.6 s |
| 24 h or 7-day time-lapse; its first byte | 62–90 s | 1 s | 3 s; 0.3 s | 0.90–1.08 s; 0.08–0.10 s | 0.84–1.05 s; 0.09–0.15 s |
| 6 h export, 3.6 GB (4.1 GB before) | 87–126 s | 3.3 s | 15 s | 5.5–5.7 s | 9.2–9.6 s |
| Eight exports | 76–82 MB/s | 1,200 MB/s | | 902–933 MB/s | 471–788 MB/s (5 runs) |
| Reconciled after a cold boot of one node; of all | 25 min; 16 min | 2 s | 30 s | 8.5–9.5 s; 18.4–18.8 s | 8.3 s; 6.9–8.7 s (2 runs) |
| Refill of a disk, from the rate over 90 s | 28 h | | 30 h | 17 h (268–272 MB/s) | 16–19 h (1 run) |
| Refill of a node, from the rate over 90 s on 2 days of footage | 11–17 days | 1.9 days | 3 days | 2.0, 2.8 and 1.9 days (1,119, 793 and 1,762 MB/s; the last is capped by 10 Gbit/s) | 1.7–2.4 days twice; **4–11** beside another benchmark |

When all three nodes restart, blocks wait 2.4 to 2.8 s.

**Power loss on real machines** (da1e2c6, one run). Does a block that was confirmed as saved survive the loss of unsynced writes? Three hosts, capped at 60 MiB/s
and 600 operations a second, each had a data directory and four footage directories on one virtual disk. `archive_durability` recorded 6.4 MB/s on a fourth, without
cameras, whose backfill could hide a loss. 16 power losses hit each node and all three, also during the refill of a disk, of a node, and after the loss of a data directory.
All 43,200 saved blocks were intact, through the quorum and on each node alone. With `fsync` disabled as a control, 3,165 of 6,400 were missing.

The repetition with index version 6 (03ac957, one run, the same hosts and caps) had 12 power losses in 300 s, six of them on all nodes. One node was emptied, and had not refilled when the second lost
its data directory and the third a footage disk with 392 MB. All 48,000 saved blocks were intact, through the quorum and on each node alone.

`simulate scenarios/hard_disks.toml`, one run: viewable and saved ratios of 1, and 15 ms to saved at p99 (228 ms at most), beside 5,974 seeks.
At its end, the node that had lost power was still indexing, since the simulator keeps no index file.

The model favors the node: files are contiguous, inodes are cached, the page cache is unbounded, and loopback has no 10 Gbit/s limit.

## Design

**A queue per disk.** `DiskQueue` runs blocking work in three classes that never wait for each other: commits, clients' reads and the rest. A real
process has threads per class. `SimulatedDisks` runs a task's work at its start, records its requests, and replays them through each device's FIFO queue.
Without a queue, the node makes the calls itself, as in `ridgeline restore` and in scenarios without `disk_count`. io_uring was not tried: a disk takes
about 100 requests a second, and the shim would not see it.

**Lookups restart instead of taking callbacks.** A lookup that lacks a read starts it and throws `ReadPending`. A `ReadWaiter` repeats the operation later, and
owns the reads meanwhile. `ReadCache` has weak pointers, so it needs no expiry or budget for media. That kept the handling of damage and read errors as it
was. Parallelism comes from explicit prefetches.

**Chunk files stay, and hold some of a segment's cameras.** The plan was a file per camera and ten minutes. A record already is one camera's contiguous
10 MB, so a read loses only 13% to its seek, and with a 1 GiB SSD such files would have 300 kB. So a segment goes to four disks, one file each: no new format, no
migration, each byte written once, and 185,000 files. The index keeps its 18.5 million rows.

**A disk's loss is a difference between the index and the listings.** `IndexRebuilder` drops the rows of absent files, and reconciliation starts again. The same
code serves a dead, replaced, retired, stale or returning disk, and a lost SSD. An identity file keeps out a disk whose storage clock is unrelated, which would age everything.

**A table of runs** answers inventories. With the keyframe lists, it is the only format change: index version 6, upgraded in the background.

**The index is lent to a thread.** `IndexQueue` runs changes, checkpoints and timelines there. Meanwhile the node postpones listings, fetches and repair, and a live block
needs no lookup, since it follows its camera's last indexed one. A lookup that is not postponed waits for the tasks, so a missing check costs time and never a wrong answer.
An index in memory would take 0.7 GB and a load at each boot (estimated), and longer segments a larger SSD. Neither was built. A checkpoint syncs every 32 pages, since
commits queue behind its writes.

**Keyframes are a column of each row,** as second differences: 2.5 GB of index became 3.2. Real timestamps jitter, which should add about 0.5 GB. Every replica lists a time-lapse
exactly without a hard disk, so each also knows the next two pages, and reads ahead the third of the pictures that it will be asked for. Rows from 0.8.0 have no list, and use the directories.

**No sparse track.** Without any disk delay a 24 h time-lapse took 0.6 s, against 1.0 s with it, so a track could gain 0.4 s at most. It would be a second copy of about 1 TB with its own
retention, holds and repair, and would tie the pictures to whole minutes.

**A refill bypasses the log.** `RefillWriter` appends 12 MB records to files on up to eight disks.

## What each change gained

One run each, in this order. The first row is several changes, which only work together.

| change | figure | before | after |
| --- | --- | --- | --- |
| Queues, plain disks, the backward search, read-ahead, pages of up to 8 MiB | 400 snapshots; 6 h export; 24 h time-lapse | 60 s; 87–126 s; 72–90 s | 2.8 s; 16.1 s; 5.4 s |
| The table of runs | Reconciled, with a cached index | 60.6 s | 2.8 s, and 10.4 s with the upgrade |
| Estimating a time-lapse's size after three pictures | First byte; all, for 24 h and 7 days | 2.6 and 4.9 s; 5.4 and 7.7 s | 0.2 s; 4.0 and 5.6 s |
| Thinning to the whole interval, and a scrub that yields for 20 s | The same | 4.0 and 5.6 s | 2.4 and 2.2 s |
| `RefillWriter` | One disk | 87–98 MB/s | 255–268 MB/s |
| Preloading the index in reads of 128 KiB instead of 1 MiB. The logs differed in size, so this is weak evidence. | A cold boot of all nodes | 23 s, and 34 s with 4% of the blocks dropped | 4, 7 and 15 s |
| Dropping a file's rows 32 at a time | Saving's p99 meanwhile; the duration for 2 days | 72 ms; 40 s | 54 ms; 58 s |

Later, on the busy host:

| change | figure | before | after | runs |
| --- | --- | --- | --- | --- |
| `IndexQueue` | p99 during a cold timeline | 75–96 ms | 14–21 ms | 5 and 5 |
| Dropping 32 files a task, half of the time, while repair runs | A dead disk of 30 days: first repair; rows gone | 15 min (estimated) | 0.5 s; 7 min | 1 |
| Reading a time-lapse ahead, still from directories | 24 h; seeks | 2.3–2.6 s; 6,060 | 1.9 s; 5,895 | 4 and 1 |
| Keeping to the replica that reads ahead | The same; disk reads for an export of 3.6 GB | 1.9 s; 6.5–7.3 GB | 1.7 s; 3.7 GB | 2 |
| Keyframe lists | 24 h; seeks | 1.7 s; 5,790 | 1.0 s; 2,731 | 2 and 3 |
| SHA-256 on its own thread and `memchr` for start codes, with the change above. They were 26% and 17% of the thread's time, and were not timed apart. | 6 h export | 12.5–14.3 s | 9.2–9.6 s | 3 and 3 |
| Repair beside the small segments of earlier boots | Reconciled after a boot of one node and then of all | 27–32 s, twice dropping blocks | 7–9 s, at a lower load | 3 and 2 |

The lag that repair may cause trades a node's refill against saving, in two windows of one run each:

| target lag | refill, MB/s | saving's p99, ms |
| --- | --- | --- |
| 60 ms, as without footage disks | 1,076–1,294 | 72–76 |
| 35 ms | 987–1,128 | 67–74 |
| **24 ms** | 802–1,178 | 36–45 |
| 15 ms, at the highest load of the host | 145–213 | 39–41 |

## Wrong guesses and failures

- Listing on one replica. A gapless list does not prove that no other replica has an earlier block after a clock step, and three listings cost no latency on
  36 disks. On paper, asking two gains nothing, since the third node's disks would idle. The keyframe lists made it moot for time-lapses. A seek still lists on three.
- A target lag of 20 ms for all nodes. On nearly full links, repair then used 41 to 82% of the spare capacity, and `ArchiveLoad.*` failed.
- The first asynchronous commit left its own bytes out of the backlog. On a full disk, each retry admitted another fetch, until one segment was too large ever to
  compact. 2 of 30 seeds of `ArchiveCapacityCampaign` found it, and none of 48 afterward.
- The first scrub took one extent per step, and its own reads counted as a client's, to which it yielded. Seed 45 of `ArchiveFaultCampaign` found damage that stayed.
  Tasks now verify whole records. 300 seeds pass, and 200 with footage disks.
- The holds were only on the SSD, so losing it deleted the held footage on healthy disks. An independent test found it. `HoldMirror` is the fix.
- Fetching from the preferred replica without its list. `IsCompleteAndPromptWhileAnyOneNodeHangs` then took 3 s. A long read now waits up to 20 ms for that list.
- Reading directories ahead in the background, and repeating a read for a client. The scrub then yielded to its own reads again.
- The index's new timing exposed two older faults. A read that failed just before an outage of over 30 s ended counted as permanent, so **a rebuild omitted a record**. Now one more read must fail.
  And with the free space spread over nearly full disks, a segment went to one disk that it did not fit, so **recording stopped**.
- The rehearsal of the power-loss test refilled at 5 MB/s. Between fetches of 12 MB the measured rate fell to zero, and with it the bound of the pacer's integral. The valley's input had hidden that.
- An operator's test retired a disk by deleting it from `settings.toml`, which applies to all nodes, and **lost footage**. `provision` now refuses that, and has `archive.retired_disks`.

## What stands in the way, and next steps

1. **Snapshots and seeks are at 2.1 to 2.9 times a limit that excludes decoding.** Reconciliation is at four to nine times: the SSD is 85% busy with the recovered log and the index's preload.
2. **Some calls still block the node:** short lookups, the boot's scan of the log, removals in the data directory, dropping a damaged block, punching holes on a full disk, and listing the index's
   185,000 files when a disk comes or goes. With both a quota and holds, that listing recurs at each deletion, on all nodes at once. It has not been measured.
3. While a dead disk's rows are dropped, its refill runs at about 20 MB/s, and the node gives no inventory.
4. An export is still bound by the thread that remuxes and sends it, and the gateway has two of those.
5. The choice of the nearest replica has no test or measurement between two sites. There, the far replicas read a time-lapse ahead in vain.
6. A replaced disk gets a quarter of the new footage and a share of the refill, and nothing rebalances old files. Nothing makes an operator wait for one node's refill before retiring a disk of the next.
7. Not done: any real hard disk, a 30-day refill to its end, and the single-directory arrays with the new code.
