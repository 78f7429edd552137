# Review of provisioning, restore, and the gateway's limits and accounts

By a model that wrote none of it. It covers bugs 39, 55, 58 to 66, 68 to 72, 75 to 78, 114 to 116, 119, 121 and 122.

## Found and fixed

Bugs 144, 145 and 146 in the restore, 154 in the memory limit, and 156 in the merge of groups.

## Tried without a find

- The manual's shell blocks as written, with the real `rsync` and stubs of `ssh` and `systemctl`, on a recording
  installation that 0.5.0 had provisioned: upgrade, a new camera, a restore from a current backup and from one of 0.5.0,
  a mesh key rotation, adding and removing a gateway, a replaced certificate, `--new-keys`, and a stolen relay. After
  each step every camera was live on every gateway, and an account from 0.5.0 still worked. Two cameras' timelines had
  28.5 of 29.9 s, through five restarts of each camera.
- 15 malformed chunked bodies, JSON bodies and paths. The gateway answered or waited for more input, and kept running.
- 300 simultaneous streams of one token on an idle gateway were all admitted, as by 0.5.0.
- With 400 WebSockets that never read their pages, a user's timeline took at most 1.5 s, and an export 0.3 s.
- The scripts of bugs 39, 55, 58 to 60, 63 to 66, 68 to 72 and 75 to 78 found the product right after these fixes.

Only read: bugs 62, 114, 116 and 122. Not tried: systemd, a real SSH server, and IPv6 hosts.

## Remaining limits

- During an upgrade, a gateway opens no tunnel to a peer of 0.5.0 with a higher number (bug 39). By the code, upgrading
  the highest number first avoids that.
- `provision` cannot recognize an old backup of the whole directory unless the gateways' files are added.
- A merge can lengthen a group's name beyond 256 characters, which must be shortened in the next edit. Found by reading.

## Replaced tests

- **`plan_check_test.cpp`, three plans: as strict.** Their assertions are unchanged. The plans had no archive node or no
  source, and relied on the silence that was bug 76. A new test asserts both messages.
- **`FindsSlowRerouteOnlyPastFiveSeconds`: stricter.** It still has 5 s pass and 6 s fail, and now counts until the next
  keyframe. The old one accepted losing blocks 8 to 12, which leaves no picture for 8 s.
- **`ShedVideoExcusesNoGap`: stricter.** The old test asserted an exemption that promise 5 does not have.
- **`BlockWithoutEpochMustBeReportedMissing`: as strict.** It keeps both expectations of `unreported_missing`. Its block
  is never saved, which the checker now reports too.
- **`held_back` within 100 ms of a power loss: justified, and slightly wider than needed.** A simulated node does run
  for up to `kPowerLossWindow` after the recorded time, so the old check was wrong. The margin also applies to kills,
  where it changes nothing unless the gateway restarts and decodes within 100 ms. The two constants are not tied together.

## Reworded promises

- **H34 is stronger.** Users' first 128 streams are now also never closed.
- **H41 is stronger for cameras that exist, and weaker for those that do not.** Subscriptions to existing cameras have no
  limit. Those to unknown cameras share 262,144 per gateway, so 16 connections can leave another with fewer than its
  16,384. That one gets `slow_connection`, and must subscribe again once the camera is added. Some shared limit is needed
  for bug 61. A connection still holds 16 archive requests, though they may wait.
