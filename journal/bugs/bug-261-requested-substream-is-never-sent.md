# Bug 261: a requested substream was never sent if its frames arrived late

- **Found by** a model that tested the core on the real programs. 0.6.0 and 0.7.0 have it; 0.5.0 did not date frames by sender reports.
- **Symptom.** With sender reports and an encoder latency above the substream's frame interval, `stream=substream` had no frames while the main
  stream was healthy. `best` then froze on a slow line.
- **Cause.** With an intact main stream, the camera asked for the substream from `now` at every poll. Even the newest block ended before that.
- **Fix.** A needed substream always includes its newest block. That also covers the 10 s after an overdue block, and a substream that lags
  behind the main stream's break.
- **Test.** `SubstreamTest.IsSentOnRequestIfFramesArriveLongAfterTheirCapture`.
