# Details from docs/architecture.md

These passages stood in [that page](../../docs/architecture.md) before it was [shortened](../manual.md). The code has the current constants.

## Architecture

1. The [camera node](../../docs/camera-protocol.md) seals and sends each frame, and keeps each block of the main stream until it is saved.
2. Each [relay](../../docs/radio-protocol.md) picks a next hop, and holds the packet until that hop acks it.
3. The gateway verifies frames and [passes them to viewers](../../docs/wired-protocol.md) before their block completes.
4. It sends each block [once](../../docs/wired-protocol.md#one-copy-per-link), even if it was too late for viewers, and three
   [archive nodes](../../docs/archive.md) pass it on to each other. In a backlog it goes to two, and repair makes the third copy.

## Modules

The console in `web/` is TypeScript with Preact and Leaflet, and uses only the public API.
Its service worker serves only the logout page, from a cache, and the streams of large exports.

Every role is a `Node` (`src/core/node.h`): a single-threaded state machine that is given the time and its input, and
returns its next deadline. So an installation, [`up` and `simulate`](../../docs/testbed.md) run the same protocol code. In a real
process, other threads do RTSP, a gateway's radio side, decoding, TLS, HTTP and slow disk work. An archive node submits
its reads and writes to a `DiskQueue` per disk, which the simulator gives time and faults.
