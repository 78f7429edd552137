# The wired side at ten times the region

## Problem

In 0.4.0 the region met its targets in `simulate` and failed promise 5 across 61 machines: 0.93 viewable, 0.60 for the
worst 1%, and a p99 of 1,215 ms. The two gateways with a recording viewer each received 3.1 Gbit/s, about 9,000 of the
region's 10,000 blocks a second, against 1,239 at the median gateway. A test bed option that divided the recorders among
gateways gave 0.999 ([all runs](runtime.md#the-region-across-machines)). Relays were not the limit: their memory and
control airtime were within 4% of the valley's.

By calculation, 100 gateways would each receive 100,000 directory reports and 4,000 heartbeats a second, and one with 50
cameras that everyone watches would send 7.4 Gbit/s to its peers.

## Decisions

The alternatives were rejected by reasoning, and not built.

- **Clients follow cameras.** The active gateway serves a subscription at once and names the camera's gateway. A redirect
  without video would save about 8 relayed blocks a second, but would delay the first picture by a handshake, and fail
  where the client cannot reach that gateway. A refusal looks like a crash, so without the 10 s backoff a client would
  retry an overloaded gateway at every redial.
- **Sources report changes**, and refresh the rest at a fixed total rate. Reporting only to gateways with a viewer would
  leave `/cameras` incomplete.
- **Heartbeats follow distance.** A ring by ID would not cover the gateways that share relays, which alone can retract
  routes. Peers pass on suspicions, not verdicts, so one partitioned gateway cannot make the others declare a failure.
  The first version let only the dialer probe for a tunnel. With 1 s heartbeats the other side could notice first, and
  retracted a healthy peer; now both probe.
- **Popular cameras use a fixed tree of two levels.** Redirecting a peer to an earlier subscriber can form cycles after a
  reconnection, and a tree for every camera doubles ordinary transit. With 30 gateways, the source sends 3 copies to peers
  instead of 28.

## Measurements

`wired_scale_bench`, mean per gateway and second, both directions. "Before" already has following and the new directory,
and measured 20 s. "After" adds the heartbeat rule, which changes the peers' columns, and archive placement by location,
which changes the archive's; it measured 4 s.

| | messages: peers | archive | viewers | all | header kB: peers | all |
| --- | --- | --- | --- | --- | --- | --- |
| before, 10 gateways | 753 | 2,314 | 7,978 | 11,045 | 290 | 686 |
| before, 100 gateways | 7,900 | 5,335 | 13,194 | 26,429 | 658 | 1,212 |
| after, 10 gateways | 749 | 1,897 | 8,026 | 10,673 | 292 | 682 |
| after, 100 gateways | 1,245 | 2,033 | 13,506 | 16,784 | 80, too low | 543, too low |

Shortening the run was a mistake. Cameras that boot together are refreshed together, every 20 s at that size, and the 4 s
missed it. Refreshes ride on heartbeats, so the message counts hold. Adding all 292 kB of the region's peer traffic bounds
the bytes at 372 and 835 kB. The benchmark measures 20 s again.

The busiest of 100 gateways exchanges 65,537 messages, against 12,068, all but about 4,000 with viewers. Zipf viewers
concentrate on a few cameras, and each gateway that a viewer follows costs 20 heartbeats a second.

## The limit of one gateway

`bench/gateway/load.toml` in `up`, one run each, on 32 shared cores, with the two recording viewers:

| cameras | dispatchers | protocol thread, cores | on time |
| --- | --- | --- | --- |
| 400 | 60 | 0.51, and 0.24 for the decoder | 1 |
| 400 | 0 | 0.36 | 1 |
| 700 | 0 | 0.45 | 0.9996 |
| 1,000 | 0 | 0.56, and 0.36 waiting for a core; the host was overloaded | 0.25 |

By extrapolation the decoder thread saturates near 1,600 cameras, and the protocol thread at 2,000 to 2,500. The latter's
profile is flat: 26% kernel, 11% frame MACs, 8% allocation, and no other function above 4%. So 3,000 cameras need a decoder
sharded by camera, and the mesh endpoint on a thread of its own. Both were [built later](gateway.md#thousands-of-cameras).

## Each gateway's share of `/metrics`

Every gateway listed every node, so Prometheus stored the fleet once per gateway. Now the two running gateways that rank first for a node, by
rendezvous hashing, list it. A gateway that is cut off sees no peer, and lists all. Two, because a gateway that only Prometheus cannot reach is up for its peers.
A camera's own gateway also lists it, since a slow wired link can make the others call it dark. With idle gateways and cameras that are dark, once each:

| gateways, cameras | all scrapes, MB | median scrape, ms |
| --- | --- | --- |
| 21; 2,500 | 22.8 → 2.5 | 48 → 15 |
| 10; 20,000 | 87.5 → 17.6 | 358 → 87 |

The first figure is `?all=true`, which is the former output. The protocol thread still copies every camera's state for a scrape.
