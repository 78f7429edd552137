#pragma once

#include <cstdint>
#include <functional>
#include <initializer_list>
#include <map>
#include <memory>
#include <stdexcept>
#include <string>

#include "core/bytes.h"

struct sqlite3;
struct sqlite3_stmt;

namespace ridgeline::archive {

// The database has lost transactions, so the storage must be opened again. Every other failure is a std::system_error.
class StaleIndexError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// The database file is damaged or unreadable, and must also be discarded.
class CorruptIndexError : public StaleIndexError {
 public:
  using StaleIndexError::StaleIndexError;
};

// A SQLite connection with page checksums. It works on a full disk, because retention needs it
// to free space: transactions that cannot be written stay in memory until flush_deferred_writes().
class SqliteDatabase {
 public:
  class Row {
   public:
    explicit Row(sqlite3_stmt* statement) : statement_(statement) {}
    std::int64_t operator[](int column) const;
    // Empty for NULL. Valid while the row is.
    [[nodiscard]] ByteView get_blob(int column) const;

   private:
    sqlite3_stmt* statement_;
  };
  // Returns whether to continue with the next row.
  using RowVisitor = std::function<bool(Row)>;

  // An empty `path` gives an in-memory database. If `is_discarded`, acts like reset().
  SqliteDatabase(std::string path, bool is_discarded);
  SqliteDatabase(const SqliteDatabase&) = delete;
  SqliteDatabase& operator=(const SqliteDatabase&) = delete;
  ~SqliteDatabase();

  void execute_script(const char* sql);
  // `sql` must be a string literal: its address identifies the cached statement. `visitor` must not run the same one.
  // A parameter after `parameters` gets `blob`, or NULL if that is empty.
  void execute(const char* sql, std::initializer_list<std::int64_t> parameters, const RowVisitor& visitor = {},
               ByteView blob = {});
  // Every change must go through this. It may call `body` twice.
  void run_transaction(const std::function<void()>& body);
  [[nodiscard]] bool has_deferred_writes() const { return has_deferred_writes_; }
  // Does nothing if `free_bytes` may be too few. Requires has_deferred_writes().
  void flush_deferred_writes(std::uint64_t free_bytes);
  // Replaces the file by an empty one or, if that fails, by an in-memory database.
  void reset();

 private:
  void open_connection(const std::string& path);
  void close_connection();
  void remove_files() const;
  void commit_transaction();
  void check_result(int result) const;

  std::string path_;
  std::unique_ptr<sqlite3, int (*)(sqlite3*)> connection_;
  std::map<const char*, std::unique_ptr<sqlite3_stmt, int (*)(sqlite3_stmt*)>> statements_;
  // As of the last commit.
  int log_page_count_ = 0;
  // If so, a transaction is open.
  bool has_deferred_writes_ = false;
};

}  // namespace ridgeline::archive
