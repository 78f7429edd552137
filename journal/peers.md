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

## Where the latency goes

Both sides count each frame from its own capture. The floor for any transport is 62 ms of path, plus the rest of each
fade that a frame meets; its p99 is from 200,000 draws of the radio model. Ridgeline's figures are means of 24 or more
seeds in `simulate`, after the changes below.

| p99 in ms | 10% loss | 30% | 46% | 86% |
| --- | --- | --- | --- | --- |
| Floor | 104 | 132 | 149 | 203 |
| Half of SRT's with 100 retries | 65 | 84 | 94 | 135 |
| Ridgeline, from a block's last frame | 129 | 166 | 188 | 308 |
| Ridgeline, per frame | 269 | 306 | 350 | 565 |

So the aim is below the floor wherever radios retry. From its last frame, a block is about as fast as SRT's frames, although
the millisecond grid adds 10 ms over 12 hops. Pacing adds nothing, since a block's last frame is never paced. The rest is
the block's filling, and only shorter blocks remove it.

## Finding the end of a fade

A silent link used to carry only probes, so each fade cost one more round trip, and a fade of the acks alone stalled it.
Ten seeds with fixed 100 ms blocks, each change by itself; cells are p99 per frame, airtime, and blocks lost of 12,000.

| change | 46% loss | 86% loss |
| --- | --- | --- |
| None | 256, 1.31, 7 | 373, 1.49, 176 |
| Keep sending on a sole link (kept) | 225, 1.36, 20 | 296, 1.66, 95 |
| Probe every 3 ms, which takes 43 to 91% more frames | 251, 1.35, 14 | 356, 1.59, 135 |
| A stray frame ends the silence | 250, 1.31, 10 | 359, 1.50, 162 |
| Send overdue packets twice | 258, 1.32, 13 | 374, 1.57, 62 |

With 133 ms blocks and 64 seeds at 46%, sending on a sole link lost 20 blocks of 57,600 and waiting lost 22.

## The blocks lost on `chain_86_percent`

Eight of 64 seeds lost a block. Each time, blocks were at or near 200 ms, fades held one for 200 ms longer than the next,
and the next then won by one retry, mostly 2 to 10 ms. The rule that lengthened blocks acted only after a block was 50 ms
overdue, which is hardly more frequent than the loss itself, and wore off in 28 s.

| rule | seeds that lose a block | valley p99, ms |
| --- | --- | --- |
| Lengthen after an overdue block | 8 of 64 | 359 |
| Report each block's slack, and lengthen by three times any shortfall from 60 ms | 0 of 160 | 420 |
| Blocks last 1.4 times the longest wait on sole links (kept) | 0 of 200 fresh ones | 337 |

