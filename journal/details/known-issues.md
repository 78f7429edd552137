# Details from docs/known-issues.md

These passages stood in [that page](../../docs/known-issues.md) before it was [shortened](../manual.md). The code has the current constants.

## Known issues

| bug | what happens | how to avoid it |
| --- | --- | --- |
| 35 | Without link retries, a route that loses over about 85% of the symbols carries no picture. Without a substream, a picture can freeze for 5 to 11 s on a route that can barely carry its keyframes, and until the next keyframe if an outage or a heavy overload breaks a GOP of over 4 s. | Keep link retries on, and give every camera a substream with a GOP of 1 to 2 s. |
| 151 | Stray bytes between a camera's RTP packets cost the rest of the GOP, which is listed as a gap. Bytes that are always the same do so only about four times in each RTSP session; 0.7.0 lost nothing to a lone CR or LF, which could garble video. | Update its firmware, or shorten its GOP. |
| 381 | If a camera has not panned since its node started, and a stop, a zoom, a tilt or the preset's removal follows within about 1 s (5 s on a slow camera) of a recall that needs no pan, it has no pose. | Recall a preset again, or pan. |
