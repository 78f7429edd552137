# Details from docs/radio-protocol.md

These passages stood in [that page](../../docs/radio-protocol.md) before it was [shortened](../manual.md). The code has the current constants.

## Links

A node is told only which of its radios reaches a neighbor. It measures the rest.

| quantity | how it is measured |
| --- | --- |
| A link's **airtime** | The receiver times frames that were queued together, and reports the result in acks. An idle link gets a **train** of four probes when it comes up, when another link's rate changes, and every 10 s while the node sends video. |
| A link's reception rate | Beacons and acks |
| A radio's **utilization** | The airtime of its frames. Channel access, reception and the radio's own retries count as far as one-way delays confirm that they take time. |
| A radio's **ambient delay** | The wait, up to 500 ms, of frames that had none of the node's own before them: jitter, or another program's queue |

Each radio takes **aggregates**, consecutive frames for one neighbor, as fast as their airtime allows. Its queue thus stays
short, and priorities apply. A relay acks and forwards an aggregate when it is complete. The more a channel access costs, the
longer aggregates are, and the rarer the batches in which they and the acks leave. The configured rate limits each radio.

Each radio has a **window** of airtime in flight. It covers a round trip and the ambient delay, and
shrinks while frames wait longer. It closes while acks are overdue on two links and none arrives. A neighbor that acks late,
for lack of CPU time, gets one aggregate at a time. If
batches lose their last frames far more often than their first, the radio's queue is too short: batches shrink, and packets are
marked as congested.

A packet is held until acked; a lost one draws its next hop anew. A link whose ack is overdue is **silent**, and is probed, most
often while packets have no better link. Either direction may have faded, so the answer also returns through a common neighbor, as
can the ack of delayed watched video. A packet is resent after one to three timeouts that show its loss, and always after three if
the route has a queue, CPU time is short or the link has under 3 Mbit/s. A link that loses over a fifth of its frames, as in rain, waits for up to
twelve, and gets shorter aggregates and denser probes. On a sole link, watched video repeats until acked.

After 600 ms and two timeouts of silence the link is **down**, or after 1.6 s if it is a sole link without retries. Its probes
end after 5 s, and resume with the neighbor's next beacon or data frame. The kernel revalidates a neighbor's MAC address only
while its link is down, so replaced hardware rejoins within about a minute.

A link is **degraded** after 600 ms and 16 acks in which it loses nine tenths of its data, or is acked only through a common
neighbor. It counts as 100 km longer until eight probes of full size are answered directly. After eight unanswered ones in a
row, that test starts again 2 s later. After three tests without any answer, video for that link is dropped.

## Routing

A node routes to its three nearest gateways, and avoids loops with Babel's feasibility condition (RFC 8966). A
route's **distance** is in metres along working links, so a void counts with its detour. Two **surcharges** lengthen it:

| surcharge | adds |
| --- | --- |
| Airtime | For each hop, what its airtime exceeds its progress by. A frame at the radio's full rate counts as 1 km. |
| Congestion | For each hop, its airtime × the **price** of the sending radio, and of the receiving one if that is half duplex. A price rises steeply with utilization and queue delay, mostly over 4 s, and as a relay's [battery](../../docs/management.md#power) nears its end. |

A route also sums its hops' queue delays, and their waits of over 16 ms in sockets, the **CPU delay**. As that rises, or timers are late, nodes
wake and beacon less often. Acks carry all of this over the links in use. **Beacons** advertise changes of topology or airtime, and
back off to between 1 and 5 s by the number of neighbors, or 20 s for a camera. No price causes one. A node without a route, or a
gateway that hears nothing, solicits them.

If an infeasible offer is the only one, or 1 km shorter, the node sends a **sequence request** through that neighbor, at
intervals that double up to 200 ms. A relay passes on one per 150 ms. This includes an offer with an older number, as after a gateway's restart. The gateway then issues a number above the
request's, and the relays that passed it on adopt that number even on a longer route. A relay whose distance has risen also
sends requests for a neighbor that has no route.

Each aggregate goes to a random neighbor, whose weight rises steeply with reception rate × progress per airtime, and falls with
its congestion surcharge, queue delay, unacked frames and last ack's age. A hop that is no nearer in metres is a **detour**. It bypasses a silent link, or
starts a longer branch whose priced distance is below the node's recent least. A packet takes at most 15, which bounds any loop. Feedback follows a
status's recorded route in reverse, and skips silent relays.

A camera leaves a failed gateway at once, and returns within 10 s of its recovery if that one is idle and still the better.
Otherwise it weighs each gateway's distance against the logarithms of its congestion surcharge and queue delay. Up to half of the cameras
that would gain move at once, and the rest over seconds. A gateway retracts a failed peer's routes by advertising an odd sequence number for it, and
relays redirect that peer's video to their nearest gateway. An isolated gateway inflates its distance.

## Queues

Acks, beacons and feedback bypass the queue. The rest leaves in this order: control packets; essential video, which is
substreams and periodic keyframes; main video; backfill, which from the spool yields for only 100 ms. Each class leaves oldest first, and a packet counts as older by its
**bid**. A sudden overload therefore delays the lowest bids first. Main video's bids count 5% until a queue of 200 ms stands, and in full from 500 ms. A **standing queue** is a queue's least delay over the last 100 to 200 ms in
which it was served. Routes advertise their longest of live video and of backfill as **shortage levels**, in units of 400 ms, from which
[rates are allocated](../../docs/camera-protocol.md#rate-allocation).

Pinned cameras bid most, then watched ones by their watchers at all gateways.
Main video expires after waiting 1.5 s in all, backfill after 3 s, and other packets after 2 s.
A status or sequence request also expires after 250 ms in one node.
Without link retries, video waits out fades for 8 s where a fifth of the airtime is spare. A node that
has just dropped video, or whose radio has, marks what it sends as **congested**, so that cameras add no redundancy.

## Frames

A relay sends **telemetry** every 30 s, or after 5 s if a link has failed or it is a bottleneck: utilization × 255 (1);
peak queue delay in ms (2); measured rate in 0.1 Mbit/s (2); `info`; link count (1). A link is the `node`, reception
rate × 255 (1; 0 if down) and traffic share × 255 (1).

## Authentication and replays

The tag is SipHash-2-4 of three 8-byte values and then the frame up to a packet's payload or the tag. The values are the
receiver's `node` (all ones for a beacon); the whole link time; and the payload's digest, an ack's whole echoed time, or
zero. A relay thus hashes a payload once, however often it sends it. The digest and tag keys are subkeys 0 and 1 of the mesh
key, from libsodium's `crypto_kdf` with the context `rl-radio`. A key's id is the first two bytes of subkey 2, and at least
1. During a rotation, a node also accepts a second key.

A node trusts a neighbor's clock once an ack has echoed its own link time of the last 4 s. It then accepts frames
only within 2.1 s of that clock, in order and once. A recorded frame is therefore useless later, at another receiver, or after a
restart: at most, an old probe or beacon starts a new verification of the clock. None of this needs UTC or a disk.
