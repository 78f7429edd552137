# Patrol

**Problem.** A scripted tour locked dispatchers out, turned the camera off the fire when their hold ended, and had the smoke in 2 of its time-lapse's
12 pictures. Options were compared on paper.

| choice | reason | rejected |
| --- | --- | --- |
| The camera node tours, without a lease | It needs no gateway, and refuses nobody | A gateway's commands; the camera's own ONVIF tour, which cannot yield and resume |
| The stop follows from the time that dates the footage | A gateway computes each visit, and checks the picture's pose | Scanning keyframes for poses reads the whole archive; a log of visits needs storing |
| Stops are poses | A picture can be checked against them | Presets, whose poses are unknown |
| Gateways hold the plan, and resend it until a report has its hash | A dark node catches up, and a replaced one too | A command with a result |
| An alarm stops the tour for 5 minutes, and a confirmed fire until it is contained | Otherwise an unanswered false alarm would leave the other directions unwatched | |
| The detector reads each stop's picture | Snapshots every 30 s would see only half of an even number of stops of 15 s | |

A touring camera reports its pose every 2 s at most instead of every 100 ms, since each report goes to every gateway. It requests a keyframe when it
comes to rest. A test in virtual time covers yielding and a restart over 12 lossy hops, and one in real time the ONVIF mock.

## What stands in the way

- No physical camera has toured, and the bitrate of its turns has not been measured against the mesh.
- A stop beyond the pan range is accepted, retried every 3 s in its slot, and shown only as "No recent visit".
- A changed plan shifts the schedule, so the earlier visits are no longer found. An alarm's clip and a link's time-lapse keep only the frames of one
  direction, which are few while the camera tours.
- There is no panorama and no night schedule.
