# Bug 293: one lost packet hid a camera's queue

**Found by** a model that tested the fourth fix of bug 86. A camera without readings sent every session at 75% of real time.
After one lost packet, 371 of 430 saved frames were misdated, and video 5.9 s old was live.
**Cause.** Any loss ended the matching of pictures for the whole session.
**Tried.** Matching after short losses gave 0 of 555 misdated frames. It was discarded, because bug 297 removed all matching.
**Now a part of bug 86,** which stays open for this camera with or without the loss.
