# Bug 430: replacing a late RTSP session drops a GOP or repeats video

Found by [the second audit](../reviews/review-growth-second-audit.md). It is open, and has no test yet.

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

Raising that tolerance would repeat more video, and date it backward. Next: hold the old session's last frames until the new keyframe has its date, and cut them there.
