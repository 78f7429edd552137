# Bug 573: `stream=best` steps back in time after a slow start

The observed cause is fixed, and a limit remains. Found by `tools/audit/run_audit.py --profile overload --viewer-gateway-count 2 --seed 570004`.

- **Symptom.** `live.ts` and `watch` both returned to the main stream at a keyframe that was captured 57 ms before the last frame of the substream. The API promised that
  no time repeats. Each stream's own order held. Another run had a step of 4 ms, whose cause was not established.
- **Cause.** The substream's first frame came late, so ingest dated it 0.43 s early, and removed that error over the next 3 s. `Playout` bounded the error of a frame by the
  promptest of all buffered frames, including later ones whose error was smaller.
- **Fix.** Only the frames up to that one count. `PlayoutTest.APromptSubstreamFrameDoesNotVouchForTheDatesOfEarlierOnes` failed without it.
  With 24 such viewers across restarts, one of four runs had a step before the fix and none after it, which is too few to prove anything.
- **Open.** The bound is at most 0.4 s, and ingest releases frames that are dated up to 1 s early. The excess can still repeat, by reading; no run showed it. A larger bound would lengthen the freeze at
  each switch on a slow route, where a frame's delay cannot be told from an early date.