The last two rows also send on a sole link, and have [the reserve](mesh.md#a-reserve-of-slack). Slack was the wrong signal:
in a mesh, relays spend it on purpose, and longer blocks make them wait longer. With 5 ms hops it ran away to a p99 of
532 ms, against 384. The wait on sole links is zero in a mesh and does not depend on the block's duration. It costs a byte
per frame. The chain's p99 from a block's first frame went from 556 to 633 ms.

## Shorter blocks by default: not kept

| design | p99 per frame at 10, 30 and 46% loss | cost |
| --- | --- | --- |
| Fixed 100 ms blocks | 172, 201, 225 | 1.4, 5 and 17 blocks lost in 10,000 |
| At least 100 ms, and 1.4 times the wait | 208, 284, 340 | 3 blocks lost in 58,000; with 200 ms, none in 42,000 |
| One-frame blocks; a relay holds a block until the one before is acked | 130, not run, 214 | Airtime of 1.6 to 1.9; 457 ms at 86% |

Fixed 100 ms blocks meet the aim on raw links, but a lost block spoils its GOP, so even the first figure is about ten
times the valley's allowance. A fade's length has no memory, so a quiet minute does not show that a short block is safe.
In an idle mesh, 100 ms blocks also took 28% more airtime. The second row is what `idle_block_ms = 100` now does.

Holding blocks in order lost next to none, but only drew level with SRT, helps only on a single path, and holds a later
block back for a late one, which promise 2 forbids.

## RIST's crashes

`ristreceiver` 0.2.7 aborted with `munmap_chunk(): invalid pointer` in one of about 75 runs, and `ristsender` once exited
by itself with status 0. Such a run is repeated, so that it does not count against RIST. On a busy host, relays at their
lower priority added 125 to 225 ms to Ridgeline's p99 while the peers hardly changed, so the comparison runs under `chrt`.

## The figures of 0.4.0

Fades passed 5% of frames, Ridgeline delivered whole blocks, and "retries" are the peers' acked retries.

| Ridgeline with | best peer with | 10% loss | 30% loss | 46% loss | 86% loss |
| --- | --- | --- | --- | --- | --- |
| defaults | raw links | 0.90, wins | 0.77, wins | 0.53, wins | wins on delivery |
| defaults | 7 link retries | 2.05, **loses** | 1.73, **loses** | 1.22, **loses** | 1.37, **loses** |
| defaults | 100 link retries | 2.17, **loses** | 2.06, **loses** | 1.97, **loses** | 2.02, **loses** |
| best block length | raw links | 0.68, wins | 0.74, wins | 0.46, wins | wins on delivery |
| best block length | 7 link retries | 1.56, **loses** | 1.66, **loses** | 1.05, ties | 1.37, **loses** |
| best block length | 100 link retries | 1.65, **loses** | 1.98, **loses** | 1.69, **loses** | 2.02, **loses** |
| no retries | raw links | 3.26, **loses** | **loses** on delivery | 1.57, **loses** | wins on delivery |

| loss | transport and best setting | complete blocks | p99 latency, ms | airtime |
| --- | --- | --- | --- | --- |
| 10% | **Ridgeline**, defaults | 100.0% | 283 | 1.14 |
|  | **Ridgeline**, 133 ms blocks | 100.0% | 215 | 1.17 |
|  | **Ridgeline**, no retries | 100.0% | 1029 | 1.50 |
|  | SRT, FEC, 267 ms | 99.0% | 352 | 1.52 |
|  | RIST, `rtt-max=5`, 238 ms | 100.0% | 315 | 1.84 |
|  | SRT, unbuffered, 7 retries | 100.0% | 138 | 1.21 |
|  | RIST, `rtt-max=5`, 150 ms, 7 retries | 99.0% | 230 | 1.20 |
|  | SRT, unbuffered, 100 retries | 100.0% | 131 | 1.21 |
|  | RIST, `rtt-max=5`, 75 ms, 100 retries | 99.0% | 154 | 1.14 |
| 30% | **Ridgeline**, defaults | 100.0% | 350 | 1.16 |
|  | **Ridgeline**, 100 ms blocks | 100.0% | 336 | 1.18 |
|  | **Ridgeline**, no retries | 98.0% | 1006 | 1.89 |
|  | SRT, unbuffered | 100.0% | 643 | 1.57 |
|  | RIST, `rtt-max=5`, 377 ms | 99.5% | 454 | 3.89 |
|  | SRT, unbuffered, 7 retries | 100.0% | 202 | 1.38 |
|  | RIST, `rtt-max=5`, 238 ms, 7 retries | 99.5% | 319 | 1.45 |
|  | SRT, unbuffered, 100 retries | 100.0% | 170 | 1.38 |
|  | RIST, `rtt-max=5`, 119 ms, 100 retries | 99.5% | 198 | 1.21 |
| 46% | **Ridgeline**, defaults | 100.0% | 360 | 1.20 |
|  | **Ridgeline**, 100 ms blocks | 100.0% | 309 | 1.23 |
|  | **Ridgeline**, no retries | 100.0% | 1062 | 2.29 |
|  | SRT, unbuffered | 100.0% | 1034 | 1.88 |
|  | RIST, `rtt-max=5`, 596 ms | 99.5% | 676 | 5.02 |
|  | SRT, unbuffered, 7 retries | 100.0% | 294 | 1.54 |
|  | RIST, `rtt-max=5`, 267 ms, 7 retries | 99.0% | 348 | 1.86 |
|  | SRT, unbuffered, 100 retries | 100.0% | 183 | 1.54 |
|  | RIST, `rtt-max=5`, 238 ms, 100 retries | 100.0% | 316 | 1.83 |
| 86% | **Ridgeline**, defaults | 100.0% | 539 | 1.36 |
|  | **Ridgeline**, 200 ms blocks | 100.0% | 539 | 1.36 |
|  | **Ridgeline**, no retries | 98.0% | 1264 | 5.17 |
|  | SRT, FEC, 1332 ms | 5.5% | 1436 | 2.13 |
|  | RIST, `rtt-max=5`, 1676 ms | 70.5% | 1749 | 5.37 |
|  | SRT, unbuffered, 7 retries | 100.0% | 393 | 2.42 |
|  | RIST, `rtt-max=5`, 336 ms, 7 retries | 99.5% | 551 | 4.63 |
|  | SRT, unbuffered, 100 retries | 100.0% | 267 | 2.34 |
|  | RIST, `rtt-max=5`, 267 ms, 100 retries | 100.0% | 479 | 3.90 |

Command: `bench/peers/compare.py`. One run of 40 s per row. Hardware: AMD EPYC, 32 cores, 126 GiB.
The host's longest stall in a peer's run was 17 ms in the median run and 92 ms in the worst.
