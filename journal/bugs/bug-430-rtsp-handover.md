# Bug 430: replacing a late RTSP session drops a GOP or repeats video

Found by [the second audit](../reviews/review-growth-second-audit.md). It is fixed as far as the two sessions' dates agree.

When a source stays late for 10.5 s, the node opens a second session. In two runs of `tools/audit`, the source itself was short of CPU time, and about 1 s late.
The main streams had 31 such replacements:

| count | result |
| --- | --- |
| 10 | The new session starts 0.06 to 0.54 s before the old one's last frame, so that much video is shown twice. |
| 5 | The new session's first GOP is dropped, although the source sent it. The gap of 1.7 to 1.9 s is listed. |
| 16 | A listed gap of 2.2 to 4.1 s before the new session's first frame. These were not examined; the manual allows it for a source under two thirds of real time. |

The likely cause: `RtspSource::drain_backlog` receives the old session up to the **arrival** of the new one's first keyframe. That keyframe is then dated by
its capture, which is earlier if the new session is late too. `RepeatFilter::check_keyframe` accepts an overlap of 200 ms by those dates, and otherwise waits for
the next keyframe. In the two drops that were examined, the new session's dates were 0.3 and 0.4 s early.

Raising that tolerance would repeat more video, and date it backward. Holding the old session's last frames until the new keyframe has its date would make
late frames later still.

The standby session now bounds its keyframe's capture time by the arrival and timestamp of each later frame, as `SourceClock` will, and the old session ends 50 ms after
that. A cached keyframe implies a shared encoder, whose overlap is removed by content, so it keeps its arrival time. In `BacklogTest.KeepsTheFirstGopOfAReplacementWithItsOwnEncoder`
the second encoder starts 0.8 s late. Its first GOP was dropped before, and is kept in six runs of six at a load of 90. A delay that all of the new session's frames have, and that
only a clock reading reveals, still overlaps the two.
