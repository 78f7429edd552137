# Details from docs/console.md

These passages stood in [that page](../../docs/console.md) before it was [shortened](../manual.md). The code has the current constants.

## From a smoke report to a shared clip

1. On the map, click the spot or type it: `45.02, -119.97` or `N 45 01.2 W 119 58.2`.
2. The panel lists the cameras that face it, nearest first, and an operator can turn others to it. With [terrain](../../docs/terrain.md),
   it omits those that see neither the spot nor smoke of the chosen height. Choose **Watch on the wall**.
3. Choose **Locate**, and click the base of the smoke in two or more pictures, or with terrain in one. The map shows the position,
   with a 95% region and a link. Locate starts without bearings unless the map shows them, and keeps each for 10 minutes
   or until you choose another spot.
4. Click a tile to open its camera. Scroll or pinch to magnify, and click the timeline to rewind.
5. **Copy link** shares the moment. Drag along the timeline, then **Export** the range as MP4, or as a ZIP file with a
   manifest of hashes and gaps. A range that needs several MP4 files comes as a ZIP file.

After the clocks have stepped back, some dates exist twice. Playback shows both in the order of capture, a jump stays near
the footage on the screen, and a link names the one that it showed. A time-lapse shows each date once.

Operators can also [**Steer**](../../docs/steering.md) a camera, **Hold** a range beyond retention, and **Pin** a camera, which ranks
it above watched cameras in the mesh. Gateways store pins in their `data_directory`.

## What a tile says

| cause | meaning |
| --- | --- |
| No route | The site has lost power, or every radio path. The map marks the broken link after about 5 s, or 40 s next to a gateway. |

## Views

- **A camera's timeline** separates a gap, which the camera may still backfill, from footage with too many gaps to draw and from a range for which too few archive
  nodes answer, and marks [estimated times](../../docs/camera-protocol.md#dates).
  In a gap, the view shows the last picture before it. From 20× on, playback is a time-lapse of keyframes.

## Limits

- At a small scale, the map omits short links, and healthy sites that would overlap.
- Chromium needs a GPU for H.265, and cannot start on intra refresh or on open GOPs with a B-pyramid. Recording and
  export still work. Without a pyramid Chromium can reject single keyframes, which costs a GOP at the start of live video or after a gap.
- The console survives the loss of the gateway that served it, but a reload does not. Bookmark every gateway. An open
  console reloads itself when a gateway is added, and moves to another when its own is removed.
- **Log out** reaches gateways on other hosts through a brief pop-up window, also those that are down, provided that the
  browser trusts their certificates. The login form names any that it missed.
- An API token stays in the browser's storage until **Log out** at any port of that host.
- Keep the page open until an export is saved. Three run at a time, and the console reports one that fails. If the browser does not trust the
  gateway's certificate and its storage is too small (2 GiB in a private window), the export starts again in the browser's
  download list (after a failover, through a link that you click), which alone reports the outcome, and an API token appears in the download history.
