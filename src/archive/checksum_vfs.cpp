#include "archive/checksum_vfs.h"

#include <sqlite3.h>
#include <xxhash.h>

#include <boost/align/align_up.hpp>
#include <boost/endian/conversion.hpp>
#include <map>
#include <new>

#include "core/bytes.h"

namespace ridgeline::archive {
namespace {

constexpr int kChecksumBytes = 8;
constexpr int kMinPageBytes = 512;
// About 3 ms of a SATA SSD each. The pages of the database are scattered, and those of its log consecutive.
constexpr int kMaxUnsyncedPageCount = 32;
constexpr int kMaxUnsyncedLogPageCount = 384;
// The byte of the database header that tells how many bytes of each page SQLite leaves unused.
constexpr int kReservedSizeOffset = 20;

// Follows the base VFS's own state of a database file or its write-ahead log. sqlite3_file::pMethods points to it.
struct FileState : sqlite3_io_methods {
  const sqlite3_io_methods* base = nullptr;
  // Until the header says otherwise. VACUUM writes the header of a large new file after other pages.
  bool has_checksums = true;
  int unsynced_page_count = 0;
  // For a write-ahead log: the checksums of the pages that this connection has written, by offset and size. SQLite
  // verifies a log only when it recovers it.
  std::map<std::pair<sqlite3_int64, int>, std::uint64_t> log_checksums;
};

FileState& get_state(sqlite3_file* file) {
  return *static_cast<FileState*>(const_cast<sqlite3_io_methods*>(file->pMethods));
}

// Returns whether `bytes` is a page with a checksum. SQLite reads an existing file's header before any page.
bool inspect_page(FileState& state, ByteView bytes, sqlite3_int64 offset) {
  if (offset == 0 && bytes.size() > kReservedSizeOffset)
    state.has_checksums = bytes[kReservedSizeOffset] == kChecksumBytes;
  return state.has_checksums && bytes.size() >= kMinPageBytes;
}

// Seeded with the offset, so that a page is valid only where it was written.
std::uint64_t compute_page_checksum(ByteView page, sqlite3_int64 offset) {
  return XXH3_64bits_withSeed(page.data(), page.size() - kChecksumBytes, static_cast<std::uint64_t>(offset));
}

int sync_file(sqlite3_file* file, int flags) {
  get_state(file).unsynced_page_count = 0;
  return get_state(file).base->xSync(file, flags);
}

// Call after writing a page. A sync queues all dirty pages at once, and the log's commits wait behind them.
int limit_unsynced_writes(sqlite3_file* file, int max_page_count) {
  return ++get_state(file).unsynced_page_count < max_page_count ? SQLITE_OK : sync_file(file, SQLITE_SYNC_NORMAL);
}

int read_page(sqlite3_file* file, void* buffer, int size_bytes, sqlite3_int64 offset) {
  FileState& state = get_state(file);
  const int result = state.base->xRead(file, buffer, size_bytes, offset);
  const ByteView page(static_cast<const std::uint8_t*>(buffer), static_cast<std::size_t>(size_bytes));
  if (result != SQLITE_OK || !inspect_page(state, page, offset)) return result;
  const std::uint64_t checksum = boost::endian::load_little_u64(page.last(kChecksumBytes).data());
  return checksum == compute_page_checksum(page, offset) ? SQLITE_OK : SQLITE_IOERR_DATA;
}

int write_page(sqlite3_file* file, const void* buffer, int size_bytes, sqlite3_int64 offset) {
  FileState& state = get_state(file);
  const ByteView page(static_cast<const std::uint8_t*>(buffer), static_cast<std::size_t>(size_bytes));
  if (!inspect_page(state, page, offset)) return state.base->xWrite(file, buffer, size_bytes, offset);
  Bytes copy(page.begin(), page.end());
  boost::endian::store_little_u64(&copy[copy.size() - kChecksumBytes], compute_page_checksum(page, offset));
  const int result = state.base->xWrite(file, copy.data(), size_bytes, offset);
  return result == SQLITE_OK ? limit_unsynced_writes(file, kMaxUnsyncedPageCount) : result;
}

int read_log(sqlite3_file* file, void* buffer, int size_bytes, sqlite3_int64 offset) {
  FileState& state = get_state(file);
  const int result = state.base->xRead(file, buffer, size_bytes, offset);
  const auto checksum = state.log_checksums.find({offset, size_bytes});
  if (result != SQLITE_OK || checksum == state.log_checksums.end()) return result;
  return checksum->second == XXH3_64bits(buffer, static_cast<std::size_t>(size_bytes)) ? SQLITE_OK : SQLITE_IOERR_DATA;
}

int write_log(sqlite3_file* file, const void* buffer, int size_bytes, sqlite3_int64 offset) {
  FileState& state = get_state(file);
  const int result = state.base->xWrite(file, buffer, size_bytes, offset);
  if (size_bytes < kMinPageBytes) return result;
  state.log_checksums[{offset, size_bytes}] = XXH3_64bits(buffer, static_cast<std::size_t>(size_bytes));
  return result == SQLITE_OK ? limit_unsynced_writes(file, kMaxUnsyncedLogPageCount) : result;
}

int close_file(sqlite3_file* file) {
  FileState& state = get_state(file);
  file->pMethods = state.base;
  state.~FileState();
  return file->pMethods->xClose(file);
}

sqlite3_vfs& get_base_vfs() { return *sqlite3_vfs_find("unix"); }

std::size_t get_state_offset() {
  return boost::alignment::align_up(static_cast<std::size_t>(get_base_vfs().szOsFile), alignof(FileState));
}

int open_file(sqlite3_vfs* /*vfs*/, const char* name, sqlite3_file* file, int flags, int* output_flags) {
  const int result = get_base_vfs().xOpen(&get_base_vfs(), name, file, flags, output_flags);
  if (result != SQLITE_OK || (flags & (SQLITE_OPEN_MAIN_DB | SQLITE_OPEN_WAL)) == 0) return result;
  auto* state = new (reinterpret_cast<char*>(file) + get_state_offset()) FileState{*file->pMethods, file->pMethods};
  // Version 3 adds memory mapping, which would bypass read_page().
  state->iVersion = 2;
  const bool is_log = (flags & SQLITE_OPEN_WAL) != 0;
  state->xRead = is_log ? read_log : read_page;
  state->xWrite = is_log ? write_log : write_page;
  state->xSync = sync_file;
  state->xClose = close_file;
  file->pMethods = state;
  return SQLITE_OK;
}

}  // namespace

const char* register_checksum_vfs() {
  static const sqlite3_vfs* const kRegistered = [] {
    static sqlite3_vfs vfs = get_base_vfs();
    vfs.zName = "ridgeline-checksums";
    vfs.szOsFile = static_cast<int>(get_state_offset() + sizeof(FileState));
    vfs.xOpen = open_file;
    sqlite3_vfs_register(&vfs, /*makeDflt=*/0);
    return &vfs;
  }();
  return kRegistered->zName;
}

void request_checksums(sqlite3* connection) {
  int size_bytes = kChecksumBytes;
  sqlite3_file_control(connection, "main", SQLITE_FCNTL_RESERVE_BYTES, &size_bytes);
}

bool has_checksums(sqlite3* connection) {
  sqlite3_file* file = nullptr;
  sqlite3_file_control(connection, "main", SQLITE_FCNTL_FILE_POINTER, &file);
  return get_state(file).has_checksums;
}

}  // namespace ridgeline::archive
