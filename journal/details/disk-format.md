# Details from docs/disk-format.md

These passages stood in [that page](../../docs/disk-format.md) before it was [shortened](../manual.md). The code has the current constants.

## Data directory

| name | content |
| --- | --- |
| `clock-NUMBER`, `clock-NUMBER-NUMBER` | Empty, from 0.6.0 to 0.8.0: the storage clock, and each jump of it that copied files caused. Files from before a jump do not age by it. |
| `holds-copy` | On each footage disk: a copy of `holds`, merged when the disk comes online |
| `holds-CHECKSUM` | A copy of `holds` from 0.8.0, which a boot merges and removes |
| `table` | A log of `u64` XXH3-64, `u32` size and the header of a [TableUpdate](../../docs/wired-protocol.md#failures), whose values are [incident records](../../src/incidents/incident_records.h). What follows damage comes from other nodes again. A gateway has it in `replica/`. The `ended-sessions` of 0.8.0 is read into it. |
| `index.sqlite` | Locates runs of blocks, and their [keyframes](../../docs/disk-format.md#keyframe-lists). Version 6. In the background, version 4 is upgraded and any other is rebuilt. Each page ends with its XXH3-64, so a change with another SQLite program causes a rebuild. Also rebuilt if it is deleted while the node is stopped. |
| `index.sqlite-wal` | SQLite's write-ahead log |

## Keyframe lists

A list in the index consists of LEB128 integers: the mean media size in KiB, and one or two for each keyframe. The first is 4 times the
absolute change of the step in capture time, plus 2 if it is negative, plus 1 if the step in block numbers changes, which then follows.
Steps start at 0, from the run's first block and earliest time. Rows of version 4 have no list, so their records' entries are read.

## Camera spool

The names have no spaces. A block's file is removed only once the block is saved, if its content is invalid, or beyond
80% of the available space or `video.spool_quota_mib`, oldest first. A file counts as at least 16 KiB of that space, for its inode.
If another program fills the disk, the spool only stops growing. A read-only disk is still backfilled, and a file that cannot be read is tried every
minute. A power loss costs about the last 3 s, and SIGTERM nothing. While writes or syncs fail or stall, 32 MiB wait in
memory, and live video continues. Writes go before syncs, so on a disk with slow syncs the kernel's writeback makes blocks durable.
Every loss is logged and reported to the gateway, by a later boot if need be.

A steerable camera's node also keeps `steering` there: a `SteeringHistory` of
[steering_messages.h](../../src/steering/steering_messages.h), `stale-position`: a `StalePosition`, and `patrol`: `PatrolOrders`. All have version 1, are replaced
through a `.next` file, and are ignored if invalid.

## Pending blocks

A disk that was restored from a backup, or was read-only, does not recall that grant. So the camera first looks up earlier
boots' pending blocks in the archive. If it finds their epoch, they keep it, and the archive stores each once and in order.
If it finds only later footage from another disk, they get an unused epoch before that.
If a gateway that can save gives no answer for 120 s, they get the new epoch.

## Clock history

The file `clocks` holds a `ClockHistory` of [clock_history.h](../../src/camera/clock_history.h), version 1, and its XXH3-64. It is
replaced through `clocks.next`, at intervals that grow to an hour and when a clock steps or an outage begins or ends, and ignored
if invalid. With it, a boot that learns the time dates the footage since the last confirmed time:

- If only the process has restarted, the monotonic clock gives the dates and the drift. That requires the kernel's boot ID to equal
  the file `host-boot.v1`, which is replaced after `clocks`.
- If the host has restarted, its wall clock gives the downtime. The drift is the one measured over at least 6 hours of confirmed time.
  Between two restarts, a date is exact only if an unconfirmed gateway agrees with it, since the wall clock may have stopped and
  been set.
- Otherwise the date is an estimate. It is by the wall clock if that agrees with the confirmed times before and after, and no
  gateway has stated a later time in between. Else it is between those two times: that of an unconfirmed gateway if it is possible,
  or by the wall clock. If that went back, or forward by over 30 days, the boots are joined end to end.
- The pending blocks of a boot that the file lacks are estimates too. It holds 256 boots.

## Wire messages

After each pong, both sides send the `CameraClockSample`s that the other lacks. So every gateway and archive node has, in memory, a
bound of the monotonic clock of each camera's last 16 boots, from which a [snapshot's age](../../docs/api.md) follows.
