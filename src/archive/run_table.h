#pragma once

#include "archive/sqlite_database.h"
#include "wire/archive_messages.h"

namespace ridgeline::archive {

// SQLite's integers are signed, so block numbers are stored with the top bit inverted, which preserves their order.
inline constexpr BlockNumber kTopBit = BlockNumber{1} << 63;
inline std::int64_t to_column(BlockNumber number) { return static_cast<std::int64_t>(number ^ kTopBit); }
inline BlockNumber to_block_number(std::int64_t column) { return static_cast<BlockNumber>(column) ^ kTopBit; }

// The index's table of maximal runs of consecutive blocks. An inventory of 30 days then reads one row per gap, instead
// of 18 million extents. Changes must be inside a transaction.
class RunTable {
 public:
  static constexpr const char* kSchema = R"(
      CREATE TABLE runs (
          camera INTEGER, begin_block INTEGER, end_block INTEGER, PRIMARY KEY (camera, end_block)) WITHOUT ROWID;)";

  explicit RunTable(SqliteDatabase& database) : database_(database) {}

  void add_blocks(CameraId camera, BlockRange blocks);
  void remove_blocks(CameraId camera, BlockRange blocks);
  // The first run that overlaps `blocks`, whole.
  std::optional<BlockRange> find_first_run(CameraId camera, BlockRange blocks);

 private:
  void insert_run(CameraId camera, BlockRange run);
  void delete_run(CameraId camera, BlockRange run);

  SqliteDatabase& database_;
};

}  // namespace ridgeline::archive
