# 99: no keyframe request after the node's own gap, and a fixed camera kept its pose

**Found by** a model that tested steering.

**Symptom.** One lost RTP packet froze a 30 s GOP with no request. A camera that was provisioned as fixed kept its last
pose at the gateway.

**Cause.** The gateway detects a gap from later blocks, and none come while the node drops a GOP. Shedding counted as
congestion until the next keyframe. Nothing ever removed a report.

**Fix.** A watched node requests the keyframe itself while its source waits for one, or while it sheds and congestion has
been over for 5 s. A gateway that gets blocks of a later boot for 3 s without a report marks the camera as fixed, and
tells its peers; any report of that boot undoes this.

**Tests.** `SteeringControllerTest.RequestsAKeyframeWhileItDropsTheRestOfAWatchedGop` (failed on the old sources),
`SteeringMeshTest.ThePoseOfADeadNodeExpiresAndACameraThatReturnsFixedHasNone`.

**Cost.** A watched camera that sheds for lack of CPU may make an extra keyframe every 5 s.

## After a short outage

**Symptom.** An outage of 1.5 to 2.6 s froze `live.ts` for the rest of a 20 s GOP, with no request.

**Cause.** Shedding was the first guess, and wrong. Every block arrived in the end, so the gateway saw no gap. But one was
older than 2 s, and a player of MPEG-TS is given no such frame.

**Fix.** A gateway confirms no late block. So a watched node requests a keyframe once a block of its current GOP has stayed
unconfirmed for 3.5 s. `ShortOutageTest` fails without that.

## A block that the gateway confirms and a player drops

**Symptom.** The script still failed in 2 of 4 runs, at its outage of 1.5 s. With that outage alone, it failed in 1 of 10.

**Cause.** Neither shedding nor the allocation. The failed run's oldest block was confirmed at an age of 1.947 s, just within the gateway's limit of 1.95 s.
`live.ts` dropped it, since it subtracts its line's margin from 2 s, and that margin can be 900 ms. The camera saw no fault. In four other runs the picture did not freeze, and in five the block was
late at the gateway too. So the rule above left a band of outages, which is wider on a slower line.

**Fix.** The gateway, which knows each block's age, replaces that rule. A block is late from 1 s on. If its GOP continues for another 3 s, the gateway asks for a keyframe.
On a route whose keyframes take longer than 1 s, a block must be 100 ms later than the last keyframe, or else slow keyframes would request each other.

**Rejected.** A request from the viewer that drops the block is exact. But `watch` would need a new message, and one viewer's slow line could shorten the GOP for the whole mesh.

**Tests.** `ShortOutageTest` plays five margins through 8 outages at 5 phases, and expects a request exactly if a player is frozen. 17 of the 40 failed before. The script passed 10 of 10 runs.

**Cost.** A watched ONVIF camera with a GOP over 3 s makes a keyframe after an outage of 0.5 to 1.5 s that its viewers may all have survived.
A viewer whose line needs over 1 s still waits for the next regular keyframe.
