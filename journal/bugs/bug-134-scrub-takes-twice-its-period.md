# Bug 134: the 14-day scrub took 26 to 28 days

**Found by** a model that tested the archive. Damage was found after 22.7 days.

**Cause.** A pass also had to read all that was written meanwhile, and a restart began at a random file.

**Fix.** Each file has a fixed phase, from a hash of its number, in a cycle of 7/8 of the period on the storage clock.
That needs no stored position.

**Tests.** `ArchiveScrub.FindsDamageWithinItsPeriodDespiteRecordingAndRestarts`.

**Cost.** By calculation, the scrub reads 14% more, in bursts of twice its mean rate.
