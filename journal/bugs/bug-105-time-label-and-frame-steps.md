# Bug 105: the time label lagged, and Previous frame jumped

**Found** by a model that used the console in Chromium: labels 2 to 32 s behind a time-lapse's picture, and ten steps back
that went up to 11.9 s. At a gap, Previous frame stuck, and the picture depended on how the position was reached.

**Causes.** The label was throttled apart from the paint. A step started from the decoder's latest picture, and the decoder
passes through the whole GOP after each step. A player that started in a gap read only what follows it.

**Fix.** The label changes in the frame that paints its picture. The player counts steps in the times of the frames that it
has read, and queues those that come early. In a gap it clears the screen, finds the last footage in the timeline, and shows
its last picture. The export dialog says that a time-lapse's spacing is approximate, since it takes keyframes.

**Tests.** "ArchivePlayer" in `web/tests/unit/players.test.ts`, and the label in `playback.test.ts`.
