# Bug 567: seven of 2,000 campaign seeds freeze a picture for over 5 s (open)

`ridgeline campaign --first-seed 14000000 --seeds 2000` on 6e105b88, which draws three to five scenarios per seed. `--first-seed N --seeds 1` repeats one.
They were sorted by their reports and not traced, and have no tests of their own.

| seed | first freeze, s | scenario | resembles |
| --- | --- | --- | --- |
| 14000089 | 7.5 | A narrow uplink, and faults of viewer gateways; all losses follow decoding | 384 |
| 14000921 | 7.4 | Paused neighbors of a gateway, a throttled area and rain, without a substream | 35 |
| 14001109 | 6.6 | A GOP of 4.8 s without a substream, on a ring with dying relays | 35 |
| 14001299 | 6.0 | Half-duplex radios of 5 Mbit/s at 0.51 of the limit, and a narrow uplink | 540 |
| 14001668 | 5.8 | Rain on shared channels | 541 |
| 14001913 | 5.3 | Steal time of 70% on the only radio gateway | 572 |
| 14001959 | 6.0 | A narrow uplink without viewer gateways | 470 |

Seeds 14001467 and 14001675 fail for [bug 540](bug-540-loaded-slow-radios-never-catch-up.md), at 0.60 and 0.58 of the limit. They have saved 81 and 73% after a drain of 60 s, and 99.6 and 97.9% after 600 s.
