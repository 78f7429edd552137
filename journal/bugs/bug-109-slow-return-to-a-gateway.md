# Bug 109, in part: cameras returned late to a gateway that had recovered

- **Found by** a model that ran `GatewayFailure…/WiredSide` on other seeds. On 9 of 20, a camera had not returned after 10 s.
- **Symptom.** Over 21 seeds the slowest return took 21 s. Video was not interrupted meanwhile.
- **Causes.** The wait before a move is inversely proportional to the gain, so a camera that gained 3 km waited up to 17 s. And it learned
  that the gateway reached the archive again only from a standby status, up to 5 s later.
- **Fix.** A camera remembers the gateway that it had to leave. It returns as if it gained at least 5 km, and asks every second
  while that gateway reports no archive quorum. Load slows the return as before, and other moves are unchanged.
- **Results.** The slowest return took 8.1 s in 60 seeds of a wired outage, and 7.5 s in 20 seeds each of a crash, a pause and a
  radio outage. With only the first change it took 11 s in 30 seeds.
- **Test.** `GatewayRecovery`, on 12 seeds. `WiredSide` is unchanged.
- **Cost.** One status a second instead of one in 5 s, from each such camera during the outage.
