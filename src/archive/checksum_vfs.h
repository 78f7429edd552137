// SQLite has no checksums, so a flipped bit would change the answers to queries.
#pragma once

struct sqlite3;

namespace ridgeline::archive {

// Registers a VFS that stores a checksum at the end of each page of a database file, and fails a read with
// SQLITE_IOERR_DATA if it does not match. The write-ahead log has checksums of its own. Returns the VFS's name.
const char* register_checksum_vfs();
// Makes room for the checksums in a database that is still empty.
void request_checksums(sqlite3* connection);
bool has_checksums(sqlite3* connection);

}  // namespace ridgeline::archive
