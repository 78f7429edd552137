# Bug 35: freezes of over 5 s

**Found by** the fault campaign, and on the real programs by a model that tested the whole system. **Open.** `LongFreeze.*` has an
expected failure for each part. Figures are from `simulate`, with variants that differ in `bitrate_spread`.

## Slow radios, without a substream

[Bug 34's fix](bug-034-camera-without-substream-starves.md) helps. Seeds 5307 and 12310 now pass and are tests, but not all their variants do.

| of 24 variants, with a freeze of over 5 s | before | after |
| --- | --- | --- |
| Seed 17156 | 24 | 17 |
| Seed 12310 | 21 | 9 |
| Seed 5307 | 1 | 1 |
| The reproduction's scenario | 18 | 6 |

On the real programs, the longest freeze fell from 8.3 to 5.5 s, in one run each.

A trace of 17156 shows no single cause. The throttled relays' radios queue for up to 1.1 s, so the six dead neighbors are noticed
one by one, and a route returns 3.2 s after the failure. Acks, probes, beacons, statuses and feedback then take most of the
airtime. These were tried, and none sufficed: rarer probes, no indirect probes, delayed acks, rarer beacons, merged sequence
requests, fewer frames in flight, statuses behind refresh keyframes, rarer statuses, shedding without a price, and no resumption
while frozen. All together left 6 of 24, so none was kept. A longer or shorter link timeout and repairing small keyframes did not help.

## Weather without link retries

A sudden loss also takes the reports that would raise redundancy. Sending a frozen picture's refresh keyframe with 16 symbols per
source symbol, on an unloaded route only, cut the mean longest freeze from 4.5 to 2.0 s at 0.35 of extra loss, and from 15.0 to
4.9 s at 0.5. It was not kept, because it breaks two other promises: missing feedback never raises redundancy, and the send ratio is
at most 8. Its effect in overload was not measured.

## Relays short of CPU time

At 9 ms per frame, pictures freeze for 8 to 18 s; at 5 ms, only those without a substream do. Nothing was tried. Nor was the lead
traced that a main stream was absent for 5.2 s among concave voids while its substream ran.
