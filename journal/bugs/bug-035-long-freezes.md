# Bug 35: freezes of over 5 s

**Found by** the fault campaign, and on the real programs by a model that tested the whole system. **Mostly fixed.** The tests are
`LongFreeze.*`, each in 12 variants. Figures are from `simulate`; variants differ in `bitrate_spread` or in their seed.

## A long GOP without a substream

In seeds 810391, 810447, 810637 and 811241 a keyframe preceded a handshake, so the rest of its GOP was useless.

- A camera now sends the current GOP's unsent blocks once it has a route and an epoch, up to an age of 3.5 s.
- A restarted gateway keeps a decoded block for up to 2 s, until the handshake bounds its age. It records `decoded` only then,
  so `check` does not see this wait as `held_back`. The archive still gets the block at once.

All 48 variants pass, with at most 2.8 s. Players of MPEG-TS gain only if the keyframe arrives within 2 s, since they are given no older frame.

## A late keyframe at a change of gateway

Campaign seed 1200055 has a GOP of 4.8 s, and a camera that alternates between its gateways after a reroute. Its keyframe was decoded at an age of 2.2 to 2.7 s,
at one gateway only. 0.6.0 passes that seed by chance, and has the same causes.

| variants with a freeze of 5.2 s | |
| --- | --- |
| 0.6.0 | 2 of 30 |
| 0.7.0 | 12 of 30 |
| A gateway passes on a late block once its directory shows a later live one. It used to wait for one of its own. | 3 of 30 |
| And a viewer that moves gets the blocks that its new gateway has just recovered | 1 of 60 |
| And without a substream, a GOP of over 3 s is repaired for 3.5 s, not 2.5 s | 0 of 60 |

## Overload with a long GOP

A camera without a substream shed whole GOPs but for their keyframes, so its picture froze for a GOP. Now all but the last 4.5 s of a GOP are its **head**, which outbids
ordinary main video, gets small repairs, and is shed only once it has waited 2.5 s for a confirmation.

| 10 maps of 24 cameras, throttled | cameras that freeze for over 5 s: 0.7.0 | now | viewable: 0.7.0 | now |
| --- | --- | --- | --- | --- |
| GOP of 6 s, 30% shed | at least 79 | 9 | 0.61 | 0.57 |
| GOP of 8 s, 11% shed | at least 52 | 2 | 0.81 | 0.79 |

A head that bids only 1.3 s, or is shed at the usual wait, gained little. Raising its bid only once the route was congested left up to three times as many freezes.

**Open.** A route that cannot carry every head still freezes some pictures for a GOP, and a boot's first GOP has no head, since its length is unknown.
`Overload.WithALongGopAndNoSubstreamFreezesPicturesIfItIsSevere` is the expected failure. An outage of over 3.5 s also costs the rest of its GOP
(`LongFreeze.AfterALongOutageWithinAVeryLongGop`). Recovering a whole GOP would need every gateway and player to keep it, which was not tried. Heads also outbid watched cameras, until [bug 301](bug-301-gop-heads-displace-watched-camera.md) changed their bids.

## Slow radios, and relays short of CPU time

Both were a collapse of the control traffic, which passes the queues. Single changes drown in the noise, which defeated the first
attempt. So some 35 candidates were switched at random in thousands of runs, and a regression gave each one's effect on the mean
longest freeze (standard error about 40 ms for seed 17156, and 75 to 160 ms for the CPU case).

| change | effect, ms |
| --- | --- |
| Sequence requests repeated every 20 ms, not 200, through a wrong `min`; relays now merge them too | 17156: -150 for the merging |
| The pacer rose thirtyfold before one round trip had reported back; it now rises by less than double per round trip | 17156: -500, in 40 variants |
| A window for a slow radio's queue | 17156: -370 |
| One packet for an unverified link while two are silent | 17156: -200 |
| Statuses and requests expire after 250 ms in a node | 17156: -210; CPU: -390 (measured with 600 ms in all) |
| Rarer beacons; rarer handshakes and standby statuses | 17156: -200; -180 (measured with the primary's too) |
| Timeouts; probe intervals that follow the delay | 17156: -140; -100 |
| Rarer overdue reports where statuses wait | CPU: -1,400 |
| A window that shrinks from the frames in flight, to 4 | CPU: -1,200 |
| CPU delay counts as congestion without a substream | CPU: -600 |
| A refresh keyframe after shedding is a block by itself; it gets small repairs | CPU: -430; -320 |

Delayed acks, a lower limit in flight, shorter-lived feedback, a substream of keyframes only, and earlier shedding gained nothing.
Taking every low pacer rate for a slow radio was wrong: idle routes with jitter then failed 6 of about 300 campaign seeds.

| variants with a freeze of over 5 s | 0.6.0 | now |
| --- | --- | --- |
| Seed 17156 | 15 of 20 | 2 of 100, with 5.5 s |
| The reproduction's scenario | 5 of 20 | 0 of 16 |
| 9 ms of CPU time per frame | 20 of 20, mean 16.1 s | 1 of 12, with 5.1 s |
| 5 ms per frame, no substream | 20 of 20, mean 14.7 s | 1 of 12, with 8.0 s |

On the real programs the longest freeze is 2.9 s. **Left:** the rare variants above. In those that were traced, a keyframe took about
2 s or more on a route that had just returned, which is the promise's own limit. The expected failure is
`LongFreeze.WithoutASubstreamWhenRelaysAreShortOfCpuTime`, the table's last case, where 4 of 36 variants freeze for 5.5 to 6 s. In the first, the two
keyframes after the kill took 1.99 and 2.16 s, and the later ones 0.9 to 1.3 s.

## Weather without link retries

The reports that raise redundancy were late, and mostly lost. A gateway now reports a loss of over 60% after 1.1 s, and sends 20 feedback
messages a second while it lasts. Small blocks then get shorter symbols. Only reported loss raises redundancy, and still to at most 8.
At 0.35 of extra loss, 0 of 30 seeds freeze for over 5 s, against 3 of 20. Planning refresh keyframes for the last report alone gained nothing.

**Open, and not fixable within the other promises.** At 0.5, a traced route delivered 1 to 15 of a block's 137 to 345 symbols for 10 s. A
block needs one in eight at the highest send ratio, and this mode allows no retransmission. Without a substream, 0.35 is beyond the limit too, in 18 of 20 seeds.
`LongFreeze.InSuddenHeavyWeatherWithoutLinkRetries` is the expected failure.

## Cost

One run each, for all of the mesh's fixes together, before the last changes to long fades and to what makes a link slow.

| scenario | figures | 0.6.0 | now |
| --- | --- | --- | --- |
| `valley`, 20 s | viewable; frame p99 in ms | 1; 151 | 1; 152 |
| `field_radio` | The same | 0.9928; 703 | 0.9922; 668 |
| `overload` | viewable; `goodput_over_bound` | 0.702; 0.790 | 0.682; 0.774 |
| `overload_recovery` | viewable; longest freeze in ms | 0.8427; 1,467 | 0.8503; 1,667 |

`overload_recovery` meets its target by chance: four intermediate builds gave 0.844 to 0.849. Backfill is not the cause of the miss, since
almost turning it off gave 0.844. Campaign seeds 940000 to 940499 passed, before two constants changed. Seed 930268 failed its recovery check,
which is [bug 246](bug-246-late-blocks-on-long-route.md).
