# 221: footage with future dates hid all later footage in the console

**Found by** a model that tested the fix of bug 193.

**Symptom.** The clocks started 1 h ahead and were corrected. Pause then said "No footage", and that it resumes in an hour.

**Cause.** The archive answers in the order of capture, so a reading from the present began with the blocks that are dated
later. The fix of bug 193 noticed a step only where a date exists twice.

**Fix.** The player already rereads a gap for backfill. If a reading starts in the gap, and that finds a block which was
captured after the gap's end, it starts again at the clock step. A time-lapse does the same. Running playback keeps the
order of capture. Pause now showed a picture 45 frames before the live one.

**Tests.** "finds footage behind earlier blocks with future dates" and "plays blocks with future dates in the order of
capture" in `web/tests/unit/players.test.ts`.

**Limit.** The notice shows for two round trips. If these take over 1.2 s, a jump that is not paused skips to the later dates.
