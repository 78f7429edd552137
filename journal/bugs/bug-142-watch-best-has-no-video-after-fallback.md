# Bug 142: watch had no video after it fell back to a substream that it could not play

**Found by** a model that reviewed the fix of bug 124, which caused it. With H.264 as the main stream and H.265 as the
substream, two stalls of the player left `watch --stream best --video` without video for 27.9 s.

**Cause.** The fallback ended the main stream's subscription for 30 s to 8 min, whether or not the substream could
replace it. A playout never mixes codecs.

**Fix.** There is no fallback while the substream's codec differs. A fallback also ends when the substream has not
arrived for 5 s, and is then not tried again until 30 s after its start. The script's longest interval without video is
now 0.1 s. With a substream that had stopped, the main stream was back after 6 s.

**Tests.** `PlayoutTest.CannotPlayASubstreamWhileItsCodecDiffers` and
`OverloadPolicyTest.ReturnsToTheMainStreamWhileTheSubstreamDoesNotArrive`. Both call new methods, so they could not run
without the fix. Only the script checks that the command uses them.
