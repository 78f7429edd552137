# Archive: incident holds, placement and retirement

Options without numbers were rejected on paper.

## Holds

Retention deletes whole files of 4 GiB, each with 57 s of all 400 cameras.

| option | verdict |
| --- | --- |
| Pin every file that has held footage | One camera for one day pins 6.5 TB for 16 GB. |
| Copy the footage to a store of its own when the hold is made | A second read, scrub and repair path; misses backfill and future footage. |
| Punch holes in the file | Makes chunk files mutable, and depends on the file system. |
| Write the held extents to the log again when their file is due (kept) | No new format. Compaction already separates ages, so they end in a small file. |

- **A full disk deadlocked** in the first version: the copy needs space, and only the deletion after it frees any. A reserve of two
  segments did not help, because the gateway's backlog took it. The reserve is now four segments, and the node refuses live blocks until
  it has freed the space.
- **The quota.** Counting held bytes in full lets a large hold delete all other footage within seconds of saving it. Not counting them
  fills the disk. They count up to half of the quota.
- **Replication** is a two-phase set: holds are immutable and releases final, so no clock or leader orders them.
- A node skips blocks below what it has expired, which would block the repair of held footage. The inventory therefore flags it.

## Placement

Changing the hash to respect location would strand stored footage. Generations of placement without migration avoid the copying, but
each needs its own repair and a block number at which it ends, which `provision` cannot know. So replicas always copy from former
replicas, reads merge both, and retirement is the same mechanism. The price is disk space while both copies exist, which is why an existing
installation moves only on request.

Archive nodes still connect to each other, so that a camera can be added without a restart. Idle connections share five heartbeats per
100 ms: a gateway sends as many with 30 nodes as with 6.
