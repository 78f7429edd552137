# Why blocks were lost on field radios and long routes

All figures are from `simulate`, one run per seed, and a cell is viewable; worst 1%. A temporary trace of every frame in the emulator gave each
lost block's packets, paths and waits. The link layer changed meanwhile, so only figures within one row compare.

## The causes

| scenario | cause | evidence |
| --- | --- | --- |
| `field_radio_loaded`, seed 865333 | Cameras oscillate between the two gateways from the boot on. | Gateway 0 had 150 to 282 cameras, and a packet's mean wait swung between 0.1 and 0.8 s. One gateway at 0.54 of its limit gave 1; 1. |
| | Delay raised the load. | Beside 1,255 Mbit/s of video, of about 1,600 that arrive at most: restarted blocks up to 280, backfill up to 330, substreams 130. |
| `long_ridge` | Slow confirmations turned tail repair off, and the farthest cameras have the slowest. | Seed 3002: 0.959; 0.36, and 1; 1 with it forced on. |
| | Two clock probes in one entry of `DuplicateFilter` displace each other, and double at every hop. | Seed 7712: 320,000 dropped packets and 4 s without video. The cause was inferred from the counters and the code, and not traced. |
| `long_chain` | A fade of only the acks filled a link's window, partly with repeats. | Such hops held a packet for 30 ms, with 1.1 transmissions. |
| Jitter on eight hops | After a stall, successive blocks decoded in the same millisecond, the later one first. | 8 of one run's 10 overtaken blocks were at most 3 ms behind. |
| [Bug 217](bugs/bug-217-fades-on-a-slower-radio.md) | Draining a fade's backlog looked like overload. | Ignoring it for 4 s, or without the mean utilization, left two fifths of the shed blocks. |

## What each change gained

| change | map, seeds | before | after |
| --- | --- | --- | --- |
| A block stays with a gateway that works, and its probe waits behind its symbols | `field_radio_loaded`, 8 s: restarts after the second second, Mbit/s | up to 279 | up to 10 |
| | The same: viewable | 0.63 | 0.69 |
| A silent sole link sends new frames, and repeats only while it has at most 64 | `long_chain`, 3001 to 3003 and 945893: mean viewable | 0.879 | 0.952 |
| Tail repair follows the congestion surcharge, and omits a block's first 150 ms | `long_ridge`, 640168, 15 s | 0.990; 0.84 | 1; 1 |
| That omission, with a spacing of half a block | Seed 3002: send ratio; slowest decode, ms | 1.70; 1,534 | 1.57; 1,288 |
| Both, and the blocks of one batch in capture order | Bug 29, 8 seeds: mean on time at 60 and 2 Mbit/s | 0.963, 0.912 | 0.990, 0.949 |
| The limit of 64 became 128 | `chain_86_percent`, 6, 61 and 62: mean frame p99, ms | 300 | 281 |
| Clock probes have an exact filter | `long_ridge`, 7712 | 0.83; 0.72 | 1; 1 |
| A fade's backlog is no shortage for 8 s, while the mean utilization of 1 s is low | Bug 217: shed and undecoded blocks, of 24 seeds before and 24 others after | 58, 4 | 0, 1 |

## An overtaken block stays missing

Promise 2 has no other reading. Once a block is released, showing its predecessor would break the order, and delaying it is forbidden. Letting the camera keep a block's last
symbol until its predecessor is confirmed would pass the checker, but it holds a later block back for a late one all the same, so it was not built.
The overtaken block is still recovered, so viewers lose only its own frames. `viewable_ratio` counts the rest of its GOP as lost too.

## What failed

| attempt | result |
| --- | --- |
| No moves between gateways for load | `field_radio_loaded`: 0.93; 0.50. A fifth of the usual share gave 0.95; 0.56. |
| Neither anticipating substreams nor most backfill, with the oscillation | 0.80; 0.31 |
| Fewer moves to a gateway with a high surcharge, at half the pace and with a shorter memory of peaks | Tried on a half valley at 0.51 of its limit: 0.985 against 0.925 viewable, on four seeds. It is not part of this change. |
| Field radios resend at the first timeout | `long_ridge`: no gain on radios under 40% busy, and 0.79 on all |
| They resend after at most 130 ms | No gain at 0.52 of the limit |
| No tail repair | `long_ridge` 0.92 with early resends; bug 29 0.92 on time. On `long_chain` it gains nothing and costs a third more symbols. |
| Tail repair in the block's own class | No gain in jitter |
| A sole link repeats each frame after 40 ms | Bug 29: 0.981 against 0.963 on time, for a third more airtime. Three repeats made slow radios worse. |
| A spacing that ignores the blocks' sizes | Overload without substreams: 0.66 against 0.69. It is now at most the predecessor's duration. |
| Every queue of a sole link with spare airtime counts as a fade's | `CatchUp.AfterTheBoot…` fell to 0.88. A silence of 80 ms must now precede it; with 250 ms, 23 blocks were shed. |
| The mean utilization also decides whether late video is kept | `CatchUp.DoesNotOverload…` fell to 0.65. |
| The ambient delay counts four times in the window | [Bug 460](bugs/bug-460-jitter-limits-a-busy-route.md) gains on most seeds, but one fell to 0.47, and a test of overload failed. |

## What stands in the way

- **Single losses on field radios.** A tenth of all transmissions are lost, and the resend follows after 75 ms on average and 288 at p99. One stall of a radio
  lengthens the timeout, and three timeouts then take 500 ms. Such packets get their blocks overtaken, which costs a camera up to 2 s each time.
  With the [new moves](gateway-moves.md), 12 s of `field_radio_loaded` on seed 865333 give 0.967; 0.53 and a frame p99 of 823 ms. Nothing is shed or late, and 111 blocks are overtaken.
- **`long_chain` with several links of long fades.** On seed 3003, three hops take 60 ms each, and the slowest 1% of the packets 1.5 s. With a block of 333 ms and an
  age bound that is 140 ms too high, those are late. It reaches 0.91, and three fresh seeds 0.95 to 0.996.
- **Bug 29 on slow radios.** The hops take 630 ms, the age bound adds 450, and a resend takes 270 on average and up to 940. A larger window changes nothing.
- **The rules are no fewer.** Revoked resends, reserve symbols and tail repair all remain.
