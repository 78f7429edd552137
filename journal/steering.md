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
| 4 (chosen) | 4 | 60 to 65 | 90 to 100 |
| 8 | 8 | 55 to 60 | 75 to 85 |

Other routes for the retransmissions alone gain nothing. Eight copies gain 15 ms for twice the burst at the highest
priority. A bare chain has no other route: with 5 to 40% loss a link and one copy, the command alone took 120 ms at the
median and 335 ms at p95, so a chain like that cannot meet 400 ms from click to picture.

From a click to the moved picture in Chromium, one run of `npm --prefix web run bench:steering` with 100 clicks gave 327 ms
at the median and 430 ms at p95, which misses the 400 ms. The shortest route had 12 hops, and those in use a median of 13.

## ONVIF

Twelve operations are needed. They use pugixml, Beast and the RTSP client's connection, which already has certificate
pinning, Digest and the login backoff; libonvif was not tried. No login is tried until video has proved the password.
Debian has only clients. The npm package `onvif` 0.6.4 ships a mock server with recorded responses, which the tests
use behind a login check of their own. It does not validate arguments, and no physical camera has been tested.

## The demo

A looped file cannot move, so each demo camera draws and encodes 720p live. That takes about 0.17 core a camera, and the
default fell from three cameras a core to two.
