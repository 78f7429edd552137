# Bug 490: a slow line was reported as a failover

- **Symptom.** The browser test "on a line that needs over 3 s for a keyframe" failed once, at a load of about 65: the picture said "Gateway failover", with a last picture 6 s old.
  It then passed 24 repetitions. That run left no log, so which of the cases below it was is unknown.
- **Trace.** The console's client and player ran in Node.js against real gateways, 12 at once, each on its own line of 100 to 300 kbit/s. On steady lines, none of 99 sessions named a failover.
  With stalls of up to 1.8 s about every 3 s, as a starved proxy causes, 20 of 81 did.
- **Cause.** A line counted as slow for 10 s after a body of 32 kB, or a gap with that cause. The substream's blocks are smaller, so the client forgot the slow line once it had changed
  to the substream. The next silence of 1.5 s was then a failover, and so was the gap after the client had closed the connection at 3 s.
- **Wrong guess.** Following the camera to its gateway sets no cause.
- **Fix.** Any block that holds up the heartbeats shows a delayed line for 10 s. A silence is then attributed to the line, as is a connection that the client ends, unless a gateway reports a fault.
  No timeout changes.
- **Measured.** With the same stalls, 3 of 109 sessions named a failover. In each, the line had stalled within a second of the subscription, before any block was delayed.
- **Test.** "attributes a silence to a line on which small blocks have held up the heartbeats" in `web/tests/unit/failover.test.ts` failed without the fix.
- **Cost.** If all gateways fall silent within 10 s of such a block, the console says "Slow connection" for up to 6 s instead of 1.5 s before it names the failover.
- **What remains is no fault of the console.** With a random node paused for up to 0.7 s every 3 s, 25 of 97 sessions named a failover. In the traces that were read, a gateway had been paused, its peer reported that, and the
  console did change gateways. A host that starves a gateway for 0.3 s can therefore still fail the browser test. A line that is cut before any block was delayed looks like a failed gateway too.
