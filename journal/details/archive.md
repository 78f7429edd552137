# Details from docs/archive.md

These passages stood in [that page](../../docs/archive.md) before it was [shortened](../manual.md). The code has the current constants.

## Disks

A disk that fails, hangs for 2 s or is unmounted goes offline, and one that writes under 20 MB/s gets no new footage for a
minute. `ridgeline status` shows both. After 30 s offline, or once an empty disk replaces it, the node copies its footage back
from the peers, past the SSD. A node that has lost its SSD indexes its disks again. It refuses a disk with another node's footage.

## Writing

A node appends blocks to a segment, and syncs every 10 ms. Full segments are compacted into [one chunk per
camera](../../docs/disk-format.md), on the four footage disks with the most room. A sole directory needs four times the input rate in bandwidth. A segment is full at `segment_mib`, or at
a fortieth of the stored footage if that is less. An ack counts only if the node answers a heartbeat sent at most 1 s before the
block's last ack, since a node may restart on an empty disk.

A gateway queues up to 256 MiB for the archive. A block that has waited 200 ms goes to two nodes only, so that a backlog
drains faster. A full queue drops blocks, which their cameras backfill. Reads keep about 400 ms of data in flight, so
they do not hold up acks.

## Repair and reading

Each node pulls what its peers hold and it lacks, with the capacity that live blocks leave: single copies first, then held
footage, then the newest. Reads and a 14-day scrub find bit rot. The index has page checksums, and is rebuilt in the
background if it is corrupt or unreadable. Footage that a read error hides is unavailable until the error passes or a peer
has replaced it. Compaction, a boot and a rebuild give such bytes up after 30 s of errors, unless new files fail
too: a node waits out an outage of its whole disk, and keeps its index. It writes nothing while its directory is
unmounted, and reopens it as at a boot when it returns.

A node is **reconciled** once it has copied its peers' inventories. It cannot tell an old disk from a current one, so
every boot starts unreconciled. A gap is **no footage** if two reconciled replicas, or all of the camera's nodes, have
answered, and **unavailable** otherwise. Timelines list every hole from 100 ms; beyond 4,096 holes, runs of short
ranges are listed as **partial**, never as footage.

## Retention

Age is the node's running time since the block first reached the archive, so no wall clock can delete footage. Whole
files are deleted by age or quota. The quota takes the earliest footage first, also after an outage of the node,
but keeps late backfill until half a quota of footage has arrived after it.

A disk that stays full for 30 s also frees files, but stops a tenth below the peak size since the node started, because
another program may be the cause. A disk that fills again at the same capacity frees them at once. A node needs no free
space to start or to delete. When space returns, or the quota or retention is raised, it copies back what its peers still have.

A **hold** keeps chosen cameras and times, past or future, until it is released, which is final. There can be 10,000. Held
footage counts toward the quota up to half of it, and exceeds the quota beyond that. Nodes that have already deleted it
are unreconciled until they have copied it back. On a full disk, a node frees the space around held footage by punching
holes, so use a file system that supports them, such as ext4 or XFS.

## Backup and restore

Restored footage keeps the age that it had at the backup, but is no younger than its camera's later footage on the node.
Retention and the quota apply, so add a hold first to bring back footage that has expired.

## Placement

With more than three nodes, cameras are placed by hash, or on near nodes if the archive rows of a new site list have
coordinates. `provision --place-cameras` does the latter afterwards, and for added cameras. New replicas copy a camera's
footage, and the former ones keep it until it expires, so leave room for both. That option, and adding a node, also move
placed cameras until each node's number is within a tenth of the mean.

A camera's replicas are on different hosts. Archive rows share a host if they have the same IP address or `host`; without
either column, if they have the same one of at least three positions. A new installation whose rows share fewer than
three hosts is refused. With shared hosts, a new camera restarts the wired nodes.

While running gateways and archive nodes differ in their placement, as during the restarts that apply a change, saving
and reading continue, but no node is reconciled and every gap is unavailable. The archive nodes' logs name one that
differs.
