#pragma once

#include <cstdint>
#include <functional>
#include <initializer_list>
#include <map>
#include <memory>
#include <stdexcept>
#include <string>

struct sqlite3;
struct sqlite3_stmt;

namespace ridgeline::archive {

// The database file is damaged. Every other failure is a std::system_error.
class CorruptIndexError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// A SQLite connection for tables of integers.
class SqliteDatabase {
 public:
  class Row {
   public:
    explicit Row(sqlite3_stmt* statement) : statement_(statement) {}
    std::int64_t operator[](int column) const;

   private:
    sqlite3_stmt* statement_;
  };
  // Returns whether to continue with the next row.
  using RowVisitor = std::function<bool(Row)>;

  // An empty `path` gives an in-memory database.
  explicit SqliteDatabase(const std::string& path);

  void execute_script(const char* sql);
  // `sql` must be a string literal: its address identifies the cached statement. `visitor` must not run the same one.
  void execute(const char* sql, std::initializer_list<std::int64_t> parameters, const RowVisitor& visitor = {});
  // Rolls back if `body` throws.
  void run_transaction(const std::function<void()>& body);
  // Deletes all content, even of a damaged file.
  void reset();

 private:
  void check_result(int result) const;

  std::string path_;
  std::unique_ptr<sqlite3, int (*)(sqlite3*)> connection_;
  std::map<const char*, std::unique_ptr<sqlite3_stmt, int (*)(sqlite3_stmt*)>> statements_;
};

}  // namespace ridgeline::archive
