# Bug 65: correct logins and users' streams were refused

Found by a model that tested the clients; the third part by `overload_bench`.

**Symptom.** Of 20 simultaneous correct logins from one address, 10 got 429. With `http.uplink_mbit_s = 10`, a user's
seventh stream got 503. Under a crowd, one run of three admitted too many viewers and closed 493 again.

**Cause.** The limiter counted attempts in progress as failures. Users had a reserve only while some token's stream was
open. Admission took the measured load for that of all streams, though a new stream's load starts up to a block later.
That last cause is from a model, in which a delay of 600 ms made it close over 1,200 streams.

**Fix.** The one thread that verifies passwords also checks the limit and counts the failure, so parallel guesses still
cannot exceed it. Users' first 128 streams are neither refused nor closed; on a full uplink each drops video as on any slow
line. The number of streams stays within a capacity that is estimated from those older than 600 ms. The model then closes
none. `overload_bench` was not repeated, because the machine was too busy for its results to mean anything.

**Tests.** `SessionTest.OnlyFailedLoginsCountTowardTheLimit`, `StreamAdmissionTest.FullUplinkNeither...` and
`AdmitsNoMoreThanFitIfTheirLoadStartsABlockLater`.

**Cost.** An idle gateway admits a token's 129th stream only 600 ms after the first.
