# Bug 234: a timeline of over 32,768 extents could list footage as absent

- **Found by** a model that read the paging code. It was shown only in virtual time, not on the real programs.
- **Symptom.** After a step back of the clock, 17 s of footage were listed as `no_footage`.
- **Cause.** Replies are divided by the extents' end times, and clipped to their range. An extent that spanned the division lost its
  first part (`list_footage`).
- **Fix.** A reply includes the part before its end of every such extent.
- **Test.** `ArchiveTimes.TimelineKeepsFootageThatSpansTheEndOfAReply`, which failed without the fix.
- **Cost.** One more index query for a full reply.
