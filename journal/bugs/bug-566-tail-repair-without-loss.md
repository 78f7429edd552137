# Bug 566: tail repair is sent on a route that loses almost nothing (open)

Found by the comparison with SRT and RIST, where the airtime at 10% end-to-end loss rose from 1.11 to 1.66. It has no test.

`ridgeline simulate scenarios/chain_86_percent.toml --set 'radio.loss=[0.0087,0.0087]' --set video.substream_ratio=0 --duration-s 40`, one run each:

| version | camera send ratio | airtime over the floor | frame p50; p99, ms |
| --- | --- | --- | --- |
| 0.8.0 | 1.005 | 1.10 | 74; 113 |
| 0.9.0 | 1.51 | 1.65 | 74; 126 |

By reading, `plan_tail_repair` depends on the route's base round trip and its spare airtime, and not on its loss. Twelve hops of 5 ms just reach its threshold.
The symbols yield to load, so the cost is the relays' energy. The count should follow the route's loss.
