# Bug 351: a slow line into a gateway left `live` true, and its viewers without a stall notice

- **Found by** a model that tested the gateways and clients.
- **Symptom.** `live` was true in 8 to 27% of the polls during a freeze, and a viewer got neither media nor a notice for 8 s.
- **Cause.** The check of [bug 299](bug-299-live-while-peer-link-withholds-video.md) started again whenever the peer's reports paused, and applied only to `live`.
- **Fix.** It lasts through such pauses, and gives viewers the notice `congestion`.
- **Test.** `SlowPeerLink.WithheldVideoIsReportedToViewersAndAcrossANewConnection`, which failed without the fix. The script had no wrong poll of 169.
