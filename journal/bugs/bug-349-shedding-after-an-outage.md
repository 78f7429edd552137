# Bug 349: a camera shed on an idle mesh when its route returned

- **Found by** a model that tested the mesh, in `simulate`. It is a case of [bug 35](bug-035-long-freezes.md).
- **Symptom.** After an outage of 2 to 3 s, a camera with a GOP of 8 s and no substream caught up, and then shed until its next keyframe.
- **Cause.** The blocks that it had queued in the outage raised its own price, and had waited over 1.3 s for a confirmation. Together those mean overload.
- **Fix.** The wait for a confirmation counts only from the route's return.

| 30 seeds of four cameras | shed: before | after | runs with a freeze of over 5 s: before | after |
| --- | --- | --- | --- | --- |
| Outage of 2 s | 0.044 | 0 | 2 | 0 |
| Of 2.7 s | 0.070 | 0 | 7 | 1 |

- **Left.** The remaining freeze, like that in one of the finder's three scenarios, involves no shedding, and was not traced. Bug 35 stays open for an outage that breaks a long GOP.
- **Test.** `LongFreeze.IsNotCausedBySheddingAfterAShortOutage`.
- **Cost.** A camera whose route returns overloaded sheds up to 1.3 s later.
