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
- **Second fix.** A gateway's line that slowed to 1 to 8 Mbit/s delivered 197 of 43,841 frames late, the oldest after 6.9 s. `LiveWriter` now follows each
  slice until its ack. It writes nothing while a slice is unsent or has waited 200 ms beyond the round trip, lets blocks expire sooner by the longest
  recent delivery time, and resets the connection up to 100 ms before unacknowledged video is 2 s old. A recorder is never reset.
- **Measured** once each, with four clients of 1.5 Mbit/s behind one HTB class with a 100 kB queue, for 12 s each at 8, 4, 2, 1 and 3 Mbit/s:

  | | frames in those 60 s | late | oldest | resets |
  | --- | --- | --- | --- | --- |
  | 0.8.0 | 3,115 | 109 | 2.9 s | 0 |
  | Margin of twice the delivery time, up to 1.2 s | 2,174 | 0 | 1.8 s | 4 |
  | Margin of the delivery time, up to 0.9 s | 3,168 | 0 | 1.8 s | 4, all at 1 Mbit/s |
  | The same without a fixed part (chosen) | 3,001 | 0 | 1.8 s | 0 |

- **What failed.** A fixed margin of at least 200 ms dropped frames that a camera with slow timestamps releases 1.8 s old, even on loopback. The margin
  and the reset's lead now shrink with the delivery time.
- **Tests.** `SlowClientTest.VideoThatTheSocketHasTakenInTimeDoesNotArriveAfterItsDeadline` and `LiveTest.ReaderThatStallsInsideAFrameIsReset`.
- **Cost.** A player that stops reading for 2 s beyond its buffers is reset, where it used to get old video and then skip.
- **Open.** A reset cannot recall packets from a router's queue or the client's own buffer. Bug 54, a pause between the check and the write, remains.
