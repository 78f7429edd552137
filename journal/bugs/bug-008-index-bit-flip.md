# Bug 8: one flipped index bit gave wrong answers and hangs

**Found by** models that tested the archive and reviewed the code. Timelines invented footage, a node hung at boot, and
peers stopped repairing.

**Cause.** SQLite has no checksums.

**Fix.** A SQLite VFS stores an XXH3-64 in the reserved bytes of each page, and a mismatch rebuilds the index. An index
of an earlier release must pass `integrity_check`, and is then rewritten with checksums.

**Tests.** `ArchiveIndexFile.FlippedBitNeverChangesAnAnswer` flips 150 random bits. `ReleasedArchiveWithHolds` opens a
directory that 9fc46da wrote, intact and damaged. The scripts checkpoint the index with Python's SQLite, which by itself
now causes a rebuild, so their controls rebuild too.

**Rejected on paper.** Checksums per row miss a row that a damaged key or pointer hides.

**Cost.** The first start after the upgrade checks and copies the index; its duration on a full-size index was not
measured. Writing the index with another program causes a rebuild.
