# The console

All figures are from headless Chromium 156 without a GPU, on a shared host whose load average was 50 or more unless
another is given. CPU times are therefore more reliable than rates.

## How pictures reach the screen

**Problem.** The first version drew every `VideoFrame` on a 2D canvas. With nine 720p tiles, every tile reported "Computer
too slow". A decoder needs the main thread between frames, so slow painting also starved decoding.

Nine tiles of 440 px, 270 frames a second offered, two alternating runs:

| Method | Main thread, cores | Decoded per s | Painted per s |
| --- | --- | --- | --- |
| Decode only | 0.07, 0.08 | 268, 271 | |
| `drawImage` at tile size | 0.53, 0.53 | 71, 76 | 72, 77 |
| The same without smoothing | 0.58, 0.41 | 122, 88 | 110, 87 |
| `drawImage` at full size, scaled by CSS | 0.45, 0.53 | 87, 101 | 89, 100 |
| `createImageBitmap` with resizing | 0.51, 0.51 | 50, 46 | 52, 42 |
| `MediaStreamTrackGenerator` into `<video>` | 0.09, 0.08 | 275, 269 | 261, 228 |

**Decision.** Live tiles use the track generator. A canvas remains for Firefox, which lacks it, and for stills and
playback. The frame loop pauses for twice the time that painting took, to leave the decoders their share; that was not
measured by itself. A tile's age comes from `requestVideoFrameCallback`, so it dates what was presented, not what was
submitted. MSE was not built: it needs a remuxer and seeks over every gap, and its buffer hides delay.

Frames wait for their playout time in encoded form, because hardware decoders have few output buffers.

## First picture

One tile takes about 100 ms: roughly 30 ms each to mount, to get the cached keyframe, to decode and to present.

A wall of 16 opened at once takes about 500 ms on four cores. The guess was that the tiles' catch-up frames delay each other's
keyframes. Holding back a tile's other frames until its first picture was presented gained nothing: medians of 513, 563
and 515 ms without, and 482, 511 and 564 ms with it, alternating. It was not kept. The four cores were saturated in those
runs; with more idle cores the median was 201 ms.

The gateway sent the cached GOPs in subscription order, so the sixteenth keyframe came after fifteen whole GOPs. Loopback
hides that, but on a 50 Mbit/s link it is up to 1.1 s. A subscription's first keyframe now overtakes the queue, and in virtual
time all 16 arrive within 300 ms on that link (`GetsEveryFirstPictureOfAWallBeforeTheRestOfTheGops`).

The hold-back was then tried again, across tiles: for its first 400 ms, a tile decodes only its keyframe while any new
tile has no picture. Alternating in one page, 16 times each, at a load average of 90 (median and maximum, ms):

| | Without | With |
| --- | --- | --- |
| The tile that fills the wall | 401, 1,057 | 244, 722 |
| The last of 16 opened at once | 494, 774 | 469, 1,311 |

It is kept for the first row, which a second run of six confirmed (751 to 397 ms). A trace of 16 first pictures shows 0.6 s
of CPU time: 0.15 s decoding, 0.11 to 0.18 s on the main thread, and 0.18 s in two compositor threads. On a saturated
host no order of that work meets 300 ms. The benchmark's "95th percentile" of 16 samples was their maximum, and
its first sample falls into the other tiles' catch-up; it now takes 40.

## Picture age with early frames

A label cannot check itself, so `bench:age` reads the frame index from the tile's pixels at every repaint. Its RTSP camera
derives that index from the wall clock. The age excludes a real camera's encoder and the display. At a load average of 9
to 17, on the demo's farthest camera, 60 s each:

| Tiles | Hops | Median, ms | p95 | Maximum |
| --- | --- | --- | --- | --- |
| 1 | 11 | 127 | 184 | 261 |
| 8 | 9 | 130 | 192 | 323 |
| 1 | 10 | 122 | 187 | 353 |

The benchmark first watched camera 0, which was only 6 hops away (101 and 167 ms).

