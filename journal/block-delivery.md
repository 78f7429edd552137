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

## The block's duration follows the confirmations

In 12 s of `field_radio_loaded` on seed 26, all 68 lost blocks were overtaken. 59 of them lasted 333 ms or less, because their route's base round trip exceeded 120 ms,
although 99.9% of all blocks decoded within 1.03 s of their end. In `heavy_rain`, all 17 were overtaken too, most by less than 170 ms.
So the main stream's blocks now last as long as the slowest recent confirmation took, up to 667 ms, and as far as that delay leaves them in time. The earlier rule is the minimum, and holds in a shortage.

| scenario, seed | before | always 500 ms | always 667 ms | peak of 16 samples | peak of 32 (kept) |
| --- | --- | --- | --- | --- | --- |
| `field_radio_loaded`, 26, 12 s | 0.980; 0.75 | 0.9935; 0.83 | 0.9978; 0.89 | | |
| The same at full length, 26 and 8801 | | | | 0.9986; 0.93 and 0.9951; 0.91 | 0.9977; 0.93 on 26 |
| The same on 792514, with other changes of that day; 30 s before and 20 after | 0.907; 0.53 | | | | 0.973; 0.75 |
| `heavy_rain`, 21 | 0.9968; 0.93 | | 0.9999; 1 | 0.9988; 0.93 | 0.9993; 0.95 |
| `heavy_rain`, 255863 | 0.991; 0.90 | | | | 0.9986; 0.93 |
| `long_chain`: mean viewable of 1, 5, 3003, 8801 and 8802 | 0.936 | | | **0.914** | **0.929** |

With 16 samples, `long_ridge` stayed at 1; 1 on two seeds. On 320 relays and two seeds each, a throttle to a quarter went from 0.51 to 0.54 viewable, and a gateway's failure at peak load from 0.857 to 0.853.
**The cost** is on `long_chain`, whose confirmations take as long as a far field camera's (1.0 to 1.3 s against 0.9 to 1.0), but whose next long fade makes a long block late.
The gateway also asks for a repair only once a block has ended: always 667 ms raised the frame p99 from 755 to 891 ms on field radios, and from 769 to 836 in rain.

| attempt on `long_chain` | viewable on seeds 1, 5 and 3003, against 0.951, 0.911 and 0.874 |
| --- | --- |
| No tail repair | 0.953, 0.891, 0.883 |
| That, and blocks of 200 ms | 0.966, 0.885, 0.904. A fade queues two blocks together, and 41 were overtaken instead of none. |
| Relays keep video for 2 s instead of 1.5 | 0.972, 0.891, 0.895 |
| That, and tail repair in the block's own class | 0.955, 0.901, 0.842 |

## What stands in the way

- **`field_radio_loaded`, viewable and worst 1%.** The mesh's start leaves a backlog: at 5 to 8 s, the slowest 1% of the confirmations take 2 s. Far cameras remember that peak, and keep short blocks.
  With 16 samples, 33 of the 35 overtaken blocks of seeds 26 and 8801 were in the first 6 measured seconds, nothing was shed, and the other 24 s were at least 0.9996 viewable.
  One overtaken block costs a camera up to 7% of the run, so about four in all 400 cameras miss the worst 1%.
  Seed 792514, at 0.505 of its limit, has longer queues throughout: 149 blocks were overtaken in 20 s, and two thirds of its lost blocks lasted 400 ms or less, although 99.9% decoded within 1.41 s of their end.
  The peak includes the confirmation's return, which overstates a block's age. Subtracting the feedback's own age has not been tried.
- **`field_radio_loaded`, frame p99** (685 ms on seed 26, but 768 on 8801 and 915 on 792514, against 700). The 45 last hops are 82% busy at 0.48 of the limit: video takes 0.24 of their time, reception 0.33, the radio's retries into fades 0.12,
  and channel access 0.09. The mean packet of seed 26 takes 228 ms for 11.9 hops, of which 115 are in nodes and 52 in radios' queues, and a frame waits for the slowest packet before it.
- **`long_chain`** (0.87 to 0.98 viewable). The fades themselves take most of the deadline. The table replays each seed's fades through a fluid model without random delays or resends, and gives the p50 and p99 in ms.
  A block is late from about 1,480 ms on. The mesh is near the second model, since it learns of a loss only while acks pass. To reach the first, it would have to repeat its whole window
  throughout a silence, but each repeat takes one of the window's 512 sequence numbers.

  | seed | a sender that knows the fades | one that needs both directions | measured frames, with 333 ms blocks |
  | --- | --- | --- | --- |
  | 1 | 347; 1,116 | 605; 1,416 | 605; 1,478 |
  | 5 | 370; 816 | 812; 1,908 | 722; 1,463 |
  | 3003 | 495; 1,225 | 850; 1,515 | 788; 1,587 |
  | 8801 | 376; 774 | 750; 1,302 | 678; 1,381 |
  | 8802 | 419; 1,199 | 655; 1,850 | 690; 1,393 |

- **`chain_86_percent`, frame p99** (270, 291, 283 and **316** ms on seeds 6, 61, 62 and 8801, against 300). Over 40 s of seeds 6 and 8801, the first model gives 212 and 230 ms, the second 226 and 248,
  and the mesh 272 and 335. The models omit the random losses of 4.5% per hop, each of which costs a round trip of 12 ms, and a keyframe's airtime on each hop. These two were not measured apart.
- **The valley's airtime** is 1.276 of the floor against 1.25, over 10 s of seed 1. The table derives from the report's airtime shares and frame counts. The floor's 1 includes the losses of the best paths.

  | use | share of the floor |
  | --- | --- |
  | Video, once over each of its 11.0 hops. Detours are 0.4% of them. | 0.876 |
  | Frames lost in fades; at random | 0.115; 0.092 |
  | Duplicates | 0.083 |
  | Headers, sealing and padding. Repair symbols are under 0.005 of this. | 0.051 |
  | Acks; probes; other frames | 0.030; 0.015; 0.004 |
  | Statuses and feedback; substreams and backfill | 0.005; 0.005 |

  Only the duplicates could give 0.026. Of 768,000 resends after a timeout, 165,000 had arrived, and 1.13 copies of each packet reach a gateway. Waiting for a probe's answer would avoid them,
  but the frame p99 is already 161 ms against a target of 160.
- **Bug 29 on slow radios.** The hops take 630 ms, the age bound adds 450, and a resend takes 270 on average and up to 940. A larger window changes nothing.
- **The rules are no fewer.** Revoked resends, reserve symbols and tail repair all remain.
