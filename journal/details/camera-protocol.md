# Details from docs/camera-protocol.md

These passages stood in [that page](../../docs/camera-protocol.md) before it was [shortened](../manual.md). The code has the current constants.

## Live video

Both streams are cut into blocks of about 500 ms, or 333 ms with link retries on a route whose least round trip reaches 120 ms, and a keyframe starts a block. Symbols leave in bursts while the block fills. A
watched camera ends each frame with a short symbol, so the gateway can release it at once as an **early frame**. The
gateway **confirms** each block that it decodes. So that blocks complete in order, a block's last symbol leaves no sooner than
about half a block after that of an unconfirmed predecessor. That spaces the sending, and ends at an age of 1.4 s, so it never makes a
block late. Gateways and viewers hold nothing back: each block is released once it is decoded, and an earlier one is then missing.

- **CPU delay** on the route lengthens bursts from 20 ms.
- **The substream** is sent while the main stream is shed, silent or overdue, or on request. It is never spooled. When a camera leaves a
  failed gateway, that gateway's confirmations of the last 2 s no longer count. Without a substream and with a GOP of over 4.5 s, those blocks are
  sent again, with spare airtime, if the gateway may only have lost its wired link.
  With a main GOP of over 4.5 s, the substream continues until a keyframe at least 3 s after the interruption, since players return only at one.
  When the confirmed picture is over 750 ms old, its next keyframe is a **refresh keyframe**, which bids by that age and
  is repaired in congestion too. From 1.9 s, it is a block by itself.
- **Without a substream**, the main stream's keyframes refresh a frozen picture, even while it is shed: at least every 2.5 s,
  or every keyframe of a longer GOP. They bid in the same way, and get only small repairs in congestion. Once none has been
  confirmed for 10 s, they have the main stream's priority, except at intervals that double up to 30 s. When a route or an
  epoch arrives, the camera also sends the blocks that the current GOP has missed, if they are under 3.5 s old. With limited
  link retries, it does so only if the next keyframe is at least 3 s away.
- **Repair.** When a block stalls or its gateway fails, the camera resends until 2.5 s after capture, or 3.5 s without a substream
  and with a GOP of over 3 s; in congestion, at most half a block.
- **Archive quorum.** Feedback says whether the gateway reaches enough writable archive nodes for this camera. Once one
  gateway has said no for 2 s while another said yes, the camera moves to the other. Viewers stay.

## Rate allocation

A camera may send a **share** of its main stream's duration, and **sheds** the rest. Its substream, or else its refresh keyframes, are a
floor. Watched cameras lose share only once the others have none, and then by their watchers. Equals get equal shares, whatever their bitrates.

- **The signal** is the sum of the route's waits, up to ten times its recent [standing queue](../../docs/radio-protocol.md#queues). A fade, in which
  nothing is served, therefore does not count.
- **The gateway** measures its mesh's capacity when most of its cameras report a lasting queue, adjusts it to hold that queue at 200 ms, and
  knows the capacity of its wired link. It divides the lower one by weighted max-min fairness, and grants the result in its feedback. A grant expires after 3 s.
- **The camera** lowers its share further for a longer queue, such as one that few others cross, and for CPU delay that makes its confirmations slow.
- **Turns.** Cameras send whole GOPs in turns. Without a substream, they send the start of every GOP, and all but its last 4.5 s as
  long as that passes the queue. Otherwise a GOP ends early if the share drops sharply, or if a confirmation takes 1.3 s in overload.
- **Backfill** yields to live video for 100 ms at each node. It speeds up until it has a queue of its own or delays live video by 130 ms, to at most
  2.5 times the rate that is being saved. Its floor is 1% of the bitrate, after a pause of 10 s when shedding starts. With link retries and no shedding, it is 8%.

## Redundancy

With unlimited link retries, the default, a block has repair symbols only on a route whose least round trip exceeds 120 ms. There, half as
many as it has source symbols, from 3 to 128, follow it within 90 ms and replace its slowest packets. They are queued as backfill, and every
queue or wait for the CPU makes them fewer.

