# 98: some cameras could not be steered

**Found by** a model that tested steering against mock cameras.

| Symptom | Cause | Fix |
| --- | --- | --- |
| One denied operation blocked all for 2 min | NotAuthorized was taken for a wrong password | Repeat a read that needed the login; if it passes, only that operation fails |
| No login with only local time, or local time called UTC | Only `UTCDateTime` was read, and trusted | Fall back to `LocalDateTime`; where a time zone may explain the offset, try a second token |
| Every move failed without a zoom | The zoom space was always named | Omit it if `optical_zoom` is 1 |
| Commands without `client` filled the node's table | Each kept an entry for 60 s | They carry a reserved sequence, and go first, after 5 s |

From the leads: `FailedAuthentication` counts as a challenge (no test), and a long preset name is cut between characters.
A camera that offers Digest but takes only tokens, and a service on another port, are bug 200.

**Tests.** `tests/steering/onvif_test.cpp` and `SteeringControllerTest.AnonymousCommandsDoNotFillTheClientTable`. The test
of each row failed on the old sources.

**Cost.** After two rejected tokens the next login waits 16 min instead of 2, so that the camera does not lock the account.