## Substreams for small tiles

A wall of 16 tiles, each about 410 px wide, alternating three times in one page at a load average of 9 to 17:

| Stream | Browser's CPU use, cores | Nominal bitrate, Mbit/s | Labeled live |
| --- | --- | --- | --- |
| Main: 1280 × 720 at 30 frames a second | 2.47, 2.57, 2.52 | 24 | 100% |
| Substream: 320 × 180 at 15 | 0.99, 1.01, 0.96 | 2.4 | 100% |

A thirty-second of the pixels saves only 60% of the CPU time. Even these tiles are wider than the substream, and a
dispatcher looks for smoke a few pixels wide. The camera must also send both streams, since the archive needs the main
one, so every watched camera would cost the mesh a tenth more.

**Decision.** Tile size never selects the substream. A tile requests it after two overloads of the connection or the
decoder within 10 s, and retries the main stream after 30 s, doubling to 8 minutes. The wall's "Low bandwidth" switch,
off by default, requests it always. Its first second still uses the main stream, whose cached keyframe is the only
picture that the gateway has.

## Starting without an IDR

Chromium's software decoder starts at an H.264 recovery point only if it is an I picture. With x264's open GOPs it played
four settings without a B-pyramid. With one it raised `EncodingError` in every GOP, whether or not it got the leading
pictures. The likely cause is a command to release a reference that the decoder never had. Rewriting slice headers was
not tried; the tile names the camera setting instead. Leading pictures are left out after a gap or a seek.

## The overview

Every keyframe of 400 cameras is about 150 Mbit/s and 200 decodes a second (arithmetic, at 90 kB and a 2 s GOP). The
gateway's JPEG snapshots would move that decoding to the gateway, once per dispatcher. So stills take turns: a thumbnail
subscribes, takes the cached keyframe, and resubscribes with a first block that never comes, which leaves it only stall
notices. At most six requests are pending, so a slow link lowers the rate and builds no queue.

Against a mock gateway with 400 cameras, all on one 1080p screen:

| Version | Time to fill |
| --- | --- |
| One decoder, a timer per tile, a permanent animation-frame loop | 62 s |
| Six decoders, labels changed in one repaint, no idle loop, no `:has()` or CSS filter | 16 s |

