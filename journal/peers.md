# Comparing with SRT and RIST

## What to measure

The test bed counts latency from a block's first frame. For SRT and RIST, which hand over each packet by itself, that
would add 167 ms of waiting that only Ridgeline has. Latency is therefore per frame for every transport.

## The peers' settings

Their defaults would have been easy to beat. One run of 30 s each; cells are complete blocks and airtime.

| setting | raw, 30% loss, 700 ms | raw, 46%, 1,000 ms | 7 retries, 46%, 250 ms | kept |
| --- | --- | --- | --- | --- |
| SRT defaults | 94.0%, 1.31 | 81.3%, 1.53 | 99.3%, 1.59 | |
| `retransmitalgo=0` | 100%, 1.60 | 96.0%, 1.89 | 99.3%, 1.59 | yes |
| The same, `oheadbw=100` | 78.0%, 1.60 | 33.3%, 1.58 | | |
| The same, `oheadbw=25` | 13.3%, 1.14 | 2.0%, 1.02 | | |
| The same, FEC 10 × 5, `arq:always` | 100%, 1.79 | 98.0%, 2.04 | 99.3%, 1.98 | on raw links |
| The same, FEC 6 × 2 | 99.3%, 1.99 | 99.3%, 2.25 | | |
| The same, FEC 2 × 1 | 97.3%, 1.97 | 96.0%, 2.16 | | |
| The same, FEC 10 × 5, `arq:onreq` | 39.3%, 1.35 | 7.3%, 1.32 | | |
| SRT, `lossmaxttl=20` | | | 95.3%, 1.32 | |
| SRT, `lossmaxttl=200` | | | 93.3%, 1.24 | |
| SRT unbuffered | 100%, 1.60; p99 703 ms | 100%, 1.95; 924 ms | 100%, 1.61; 275 ms | yes |
| RIST defaults | 86.7%, 1.30 | 60.7%, 1.50 | 94.0%, 1.26 | |
| No congestion control, 100 retries, `reorder-buffer=1` | 79.3%, 1.28 | 61.3%, 1.49 | 94.0%, 1.25 | |
| The same, `rtt-max=40` | 100%, 1.75 | 100%, 2.08 | | |
| The same, `rtt-max=20` | 100%, 2.31 | 100%, 2.87 | 98.0%, 1.51 | on raw links |
| The same, `rtt-max=5` | 100%, 4.11 | 100%, 5.23 | | yes |

Two settings mattered more than expected. RIST with an `rtt-max` far below the true round trip requests each packet many
times, which acts as repetition coding. SRT without its jitter buffer has the lowest latency of all once links retry.
Reorder tolerance (`lossmaxttl`) was expected to help over retrying links; it saves airtime but costs blocks.

## The first result

With 200 ms blocks, Ridgeline's p99 was 288, 303, 338 and 497 ms at 10, 30, 46 and 86% loss. SRT over links with 100
retries had 129, 165, 191 and 267 ms. The gap at low loss is the 167 ms for which a block's first frame waits. The path
alone takes 60 ms and a keyframe about 15 ms more, so no design can halve SRT's 129 ms.

One-frame blocks were expected to close the gap. In `simulate` they gave a p99 of 128, 199 and 322 ms at 10, 46 and 86%
loss, but only 99.9, 98.1 and 90.8% of the video was on time. The likely cause is that a retried frame arrives after later
ones, so its block is overtaken. Keeping one link's frames in order is untried.
