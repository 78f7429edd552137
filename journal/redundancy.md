# Redundancy without retransmission

Figures are single `simulate` runs. "Chain" is `chain_30_percent` with other links: 12 hops and three cameras. "Valley" is
600 relays and 40 cameras with 1 to 3% link loss. `tools/sweep_loss.py` measures each adaptation by itself, and
loss-sweep.md has that table. journal/mesh.md has the first design, a beta fit.

## The problem

The promise test passed, but only because relays pause in fades, which made its routes lose 20 to 25%. With the link loss
raised until the route really lost 29% in 100 ms bursts, 7 of 900 blocks failed. Trying good routes found worse:

| route | beta fit: send ratio | now |
| --- | --- | --- |
| Chain, 0.1% route loss | 1.50 | 1.12 |
| Chain, 0.9% | 2.41; it stayed at the cap of 8 for a minute, and the camera shed 2% of its video | 1.2 |
| Valley, 11% | 2.05 | 1.5 |

The variance was taken around a mean that began at the 30% prior, so the prior's decay counted as burstiness. A beta
distribution with a small mean and a large variance has nearly all its tail at total loss.

## The model

Fades arrive at random and have roughly exponential lengths, and hops multiply. So -ln(share received) is a compound
Poisson sum, whose square root is nearly normal. That gives the send ratio in closed form, with no special case for a clean
route. For 25 ms bursts it predicted the 1% and 0.3% quantiles at 2.4 and 2.8 deviations, against 2.3 and 2.7 in theory.

Three faults of the estimator showed up in tests or on paper:

- A change of weather counted as variance: 100 s after a spell of 30% loss, the ratio on a 1% route was still 1.53. The
  variance now comes from differences between blocks three apart.
- One block lost to an outage would have raised a valley route's ratio to about 4 for minutes. The slow averages now clip a
  sample at what its plan could repair, plus 0.2. A fast, unclipped mean follows real steps.
- Ignoring all congested reports would keep cameras that start together at the prior's ratio, which keeps them congested.
  In the first 30 s, such a report now counts if it lowers the estimate. Allowing that for ever would bias it.

## The tail came from the link layer

With 100 ms bursts the model's tail was still too light. A fade lets one probe in twenty through, and the sender then
sent its backlog into the fade. The window restarted only after 100 ms of silence. Chain, 7.2% link loss, 600 s:

| change, each by itself | route loss | deviation of a block's share | send ratio | blocks lost |
| --- | --- | --- | --- | --- |
| None | 29.6% | 0.081 | 2.70 | 11 of 1,800 |
| Never send on a silent gateway link (kept) | 29.0% | 0.075 | 2.55 | 4 of 1,800 |
| Restart the window after any silence (kept, if data was lost) | 23.9% | 0.043 | 1.74 | 3 of 2,531 |
| 667 ms blocks, not 1 s, over the same 1.7 s (kept) | 28.9% | 0.076 | 2.49 | 9 of 2,700 |

It now takes 10% link loss to lose 30% of symbols in such bursts. The wrong guess was that the failures came from links
being declared down after 600 ms: with 1.5 s, 23 of 4,050 blocks still failed. Restarting only after 10 ms of silence
kept the heavy tail (33 of 4,050 at 30%).

## The pacing window

A long window averages more fades, but pauses then push blocks past 2 s. At 30% loss in 100 ms bursts:

| block and window, ms | on time | blocks lost | send ratio |
| --- | --- | --- | --- |
| 667 or 1,000, and 1,700 (one run, 28% loss) | 93.5% | 0.13% | 1.84 |
| 667 and 1,400 (four seeds of 800 s) | 98.0 to 99.0% | 0.09% | 1.92 to 2.01 |
| 667 and 1,200 (the same seeds; kept) | 99.2 to 99.5% | 0.17% | 1.96 to 2.08 |

The margin then went from 3.4 to 3.5 deviations. While queues in overload were unbounded, shortening the window with the
price raised goodput on an 80-camera map from 0.31 to 0.36 of the bound. Once relays bounded their queues, it only did
harm: pauses raise the price too. The same bound dropped paced packets that a fade had made overdue. Three seeds of 500 s:

| | blocks lost of 6,750, at 30% in 100 ms bursts | goodput at a load of 0.9 |
| --- | --- | --- |
| Window cut by up to 40%; a packet is due after 200 ms | 27 | 0.59 |
| No cut | 15 | 0.57 |
| No cut; due after 500 ms (kept) | 5 | 0.61 |

## Congestion

`tools/goodput_map.toml` with 1 to 3% link loss, a load of 0.9 and 20 s, before any other change to congestion control:

| `redundancy` | goodput over bound | watched video viewable | expired packets |
| --- | --- | --- | --- |
| `radio_loss` | 0.59 | 1.00 | 0 |
| `total_loss` | 0.23 | 0.27 | 40,087 |

## Not kept

A third schedule, 200 ms blocks over 400 ms, halved the median latency on a loss-free route to 335 ms. The camera
alternated between it and the next one, and short blocks overtook long ones: 0.1 to 0.2% of the video was lost on perfect
links, at a send ratio of 1.19.

Statuses every 200 ms while unanswered, to learn of a step to 60% loss sooner: the mean gap over 20 seeds went from 3.7 to
3.6 s. Most of the delay is the 2.6 s for which the gateway counts a block's symbols.

## With 500 ms blocks

The margin is now 3.1 deviations, and 3.3 for keyframes. At 3.5 the chain with 100 ms fades exceeded its send ratio of 2.6.
On six seeds with 31 to 33% symbol loss, 0.9917 to 0.9992 of the blocks are on time, at a ratio of 2.37 to 2.68.

## A queue that forms after a block has left

Campaign seed 5100151 has no link retries and 2% of loss per link, yet its send ratios rose to 8, which kept its relays overloaded. When a queue forms, a block's first symbols arrive without
a congestion mark, and the rest expire. The camera had checked the route's price only when it sent the block, so reports such as 2 of 81 symbols counted as radio loss. Later reports were all
marked, so nothing lowered the estimate. A block now counts as congested if the price reaches the expiry age at any time until its report. Over eight bitrates from 289 to 296 kbit/s:

| | mean viewable | runs with a freeze of over 5 s |
| --- | --- | --- |
| Before | 0.33 | 2 |
| With the fix of [bug 460](bugs/bug-460-jitter-limits-a-busy-route.md) alone | 0.35 | 4 |
| With both | 0.72 | 0 |

That seed now sheds a quarter of its video, so the test of watched cameras in an overload runs it at 440 kbit/s, and a second test keeps the original bitrate.
