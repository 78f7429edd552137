# What the fixes of 0.7.0 cost together

The versions ran alternately on an otherwise idle 32-core EPYC guest. Only bugs 247 and 248 and the remainders of 24, 86 and 236
were fixed after the second series; the first also precedes the fixes of 243 and 245.

## `valley` in `up`, for 20 s

`check` passed and all footage was saved in every run.

| series | version | viewable | frame p50, ms | frame p99, ms | CPU seconds lost to other guests |
| --- | --- | --- | --- | --- | --- |
| 1, three runs, each after three simulations | 0.6.0 | 0.9996, 1, 1 | 159 to 216 | 353 to 692 | 75, 20, 6 |
| | 0.7.0 | 0.9996, 0.9981, 0.9948 | 193 to 305 | 534 to 767 | 65, 35, 69 |
| 2, five runs | 0.6.0 | 1 | 129 to 146 | 299 to 333 | up to 9 |
| | 0.7.0 | 1 | 137 to 165 | 311 to 415 | up to 9 |

The median p99 of the second series rose by 4.5%. The first suggests that 0.7.0 suffers more from a busy host, but its runs
also lost more CPU time.

On an idle host, one run each of 0.5.0 and 0.6.0 was fully viewable and saved, so the collapse in
[0.6.0's results](results-0.6.0.md) came from the host.

## `simulate`, on the scenarios' own seeds

| scenario | viewable: 0.6.0 | 0.7.0 | camera send ratio: 0.6.0 | 0.7.0 |
| --- | --- | --- | --- | --- |
| `valley_no_retry` | 0.9996 | 0.9999 | 1.34 | 1.27 |
| `overload_no_retry` | 0.731 | 0.772 | 1.16 | 1.17 |
| `gateway_failure_at_peak` | 0.950 | 0.944 | 1.03 | 1.03 |

[Bug 35](bugs/bug-035-long-freezes.md) has four more scenarios. The others were not run.

## Campaign

Of seeds 1200001 to 1202000, five fail. 1200055 freezes for 5.2 s without a substream and with a GOP of 4.8 s (bug 35); 0.6.0 passes
it. 1200009, 1200587, 1201619 and 1201622 are live for only about 9 of the last 10 s, on hops of up to 30 ms. That fits bug 246, but they
were not traced. In six variants of each, both versions report about as many gaps.
