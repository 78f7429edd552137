# What a slow connection drops

## Problem

After a gateway's failure across real machines, pictures froze for up to 5.5 s, with a violation of promise 5.

The first diagnosis, a saturated protocol thread, was **wrong**. By `/proc/PID/task/*/schedstat`, that thread is 28% busy,
the radio thread 25% and the two video threads 55% each. `top -H` probably misled again, as it
[had before](runtime.md#across-real-machines). The limit is the hosts' tunnel, whose one thread is 89% busy at 3.6 Gbit/s. The
survivor must send about 4.4: 1.8 to the archive, 1.4 to dispatchers and 1.2 to the recording viewers.

The histories showed that the worst freezes were not the mesh's. One recording viewer had every substream block on time, and
the other none. A subscriber's queue expired everything alike after 600 ms, so a 9 kB substream block that was a camera's
only picture was as likely to go as 70 kB from the middle of another camera's GOP.

## Options

Sixteen cameras with both streams need 25 Mbit/s, on a line of 14 (`tests/gateway/slow_viewer_test.cpp`). Before, 156 of 640
substream blocks were live, and without substreams nine gaps included a keyframe.

| option | result |
| --- | --- |
| Substreams overtake main video, and main blocks without a keyframe expire sooner | No substream block or keyframe is lost. An independent review found that substreams starved a camera without one, that `best` left an intact main stream at startup, and that the console alternated streams. |
| Kept: only the earlier expiry, in one FIFO | The same gain, and the review's tests pass. The standing queue stays at 300 ms, which the rest survives. |
| Let keyframes wait longer instead | Not built. On a line that keyframes alone fill, all would arrive late. |
| Chain the archive's copies | Not built. It would save 1.2 Gbit/s, but puts a second node on the path of promise 3. |

The next runs across machines showed two more cases.

| evidence | change |
| --- | --- |
| One connection stalled for about 600 ms. A keyframe with 1.3 s to spare expired, and its camera froze for 2 s. | Nothing expires in a backlog's first second, and keyframes and substreams not in its second. A stall of 1.1 s cost four of 16 cameras a GOP, and now none. |
| A connection that was too slow even for keyframes lost substream blocks for 6 s. | A keyframe also expires early while its camera's substream flows. At 5 Mbit/s, that took the live substream blocks from 30 of 640 to 443. One keyframe holds that line for 250 ms, so the early limit matters too: 533 with 200 ms, and 577 with the 150 ms that is kept. |
| The [audit](audit.md) found that early expiry could sustain itself, since every expiry extended the backlog. | Only a dropped keyframe extends it. |

## Across machines afterwards

[Results](results-0.5.0.md#across-machines) has every run. In the valley, the freezes over 1 s came about 10 s or more after the
failure. Those in the 2.5 s run came as the gateway returned, on a host that `up` reported as overloaded. The cameras' numbers
suggest that most were on one or two recording connections.

In the region's first two series, the wired side took 85 ms at p90, against under 30 in the valley. Beyond 128 streams, a token's
video was batched for 100 ms, and the test bed's viewers use tokens. The interval now grows with the stream count. In the third
series that p90 was 21 to 37 ms, but its hosts were far busier, so the gain in the frame p99 is not shown. That series' 16 s
freeze was not diagnosed. One host of relays lost 65% of its CPU time to steal in that run, and the history was not kept.
