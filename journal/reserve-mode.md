# The reserve mode

## The problem

A camera node reported its battery, and saved nothing. An IP camera draws about as much as the node and its radio, so sending fewer bits cannot
save a site. With 4 W for the node, 8 W for the camera and the sun of `smoke_days`, the battery is empty within the 84 hours. With the reserve mode it lasts.

## Decisions

| question | chosen | rejected |
| --- | --- | --- |
| How a still travels | Through the spool only, as backfill. No client of any version can get it as live video, and the stall never ends. | A live block with a flag. Released clients ignore flags, and would show it as live for 2 s. |
| Who wakes the camera | The watcher count in the gateway's feedback, which pins and incidents raise and recorders do not; and a steering command. | A wake command. It would be a second notion of demand, and need an expiry. |
| Where the hook is named | A file beside `node.toml`, as for the [charge](power.md). | A key, which the mesh could set. |
| When video stops | Once the hook has succeeded. | When it starts: a hook that hangs would cost 10 s of footage. |
| The cause of a timeline's gap | The camera's gateway keeps each period as a shared record. | A mark in the next block's header. The archive's index has no causes, so a timeline would read every still. |
| The cause of a live gap | Clients read `camera_silent` as `reserve` after a reserve stall. | A new cause in block headers, which released clients and archives reject. |
| The RTSP session | It ends when the camera is off, and reconnects every 250 ms while it boots. | The usual backoff, which adds up to 8 s to the boot and logs each cycle as a failure. |

The checker excuses a gap while the simulated camera boots, and while it is off and only recorders subscribe. A camera that stays off while it is watched breaks promise 5.

A wrong first version ended the wake-up at the first frame of either stream. The substream's keyframe often comes first, and the
timeline then showed the main stream's remaining second as a gap without a cause.

## From watching to video

The real programs in network namespaces, with three hops, a viewer of `live.ts` at the other gateway, and a hook that starts GStreamer's RTSP server
after 3 s. In six runs on a loaded host, the hook ran 0.03 to 0.04 s after the request, and the first video arrived after 3.56 to 3.67 s, which is
0.5 to 0.6 s after the camera's boot. A camera that does not start a session at a keyframe adds up to a GOP. One that has just been switched off stays off for 2 s.

## Limits

- A still is one keyframe, so intra refresh gives no whole picture.
- A hook that exits with 0 but does not cut the power is not noticed.
- If the node is killed and does not start again, the camera stays off. SIGTERM switches it on.
- Periods are kept for 60 days, whatever the retention, and only those that a gateway saw before they ended.
