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
| An RTSP client of our own | Not built. It would see sequence numbers and marker bits, but lose libavformat's handling of odd cameras. |
| A reorder queue of 2, and its `RTP: missed` log message | Chosen. |

The log callback is process-wide, so it dispatches through a thread-local pointer. It also keeps URLs with passwords off
stderr. The message comes while libavformat looks for the end of a frame, so the loss may be in that frame or the next,
and both are dropped. A loss in a GOP's last frame therefore costs the next GOP too.

A sweep of 41 initial sequence numbers, with the same fragment dropped each time, found one miss: libavformat takes
sequence number 0 for "no packet yet" and accepts the next packet unchecked. No public API exposes the gap. Closing it
needs our own RTP reader, which would also remove the one-frame wait for the next frame's start. That is the next step
if either matters.

When a connection ends, `av_read_frame` returns the half-assembled frame with a success code. It closes the stream's
parser at that moment, which is how the frame is recognized and discarded.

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

Wrong guesses, found by the RTSP tests:

- The first RTP frame was expected to have a timestamp. libavformat loses it, and the first B-frames came out at 6000,
  3002, 3001 ticks. Assuming 0, libavformat's origin, fixed that.
- A repeated timestamp was expected to be exactly equal. GStreamer's rounding makes it differ by a tick, the repeat was
  treated as a jump, and the timeline grew by a frame. Any step back of under half a frame now counts as a repeat.

Stamping live frames on arrival would let the burst after a 3 s stall pass as live. Trusting the camera's timestamps
instead would make all video late if they run slowly. Frames are backdated only for 1 s after a stall.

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

Joining a running stream on MediaMTX in real time gave 120 of 120 matching pictures for each of H.264 with parameter sets
only in the SDP, B-frames, H.265 with CRA pictures, and H.264 with G.711 audio. No physical camera has been tried.

GStreamer's server sent no video when a separate audio source that was not live was left without a SETUP; with a live
one, as in a camera, it works.
