# Review of the steering and console fixes

By a model that wrote none of it: bugs 94 to 107, 113, 118 and 127, on the real programs with mock cameras, and in Chromium.

## Found

Three regressions from 0.5.0, each with its own file: 163 (outdated preset tokens), 164 (a MoveStatus that sticks) and 165
(a jump in pan speed). Two more were measured and not changed:

- A camera that answers in 0.7 s has a pose in 40% of its pictures (102 of 250; 0.5.0: all), so Locate often refuses it. This
  is the recorded cost of bug 94. It was fixed later, as bug 199.
- A 0.5.0 gateway forwards an unchanged report every 30 s, and a new one drops a pose after 20 s. While the two run side by
  side, the new one said "the camera node has stopped reporting" in 11 of 45 polls. Commands worked.

## Tried without a find

- Four mixes of versions for a camera node and two gateways, steered through the gateway without a route: aim, move, stop,
  saving and recalling a preset, release, and a repeat after the node's restart, which ran once in each mix.
- Log out with two windows, with the own gateway paused, with another host, with Back, and with the next user logging in at once.
  The open part of 101 showed as described; the login form's warning about it does not survive a reload.
- Locate across the wall, the map, a camera, Back and Forward, a link with bearings, and another spot.
- Exports as MP4 and ZIP, as a time-lapse, and into the future. 40 quick steps back and 25 forward. Gateways with different lists.

A step forward 30 ms after a step back was dropped in 2 of 3 sequences; the picture was then one frame earlier than expected.
That is bug 195.

Only read, or not checked: 99, 113, 118, the tiles' causes, holds, and the phone layout.

## Replaced tests

- Steering: none.
- `web/tests/support/stream_proxy.ts`, by reading: **as strict, and the old proxy was wrong.** It dropped blocks between
  the socket and the page, so their bytes were never acknowledged, which no real connection does. `drop` adds
  `block.media.length`, the amount that `connection.ts` counts. The same blocks are dropped, and no assertion has changed.
