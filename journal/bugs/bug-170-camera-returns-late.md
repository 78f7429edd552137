# Bug 170: a camera's return to its gateway has no bound

- **Found by** `GatewayFailure.CamerasAndViewersMoveToTheSurvivorAndBack/WiredSide`, after unrelated changes of the
  mesh.
- **Symptom.** 10 s after its gateway had recovered, a camera still used the distant one. On 24 seeds, that happened in
  14 runs with 0.5.0, and in 21 with the mesh's fixes.
- **Cause.** A camera drew independently at each step whether to move, so its wait was exponential.
- **Fix.** It draws one uniform threshold, and moves when the integral of its switch rate passes it. The initial rate is
  the same, and the wait is at most the rate's inverse.
- **Test.** That test, unchanged, which failed before the fix. It still depends on its seed (bug 109): in 11 of 24 runs
  some camera takes over 10 s. No promise bounds that time.
- **Cost.** Cameras move twice as soon on average. journal/results-0.6.0.md has the scenarios.
