# Steering

## Who arbitrates

Two gateways have no majority, so a lease between them is either unavailable or granted twice in a partition. Every
command passes the camera node, so the node keeps the lease and each client's last sequence. The expiry is on the node's
clock, through a `ClockBound` from its reports. A command that waited in a paused relay, peer or node therefore expires,
and a forwarding gateway needs no state. A set of seen IDs would not do: a move that its stop has overtaken is new.

## Where the pose is stored

| option | verdict |
| --- | --- |
| The block header or the frame record | Changes the disk format, and released viewers reject an unknown record version. |
| A table in the archive | Needs its own spool, replication and retention, and a join by time. |
| SEI in the video | Chosen. About 100 bytes on keyframes and changes. On every frame it would add 8% to a substream. |

## Delay of a command

A packet to a camera follows one recorded route, and waits out each fade on it. Simulated, from submission to the device,
200 commands over 12 hops of a valley of 176 relays, seeds 1 to 3. Each row also retransmits every 50 ms.

| first copies | recent routes | median, ms | p95, ms |
| --- | --- | --- | --- |
| 1 | 1 | 80 to 85 | 130 to 135 |
| 1 | 4 | 85 to 90 | 125 to 135 |
| 4 | 4 | 60 to 65 | 90 to 100 |
| 8 (chosen) | 8 | 55 to 60 | 75 to 85 |

Other routes for the retransmissions alone gain nothing. Four copies were chosen first, for the smaller burst at the highest
priority; the target below needed the 15 ms that eight gain. A bare chain has no other route: with 5 to 40% loss a link and one copy, the command alone took 120 ms at the
median and 335 ms at p95, so a chain like that cannot meet 400 ms from click to picture.

## From a click to the moved picture

`npm --prefix web run bench:steering` measures it from Chromium's pixels. The shortest route has 12 hops, and those in use a
median of 13. The first figure was 430 ms at p95, against a target of 400. A trace of each frame's capture, arrival and
decoding showed that the browser takes about 25 ms and the command about 85. The rest is the video's way back, and a moving
picture was about 85 ms older than a static one.

The first guess was the shared 32-core host, but a raised priority changed nothing. Nor was it the frames' size: a synthetic
source of 2.5 Mbit/s arrived as fast as the static picture (143 and 146 ms at the median in `up`; 110 in `simulate`). The demo's
camera drew and encoded on its node's protocol thread, which a node with an RTSP camera never does. By reading, that delays
its acks, and the pacer counts the time as a queue in the radio.

| change, each adding to the last | clicks | median, ms | p95, ms | load average |
| --- | --- | --- | --- | --- |
| None | 60, 30 | 345, 351 | 457, 459 | 24 to 49 |
| Raised priority | 40 | 367 | 502 | 35 to 146 |
| Draw and encode on another thread | 40 | 324 | 380 | 77 to 216 |
| A stricter measurement, see below | 100 | 333 | 417 | up to 190 |
| Draw no hidden rows, with `-O3` (6 ms instead of 19); eight copies of a command | 100 | 304 | 392 | 108 to 149 |
| With the smoke; seeds 1 to 4 | 100 each | 303, 279, 306, 293 | 373, 348, 383, 359 | 12 to 87 |

The trace also showed an `expectedDisplayTime` before the picture had been written to its track, so the earlier rows are too
low. The benchmark now takes the later of that time and its callback's. One further run never got its click target, which
was a bug in the console: the overlay did not render again when the first picture came after **Steer**.

The margin is small, and the camera is simulated: a real one's ONVIF service, motors and encoder come on top. What is left
is mostly link retries, since a frame waits for its slowest packet. Sending a steered camera's packets by two routes was not tried.

## ONVIF

Twelve operations are needed. They use pugixml, Beast and the RTSP client's connection, which already has certificate
pinning, Digest and the login backoff; libonvif was not tried. No login is tried until video has proved the password.
Debian has only clients. The npm package `onvif` 0.6.4 ships a mock server with recorded responses, which the tests
use behind a login check of their own. It does not validate arguments, and no physical camera has been tested.

## The demo

A looped file cannot move, so each demo camera draws and encodes 720p live. That takes about 0.17 core a camera, and the
default fell from three cameras a core to two. Every camera draws the smoke of one fire at its true bearing, so a browser
test can go from the pixels to a position; one run was 100 m off at 17 and 21 km.
