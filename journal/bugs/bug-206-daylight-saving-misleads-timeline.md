# 206: daylight saving time misled Go to time and the timeline

**Found by** a model that tested the console. At 23:50 before the change, `01:30` went to the previous night without a
question, and the ticks after the change read "23:00" instead of dates.

**Cause.** A repeated or skipped time was never "nearby", and all ticks used the zone's offset at the range's start.

**Fix.** Such a time competes by an estimate, and then gives its error. Ticks that are over an hour apart use their own offset.

**Tests.** "questions a nearby time of day that is repeated or skipped" and "keeps ticks on midnight across a change of the
zone's offset".
