# 550: a rate that passes whole video for 3 s at a time is confirmed

- **Found** by [the sweep for 478](../trial-health.md#a-proof-has-no-lost-block-478). With 200 kbit/s of video and 20% loss, 0.2 Mbit/s was confirmed on 4 of 100 seeds, and 0.25 on 56.
  Those runs were 0.31 to 0.67 viewable, including the time before the change. `FleetTest.ARateThatPassesVideoForAFewSecondsAtATimeReverts` is expected to fail.
- **Cause.** One proof after the soak suffices. The relay's queue grows into the live deadline's slack for 3 s, and the camera then sheds.
- **Open.** A longer proof, or a share of the soak, needs the same measure in the baseline. Any camera that passes that by chance and then stalls would revert its relays, which
  in overload could halt harmless rollouts. That was not measured.
