# An archive node saved nothing after its disk was mounted again

- **Cause.** It created files by path, on the new mount, but synced the directory descriptor of the old one.
- **Variants, from reading.** Between the two mounts it wrote below the mount point. Its open segment and index stayed on the old mount, and the new one may lack their
  last writes. XFS refuses the new mount while a descriptor keeps the old one alive.
- **Fix.** `DirectoryMount` compares the path's device and inode with its descriptor's before each use of a path. It fails while the directory is unmounted, and locks
  the one that returns. The node then reopens its storage as at a boot, unreconciled. A camera's spool uses the same class.
- **Limit.** A node that starts while its disk is unmounted cannot know that the directory is a mount point. A `data_directory` below the mount point avoids that only with `RequiresMountsFor`.
- **Tests.** `ArchiveRemount.*`, `PosixFileSystem.FailsWhileItsDirectoryIsAbsent*`.
