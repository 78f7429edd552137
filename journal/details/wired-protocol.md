# Details from docs/wired-protocol.md

These passages stood in [that page](../../docs/wired-protocol.md) before it was [shortened](../manual.md). The code has the current constants.

## Messages

| type | name | sender | fields |
| --- | --- | --- | --- |
| 17 | PathReport | gateway | `time` send_time, `bool` is_slow, `u32` bytes_per_second, `u32` unacked_bytes. Precedes each heartbeat while video waits, and one more. |

Subscribe asks for whole blocks of the main stream, and gets StreamBlock instead of types 11, 12 and 15. An ArchiveRequest
returns a TimelineReply, or about 1 MiB of blocks (up to 8 for a client that reads fast) and the query of the next page. `start_at_keyframe` adds the start of
the first block's GOP, but not across a gap or before `first_block`. If no archive node answered, ArchivePageFailure precedes
ArchivePageEnd: the absence of a next page then does not end the range, and the client repeats the query.

## Flow control

The gateway sends a heartbeat every 100 ms. The client sends one first, in reply to each, and after every 64 KiB of
bodies, whose total is `received_bytes`, and every second while a large message arrives. At most what was acknowledged in 400 ms, or 128 KiB, is in flight, or with a
least round trip of over 200 ms, what the line carries in that and 150 ms more. On a line that takes over 600 ms for 128 KiB, the minimum is what it carries in 400 ms, and drops start at once. After 1 s of
backlog, a main block that has waited 150 ms is dropped as `slow_connection`. Substreams, and the keyframes of cameras that
send none, get 2 s and 600 ms. A stream resumes at a keyframe, or with its early frame, so slow clients see recent pictures.

A connection closes after 10 s without a heartbeat, with 128 MiB unread, or at a client's message over 4 KiB. It holds
16 archive requests, which wait while 2 MiB of replies are unread. When all connections together have 256 MiB unread, those
that have been behind for longest close.

A connection holds a subscription to every camera. One to a camera that no gateway has is stalled as `no_route`, and starts
when the camera is added. A connection can have 16,384 of those. If all together have over 128 times that, the one with the most closes.

## Stalls

A StallNotice follows 1 s without the main stream, longer for slow frame rates, and each change of cause. A client that has
had neither media nor a notice for 1.7 s reports `slow_connection`. The substream flows only while the main stream falls
short, or with `requests_substream`, so its silence is no fault. A subscription to only the substream gets the notice once
both streams have stopped.

## Following and failover

GatewayIdentity precedes the first GatewayHeartbeat. Other messages name gateways by that number, which need not be the
index of a gateway's URL in any list.

A client subscribes at its active gateway. CameraLocation names the gateway that decodes the camera or serves its viewers, and the client
moves the subscription there, with its cursors as positions. A simple client may ignore it. While a camera has no route and
some peers are unreachable, a gateway names one of those each second, since the camera may be beyond a partition.

A connection fails when it closes, is silent for 3 s (8 s on a slow line), or is silent for 300 ms and listed in another
gateway's `unreachable_gateways`. Its cameras return to the active gateway, for at least 10 s after a close, which may be a
refusal. Clients also leave isolated gateways, unless all are, or CameraLocation names one 1 s into a stall. A gap after a close that the client's own pause has caused is `slow_connection`.

## Slow paths

Clients and gateways share one rule. A connection is **slow** once, for 250 ms, its sender has reported a queue of 600 ms or dropped video, or a
client has got those reports 1 s late. It is left only if another path carries three times its rate, in a probe of 100 ms. So a line that is slow
as a whole causes no move. A client also leaves a connection without a message for 1 s, for a path that carries 3 Mbit/s. It returns once a probe
of the old path reaches the same rate. A failed probe is repeated after 3, 12, 48 and then every 60 s, and makes a client dial up to two further gateways.

## One copy per link

A camera's *sources* are the gateways that have lately received from it. **Viewer gateways** have no radio. One at the site
nearest to the source subscribes there, one of each other site subscribes at that one, and the rest within their site, which has a
radius of 500 m. Radio gateways name one in CameraLocation; viewer gateways keep their viewers. Without viewer gateways, peers
subscribe at the sources, and beyond ten, each group of ten does so through one member.

A block leaves its gateway once for the archive, in a [ForwardRequest](../../src/wire/store_forwarding.h) (version 1) that lists its
archive nodes. It has no body if it goes to a viewer gateway that has just had the block as live video. Each hop passes it to the
listed node with the shortest round trip, and reports those that it cannot reach. Every node acks to the gateway itself, with the
block's checksum, so no node vouches for another. The gateway resends a block only if it may lack two copies.

## Failures

A gateway retracts the routes of a peer that disconnects, loses its radio, or is silent for 300 ms while other nodes are
heard. One that reaches neither most gateways nor most archive nodes is **isolated**, the last resort of
cameras and viewers. Gateways tunnel through an archive node if only their mutual link is silent for 150 ms in either
direction, or [slow](../../docs/wired-protocol.md#following-and-failover), so no camera or viewer moves. They retry a link that was slow, or failed again within 2 s, after 10 s,
and then after 40 s and 90 s, or at once if the tunnel is silent or slow. A slow tunnel probably shares the bottleneck, so for 90 s only a link that
the dialer finds silent gets one. For 90 s after a failed probe, that takes a silence of 1 s.

[The tunnel's message](../../src/wire/peer_tunnel.h), type 192, version 2, has `u8` kind and `u32` destination, which the archive node
replaces by the sender. Then follow `u64` tunnel, `u64` sequence and any carried message. A gateway refuses the probes of one that its configuration
lacks or lists as retired, and that one is isolated until the refusals stop.

[Types 194 to 196](../../src/replication/table_messages.h), version 1, replicate a table of logouts and [incidents](../../docs/incidents.md) on every gateway and
archive node. Of one key's records, the greatest version wins. A gateway that connects sends a hash for each day of expiry, and both ends
send the days that differ. After that each node passes on what is new to it, and acks a record once its disk has it, if asked to.

A camera has routes to only three gateways. So if three or more lack an archive quorum for 2 s while another may have it, they
make themselves the cameras' second choice, without being isolated.

## A slow wired link

A gateway has these remedies, and logs when each starts and ends. Viewers and cameras start to return after 30 s, and after up
to 8 minutes if the shortage recurs.

| when | remedy | metric |
| --- | --- | --- |
| Several viewers' video waits, or would exceed 93% of the capacity that was measured then | The viewers of the most watched cameras move to a peer with room, which gets one copy. | `uplink_offloaded_cameras` |
| The archive's copies of live video wait | Viewers get what those leave, and at least 15% of the link, unless that does not speed up saving. | `uplink_viewers_limited` |
| An archive backlog delays viewers | It gets 30% of the live video's rate, or 5% while it delays viewer gateways. This ends by itself, unlogged. | `archive_queue_bytes` |
| Blocks are saved ever later, but not at most peers; or one copy for all viewers does not fit beside the archive's | The cameras with the longest routes are turned away until the rest fit, and the measured capacity bounds their rates. If peers lag too, only backfill is limited. | `uplink_turned_away_cameras` |
| Under half of the video is saved | The gateway is isolated, except while its peers are down, as slow, or without an archive quorum. | `isolated` |

An outage or a pause delays saving in one step, and so moves no camera.