These changes were made together. The slow version also showed that an old still was attributed to the camera ("Waiting
for a keyframe") when it was only waiting for its turn; that now reads "Slow refresh".

## The map

One canvas draws the mesh, and Leaflet supplies only the projection, gestures and tiles. With 2,000 relays and 8,000
links, a repaint takes about 60 ms of CPU time and the idle map 0.08 cores. Leaflet's own vector layers were not tried.

Telemetry every 30 s located a broken route only after 35 s of silence. Relays now report a failed link within 5 s, and
any relay on a live camera's route counts as working at once. The early report was at first discarded, because it arrives
too soon after the last picture to prove by its time that the relay outlived the failure; its rate of 0 proves that. A relay
notices a failed link only by sending on it. In two trials that killed or paused the upstream relay, locating the break still took
about 30 s. A probe from every relay whose upstream neighbor stops sending would fire whenever a split route shifts. The
gateway instead sends one packet along a silent camera's last route. On an 8-hop chain in `up`, with six faults of a
relay or the camera node, the dead link was reported 1.5 to 3.7 s after the last picture; without the probe, in one of the
six. The console's poll adds up to 4 s. A gateway sends no telemetry, so its own dead neighbor still takes 37 s.

Real clusters of 400 cameras, and of 2,000 relays, showed what the mock had not. By their areas, the sites' hit targets would take a
fifth of the clicks meant for a spot on the whole valley. Hundreds of sight lines hid the map. A failed link that had
recovered stayed at 0% on a live route until the next report.

The bottleneck is the relay with the longest queue delay, not the highest utilization. A relay throttled to 1.2 Mbit/s
under a 1.5 Mbit/s camera reported 1.2 Mbit/s and 407 to 476 ms, but a utilization of only 68 to 77%, because the camera
kept shedding. The test first injected such a report, and now throttles the radio.

## Old pictures

- `performance.now()` stops during a suspension on most systems. The console's clock adds forward jumps of the wall
  clock, which can only overstate an age.
- No script can relabel tiles while the script hangs. An opacity animation runs on the compositor thread, and covers the
  page unless a timer keeps restarting it.

## What the tests found

- The pixel checks detect planted bugs. Without the keyframe filter: "a picture is garbled". With a 20 s live deadline:
  "labeled live at an age of at least 2214 ms".
- Closing a `VideoDecoder` fires `dequeue`. A closed player then fed its next keyframe to a new decoder, which leaked.
- Chromium reports an unsupported codec as `OperationError`, not the specification's `NotSupportedError`. H.265 therefore
  showed as a decoder error, until the console asked `isConfigSupported` instead.
- Six tiles for 14 minutes, with one replaced every 10 s: the renderer stayed at 87 to 100 MiB of anonymous memory,
  and the JavaScript heap at 3.0 to 3.2 MB. A whole shift has not been run.

## Twenty thousand cameras

`npm run bench:fleet` gives the console generated lists of 20,000 cameras and 100,000 relays, in headless Chromium without a GPU. The aim is no task over 100 ms.

| longest task, ms | before | lists parsed and map painted in slices; pages; overlapping marks skipped | and working relays found in slices |
| --- | --- | --- | --- |
| Loading | 945 | 125 | 154 |
| Wall | 369 | 161 | 79 |
| Map; at a spot | 4,810; 4,485 | 533; 354 | 304; 229 |
| Overview | 5,680 | 271 | 246 |
| Load average, 32 cores | 42 | 43 | 224 |

Each column is one run. Garbage collection took up to 200 ms in a profile, and seemed to be the obstacle. That was the load: traces with each task's own CPU time showed other causes.

| longest task's CPU time, ms, one run each at a load of 50 to 70 | loading | wall | map | at a spot | overview |
| --- | --- | --- | --- | --- | --- |
| Before | 111 | 70 | 150 | 140 | 251 |
| A merge sort in slices, integer ages, sites by camera, and 70 pictures a repaint | 81 | 53 | 153 | 170 | 96 |
| And decoding a response in slices; `text()` took 150 ms for 35 MB | 74 | 40 | 172 | 75 | 121 |
| Two runs of the benchmark on a host with nothing else, but with steal time; wall time | 87, 79 | 61, 53 | **210, 154** | 80, 84 | **145, 141** |

Those two runs had one task over 100 ms in each of the two views, against 7 and 3 before. In the traces, the map's is its opening, which scans all sites and lays out the page.
Reading the body as a stream worked too, but Chromium then reports some complete requests as failed.

Both were the task that opens the view, of which a third to a half was a forced layout: of 400 rows of dark cameras, and of 420 tiles as soon as the first picture measured itself.

| opening task's CPU time, ms, one run each at a load of 90 to 145 | map | at a spot | overview |
| --- | --- | --- | --- |
| Before | 113 | 228, with a collection | 136 |
| 50 rows a repaint; tiles only once the grid is measured | 108 | 107 | 146 |
| And no picture in the first step | 136, with a collection | under 80 | 90 |
| And a large map one repaint after its panel; two runs, alternating with the next row | 51, 71 | 90, 88 | 85, 82 |
| Before, again | 108, 147 | 93, 101 | 166, 141 |

The rows alone gained nothing measurable, although their layout fell from 35 to 12 ms. **The aim is not confirmed**, since no run had a quiet host. In most runs, before and after, one or two other tasks were
charged 160 to 620 ms, each time in another function, such as reading a cookie. That looks like stalls of the host. The longest recurring task is now a poll of the cameras, 60 to 102 ms, of which
`listNodeProblems` takes about half.

Each poll still transfers whole lists. Changes since a cursor, as incidents have, and relays only for the area in view would cut that traffic.
