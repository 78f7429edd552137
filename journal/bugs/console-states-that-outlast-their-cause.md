# Five wrong states of the console

Found by models that used the demo in Chromium as a dispatcher would.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| All cameras dark for 1.3 s after a paused gateway resumed | Its late reply was accepted after the failover | `callApi` aborts every read at a failover | `slow_line.test.ts` |
| No picture at 300 kbit/s, and "Gateway failover" | A browser reports no progress of a message, so a first block of over 3 s looked like a dead gateway, and each new connection started it again | Silence after a connection's first subscription, or after a `StreamStart`, counts as a slow line. A tile without a picture then requests the substream, and shows late keyframes as stills | `slow_line.test.ts`, `players.test.ts` |
| A camera held for 30 s after a logout or Escape | The release depended on a reply that named the holder, and followed the revocation | The page releases what it has commanded, before a logout and when it closes. A gateway releases a user's cameras at a logout, for other windows | `steering.test.ts`, `SteeringApiTest` |
| A healthy camera listed for service, and a dead relay green | The gateway waits 95 s for a relay and 10 s for a camera | The list uses the dark camera's diagnosis, and a report that is overdue by 7 s | `map.test.ts` |
| Bearings offered after 11 minutes | Only a new bearing expired the others | They are polled | `navigation.test.ts` |

With the demo's video at 230 kbit/s, the substream is live 7 to 9 s after the page has loaded. Before, no picture came in 32 s.

**What failed.** `StreamStart` alone was not enough, because a resumed subscription gets none. Calling the 8 s timeout of a slow line
`slow_connection` in the selector contradicts a shared vector, so only the tile does that.

**Open.** A block that needs over 8 s in the middle of a stream still costs a new connection. The API's `up` and the alerts keep their 95 s.
