# Bug 45: the best stream garbled an open GOP at a switch

**Found by** a model that tested the API and the command line. 93 of 1,984 pictures matched no source picture.

**Cause.** The filter of leading pictures did not take a change of stream for a gap.

**Fix.** It does. The script then found 0 such pictures among 1,912, in 8 returns.

**Tests.** `StreamSwitchTest.DropsTheLeadingPicturesOfAnOpenGop`.
