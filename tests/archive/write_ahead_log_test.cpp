// Bit rot in the index's write-ahead log, whose pages have no checksum of their own.
#include <gtest/gtest.h>

#include <fstream>
#include <optional>

#include "archive/archive_cluster.h"
#include "archive/sqlite_database.h"
#include "support/temporary_directory.h"

namespace ridgeline::archive {
namespace {

namespace fs = std::filesystem;

constexpr std::int64_t kRowCount = 40000;

class ArchiveWriteAheadLog : public testing::Test {
 protected:
  ArchiveWriteAheadLog() {
    database->run_transaction([&] {
      database->execute_script("CREATE TABLE counters (id INTEGER PRIMARY KEY, value INTEGER)");
      for (std::int64_t id = 0; id < kRowCount; ++id) database->execute("INSERT INTO counters VALUES (?, 1000)", {id});
    });
  }

  // Keeps the sum, and changes two pages that differ from those of the last step.
  void run_step(std::int64_t step) {
    database->run_transaction([&] {
      database->execute("UPDATE counters SET value = value + 1 WHERE id = 0", {});
      database->execute("UPDATE counters SET value = value - 1 WHERE id = ?", {1 + step * 499 % (kRowCount - 1)});
    });
  }

  // The byte belongs to a row, since those fill each page from its end.
  static void damage_frame(const fs::path& log_path, std::uint64_t frame_index) {
    const auto offset = static_cast<std::streamoff>(32 + (frame_index + 1) * kFrameBytes - 9);
    std::fstream file(log_path, std::ios::in | std::ios::out | std::ios::binary);
    const int byte = file.seekg(offset).get();
    file.seekp(offset).put(static_cast<char>(byte ^ 4));
  }

  static void expect_right_sum_or_detection(const fs::path& database_path) try {
    SqliteDatabase(database_path, false).execute("SELECT sum(value) FROM counters", {}, [](SqliteDatabase::Row row) {
      EXPECT_EQ(row[0], 1000 * kRowCount);
      return false;
    });
  } catch (const CorruptIndexError&) {
    // The index is rebuilt.
  }

  static constexpr std::uint64_t kFrameBytes = 24 + 4096;

  TemporaryDirectory directory;
  std::string path = directory.get_path() / "index.sqlite";
  std::optional<SqliteDatabase> database{std::in_place, path, false};
};

TEST_F(ArchiveWriteAheadLog, FlippedBitAndACrashNeverMixOldAndNewPages) {
  const std::string copy_path = directory.get_path() / "copy.sqlite";
  for (std::int64_t step = 0; step < 120; ++step) {
    run_step(step);
    for (const char* suffix : {"", "-wal"})
      fs::copy_file(path + suffix, copy_path + suffix, fs::copy_options::overwrite_existing);
    if (fs::file_size(copy_path + "-wal") > 20 * kFrameBytes) damage_frame(copy_path + "-wal", 15);
    expect_right_sum_or_detection(copy_path);
  }
}

TEST_F(ArchiveWriteAheadLog, FlippedBitIsNotCheckpointedIntoTheIndex) {
  // Reopening empties the log, so that its last frame is a current one.
  database.emplace(path, false);
  run_step(0);
  damage_frame(path + "-wal", fs::file_size(path + "-wal") / kFrameBytes - 1);
  database.reset();
  expect_right_sum_or_detection(path);
}

}  // namespace
}  // namespace ridgeline::archive
