# Backfill all but stopped on a route with a long delay

- **Found by** a model that tested the camera node.
- **Symptom.** Over 15 idle hops of 30 ms, a 15 s outage was still missing after 111 s.
- **Cause.** A block is overdue after at most 500 ms, so that the substream starts in time. Any overdue block suspended backfill,
  and with a round trip of 1 s one always is.
- **Fix.** An overdue block suspends backfill only once it has also exceeded the route's measured confirmation timeout.
  The script's outage was then backfilled in 18 s.
- **Test.** `Backfill.SavesAnOutageOverARouteWithALongDelay`.
- **Unchanged.** Such a route still carries the substream all the time.
