# 530: backfill at a full gateway saves no block within 15 s

- **Found** by `valley_loaded` on seed 797504 at 7203472f, where `check` reports `never_saved` for one of 400 cameras.
- **Trace.** The camera's gateway grants a shortage until 38 s of the run, and the checker's window is 37 to 52 s. In it no camera sheds, but the last hops are about 96% busy, and the
  route's waits are 50 to 300 ms. Backfill has only its floor, which grows from 1 to 10.9 kB/s over 10 s. It sends 102 kB in the window, and its first block has a keyframe.
- **Cause.** The checker takes the absence of shedding for spare capacity. The floor, 8% of the bitrate after its ramp, sends 0.8 s of video in 15 s, and a keyframe's block can be larger.
- **Effect.** The footage stays in the spool. Nothing is lost.
- **Open.** The seed passes after [three other fixes](../overload-traces.md), with a shortage that first ends 6 s sooner. That removes no cause.
  A floor of 15% [caused shedding](../rate-allocation.md#what-each-step-gained). Starting with the smallest due block was not tried.
- **Test.** `BackfillRateControllerTest.SendsAKeyframeBlockWithin15SecondsOfAShortageOnAFullRoute`, an expected failure.
