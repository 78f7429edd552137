# Bug 267: a camera with over 1 s of latency counted as paused

- **Found by** a model that tested the core on the real programs.
- **Symptom.** With a constant latency of 1.1 s, the camera always sent its substream, was listed without one, and `best` never returned to the main stream.
- **Cause.** Silence was measured from the last frame's capture, not from its arrival.
- **Fix.** A source is paused 1 s after its next frame was due, or when its newest frame is 1.45 s old, since no block can then be live. Congestion
  now takes precedence over latency as the cause of a gap.
- **What failed.** Naming the source only once a block was overdue blamed the radios for a rising latency, which
  `EndToEnd.BlocksOfASlowSourceConnectionAreNotBlamedOnTheRadio` showed. So from 1 s of latency, a gap on an uncongested route is still called `source_late`.
- **Test.** `SubstreamTest.IsNotSentUnrequestedWhileTheMainStreamIsLiveDespiteItsLatency`.
- **Cost.** The substream replaces a silent main stream later by its latency, at most 0.45 s.
