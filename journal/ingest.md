# Ingest

## Problem

A checksum taken after ingest vouches for whatever ingest produced. libavformat 5.1 returns a keyframe with a missing RTP
fragment as if it were whole, calls recovery points keyframes, and gives raw streams no timestamps. A decoder paints the
results without an error. The measure throughout was FFmpeg's `framemd5` of the remuxed output against the source's, and
the presentation time of each decoded picture.

## Detecting lost RTP packets

| option | verdict |
| --- | --- |
| `AV_PKT_FLAG_CORRUPT` | Never set for RTP. Used for MPEG-TS files. |
| Decode every frame | Not built. It costs a solar node the CPU that passing video through is meant to save. |
| A loopback proxy in front of libavformat | Not built. It could check sequence numbers and certificates, but would have to rewrite the URLs that Digest authentication signs. |
| A reorder queue of 2, and its `RTP: missed` log message | Used in 0.1.0, then replaced. |
| An RTSP client of our own | Chosen. |

libavformat had three faults that no option fixes:

- A sweep of 41 initial sequence numbers, with the same fragment dropped each time, found one miss: it takes sequence
  number 0 for "no packet yet" and accepts the next packet unchecked. So one loss in 65,536 became a smeared picture.
- With 5.1, `rtsps://` did not verify certificates.
- It finds the end of a frame by the start of the next. That delays every frame by one interval (33 ms at 30 frames a
  second), and a loss had to condemn the frames on both sides.

The client in `src/media/rtsp` is about 900 lines. The sweep now covers all 65,536 numbers, with no miss. The price is
libavformat's years of exposure to odd cameras, so the oddities that we know of have tests: wrong or absent marker bits,
start codes inside a NAL unit, video ahead of the reply to PLAY, an expiring nonce, and H.265 declared as H.264.

The marker bit is trusted only after a keyframe has ended exactly at its first marker. A camera that marks every slice
would otherwise have part of a picture delivered as a whole one.

A fingerprint was chosen over a certificate file for `rtsps://`. A file still needs a matching name and a correct date,
and neither a camera's own certificate nor a freshly booted solar node can be relied on for those.

## Start points

"IDR only" fails for x265's defaults, which start every GOP but the first with a CRA picture, even without B-frames: a
viewer could join once per file. A CRA is safe when no leading pictures follow, and that is certain when the SPS declares
no reordering. Such pictures are relabeled BLA, since a decoder that meets a CRA after a gap keeps its old reference
pictures. Pictures stay identical. With reordering, leading pictures would have to be dropped, which changes the video,
so those streams get a warning instead.

## Timestamps

Decode times are derived from presentation times for every source, because RTP has no others. That needs the reorder
depth before the first B-frame. Learning it on the way misplaces a frame for each level of depth. So it is read by
decoding one keyframe per SPS, which also proves that the parameter sets are present, and files are surveyed for 120
frames. Learning remains for H.264 cameras that reorder without declaring it.

A wrong guess, found by the RTSP tests:

- A repeated timestamp was expected to be exactly equal. GStreamer's rounding makes it differ by a tick, the repeat was
  treated as a jump, and the timeline grew by a frame. Any step back of under half a frame now counts as a repeat.

Stamping live frames on arrival would let the burst after a 3 s stall pass as live. Trusting the camera's timestamps
instead would make all video late if they run slowly. Frames are backdated only after a stall, until the backlog has
stopped shrinking for about 1 s. A fixed 1 s misdated the end of a long burst.

