# 200: two kinds of camera could not be steered

**Found by** a model that tested steering; another reproduced both with mock cameras.

| Symptom | Cause | Fix |
| --- | --- | --- |
| "rejects video_user" from a camera that offers Digest but takes only tokens | A challenge ruled out tokens | A token follows a refused Digest, and is preferred once it works |
| HTTP 404 if the media or PTZ service has another port | Only the path of a service's address was used | Its port is tried if the configured one fails |

The host is never changed. Nor is the port if the device service announces another than the configured one: ports are then
forwarded, and that port may be another camera's.

**Tests.** `OnvifDeviceTest.LogsInWithATokenIfTheCameraRefusesTheDigestThatItOffers`,
`FindsTheServicesOnWhicheverPortServesThem` and `TriesNoOtherPortOfAHostThatForwardsPorts`.

**Cost.** A wrong password at a Digest camera now fails twice, so the next login waits 16 min instead of 2.
