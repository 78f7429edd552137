# Details from docs/deployment.md

These passages stood in [that page](../../docs/deployment.md) before it was [shortened](../manual.md). The code has the current constants.

## 3. Check the plan

The load is the video's share of the [capacity limit](../../docs/history-and-report.md#the-capacity-limit), without shared channels. A plan of
over 50,000 links is solved in districts of adjacent gateways, which can overstate it. To relieve a bottleneck, add relays beside its senders, or a gateway. Wired
figures are video alone: leave at least a third more, so that a backlog drains.

## Restore the workstation

Every node gets a `restart`, since it may be ahead of the backup, or behind its files. A removed node that a gateway's
files still have gets its `remove` again. If every gateway had applied that run and the node had not, stop it by hand. Generated tokens and certificates that are newer than the backup, and
not among those files, are replaced, and `provision` names them. Unless it has every gateway's files, it refuses cameras
and archive nodes that it does not know, since their numbers may already identify footage. It refuses a site list that has
a removed node, or another `address` or `wired_address`, or position or view of a camera, than the gateways' files. If `settings.toml` is lost, or would
now delete footage, it stops, and writes the installation's settings to `valley/last-settings.toml`.

## RTSP, HLS and WebRTC

For HLS, use `hls/C3` or `watch/hls/C3`, which work for every camera. HLS needs IDR pictures, so there H.264 with open GOPs
or intra refresh is transcoded, which loads this host's processor. The other paths are never transcoded, and give no HLS
for such video. Their HLS of H.265 with open GOPs ends at a gap.

After 10 s without video, a path refuses readers for 7 s, so that HLS players start again. For that, MediaMTX's user must be
able to write to `mediamtx/`; otherwise a player can stay frozen until it is reloaded.
