# The baseline

Later work is measured against the commit tagged `baseline`, `1f33acce767213f726814a6c4db617d639962172`.
Its code is that of `ffc9711`; only documents follow it.
The figures come from `7c823c6`, which differs from it only when `link_retry_limit = 0`.

| `scenarios/valley.toml`, seed 1, 32 cores, one run each | `up` | `simulate` |
| --- | --- | --- |
| `on_time_ratio` | 0.99977 | 0.99987 |
| `viewable_ratio` | 0.99845 | 0.99920 |
| `viewable_ratio_p1` | 0.96667 | 0.97000 |
| `saved_ratio` | 1 | 1 |
| `latency_ms.p99` | 404 | 375 |
| `radio_cost_over_floor` | 1.211 | 1.176 |
| Cores: relays, cameras, gateways, archive nodes | 15.7, 3.5, 1.7, 0.8 | |
| Violations, kernel drops | 0, 0 | 0, 0 |

An earlier `up` run, at `3c95b3e` and with builds on the same host, gave 0.99939 on time and 0.99598 viewable.