A full frame queue used to drop frames up to the next keyframe, and a pause of the node itself counted as the camera's
silence ([audit.md](audit.md#seed-220760-a-suspended-host)). Both now leave the frames in the TCP connection.

## Frame records

A 10-byte fixed header costs 0.16% of a 1.5 Mbit/s stream. By arithmetic, varints would save about 2 bytes a frame
(0.03%), and delta timestamps a few more at the price of state in every reader. Neither was built.

## Results on video from elsewhere

Two loops of each file, through frame records into both MPEG-TS and MP4. Every picture's hash matched, and presentation
times were evenly spaced.

| file | pictures | keyframes per loop | note |
| --- | --- | --- | --- |
| openh264 `VID_1280x720_cabac_temporal_direct.264` | 600 | 0, 250 | raw B-frames; warns of an 8.3 s GOP |
| openh264 `BA1_FT_C.264` | 598 | 0, 189 | several slices; warns of a 7.6 s GOP |
| openh264 `MIDR_MW_D.264` | 200 | 0, 60 | the two other I pictures are not start points |
| openh264 `MPS_MW_A.264` | 300 | every 30 | two PPS, each sent once |
| ex_nvr `video-30-10s.h265` | 600 | every 60 | |

Joining a running stream on MediaMTX in real time gave 240 of 240 matching pictures, over both `rtsp://` and
`rtsps://` with a login, for each of H.264 with parameter sets
only in the SDP, B-frames, H.265 with CRA pictures, and H.264 with G.711 audio. No physical camera has been tried.

GStreamer's server sent no video when a separate audio source that was not live was left without a SETUP; with a live
one, as in a camera, it works.

## A starved camera without sender reports

A prompt RTSP reply and 1.5 s of slow frames used to prove slow timestamps. A server that waits for its CPU gives both.
With exponential waits of 40 to 400 ms on average per 40 ms frame, 2,000 simulated runs understated ages by up to 69 s,
and by 1.2 s in the mildest setting.

A clock's jitter is bounded, whereas waits accumulate. So without reports a delay is now discounted only if three
quarters of the frames lie within a 50 ms band around one rate, for 4.5 s in the case of a slower scale. The same runs
understate by at most 20 ms. In exchange, slow timestamps take 3 s longer to correct.

Taking that rate from the window's first and last frames made 1 of 50 cameras with slow timestamps and late keyframes
reconnect. With the median of the slopes over half a window, none does.

## The first frame's delay

A first frame within 750 ms of an RTSP reply counted as fresh, so a stall of that length at the start was missing from
the ages until the frames caught up. The tolerance is now 50 ms. That made a weakness common: the assumed delay was
dropped only if the first 1.5 s kept it within 50 ms, so one late keyframe or an early stall left a slow starter's
frames too old for good. The test now uses the window's median rate, and is repeated on the 4.5 s window.

The frames before that proof kept the assumed delay in their stored dates. The audit found it: a node that is paused
after `PLAY` gets no replies, so a camera's whole start delay, 1.3 and 1.6 s there, was assumed.

| option | verdict |
| --- | --- |
| Trust a prompt reply after the pause | Rejected by reasoning. A queue inside the camera would then be shown as fresh. |
| The kernel's receive timestamps | Rejected by reasoning. They do not help with a camera that answers no request while it starts. |
| Hold the first packets, and date them first on a copy of the clock, from the end of the first burst | Removed after review. A hole inside the burst, or a catch-up at 1.02 times real time after it, understated ages by 3 s. |
| The same from the first packet, for up to 10 s | Removed after review. The copy got no replies or sender reports, so a camera with slow timestamps reconnected for ever. |
| Date frames as before, hold them, and shift them by the step that the proof causes | Chosen, because the clock's decisions stay the same. It costs 1.5 to 4.5 s of picture, at most 7 s, and only when over 1 s is in doubt. |

Of 4,000 random harsh starts, none loses a frame that the earlier code kept. In 42 the largest understatement grew: 40 have
B-frames at 5 frames per second or fewer, and two a hole at such a rate. In 389, a stall that the clock takes for a slow
start, at a catch-up within 4% of real time, now misdates the held frames too. The step itself used to look like dropped
frames, which could cost the rest of a GOP. With a slow start and slow timestamps, the second usable sender report came
just after the 10 s at which the node reconnected, in every session; that timeout is now 10.5 s.

Held frames are delivered when a session ends. Delivering an unfinished first burst too was a mistake: a server that sends
a stale cached GOP and closes was shown as live. Held frames are also shifted only while the timestamps' rate is trusted.

In the [audit's](audit.md) 9,000 harsh sessions, that removed the 90 with slow timestamps whose ages had become understated.
Against the code without a hold, 15,775 of 1.5 million frames wrongly seem under 2 s old instead of 17,489, and 92 sessions
keep more frames and 27 fewer. The largest understatement grew in 131, of which 117 have 5 frames per second or fewer.

A later audit paused a node for 8 s during a slow start. The node then reconnected 3.9 s after resuming, before its 4.5 s window
could refute the delay, and 10.5 s of footage were archived 1.2 s early. One such stall now restarts the reconnection timeout,
and one pause of over 2 s restarts the hold. Without that limit, a review found a session that was held for 60 s. The 9,000 sessions were not repeated.

## Cameras without RTP over TCP

If every SETUP for TCP fails, the session asks for UDP. TCP stays first, because a lost datagram costs the rest of a
GOP. There is no reorder buffer: the camera is one switch away, and the depacketizer treats reordering as loss.
