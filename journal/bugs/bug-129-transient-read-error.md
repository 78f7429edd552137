# Bug 129: a brief read error dropped intact footage

**Found by** a model that tested the archive. After 2 s of EIO, a sole node answered 404 for good.

**Cause.** The third error at one location counted as damage, however soon it came, and the index forgot the extent.

**Fix.** An unreadable extent stays in the index. Reads that meet it are incomplete, and repair asks the peers for a
copy. A file whose held extents are unreadable is kept. Compaction, scans and fetches by peers give bytes up only after
30 s of errors.

**Tests.** `ArchiveTransientReadError` and the first two `ArchiveReadError` tests.

**Cost.** A bad sector in a segment delays a boot or compaction by 30 s. After that time its blocks are lost on that
node, as are records that a rebuild cannot read, until the next rebuild.
