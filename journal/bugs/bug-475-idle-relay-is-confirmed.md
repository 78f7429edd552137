# 475: a relay that carries no video is confirmed without a proof of its own

- **Found** while designing [the baseline of a trial](../trial-health.md). `TrialHealthTest.ConfirmsAnIdleRelayThatIsTheOnlyOneToChange` shows the behavior, with a harmless setting.
- **Cause.** The leader judges a relay by the cameras that crossed it. If they all have another route, a rate of 0.06 Mbit/s on it stops no video, and shows only when the other route fails.
  A change for many relays is confirmed only after one of them has carried video.
  The same holds if its cameras are in reserve mode, [as a review found](../reviews/review-fleet-trials-and-reserve.md).
- **Open.** A proof needs test traffic through the relay, and a record of what its links carried before.
