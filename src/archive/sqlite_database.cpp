#include "archive/sqlite_database.h"

#include <spdlog/spdlog.h>
#include <sqlite3.h>

#include <filesystem>
#include <system_error>
#include <utility>

#include "archive/checksum_vfs.h"

namespace ridgeline::archive {
namespace {

// The default of 4 MB would take all that retention may free on a small disk.
constexpr int kMaxLogPageCount = 100;

}  // namespace

std::int64_t SqliteDatabase::Row::operator[](int column) const { return sqlite3_column_int64(statement_, column); }

ByteView SqliteDatabase::Row::get_blob(int column) const {
  const auto* data = static_cast<const std::uint8_t*>(sqlite3_column_blob(statement_, column));
  return {data, static_cast<std::size_t>(sqlite3_column_bytes(statement_, column))};
}

SqliteDatabase::SqliteDatabase(std::string path, bool is_discarded)
    : path_(std::move(path)), connection_(nullptr, sqlite3_close) {
  if (is_discarded || !std::filesystem::exists(path_) || std::filesystem::is_empty(path_)) {
    reset();
    return;
  }
  open_connection(path_);
  // Releases before 0.6.0 wrote none.
  if (!has_checksums(connection_.get())) reset();
}

// The checkpoint that closing starts would leave a mix of old and new pages if it found a damaged one.
SqliteDatabase::~SqliteDatabase() {
  if (!connection_ || sqlite3_wal_checkpoint(connection_.get(), "main") != SQLITE_IOERR) return;
  if (sqlite3_extended_errcode(connection_.get()) != SQLITE_IOERR_DATA) return;
  close_connection();
  std::error_code error;
  std::filesystem::remove(path_, error);
}

// A power loss may drop the last transactions. The exclusive lock comes first, since otherwise the first read creates
// a shared-memory file, which needs free space.
void SqliteDatabase::open_connection(const std::string& path) {
  close_connection();
  sqlite3* connection = nullptr;
  const int result =
      sqlite3_open_v2(path.c_str(), &connection, SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE | SQLITE_OPEN_NOMUTEX,
                      register_checksum_vfs());
  connection_.reset(connection);
  check_result(result);
  request_checksums(connection);
  const auto record_log_size = [](void* count, sqlite3* /*connection*/, const char* /*name*/, int page_count) {
    *static_cast<int*>(count) = page_count;
    return SQLITE_OK;
  };
  log_page_count_ = 0;
  sqlite3_wal_hook(connection, record_log_size, &log_page_count_);
  execute_script(R"(
      PRAGMA locking_mode = EXCLUSIVE;
      PRAGMA journal_mode = WAL;
      PRAGMA synchronous = NORMAL;
      PRAGMA cache_size = -65536;
      PRAGMA cache_spill = OFF;
      PRAGMA temp_store = MEMORY;)");
}

void SqliteDatabase::close_connection() {
  statements_.clear();
  connection_.reset();
  has_deferred_writes_ = false;
}

void SqliteDatabase::remove_files() const {
  for (const char* suffix : {"-wal", "-shm", "-journal", ""}) std::filesystem::remove(path_ + suffix);
}

void SqliteDatabase::execute_script(const char* sql) {
  check_result(sqlite3_exec(connection_.get(), sql, nullptr, nullptr, nullptr));
}

void SqliteDatabase::execute(const char* sql, std::initializer_list<std::int64_t> parameters, const RowVisitor& visitor,
                             ByteView blob) {
  auto cached = statements_.find(sql);
  if (cached == statements_.end()) {
    sqlite3_stmt* prepared = nullptr;
    check_result(sqlite3_prepare_v2(connection_.get(), sql, -1, &prepared, nullptr));
    cached = statements_.try_emplace(sql, prepared, sqlite3_finalize).first;
  }
  const std::unique_ptr<sqlite3_stmt, int (*)(sqlite3_stmt*)> statement(cached->second.get(), sqlite3_reset);
  int parameter_index = 0;
  for (const std::int64_t value : parameters)
    check_result(sqlite3_bind_int64(statement.get(), ++parameter_index, value));
  if (parameter_index < sqlite3_bind_parameter_count(statement.get())) {
    check_result(sqlite3_bind_blob64(statement.get(), parameter_index + 1, blob.empty() ? nullptr : blob.data(),
                                     blob.size(), SQLITE_STATIC));
  }
  int result = SQLITE_OK;
  do {
    result = sqlite3_step(statement.get());
  } while (result == SQLITE_ROW && visitor(Row(statement.get())));
  check_result(result);
}

void SqliteDatabase::run_transaction(const std::function<void()>& body) {
  if (!has_deferred_writes_) {
    try {
      execute("BEGIN", {});
      body();
      commit_transaction();
      return;
    } catch (const std::system_error& error) {
      spdlog::warn("{}; its changes stay in memory until the disk has room", error.what());
      // Fails harmlessly if the error has already ended the transaction.
      sqlite3_exec(connection_.get(), "ROLLBACK", nullptr, nullptr, nullptr);
    }
  }
  try {
    if (!std::exchange(has_deferred_writes_, true)) execute("BEGIN", {});
    body();
  } catch (const std::system_error& error) {
    throw CorruptIndexError(error.what());
  }
}

// Recovery ends at a damaged frame, and the frames before it would hide the newer pages that a checkpoint has copied.
// So a write that changes nothing restarts the log at once. After another error, the next commit tries again.
void SqliteDatabase::commit_transaction() {
  execute("COMMIT", {});
  if (log_page_count_ < kMaxLogPageCount) return;
  const int result = sqlite3_wal_checkpoint(connection_.get(), "main");
  if (result == SQLITE_OK) {
    sqlite3_exec(connection_.get(), "PRAGMA application_id = 0", nullptr, nullptr, nullptr);
  } else if (sqlite3_extended_errcode(connection_.get()) == SQLITE_IOERR_DATA) {
    check_result(result);
  }
}

// A COMMIT that fails rolls back.
void SqliteDatabase::flush_deferred_writes(std::uint64_t free_bytes) {
  int cache_bytes = 0;
  int unused = 0;
  sqlite3_db_status(connection_.get(), SQLITE_DBSTATUS_CACHE_USED, &cache_bytes, &unused, 0);
  if (free_bytes < 2 * static_cast<std::uint64_t>(cache_bytes)) return;
  try {
    commit_transaction();
  } catch (const std::system_error& error) {
    if (error.code() == std::errc::no_space_on_device) throw StaleIndexError(error.what());
    throw CorruptIndexError(error.what());
  }
  has_deferred_writes_ = false;
}

void SqliteDatabase::reset() {
  close_connection();
  try {
    if (!path_.empty()) {
      remove_files();
      return open_connection(path_);
    }
  } catch (const std::runtime_error& error) {
    spdlog::error("{}; the index stays in memory until the next start", error.what());
  }
  open_connection(":memory:");
}

void SqliteDatabase::check_result(int result) const {
  if (result == SQLITE_OK || result == SQLITE_ROW || result == SQLITE_DONE) return;
  const std::string message = "index " + path_ + ": " + sqlite3_errmsg(connection_.get());
  const int extended_result = sqlite3_extended_errcode(connection_.get());
  if (extended_result == SQLITE_IOERR_DATA) throw CorruptIndexError("index " + path_ + ": a page fails its checksum");
  if (extended_result == SQLITE_IOERR_READ || extended_result == SQLITE_IOERR_CORRUPTFS)
    throw CorruptIndexError(message);
  switch (result) {
    case SQLITE_CORRUPT:
    case SQLITE_NOTADB:
    // The statements are fixed and valid, so only a damaged schema or row causes these two.
    case SQLITE_ERROR:
    case SQLITE_CONSTRAINT:
      throw CorruptIndexError(message);
    default:
      const bool is_full = result == SQLITE_FULL || sqlite3_system_errno(connection_.get()) == EDQUOT;
      throw std::system_error(is_full ? ENOSPC : EIO, std::generic_category(), message);
  }
}

}  // namespace ridgeline::archive
