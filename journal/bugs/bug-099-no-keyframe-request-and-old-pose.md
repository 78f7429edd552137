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
