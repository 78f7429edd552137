# Bug 185: keyframes that never arrived starved the substreams

- **Found by** a model that tested the core. A regression from [bug 34's fix](bug-034-camera-without-substream-starves.md).
- **Symptom.** Beside two 6 Mbit/s cameras without a substream on a 1 Mbit/s relay, three others showed 10 to 13 blocks in 20 s.
- **Cause.** Every keyframe of a frozen picture was sent with the highest bid, although none could arrive in time.
- **Fix.** Once none has been confirmed for 10 s, their interval doubles up to 30 s. The three now show 32 to 35 blocks.
- **Test.** `RateControllerTest.WithoutASubstreamSendsEverRarerKeyframesWhileNoneIsConfirmed`.
- **Cost.** Each attempt still freezes the others, for up to 4 s. Withholding the keyframes in between caused [bug 243](bug-243-keyframe-backoff-prolongs-freeze.md).
