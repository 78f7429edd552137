# 196: a forward step of the computer's clock was reported as a gap

**Found by** a model that tested the console in Chromium: "60 min gap: slow connection" for 0.3 s of video.

**Cause.** The console takes such a step for a suspension, on purpose, and measured the gap on that clock.

**Fix.** A gap is no longer than the dates and the source timestamps on its two sides allow. Until the next picture arrives,
the last one is still called an hour old, since a suspension looks the same.

**Test.** "measures a gap without a forward step of the computer's clock".
