# A restart was reported as radio loss or congestion

- **Found by** a model that used the console. After a restart of a camera node, or of both gateways, tiles said "Radio loss"
  or "congestion" for 2 to 5 s on an idle mesh.
- **Cause.** Part of the first GOP predates the route, so its blocks are missing, and the gateway's default explanation of a
  missing block is radio loss. A camera also reports the high price of a route that has just returned as congestion. The
  console's own default for "only the substream arrives" was congestion.
- **Fix.** For one GOP and 2 s after the first status of a camera's epoch, a gateway calls both causes `waiting_for_keyframe`.
  So does a tile that has had no other explanation since an outage.
- **What failed.** Ending that period at the first decodable block left 8 wrong readings in 6 restarts of the gateways, because the
  camera's next status still said congestion. That rule remains only until the camera has measured its GOP.
- **Cost.** Real congestion is named up to one GOP and 2 s later after a restart.
- **Tests.** `RestartCause.*`, and "waits for a keyframe after an outage" in `players.test.ts`.
