# Bug 541: heavy rain on shared channels with fades freezes pictures (open)

- **Found by** campaign seed 12000694, with a freeze of 6.0 s. Four of its eight variants fail. No other seed of [the run](../fault-testing.md#the-new-radios-and-wired-paths) did so.
- **Scenario.** Five cameras send 0.76 Mbit/s over three shared channels, on half-duplex radios with seven retries, whose links fade. Rain of 10 dB/km and 0.25 of extra loss
  covers the gateways. Without the rain nothing freezes, and with it alone the same map freezes for 5.8 s.
- **Cause.** [The contention weight](../contention.md) is 0 on a radio that loses frames, so nodes take the waits for the channel for fades. They probe, resend and detour,
  which takes more of the same channel. With the rain alone, a quarter of the forwarded frames were detours, 4,498 of 7,425 resends after a timeout were needless, and 136 links went down.
  Video that arrived had 19% of the transmitted airtime, frames lost in fades 29%, acks, probes and beacons 35%, and channel access 16%. After 6 s of the same rain, 64 to 92% was live again.
- **Not known:** the capacity limit in that rain, since the linear program ignores weather.

Each option by itself, with the rain alone, on ten maps from seed 12000694 on, for 10 s:

| option | live | mean longest freeze, ms | elsewhere |
| --- | --- | --- | --- |
| None | 0.50 | 3,737 | |
| The contention weight ignores losses | **0.82** | 1,833 | `long_ridge`, 8 s: **0.57** viewable instead of 1. A loaded field radio, three seeds: 0.97 instead of 1. |
| It does so from a wait of 5 to 10 ms on | 0.70 | 2,747 | That field radio: 0.95 |
| It does so from 20 to 40 ms on | 0.59 | 3,407 | Not run |
| Frames are not cheap behind a wait of 15 ms | 0.66 | 3,058 | Not run |
| A timeout covers six waits instead of two | 0.63 | 2,845 | Not run |
| Frames of over 1 ms are not cheap | 0.62 | 3,005 | Not run |
| A frame's cost includes the radio's retries | 0.60 | 3,207 | Not run |
| Beacons slow down with the wait | 0.56 | 3,603 | Not run |
| A link goes down 1 s later | 0.55 | 4,103 | Not run |

None was kept. A node has no measurement that tells other nodes' use of its channel from its own radio's retries into a fade, and the two need opposite reactions.

`CampaignScenario.StaysLiveInHeavyRainOnSharedChannels` is the expected failure.
