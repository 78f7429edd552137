# Beyond 4,096 holes, a timeline showed holes as footage

- **Cause.** To bound a reply, the gateway joined all ranges less than 1/4096 of the interval apart: up to 10 minutes in 30 days.
- **Fix.** `FootageSummary` joins only short ranges, at the finest resolution that fits, and marks the result as partial. Long ranges stay exact.
- **Compatibility.** The API says that whatever is in neither `spans` nor `unavailable` has no footage. A new list alone would hide footage from older clients, so
  partial ranges are in `unavailable` too. That also needs no new viewer message: unavailable spans of a complete reply are partial.
- **Tests.** `ArchiveTimes.TimelineWithTooManyHolesShowsNoneAsFootage`, `ArchiveReadTest.TimelineListsFootageWithTooManyHolesAsPartial`.
