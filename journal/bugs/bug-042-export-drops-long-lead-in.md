# Bug 42: an export omitted footage after a long lead-in

**Found by** a model that tested the API and the command line. If `begin` was over 1 MiB into a GOP, the export listed
saved footage as a confirmed gap. A time-lapse differed from its manifest for 4 of 6 cameras.

**Cause.** The next page's query on the wire carried neither the end of the lead-in nor the time from which the keyframe
spacing counts.

**Fix.** The query now needs no such state. Inside a lead-in, the next query keeps `start_at_keyframe`, and
`first_block` bounds the search. A time-lapse's next page starts with a keyframe that the spacing has already selected.
New fields were rejected, because they would have left the console and other released clients unfixed.

**Tests.** `ArchiveReadTest.ExportKeepsALeadInOfSeveralPages`, `ArchivePaging.KeyframeSpacingHoldsAcrossPages`.

**Cost.** Two more listings for each page of a lead-in, and one keyframe fetched twice for each page of a time-lapse.
