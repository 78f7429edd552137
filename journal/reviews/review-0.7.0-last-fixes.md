# Review of the last fixes and test changes of 0.7.0

By a model that wrote none of it: bugs 221, 222, 225, 230, 231, 233 to 235, 243, 244, 247 and 248.

## Found

| Bug | Related to | What happens |
| --- | --- | --- |
| 250 | 221 | At 10 Mbit/s or less, a jump into the archive still plays the future-dated footage. |
| 251 | 244 | `live` is still true if the camera moves within a second of a lost block (2 of 12 trials). |
| 254 | 222 | After a failover the popup blocker discards the export's link, and the console says that the download has started. |
| 257 | 151 | One constant byte after each packet stops all video, although the README exempts constant bytes. |
| 269 | 116 | An open HLS page stays frozen after an outage of 15 to 25 s, for as long as it had played. |
| 270 | Steering | After a forward step of the dispatcher's clock, a delayed command started after 3.4 s. |
| 282 | 35 | A camera with a substream freezes for a main GOP when its gateway loses its wired link. So does 0.6.0. |

## Tried without a find

On the real programs, and the console in Chromium:

- **221.** Pause, Previous frame, -10 s, 4x and 20x on an unlimited line.
- **222, 225.** A real export of 2.4 GB through the service worker. With the gateways killed or the archive node paused, the console
  reported the failure and left no file. At the storage limit, the link to the page's own gateway started its download. Upgrades and
  reloads were not tried again.
- **230.** 28 new outputs with two codecs, at both gateways, with the main stream healthy, off or late. None started on the substream of
  a healthy camera. Two that had played the main stream's last frames stayed silent, as documented.
- **231.** Five clients at 400 to 1,200 kbit/s, across camera restarts and a gateway's failure: 145 gaps, none overlapping, and no frame repeated.
- **233.** About 7,800 snapshots of seven streams (1 to 30 frames a second, B-frames, open GOPs, H.265) with random gaps. Every status agreed with the timeline.
- **234.** Only read, and its test run. It has still not been shown on the real programs.
- **235.** 15 forms of `gateway_url`. Every link-local one was refused, and no name with a colon reached a certificate.
- **243.** Three cameras without a substream beside three with one, after 40 s at 250 kbit/s. The longest freeze was 2.9 s at 4 Mbit/s, and 5.3 s at
  2.5 Mbit/s (known issue 35).
- **247.** 48 faults of gateways and camera nodes with a GOP of 10 s. `live` was never false while the main stream decoded.
- **248.** Six separators at 80% of real time, and one with other speeds, slow timestamps, a stall or B-frames. No old frame was live, and none was misdated.
- **Steering** after a sleep, or a pause of both clocks: no command started late. After a pause, the first one was refused as too late.
- **MediaMTX.** WebRTC pages and new HLS sessions recovered from single and repeated outages of 5 to 33 s, and from a restart of both gateways.

## Promises: ce90837 to dfa9cce, against those of 0.5.0

No promise is weaker, but promise 5's known miss names cases that 0.5.0's did not.

- **2.** The epoch has the same conditions, with a viewer as a further source. "Its wall clock" can now mean the camera's or the gateway's.
  The new sentence on archiving postpones saving, and permits no loss.
- **4.** Stronger: 0.5.0 required fades of at most 100 ms on average. It already admitted late blocks in long fades.
- **5.** The promise is unchanged, and the miss for short CPU time is gone. Three cases were not in 0.5.0's known miss: over 85% loss without link retries,
  a route that barely carries keyframes for any reason, and a GOP of over 4 s, which only `check` exempted. They are open bug 35, and must stay listed as
  a bug. Bug 282 shows that a substream does not always prevent the freeze of a long GOP.
- Outside that difference, `check` now documents an exemption from `held_back` for the wait for a handshake, which promise 2 does not mention.

## Changed tests

| Change | Verdict |
| --- | --- |
| `is_packet_kept` (a58ba38) | As strict: the same inputs and assertions. After a lone `$` it no longer requires the packet before the rest arrives, which is the intended change, and two other cases assert the hold. Under load the 100 ms pause may not split the data, which cannot fail the test. |
| dfa9cce | As strict: seeds 77 to 88, the same scenario and the limit of 2.6. All 12 are listed as tests. Each now has its own timeout. |
| The audit's self-test (b05c910) | Stricter than ac46953, but slightly weaker than 0.5.0. That removed one camera's pictures, and this removes all but one's, so a checker that reported only simultaneous freezes would pass. `check_freezes` is right today. Removing the pictures of one camera that was reachable would restore it, and has since been done. |
| `rtsp_camera.ts` (6f76deb) | As strict: the same packets, and no assertion changed. Overdue frames are now sent together, so the schedule is the same only while timers are on time. |
| Deleting `navigator.serviceWorker` (b8b6eb4) | As strict: the same assertions, and the same `catch` is reached. No export test has a refused `register()` any more, which a certificate exception causes. That path worked in Chromium, apart from bug 254. |
