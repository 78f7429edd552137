# Link airtime and fades

All figures are from `simulate`. "Airtime" is `radio_cost_over_floor`.

## The problem

`field_radio` was 0.967 to 0.982 viewable, with a frame p50 of 340 ms and a p99 of 814 to 917 ms. Temporary counters in the
emulator and the relay gave this, on a half valley with one gateway and 200 cameras:

| mean per packet, ms | calm, other hops | calm, last hop | throttled, other hops | throttled, last hop |
| --- | --- | --- | --- | --- |
| Until the first transmission: batch, pacer, in-flight limit and queue | 6 | 40 | 23 | 229 |
| In the radio's FIFO | 4 | 14 | 7 | 28 |
| From a lost watched frame to its resend | 65 | 100 | 81 | 148 |

| airtime of a gateway's neighbors | reception | delivered data | data lost in fades | access for data | acks | probes | beacons |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Calm | 40% | 28% | 15% | 5% | 7% | 3% | 1% |
| Throttled | 43% | 28% | 12% | 4% | 5% | 5% | 2% |

- One frame in eight goes into a fade, where the MAC's retries make it cost seven times as much.
- Relays that were 10% busy batched for 10 ms, because the pacer took the hop delay's jitter for load. That also made
  the mean timeout 34 ms on a round trip of 10 ms.
- The busiest relays were 80 to 90% busy, even beside the gateway that is not throttled. They estimated 14 to 77%.

## Method

Single runs near saturation differ by more than most changes gain. So each series set 13 to 24 factors at random to one
of two levels, in 22 to 77 short runs on one reduced map, and a linear fit gave each factor's own effect. The standard error
of an effect on p99 was 2 to 4%. Rows come from different series, and do not add up.

## Kept

| change | p99 on throttled field radios | other effects |
| --- | --- | --- |
| Each frame in flight lowers its link's weight by e^0.1 (0.15 kept) | -28% | Polls +3% on ideal radios |
| Utilization exponent 3 to 1.5; 2 to 1; then a linear cost of 32 against 14 (12 kept) | -11%; -9%; -8% | See below |
| Probe interval at most 100 instead of 45 ms (80 kept) | -10% | Half the spurious resends |
| Round-trip samples count to 60 instead of 20 ms above the least (40 kept) | -4% | Probes -14% |
| Price beacons every 1.5 s instead of 250 ms | -5% | Polls -8% |
| Acks and feedback grouped by receiver | -1%, -6% | |
| Three probes before any resend, instead of two for watched video | -3% | Half the spurious resends |
| A link heard in the last 25 ms weighs 5 times more; 200 against 30 (100 kept) | -4%; -4% | At 30 on ideal radios: probes -16%, acks -9%, polls -8% |
| Reception exponent 10 higher (4 kept) | 0 | Probes -5%, airtime -2% |
| Progress exponent 10 to 6 (8 kept) | -4%, -9% | Polls +6% |
| The in-flight limit less the unpredicted delay | 0 to -8% | |
| No batches for the first 3 ms of unpredicted delay (2.5 kept) | Calm, one run: 591 to 499 ms | Airtime +24% on field radios |
| No indirect probe once every packet has been resent | | Ideal radios, one run: indirect probes -51%, polls -9% |
| The next indirect probe avoids the last one's relay | -2% | p50 -3% |

**The linear cost needed three corrections.** On ideal radios it raised p99 by 40%, so it is scaled by the unpredicted
delay. As part of the load cost it kept cameras that had shed from ever resuming (the worst 1% were 0.66 viewable), so
it travels in a field of its own, the routing cost. And on slow radios a rate error looks like hidden airtime, which cost
11% of viewable video in overload, so four frames' airtime is exempt.

A linear cost of 28 gave `field_radio` 0.992 to 0.996 viewable and a p99 of 639 to 717 ms on three seeds, but took
`access_overhead`'s p99 from 306 to 434 ms. On a reduced map of the latter, 28 gave 449 ms and 12 gave 364, against 362
before this work.

**Large price changes still beacon within 250 ms.** Without that, a small overloaded valley on slow radios was 0.617
viewable over six seeds, and with it 0.675. That is still below the 0.714 before this work.

## Rejected

| option | result |
| --- | --- |
| Utilization from the time that frames were seen to wait | Nearer the truth, but p99 726, 608 and 829 ms against 633, 577 and 714 with the linear cost |
| Resend without probes from an age of 130 ms, on loaded routes too | p99 +28%: duplicates reach the bottleneck |
| A late age that grows with the jitter, instead of the jitter limit | 8% more packets, and no lower p99 |
| Probes every 25 ms | p99 +21% |
| Two common neighbors per probe | p99 -4% with airtime to spare, and +15% without |
| Timeouts of two instead of four deviations | No gain, and six times the spurious resends |
| More lateral moves at the last hop | p99 688, 607 and 787 ms against 633, 577 and 714 |
| Hold data for twice the next hop's ack delay | p99 -3% to +3% |
| A standing queue in the radio of 0.3 to 0.5 batch intervals | p99 -6% to +17% |
| Longer batches | p99 -15% to +7%: a gain only beyond saturation |
| A slower rate decrease where stalls are frequent | p99 -3%, but a rate configured 75 times too high no longer converged in 2 s |
| A link stays silent until a direct ack | Airtime -1%, but a one-way link would go down |
| Acks wait 1.5 ms longer, on ideal radios | Acks -28%, but polls +7% and p50 +15% |

## A sole link

`chain_86_percent` has no other path, so only noticing a fade's end sooner helps. Means of seeds 1 to 6:

| design | p99, ms | airtime |
| --- | --- | --- |
| Before | 300 | 1.25 |
| Four times the resend budget | 298 | 1.26 |
| With probes every half timeout | 290 | 1.27 |
| Watched packets older than 80 ms repeat every 0.4 timeouts, outside the budget | 283 | 1.31 |
| Kept: the same from 15 ms | 279 | 1.49 |
| Every packet, every 0.3 timeouts | 279 | 1.64 |

The repeats stop when the route has a price or the link has jitter, so they take only spare airtime.

## Repeats and the resend budget

The [audit](audit.md) suspected that repeats on a sole link, which need no token, hurt a chain that is short of CPU time. With a
token, `chain_86_percent` had a p99 of 272 to 304 ms on ten seeds, against 268 to 295. The gain was not measured, so it is not kept.
