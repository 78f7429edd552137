# 95: a steering command started long after 1 s

**Found by** models that tested steering and the console.

**Symptom.** GotoPreset came 2.5 s after its command behind a slow GetPresets. A request that waited in a paused gateway's
socket turned the camera when the gateway resumed, once 41 s later.

**Cause.** The second ran from the gateway's protocol thread to the driver's queue, and left out both ends.

**Fix.** At the camera's end, the SOAP client checks the expiry after discovery, login and connection, just before it
writes, and `TCP_USER_TIMEOUT` ends retransmissions (after at least 250 ms, which a delayed ack needs). A slow camera's
preset list is kept for 60 s, or it could never reach a preset. At the client's end, the gateway takes the request's age
from `TCP_INFO`, and adds the wait for `accept` and the TLS handshake. Delay in the network leaves no trace there, so the
console also sends `sent_at`, in the query, which 0.5.0 ignores. An expired command still goes to the node, because it
may repeat one that was applied.

**Tests.** `OnvifDeviceTest.ACommandThatExpiresDuringALookupIsNotSent` (failed on the old sources), `RequestAgeTest`,
`SteeringApiTest.ACommandThatWasSentLongAgoExpiresUnlessItRepeatsAnAppliedOne`, and "tells the gateway when it sent a
command" in the browser suite. `TCP_USER_TIMEOUT` has no test.

**Rejected.** The console's usual clock offset for `sent_at`: a status response that waits behind video lowers it, and
every command would expire. It uses the upper bound, from the time of the request.

**Cost.** With a GetPresets of over 1 s, the first preset command after a minute expires, and its repetition works.
