# Bug 271: a wired round trip of over 400 ms dropped live video between gateways

- **Found by** a model that tested the whole system with delayed wired links.
- **Symptom.** With 300 ms each way and ample bandwidth, viewers at one gateway got 46% of the frames of the other's cameras, with freezes of 4 s.
- **Cause.** A subscriber's window was what it had acked in 400 ms, or 128 KiB. From that round trip on, the window could not grow.
- **Fix.** Beyond a round trip of 200 ms, `RoundTripWindow` times each message. It doubles the window while they meet no queue, and otherwise sets it to what the line carries in
  the round trip and 150 ms. A peer's round trip comes from its heartbeats. Viewers get the same window, but only peers were tested. No format changes.
- **What failed.**

  | attempt | result |
  | --- | --- |
  | What was acked in the round trip and 400 ms | Passed the script, but keyframes that came together expired before the window grew |
  | That, keeping its peak for 5 s | The same with 16 cameras and 370 ms each way |
  | The peak rate of 400 ms, times that duration | Carried everything, but on a link of 3 Mbit/s only 14 of 60 keyframes were live, against 54 before |

- **Tests.** `LongPeerLink`, at three delays with 4 and 16 cameras. `LongAndSlowPeerLink` guards against the last attempt.
- **Limit,** by reading. The round trip is the connection's least, so a delay that rises later counts only from the next connection.
