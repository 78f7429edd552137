#include "archive/sqlite_database.h"

#include <sqlite3.h>

#include <system_error>

namespace ridgeline::archive {

std::int64_t SqliteDatabase::Row::operator[](int column) const { return sqlite3_column_int64(statement_, column); }

SqliteDatabase::SqliteDatabase(const std::string& path)
    : path_(path.empty() ? ":memory:" : path), connection_(nullptr, sqlite3_close) {
  sqlite3* connection = nullptr;
  const int result = sqlite3_open_v2(path_.c_str(), &connection,
                                     SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE | SQLITE_OPEN_NOMUTEX, nullptr);
  connection_.reset(connection);
  check_result(result);
}

void SqliteDatabase::execute_script(const char* sql) {
  check_result(sqlite3_exec(connection_.get(), sql, nullptr, nullptr, nullptr));
}

void SqliteDatabase::execute(const char* sql, std::initializer_list<std::int64_t> parameters,
                             const RowVisitor& visitor) {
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
  int result = SQLITE_OK;
  do {
    result = sqlite3_step(statement.get());
  } while (result == SQLITE_ROW && visitor(Row(statement.get())));
  check_result(result);
}

void SqliteDatabase::run_transaction(const std::function<void()>& body) {
  execute("BEGIN", {});
  try {
    body();
    execute("COMMIT", {});
  } catch (...) {
    // Fails harmlessly if the error has already ended the transaction.
    sqlite3_exec(connection_.get(), "ROLLBACK", nullptr, nullptr, nullptr);
    throw;
  }
}

void SqliteDatabase::reset() {
  statements_.clear();
  sqlite3_db_config(connection_.get(), SQLITE_DBCONFIG_RESET_DATABASE, 1, nullptr);
  execute_script("VACUUM");
  sqlite3_db_config(connection_.get(), SQLITE_DBCONFIG_RESET_DATABASE, 0, nullptr);
}

void SqliteDatabase::check_result(int result) const {
  if (result == SQLITE_OK || result == SQLITE_ROW || result == SQLITE_DONE) return;
  const std::string message = "index " + path_ + ": " + sqlite3_errmsg(connection_.get());
  switch (result) {
    case SQLITE_CORRUPT:
    case SQLITE_NOTADB:
    // The statements are fixed and valid, so only a damaged schema or row causes these two.
    case SQLITE_ERROR:
    case SQLITE_CONSTRAINT:
      throw CorruptIndexError(message);
    default:
      throw std::system_error(result == SQLITE_FULL ? ENOSPC : EIO, std::generic_category(), message);
  }
}

}  // namespace ridgeline::archive
