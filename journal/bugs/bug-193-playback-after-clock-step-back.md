# 193: after the clocks stepped back, Pause showed old footage and playback skipped some

**Found by** a model that tested the console in Chromium. After a step of -40 s, Pause showed a picture of 41.5 s as "2.6 s
ago", and playback jumped over the 40 s after the step.

**Cause.** The player's position was only a date, and the archive held 40 s of dates twice.

**Fix.** A jump first reads the blocks at its date, takes the one nearest to the block on the screen, or the latest from
live video, and reads no block before that pass. A link carries the block where it matters. At a block that starts before
its predecessor's end, the player finishes its queue, and goes on by block ID from the new date. "Now" is the camera's own
date while that is 3 s or more from the gateway's, since a camera follows a step 60 s later.

**Tests.** Three tests of a stepped archive in "ArchivePlayer", and "tells the camera's present by the dates of its video".

**Cost.** A jump takes one more round trip, and reads one or two more blocks.

**Limit.** A time-lapse and the timeline show each date once. Previous frame does not cross the step backwards.
