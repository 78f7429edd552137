# Bug 208: cameras stayed on a gateway without the archive while the other was isolated

**Found by** a model that tested the core of 0.6.0. The fix of bug 38 defeated that of bug 16.

**Symptom.** One gateway was isolated for a slow link that had healed. The other lost the archive, and 0 of 6 s were saved.

**Cause.** A peer without a quorum reported only a slight lag, which did not end the isolation.

**Fix.** The isolation is suspended once most peers have for 2 s lacked a quorum that this gateway has, until 5 s after their
last such report. The report keeps the value that 0.6.0 sends, so the format is unchanged.

**Rejected on paper.** Reporting a severe lag instead. Any outage of the archive would end a justified hold-down, and prevent
another for 60 s.

**Tests.** `HealedUplink.CamerasReturnWhileThePeerLacksTheArchive` fails on 0.6.0. `AnArchiveOutageDoesNotEndTheIsolation`
guards the other case.

**Cost.** If the link is still slow, live video suffers so that some footage is saved.
