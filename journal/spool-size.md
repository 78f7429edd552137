# The spool's size

**Problem.** The default quota of 1 GiB held 93 minutes, so `two_hour_outage` lost 27 minutes on a disk of 32 GiB.

**Choice.** There is no default quota. After each write, the spool compares itself with 80% of its size plus the free space.
The disk's thread measures that, since `statvfs` can block.

| option | why not |
| --- | --- |
| A share of the disk's size, fixed at boot | It ignores what else is on the disk, then and later. |
| Shrinking to 80% at every write | A log that keeps filling the disk would delete all footage, a fifth at a time. So the spool discards only as much as it has just written. |
| Counting bytes alone | At a night bitrate a block takes 4 KiB, and ext4 has one inode per 16 KiB. |

**What remains.** Each block is a file, which a boot opens, and about 200 bytes of memory. A full spool of 26 GiB has 290,000 at
1.5 Mbit/s. The boot's time on an SD card was not measured. Segments of many blocks would need a new format.
