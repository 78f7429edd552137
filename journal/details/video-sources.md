# Details from docs/video-sources.md

These passages stood in [that page](../../docs/video-sources.md) before it was [shortened](../manual.md). The code has the current constants.

## Setting up a camera

Video arrives over TCP, or over UDP if an `rtsp://` camera refuses that; the node's firewall must then admit the camera.
Authentication is Basic or Digest. Redirects are followed, but credentials go only to the configured
host. The node reconnects after 5 s without a byte, 10 s without a frame, or 20 s without a first frame, and lengthens
these timeouts for a slow camera. An attempt to connect lasts 5 s, and attempts are at most 8 s apart. Cameras lock an
account after a few failed logins, so after a rejection both streams wait 2, 6, 18 and then 30 minutes. Restart the node
to try at once.

## Time

Ages, dates, gaps and export timestamps all follow from one capture time per frame. The camera's timestamps give the
intervals. The frame or clock reading that arrived soonest ties them to the node's clock.

A reading is a sender report, or the `rtptime` in a reply to `PLAY`. If a camera without a report in the last 6 s seems late, the node
repeats `PLAY` to get one; if damage follows, it opens a new session without that. An `rtptime` that does not advance is
ignored. A single reading only makes frames older, and is ignored if it is over 60 s ahead of them. Two give the
timestamps' rate. While evidence is pending, frames are held and then dated by it: for 0.4 s at the start of a session
or after a hole of 1 s, and longer as the table says.

A camera that answers a later request before a repeated `PLAY` gets no further repeated `PLAY`.
A camera that gives no readings, or only rare reports, gets a second session for a moment, if its first frame took over 1.5 s or its frames fall
steadily behind. If that session's timestamps are ahead and run in real time, they count as a reading. If it keeps to its
timestamps while the first falls behind, that is a queue too. The first frames wait up to 3.5 s for that session. The node stops asking if the camera
rejects that login or ends the first session. Such a rejection delays no reconnection.

| the camera | result |
| --- | --- |
| starts with a cached GOP | Frames are held until they arrive in real time, for up to 5 s. Those that were delivered before are dropped, and so is a GOP that began before the node's process. |
| is slow to send its first frame | The wait counts in the age until a reading, or 1.5 to 4.5 s at the right rate, show that it left no backlog. After a wait of about 1 s or more, frames are held for that proof, for up to 7 s from the start or the node's first pause. |
| jumps, repeats or omits timestamps | The step is bridged with the measured frame interval. |
| stamps a wrong frame rate | The measured rate is used. Slow timestamps look like a slow link, so they need readings, or a constant error of 17% or more and no report for 11 s. Late frames, and a session's first frames if they fall behind their timestamps or are 0.5 s late, wait up to 12 s for the readings, or 7 s for the measurement. A constant delay is held only until a backlog would have drained: 1.7 s for a delay of 0.6 s, and 3.4 s for 1 s. |
| stays over 0.5 s late for 10.5 s | The node opens a second session, and saves the first one's backlog up to the second's first keyframe. If that session is as late from its start, the 10.5 s double each time, up to 11 minutes. |

## Damage

- A packet that holds another packet or an RTSP message.
- Stray bytes after a packet, which may be its own end. Exempt are CRLF, CR or LF behind a known parameter set, an SEI message
  or a delimiter, zeros once the camera has written two or has followed a frame with one, and the camera's separator. It has
  occurred five times in this session, and four of those slices decoded exactly to their end; for CR, LF or a zero, eight
  consecutive frames or packets suffice too. Packets wait up to 1 s for that proof, so a rare separator costs the first
  GOPs. A single byte other than these or a space must follow every packet, or every frame.
- A missing reference frame, by H.264's `frame_num` or H.265's reference picture sets.
- At a constant frame rate, a hole of exactly the length that leaves those counters unbroken.

The archive keeps the camera's slices, except that an H.265 CRA picture after damage becomes a BLA picture. After any gap,
MPEG-TS and MP4 outputs change headers, never pictures, so that a running decoder can continue:

| the next keyframe | the output |
| --- | --- |
| an H.265 CRA picture | relabels it as BLA, and omits its leading pictures. For HLS, an end of sequence precedes it instead. |
| an H.264 open GOP | omits its leading pictures, and continues `frame_num` and the order counts from before the gap. |
| an H.264 intra refresh | states an equivalent sample aspect ratio. FFmpeg's decoder then restarts, and hides the pictures until the refresh is complete. |

## Limits

- Without a clock reading, a camera can hide a delay from its first frame on, or a queue that grows at a constant 17% or more. The
  console, `status`, `watch`, `live.ts`, snapshots and the API then say **age unverified**, within 10 s. A copy of a packet's timestamp is no reading.
  Turn on sender reports.
- A camera whose readings are wrongly 2 to 60 s ahead of its frames looks exactly like one that queues its video, and is never
  live. Turn its sender reports off. The wall clock time in a report may be wrong.
- Dates are marked as [estimated](../../docs/camera-protocol.md#dates) while they rest on a delay of over 1 s that only readings show, or on
  slow timestamps that no readings have confirmed.
- With slow timestamps, a session's first dates can be up to 0.5 s late or 0.75 s early if it starts with a short, paced backlog.
- RTP and most files have no checksum, so damage inside a packet or a file can be passed on. So can a packet whose
  displaced end is CRLF, the header of a packet, or the bytes that the same camera writes behind intact packets.
- Intra refresh is saved and exported, but browsers cannot start to show it, and after a gap decoders other than FFmpeg's
  may show artifacts for one refresh period. With B-frames, FFmpeg's does too. H.265 intra refresh has no keyframes.

The archive keeps the camera's slices, except that an H.265 CRA picture after damage becomes a BLA picture. After a gap,
MPEG-TS and MP4 outputs omit an open GOP's leading pictures and rewrite headers, so that a running decoder can continue.

- Some players, unlike FFmpeg, VLC and Chromium, cannot follow a change of resolution inside an H.264 MP4 file.
