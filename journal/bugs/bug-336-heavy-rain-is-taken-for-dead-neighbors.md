# Bug 336: in heavy rain, relays sent one packet at a time

- **Found by** a rerun of the project's scenarios: `gateway_storm` missed its targets on two of three seeds, which 0.5.0 had met.
- **Cause.** One of [bug 35's](bug-035-long-freezes.md) fixes, in 0.7.0: while two next hops were silent, a link that was silent or had no recent ack got one packet at a time.
  That was meant for dead neighbors and a radio that has slowed. But a link is silent from its first timeout, so in heavy rain the rule held nearly always.
  Turning it off took a smaller `gateway_storm` from 0.698 to 0.869 viewable, where 0.5.0 has 0.874.
- **Fix.** Only a silence of over 250 ms counts, and a link with a recent ack is never limited. [Bug 365](bug-365-slowed-radios-reroute-later.md) then lowered that to 60 ms; the figures below are for 250 ms.

| in `simulate` | before | after | without the rule |
| --- | --- | --- | --- |
| Viewable, 24 cameras in heavy rain on radios of 20 Mbit/s, 2 seeds | 0.540 | 0.982 | 0.986 |
| The same at a third of the bitrate and 5 Mbit/s | 0.154 | 0.477 | 0.521 |
| Variants of campaign seed 17156, the rule's purpose, with a freeze of over 5 s | 2 of 140 | 1 of 139 | 5 of 140 |
| Their mean longest freeze, ms | 3,187 | 3,284 | 3,354 |

- **Result.** `gateway_storm` meets its targets on the two seeds that missed them. Seeds 21 and 7002 are 0.972 and 0.966 viewable, against 0.945 and 0.933,
  with a live ratio of 0.993 and 0.992 for the worst 1%, and a longest freeze of 533 ms. Of the other full-size scenarios, only `funnel` was run again.
- **Test.** `Delivery.KeepsTheThroughputOfLoadedRoutesInHeavyRain`.
