# Late blocks just beyond CPU saturation (bug 525)

- **Symptom.** With `slow_cpu` at `wakeup_us = 500` and `frame_us = 400` on all relays of a sixteenth of the valley, 0.48 to 0.72 of the video is viewable, and at most 8% is shed. At 250 µs all is viewable.
- **Cause.** Waits of 30 to 130 ms at the busiest relays come in bursts, and retries multiply them. Their smoothed sum, 10 to 30 ms, is below that of a full host that meets the deadline.
- **Tried.** Shedding on slow confirmations gained nothing; see [the measurements](../cpu-shortage.md#a-pause-is-no-backlog).
- **Test.** `CpuSaturation.LosesLittleVideoBeyondWhatItSheds` is expected to fail.
