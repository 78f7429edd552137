# What the fixes of 0.6.0 cost together

Each figure is one run on a 32-core guest. The journal files of the bugs have each fix's own cost.

## `simulate`, on the scenarios' own seeds

| scenario | viewable | saved | frame p99, ms | longest freeze, ms | violations |
| --- | --- | --- | --- | --- | --- |
| `valley`, for 20 s | 1 | 1 | 151 | 0 | 0 |
| `gateway_failure_at_peak` | 0.914 (target 0.9; 0.5.0 had 0.919 to 0.969 on three seeds) | 0.921 | 552 | 0 | 0 |

The other scenarios were not run on the last code. After the backfill fixes, `overload_recovery` had 0.846 viewable, below
its target of 0.85; 0.5.0 had 0.852 on that seed.

## `valley` in `up`

The guest lost about 9 cores to other guests during these runs, and `up` warned of an overloaded host in each. So they
show a CPU shortage (bug 35), and **do not confirm that the valley runs in real time**.

| version | measured, s | viewable | live | saved | airtime over the floor | violations |
| --- | --- | --- | --- | --- | --- | --- |
| 0.5.0 | 15 | 0.150 | 0.940 | 0.174 | 2.13 | 1 `understated_age` |
| 0.6.0 | 15 | 0.081 | 0.897 | 0.107 | 3.72 | 0 |
| 0.6.0 | 60 | 0.067 | 0.894 | 0.056 | 4.59 | 0 |

0.6.0 did worse, and spent more airtime. That was not traced. The mesh's earlier resends and its probes of degraded links
are the first candidates, since late wake-ups look like loss.

## Campaign

Seeds 700001 to 702000 passed before the fixes of bugs 166 to 171. Of seeds 810001 to 812000 on the last code, four have a
freeze of 5.0 to 5.5 s, without a substream and with a GOP of 4.8 s (bug 35), and one shows bug 172.
