# Incidents and links

**Problem.** The demo showed smoke under the heading "6 cameras live". A real detector found smoke in the snapshots, and had nowhere to send it.
Nothing recorded a fire, and a crew's link opened a login form. Options without numbers were rejected on paper.

## Replication

| option | verdict |
| --- | --- |
| Generalize holds, with their archive quorum | A dispatcher could not confirm a fire while the archive is down, and each request lists all records. |
| The gateways' `records.json` | No ack, the whole file is rewritten for each change, and one gateway's disk can be the only copy. |
| One last-writer-wins table on gateways and archive nodes (kept) | It replaced the archive's list of logouts. Any second node's disk confirms a change. |

- An incident is the fold of immutable changes and one record per detecting camera, so concurrent notes never replace each other. A dismissal
  applies only to an unconfirmed incident, which lets a confirmation win in either order.
- Nodes compare one hash per day of expiry when they connect. Sending all would cost 10 MB for each of 50 nodes at a gateway's start.
- Pins, holds and webhooks are derived from the table by jobs that may run twice. The first gateway that is up starts, and each later one 15 s
  after it. Operators' pins are separate, so closing an incident cannot undo one.
- Holds are immutable, so a change adds the next and then releases the previous. A gateway that lacks the latest changes releases only holds of
  earlier revisions.

## Other decisions

| choice | reason | rejected |
| --- | --- | --- |
| Consoles poll for changes twice a second, woken by a worker | A hidden page's timers can run once a minute | Long polling takes one of a browser's six connections for each tab |
| The clip is seven stills, 10 s apart | All consoles share the gateway's decoded pictures, and it needs no WebCodecs | A loop of archived video for each console |
| A confirmed fire takes another camera's bearing only with a position or terrain | Two bearings mostly cross, and a wrong group hides a fire | Grouping every crossing |
| A link's token is its ID and a MAC | It can be copied again, and no secret is stored | A hash of a random token, shown once |
| ONNX Runtime from npm | It runs current exports; Debian 12's OpenCV is 4.6 | |

## What failed

- **No HTTPS webhook worked.** The client context loaded the host's certificates only for a list of gateway URLs, and the tests used HTTP on loopback.
- **A new webhook restarted every gateway,** because it was missing from the reloadable keys.
- **An incident claimed a hold that an operator had released.**
- **The map's canvas took the markers' clicks.** It now lies in Leaflet's overlay pane.
- **Buttons changed under the pointer.** After another dispatcher's confirmation, Dismiss became Close. They now wait 1.5 s, and alarms queue oldest first.

## Measured

`npm run bench:incidents`: the demo with 6 real cameras, the sites of 2,500 cameras and 6,000 relays, and 50 incidents of 40 notes. The other cameras'
states were generated. Headless Chromium without a GPU, two runs, at a load average of 100 to 180 on 32 cores.

| ms | medians | worst |
| --- | --- | --- |
| From posting a detection to the alarm, at another gateway | 275, 295 | 774 |
| To its first picture | 387, 403 | 1,122 |
| A link's first picture at 300 kbit/s and 200 ms, without TLS | 1,223, 1,220 | 1,357 |
| Opening the list; an incident | 47, 40; 180, 146 | 123; 231 |

- Input waited at most 53 ms in an incident. The map blocked for 0.5 s, before [it was sliced](console.md#twenty-thousand-cameras).
- Twelve real lookout pictures take 10 to 28 KB on a link's page, so at most 0.75 s of that line.
- 5,000 to 10,000 detections a second, and 5,000 requests a second for a link, left live pictures at most 0.4 s old, as without load. In an earlier
  run the flood raised that to 0.6 s, while each alarm replaced the bar's clip. A link's request costs 80 µs of CPU.
- With 4,000 closed incidents of 10 changes, the table has 9.6 MB. A change takes 13 ms (p99 35), and a gateway with an empty disk answers after 0.5 s.
  Sending it the table delayed its peer's `/healthz` by up to 63 ms.
- In the demo, a generated model's two bearings placed the fire within 0.2 km, with a stated radius of 2.6 km.

## What stands in the way

- No trained model and no real fire has been tried, so the margins of grouping and masks are estimates.
- The demo has no terrain: its pictures are drawn without one, so a position from one camera would be wrong.
- A faulty detector can fill the 500 alarms. Then only cameras without an alarm can raise one, and Prometheus reports the refusals. The console has not
  been measured with the 3,000 alarms that 2,500 cameras can then reach.
- Each confirmed incident leaves a hold, of at most 10,000, and each change of a hold lists all. A state must release old ones every year or so.
- Groups and pins still use `records.json`, and holds their own messages; both could move to the table.
- A link names one gateway, so it fails to open while that is down, unless a proxy stands before them.
