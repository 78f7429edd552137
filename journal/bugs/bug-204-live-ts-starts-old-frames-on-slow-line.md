# Bug 204: on a slow line, `live.ts` began frames that were up to 5 s old

- **Found by** a model that checked a record of clients' requests.
- **Symptom.** At 300 kbit/s, 84 of 121 frames were over 3 s old when their first byte arrived.
- **Cause.** The age was checked once for a whole block of 15 frames.
- **Fix.** A block is divided between its frames into pieces of at most 16 kB or one frame, and each has its own check.
- **Test.** `PlayoutTest.SlowConsumerStartsNoFrameOfALargeBlockAfterItsDeadline`, which failed without the fix.
- **Cost.** The frame records of a whole block are parsed once more.
- **Result.** The oldest frame fell from 5.0 to 5.6 s to 3.4 to 3.5 s in three runs on a busy host, so the script, which allows
  3 s, still fails for up to 4 of 67 frames. Each piece now enters an empty socket within 2 s, so the rest is
  probably the line and its retransmissions. Waiting for each piece's ack was rejected on paper: it would cap a distant client's rate.
- **What failed.** Starting a piece only if its age plus the recent time to drain 16 kB was under 2 s. In two runs beside 0.7.0, the
  oldest frame was 3.3 and 3.5 s against 3.4 and 3.5 s. The late frames occur at every rate, as retransmission timeouts would.
- **Open.** When it writes a frame, the gateway cannot tell a line that will deliver it at once from one that will lose a packet, and
  TCP cannot withdraw bytes. A reset at the deadline would end the stream at every such loss, and MPEG-TS players do not reconnect.
  `SlowClientTest.VideoThatTheSocketHasTakenInTimeArrivesAfterItsDeadline` is the expected failure.
