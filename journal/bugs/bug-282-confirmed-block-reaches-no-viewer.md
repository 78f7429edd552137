# Bug 282: a gateway without its wired link confirmed blocks that no viewer got

- **Found by** a model that tested the core on the real programs. 0.6.0 has it too.
- **Symptom.** With a main GOP of 10 s, the picture froze until the next keyframe, although the camera had a substream and moved within 1 s.
- **Cause.** A gateway confirms blocks until it notices its isolation. The camera took its main stream for intact.
- **Fix.** A camera that leaves a failed gateway revokes that gateway's confirmations of the last 2 s, and ignores its later ones. The main stream then counts as
  broken, so the substream runs until the next confirmed keyframe. Without a substream and with a GOP of over 3 s, the blocks are sent again.

| runs of 12 with a freeze of over 5 s, in `simulate` | before | after |
| --- | --- | --- |
| With a substream | 8 | 0 |
| Without one | 10 | 0 |
| With one, and without link retries | 11 | 0 |

- **Test.** `LongFreeze.WithALongGopWhenTheGatewayLosesItsWiredLink`.
- **Limit.** Without a substream, the blocks are not sent again without link retries or on a congested route.
- **Cost.** A camera cannot tell this fault from a crash, after which it resends needlessly: its send ratio over 14 s rose from 1.06 to 1.12.
  That overloaded busy routes, so [bug 303](bug-303-resend-after-gateway-crash-overloads-route.md) limited the resends.

## The substream ended at a keyframe that the player had passed

- **Found by** a rerun on the real programs, where `watch --stream best` still froze for 8 s in 1 of 4 trials. Bug 303's fix was not the cause.
- **Cause.** The gateway failed just before a main keyframe, which then arrived after a later frame of the substream. `Playout` repeats no time, so it could
  not return at that keyframe. The camera saw the keyframe confirmed, and stopped the substream. `simulate` shows no freeze, since its viewers have no `Playout`.
  The substream's hold after an overdue block, of 10 s or 2 s, can likewise end before a long GOP does.
- **Fix.** With a GOP of over 4.5 s, the substream continues until a keyframe that was captured at least 3 s after the last break began or the last block was overdue.
- **Result.** With 20 cameras at different phases on the real programs, 4 of 24 wired outages with short pauses between them froze a picture for over 8 s. Now 0 of 48 do, and no sampled picture was over 1.4 s old.
- **Test.** `RateControllerTest.InALongGopTheSubstreamOutlastsAKeyframeThatCloselyFollowsAnInterruption`.
- **Cost.** A camera with such a GOP sends its substream for up to a GOP and 3 s after each interruption, on a saturated route too. Shorter GOPs are unaffected.
