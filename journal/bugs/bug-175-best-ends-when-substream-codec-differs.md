# Bug 175: `best` ended if it had started on a substream of another codec

- **Found by** a model that checked a record of clients' requests.
- **Symptom.** With H.265 as the main stream and H.264 as the substream, 3 of 8 clients played the substream for 1 to 3
  s, and then ended at the main keyframe.
- **Cause.** The main stream's codec was known only once it had been played.
- **Fix.** It is taken from any keyframe, also a cached one that is too old to play.
- **Test.** `PlayoutTest.DoesNotStartOnASubstreamWhoseCodecDiffersFromAnExpiredMainKeyframe`, which failed without the
  fix.
- **Cost.** Such a client waits for the next main keyframe. If the gateway has no main keyframe at all, the substream
  still plays, and the output ends when the main stream returns.