With limited link retries, a block's symbols are spread over W = 1.1 s,
and shrink when isolated losses are frequent. From the gateway's reports the camera estimates the mean `m` of -ln(share
that arrives) and the length `f` of a fade. For K source symbols it sends one more than this, and stops at the confirmation:

After a camera has sent a GOP's missed blocks, z is 1 until the route's queue is gone. The rest of the margin is then a **reserve**: it follows
once the confirmation is overdue, unless the route is congested. Without link retries, every block has a reserve up to 1.5 z, but not beyond the plan for 30% loss.

Congestion, outages and missing feedback never raise the estimate, so a sudden rise in loss costs the 3 s until it is reported. Without
link retries, a gateway reports a loss of over 60% after 1.1 s and repeatedly, and sends each confirmation twice. Fades
of several hundred milliseconds make blocks late, though they still decode, [whatever the redundancy](../../journal/loss-sweep.md).

## Handshake

1. The camera sends a status to each reachable gateway.
2. A gateway grants an **epoch**: the seconds since 2026, or one more than the highest that it, its peers or the archive
   know. It also exceeds the last epoch of any camera in its `data_directory`, by up to an hour if its clock is behind that.
   While the epoch is [provisional](../../docs/camera-protocol.md#dates), the primary gateway also exceeds one that a subscribing viewer has seen, up to
   three times per boot. A camera with a new disk, or beside a gateway without a confirmed time, takes the epoch of its own
   wall clock if that is higher. Neither may lead the gateway's time by over 30 days.
   Earlier blocks are [pending](../../docs/disk-format.md#pending-blocks).
3. The next status echoes the gateway's time, which bounds each block's age. Without that bound, blocks go to the
   archive, and wait up to 2 s for it before they reach viewers. The bound exceeds the age by the fastest feedback's delay. From 24 hops,
   one feedback a second is therefore a **clock probe**: it is essential, and each node sends a second copy through a common neighbor.

Then statuses go to the primary gateway every 500 ms, and to the others every 5 s, which keeps them ready to take over.
A source whose newest frame is 1 s old is reported at once. Only that report makes a gateway blame the source for a stall.
Both sides ignore seal counters that do not increase.

## Dates

A gateway's time is **confirmed** once most gateways and archive nodes agree to within 0.5 s, and it follows that majority.
It stops telling cameras so after 42 minutes without a majority, or at once if the nodes that it does not hear are a majority with another gateway.
If it can save then, it follows most of the clocks that it reaches. Before it steps to another time, it tells cameras that it cannot save.
It does so too, for up to 60 s, if it has never had a majority, the clocks that it reaches are tied, and a node is missing.
A clock's vote is an interval as wide as its round trip, and does not count from 1 s.
A camera takes UTC from its first feedback, plus that packet's delay, and corrects it at the first confirmed one. Afterwards it
slews by at most 0.1%. It steps by 0.5 s or more only to a time that has persisted for 60 s, or to undo the drift of an outage
of over 60 s. The first correction and that of an outage apply to the spooled footage too, and wait up to 10 s for feedback with a short
round trip. Without one, they also correct a smaller error. A gateway that saves corrects an outage's drift even if its time is not confirmed.

A block's date and epoch are **provisional** until a gateway has answered that has a confirmed time or an archive quorum, and
so is its date after such an outage. It is then shown live, but archived only by backfill, with the corrected date and epoch.

If a boot ends before that, a later one [dates its footage](../../docs/disk-format.md#clock-history). A date that may be off by over 1 s is
marked as **estimated**: in timelines, in the console's playback and downloads, in export manifests, and by the header
`Ridgeline-Dates-Estimated`. That happens until the camera has had a confirmed time, while the round trips leave such an error possible, if a host
starts and loses power again without having learned the time, and to footage from over 83 minutes into an outage during which the
host restarts. A live block that lists skipped ones has no room for the mark, so it is provisional. While archive nodes are upgraded, a timeline can list footage as
**unchecked**: its dates may be estimates, and playback and manifests tell.
