# Bug 555: a stall before a read of the radio's socket understates ages

Fixed. Found by reading, while tracing [the `understated_age` of `state`](../real-machines.md#the-violations-traced), which it did not cause.

- **Cause.** `deliver_batch()` read the clock, then the socket, and gave the node the earlier time. A camera that was descheduled in between echoed a time
  from before the gateway's feedback was sent. `ClockBound` keeps the sample that gives the lowest ages, and it decays by only 200 ppm. So one stall
  of 200 ms could understate that camera's ages by up to 200 ms, less the feedback's delay, for up to 17 minutes, and let late blocks pass as live.
- **Why no run showed it.** The emulated radio holds each frame until the time that was read, so only a deployed camera was exposed.
- **Fix.** The clock is read again after each frame. The wired transports already read it after each message.
- **Test.** `UdpTest.AFrameThatIsSentWhileItsReceiverIsDescheduledIsNotDatedBeforeItsSend`.
