# Bug 103: wrong causes and states in the console

**Found** by a model that used the console in Chromium.

| symptom | cause | fix |
| --- | --- | --- |
| Low bandwidth said "Radio loss" for a dead camera. | The client dropped a substream subscription's stall notices. | It uses them, as the C++ client does. |
| The overview showed a dead camera as Still. | The API briefly reports only a substream, and the change of stream made a new thumbnail. | A thumbnail keeps its stall until a live keyframe arrives. |
| Overview ages were up to 0.95 s too low. | A label stays for 1 s. | The age includes that time. |
| "Reduced quality" named unrelated causes. | It took the main stream's latest cause. | Causes that stop the substream too are ignored, and congestion outlasts guesses for 15 s. |
| A 52 s outage became "gap: congestion"; a failover left "0.0 s gap". | The last cause won, and any stall was a gap. | The longest cause wins, and a gap needs a missing frame. |
| The map listed nodes behind a cut as down. | The gateway knows only that they are unreachable. | It says so, and omits those behind an unreachable relay on a camera's route. |
| A dark camera became "Gateway failover" when its last gateway failed. | That gateway's verdict ended with it. | Its peers remember that it found no route after that picture. |
| A restarted camera with a silent source read "Radio loss" for 2 s. | The new epoch looked like lost blocks. | It is waiting for a keyframe until its status names another block or a cause. |

**Tests.** `web/tests/unit/players.test.ts`, `map.test.ts`, and `tests/gateway/stall_cause_test.cpp`.

**Limit.** If a camera and its gateway fail within about a second, the others cannot tell that from a partition of the wired
network, and say "Gateway failover".
