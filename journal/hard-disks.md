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
earlier measurement of 0.8.0, on its best array. The others are on twelve plain disks and an SSD. The host had a load of 35 to 95 on 32
cores, so CPU-bound figures are noisy, and each range covers all runs since the last large change to that path. **No physical disk was used.**

| with 30 days stored | 0.8.0 | limit | target | now | runs |
| --- | --- | --- | --- | --- | --- |
| Saved; p99 to saved, steady | 76% without a cache | | 100% | 100%; 22–26 ms | 2 |
| p99 during seeks, snapshots, time-lapses and exports | up to 3.7 s | | 50 ms | 14–44 ms, and once **65** | 4 |
| p99 during a timeline with a cold index | 3 s | | 50 ms | **70–152 ms** | 4 |
| p99 during a refill; while a dead disk's rows are dropped | | | 50 ms | 22–45 ms; **54 ms** | 2; 1 |
| Seek, median | 0.2 s | 0.02 s | 0.06 s | 46, 47 and **80** ms | 3 |
| One moment of 50 cameras; of 400 | 6 s; 60 s | 0.07 s; 0.6 s | 0.7 s; 4 s | 0.35–0.57 s; 2.8–3.5 s | 2 |
| 24 h or 7-day time-lapse; its first byte | 62–90 s | 1 s | 3 s; 0.3 s | 2.2–2.5 s; 0.17 s | 2 |
| 6 h export, 3.6 GB (4.1 GB before) | 87–126 s | 3.3 s | 15 s | 9.3, 12.6 and **16.1** s | 3 |
| Reconciled after a cold boot of one node; of all | 25 min; 16 min | 2 s | 30 s | 10 s; 4–15 s, dropping no block | 1; 3 |
| Refill of a disk; of a node, from the rate over 90 s on 2 days of footage | 28 h; 11–17 days | 1.9 days | 30 h; 3 days | 17–18 h; 1.9–2.8 days | 1 |

While one node boots, saving's p99 is 39 to 142 ms. When all three do, blocks wait up to 3 s.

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

**A table of runs** answers inventories. It is the only format change: index version 5, upgraded in the background.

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

The lag that repair may cause trades a node's refill against saving, in two windows of one run each:

| target lag | refill, MB/s | saving's p99, ms |
| --- | --- | --- |
| 60 ms, as without footage disks | 1,076–1,294 | 72–76 |
| 35 ms | 987–1,128 | 67–74 |
| **24 ms** | 802–1,178 | 36–45 |
| 15 ms, at the highest load of the host | 145–213 | 39–41 |

## Wrong guesses and failures

- Listing on one replica. A gapless list does not prove that no other replica has an earlier block after a clock step, and three listings cost no latency on
  36 disks. On paper, asking two gains nothing, since the third node's disks would idle. A keyframe index is the real fix.
- A target lag of 20 ms for all nodes. On nearly full links, repair then used 41 to 82% of the spare capacity, and `ArchiveLoad.*` failed.
- The first asynchronous commit left its own bytes out of the backlog. On a full disk, each retry admitted another fetch, until one segment was too large ever to
  compact. 2 of 30 seeds of `ArchiveCapacityCampaign` found it, and none of 48 afterward.
- The first scrub took one extent per step, and its own reads counted as a client's, to which it yielded. Seed 45 of `ArchiveFaultCampaign` found damage that stayed.
  Tasks now verify whole records. 300 seeds pass, and 200 with footage disks.
- The holds were only on the SSD, so losing it deleted the held footage on healthy disks. An independent test found it. `HoldMirror` is the fix.

## What stands in the way, and next steps

1. **The index blocks the node's thread.** A checkpoint of 100 scattered pages takes about 12 ms, and publishing a file 35 ms. Dropping a dead disk's rows takes about 15
   minutes for 30 days (estimated from 2), during which the node repairs nothing. A cold 30-day timeline stalls it for over 100 ms. Move SQLite to a thread, or shrink the
   index with longer segments: 200,000 blocks are 250 s.
2. **Other calls block too:** the boot's scan of the log, `holds`, `ended-sessions`, removals in the data directory, a disk's identity and copy of the holds when it comes
   online, and punching holes on a full disk. The simulator charges these to the node's CPU, but has no index file.
3. **No keyframe index or sparse track.** A picture costs three directory reads and one for its media, so a time-lapse is at about twice to three times the limit.
4. **An export is bound by one thread** of the gateway: 9.5 s without any disk delay.
5. The choice of the nearest replica has no test or measurement between two sites.
6. A replaced disk gets a quarter of the new footage and a share of the refill, and nothing rebalances old files.
7. Not done: a power-loss test on real machines, any real hard disk, a 30-day refill to its end, and the single-directory arrays with the new code.
