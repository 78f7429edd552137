# Bug 344: each retry of a very slow path froze `watch` for 5 to 10 s

- **Found by** a model that tested the gateways and clients.
- **Symptom.** The retry of a path of 60 kbit/s froze video for up to 22 s. It was never released.
- **Cause.** The failback closes the connection on the good path. Its replacement had not been healthy for 3 s at the only report of the stall.
- **Fix.** During a retry, any healthy connection is an alternative.
- **Test.** `SlowPaths.RetryOfAVerySlowPathEndsAtItsFirstFault`, which failed without the fix.
