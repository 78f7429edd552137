# Loss sweep

Promise 4 says that with up to 30% symbol loss on the route, at least 99% of blocks decode without retransmission. This
page measures it with `link_retry_limit = 0`, from 0 to 60% loss. [The camera protocol](../docs/camera-protocol.md#redundancy) explains
how a camera plans its blocks.

```sh
tools/sweep_loss.py    # rewrites the tables below; about 10 minutes of CPU time, divided among all cores
```

## Method

Each run simulates `scenarios/chain_30_percent.toml`: three cameras of 1.5 Mbit/s, and 12 equal hops with no other path.
The simulator is deterministic, so the figures do not depend on the hardware.

A sender pauses while its next hop is silent, so long bursts destroy fewer symbols than the links' mean loss suggests.
That would flatter the code. The command therefore first raises the link loss until the route loses the intended share of
symbols. The table shows both. Where the route is close to collapse, the search falls short of the intended loss.

| column | meaning |
| --- | --- |
| route loss | Symbols that never reached the gateway, for the median camera |
| decoded | Of the blocks sent. It is bold below 99%. |
| on time | Video delivered within 2 s of capture |
| send ratio | Symbol bytes sent per video byte. |
| latency | From the capture of a block's first frame to a viewer |

## Results

<!-- begin sweep -->

| burst, ms | link loss | route loss | decoded | on time | send ratio | p50 latency, ms | p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| - | 0.0% | 0.1% | 100.00% | 100.00% | 1.12 | 616 | 665 |
| 5 | 0.2% | 3.1% | 100.00% | 100.00% | 1.37 | 533 | 989 |
| 5 | 0.8% | 9.4% | 100.00% | 100.00% | 1.44 | 922 | 1061 |
| 5 | 1.9% | 19.6% | 99.94% | 99.94% | 1.75 | 868 | 1065 |
| 5 | 3.1% | 29.8% | 100.00% | 100.00% | 2.19 | 888 | 1094 |
| 5 | 5.7% | 44.5% | 100.00% | 100.00% | 3.06 | 901 | 1105 |
| 5 | 9.0% | 59.6% | 99.78% | 99.78% | 4.63 | 929 | 1153 |
| 25 | 0.4% | 3.2% | 100.00% | 100.00% | 1.35 | 547 | 995 |
| 25 | 1.3% | 9.9% | 100.00% | 100.00% | 1.44 | 928 | 1085 |
| 25 | 2.9% | 19.6% | 100.00% | 100.00% | 1.73 | 895 | 1091 |
| 25 | 5.2% | 30.0% | 100.00% | 100.00% | 2.13 | 906 | 1116 |
| 25 | 9.9% | 44.3% | 100.00% | 100.00% | 3.04 | 942 | 1205 |
| 25 | 15.9% | 58.1% | 99.72% | 99.67% | 4.63 | 1023 | 1362 |
| 100 | 0.5% | 3.0% | 100.00% | 100.00% | 1.28 | 566 | 922 |
| 100 | 1.9% | 10.2% | 100.00% | 100.00% | 1.45 | 888 | 1221 |
| 100 | 4.9% | 20.0% | 99.94% | 99.94% | 1.67 | 947 | 1417 |
| 100 | 9.4% | 30.0% | 99.83% | 99.78% | 2.05 | 990 | 1606 |
| 100 | 15.8% | 41.2% | 99.83% | 99.00% | 2.82 | 1160 | 1799 |
| 100 | 23.1% | 53.3% | **98.45%** | 81.14% | 3.63 | 1403 | 1881 |
| 250 | 0.5% | 2.6% | 99.97% | 99.97% | 1.25 | 581 | 1041 |
| 250 | 2.2% | 10.1% | 99.92% | 99.59% | 1.46 | 565 | 1419 |
| 250 | 6.1% | 19.9% | 99.78% | 97.39% | 1.63 | 990 | 1845 |
| 250 | 11.1% | 28.6% | **98.99%** | 92.06% | 1.99 | 1119 | 1879 |

Command: `tools/sweep_loss.py`. One run of 400 s per row.

<!-- end sweep -->

## Where the promise ends

- **Burst length.** The promise holds over the default range, 5 to 100 ms. With 250 ms bursts it ends at about 25%
  loss: outages of over a second become common, and no redundancy fits around them within 2 s. These tables predate
  [the fix](bugs/bug-036-decode-ratio-in-long-fades.md) that lets such blocks decode late.
- **Loss.** With bursts of up to 25 ms, decoding continues to about 60% loss, at a send ratio above 4. With 100 ms bursts
  it ends between 40 and 50%.
- **Decoded is not on time.** Pauses delay blocks. At 30% loss in 100 ms bursts, up to 1% of the video decodes too late to
  be shown live. Viewers see it as missing, and the archive gets it.
- **A sudden change.** A camera learns of loss about 3 s after sending, and later if its feedback is lost too. Missing
  feedback never raises redundancy, so a step from a good route to 60% loss costs 2 to 6 s of video.
- **Congestion.** Queue drops are not repaired; the camera [sheds](../docs/camera-protocol.md#live-video) video instead.

## What each adaptation gains

Each row turns off one adaptation, on the same links, with `--set protocol.disabled_adaptation=NAME`. A cell is
**blocks decoded / airtime over the cost floor / p99 latency in ms**.

<!-- begin disabled_adaptation -->

| `disabled_adaptation` | 3% loss, 25 ms bursts | 30% loss, 5 ms bursts | 30% loss, 100 ms bursts |
| --- | --- | --- | --- |
| `none` | 100.00% / 1.41 / 995 | 100.00% / 1.93 / 1094 | 99.83% / 1.74 / 1606 |
| `repair_count` | 100.00% / 3.02 / 754 | 100.00% / 2.55 / 955 | 100.00% / 2.40 / 1571 |
| `burstiness` | 99.93% / 1.29 / 665 | **98.13%** / 1.76 / 688 | **96.73%** / 1.60 / 1192 |
| `pacing` | 99.39% / 1.59 / 715 | 99.89% / 2.56 / 756 | 99.44% / 2.36 / 1358 |
| `symbol_size` | 100.00% / 1.41 / 995 | 100.00% / 1.93 / 1068 | 100.00% / 1.88 / 1608 |

<!-- end disabled_adaptation -->

| without | the camera | so the adaptation gains |
| --- | --- | --- |
| `repair_count` | Keeps its starting assumption, 30% loss in long fades | Airtime, most of all on a good route |
| `burstiness` | Treats losses as independent | The promise itself |
| `pacing` | Sends each symbol as soon as it exists | Airtime and blocks, at a cost in latency |
| `symbol_size` | Always sends full-size symbols | Airtime, only where links lose many frames between fades |
