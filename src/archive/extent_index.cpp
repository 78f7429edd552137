#include "archive/extent_index.h"

#include <algorithm>

#include "archive/keyframe_list.h"
#include "wire/block_header.h"

namespace ridgeline::archive {
namespace {

using Row = SqliteDatabase::Row;

constexpr std::int64_t kSchemaVersion = 6;
// Exceeds the longest block. It bounds how far past its end a time query has to scan.
constexpr Duration kMaxExtentDuration = 2h;

template <typename Clock>
std::int64_t to_column(std::chrono::time_point<Clock, Duration> time) {
  return time.time_since_epoch().count();
}

// Reads the columns that the time index covers.
Extent parse_ranges(Row row) {
  return {.camera = static_cast<CameraId>(row[0]),
          .blocks = {to_block_number(row[1]), to_block_number(row[2])},
          .times = {UtcTime{Duration{row[3]}}, UtcTime{Duration{row[4]}}}};
}

Extent parse_extent(Row row) {
  Extent extent = parse_ranges(row);
  extent.file = row[5];
  extent.record_offset = static_cast<std::uint64_t>(row[6]);
  extent.has_estimated_dates = row[7] != 0;
  extent.has_indexed_keyframes = !row.get_blob(8).empty();
  if (extent.blocks.is_empty()) throw CorruptIndexError("the index has an extent without blocks");
  return extent;
}

ChunkFile parse_file(Row row) { return {row[0], static_cast<std::uint64_t>(row[1]), StorageTime{Duration{row[2]}}}; }

template <typename Parse>
auto find_row(SqliteDatabase& database, const char* sql, std::initializer_list<std::int64_t> parameters,
              const Parse& parse) {
  std::optional<std::invoke_result_t<Parse, Row>> result;
  database.execute(sql, parameters, [&](Row row) {
    result = parse(row);
    return false;
  });
  return result;
}

std::int64_t parse_integer(Row row) { return row[0]; }
BlockNumber parse_block_number(Row row) { return to_block_number(row[0]); }

}  // namespace

void add_to_extents(std::vector<Extent>& extents, const RecordEntry& entry, FileNumber file,
                    std::uint64_t record_offset) {
  const BlockNumber number = entry.get_number();
  const TimeRange times = entry.get_times();
  const bool is_estimated = has_estimated_date(entry.header);
  if (!extents.empty()) {
    Extent& last = extents.back();
    const TimeRange merged{std::min(last.times.begin, times.begin), std::max(last.times.end, times.end)};
    if (last.camera == entry.header.camera && last.record_offset == record_offset && last.blocks.end == number &&
        entry.header.id.sequence != 0 && std::chrono::abs(times.begin - last.times.end) < kMinHoleDuration &&
        merged.end - merged.begin <= kMaxExtentDuration && last.has_estimated_dates == is_estimated) {
      ++last.blocks.end;
      last.times = merged;
      if (entry.header.is_keyframe && last.keyframes) last.keyframes->push_back(entry.describe_block());
      return;
    }
  }
  extents.push_back({entry.header.camera,
                     {number, number + 1},
                     times,
                     file,
                     record_offset,
                     is_estimated,
                     std::vector(entry.header.is_keyframe ? 1 : 0, entry.describe_block())});
}

ExtentIndex::ExtentIndex(const std::string& path, bool is_discarded) : database_(path, is_discarded) {
  const std::optional<std::int64_t> version = find_row(database_, "PRAGMA user_version", {}, parse_integer);
  if (version == 4) {
    // An interrupted upgrade starts again.
    database_.run_transaction([&] {
      database_.execute_script("DROP TABLE IF EXISTS runs");
      database_.execute_script(RunTable::kSchema);
      if (!find_row(database_, "SELECT 1 FROM pragma_table_info('extents') WHERE name = 'keyframes'", {},
                    parse_integer))
        database_.execute_script("ALTER TABLE extents ADD COLUMN keyframes BLOB");
    });
    next_unlisted_camera_ = 0;
  } else if (version != kSchemaVersion) {
    clear();
  }
}

void ExtentIndex::clear() {
  ++change_count_;
  next_unlisted_camera_.reset();
  database_.reset();
  database_.run_transaction([&] { create_schema(); });
}

// Losing the last transactions is safe: a boot indexes the files that the index does not list. In `expired_blocks`,
// `capacity_bytes` holds the retention period in microseconds unless `is_early`, or 0 if that is unknown. A row without
// an `end_block` only records its epoch.
// Only 0.8.0 sets the last two columns of `files`.
void ExtentIndex::create_schema() {
  database_.execute_script(R"(
      CREATE TABLE files (
          number INTEGER PRIMARY KEY, size_bytes INTEGER, newest_stored_at INTEGER, is_held INTEGER,
          has_unchecked_dates INTEGER, scanned_length INTEGER, damage_offset INTEGER);
      CREATE INDEX files_by_age ON files (is_held, newest_stored_at);
      CREATE INDEX unchecked_files ON files (number) WHERE has_unchecked_dates;
      CREATE TABLE extents (
          camera INTEGER, begin_block INTEGER, end_block INTEGER, begin_utc INTEGER, end_utc INTEGER, file INTEGER,
          record_offset INTEGER, has_estimated_dates INTEGER, keyframes BLOB,
          PRIMARY KEY (camera, end_block)) WITHOUT ROWID;
      CREATE INDEX extents_by_time ON extents (camera, end_utc, begin_utc, begin_block);
      CREATE INDEX extents_by_file ON extents (file);
      CREATE INDEX estimated_extents ON extents (camera, end_utc, begin_utc) WHERE has_estimated_dates;
      CREATE TABLE reversals (
          camera INTEGER, high_utc INTEGER, low_utc INTEGER, PRIMARY KEY (camera, high_utc, low_utc)) WITHOUT ROWID;
      CREATE TABLE expired_blocks (
          camera INTEGER, epoch INTEGER, is_early INTEGER, end_block INTEGER, end_utc INTEGER, capacity_bytes INTEGER,
          PRIMARY KEY (camera, epoch, is_early)) WITHOUT ROWID;)");
  database_.execute_script(RunTable::kSchema);
  write_schema_version();
}

void ExtentIndex::write_schema_version() {
  database_.execute_script(("PRAGMA user_version = " + std::to_string(kSchemaVersion)).c_str());
}

void ExtentIndex::list_next_runs() {
  const std::optional<CameraId> camera = find_next_camera(next_unlisted_camera_.value());
  std::vector<BlockRange> runs;
  const auto add_extent = [&](const Extent& extent) {
    if (runs.empty() || runs.back().end != extent.blocks.begin) runs.push_back(extent.blocks);
    runs.back().end = extent.blocks.end;
    return true;
  };
  if (camera) visit_extents(*camera, BlockRange{}, add_extent);
  const bool is_last = !camera || *camera >= kMaxNodeIndex;
  database_.run_transaction([&] {
    for (const BlockRange& run : runs) runs_.add_blocks(camera.value(), run);
    if (is_last) write_schema_version();
  });
  next_unlisted_camera_ = is_last ? std::nullopt : std::optional(*camera + 1);
}

void ExtentIndex::add_file(const ChunkFile& file, std::span<const Extent> extents) {
  database_.run_transaction([&] {
    database_.execute("INSERT OR REPLACE INTO files VALUES (?, ?, ?, 0, 0, -1, -1)",
                      {file.number, static_cast<std::int64_t>(file.size_bytes), to_column(file.newest_stored_at)});
    for (const Extent& extent : extents) {
      std::vector<Extent> overlapping;
      visit_extents(extent.camera, extent.blocks, [&](const Extent& other) {
        overlapping.push_back(other);
        return true;
      });
      for (Extent& other : overlapping) {
        delete_extent(other);
        const BlockRange whole = other.blocks;
        for (const BlockRange rest : {BlockRange{whole.begin, extent.blocks.begin}, {extent.blocks.end, whole.end}}) {
          other.blocks = rest;
          if (!rest.is_empty()) insert_extent(other);
        }
      }
      insert_extent(extent);
    }
  });
}

void ExtentIndex::remove_files(std::span<const FileNumber> numbers) {
  if (numbers.empty()) return;
  database_.run_transaction([&] {
    for (const FileNumber number : numbers) delete_file_rows(number);
  });
}

void ExtentIndex::expire_file(FileNumber number, ExpiryLimit limit) {
  database_.run_transaction([&] {
    // The expression for `epoch` undoes the inverted top bit.
    database_.execute(
        "INSERT INTO expired_blocks SELECT camera, (begin_block >> 32) + 2147483648, ?2, end_block, end_utc, ?3 "
        "FROM extents WHERE file = ?1 ON CONFLICT DO UPDATE SET "
        "end_block = coalesce(max(end_block, excluded.end_block), excluded.end_block), "
        "end_utc = coalesce(max(end_utc, excluded.end_utc), excluded.end_utc), "
        "capacity_bytes = coalesce(min(capacity_bytes, ?3), ?3)",
        {number, limit.capacity_bytes ? 1 : 0,
         static_cast<std::int64_t>(limit.capacity_bytes.value_or(limit.max_age / 1us))});
    delete_file_rows(number);
  });
}

std::optional<std::uint64_t> ExtentIndex::find_early_expiry_capacity() {
  return find_row(database_,
                  "SELECT capacity_bytes FROM expired_blocks WHERE is_early AND end_block NOT NULL ORDER BY 1 LIMIT 1",
                  {}, [](Row row) { return static_cast<std::uint64_t>(row[0]); });
}

bool ExtentIndex::withdraw_expiry_by_age(Duration max_age) {
  if (!find_row(database_, "SELECT 1 FROM expired_blocks WHERE NOT is_early AND capacity_bytes < ?", {max_age / 1us},
                parse_integer))
    return false;
  database_.run_transaction([&] {
    database_.execute(
        "UPDATE expired_blocks SET end_block = NULL, end_utc = NULL, capacity_bytes = NULL "
        "WHERE NOT is_early AND capacity_bytes < ?",
        {max_age / 1us});
  });
  return true;
}

void ExtentIndex::withdraw_early_expiry() {
  database_.run_transaction([&] {
    database_.execute(
        "UPDATE expired_blocks SET end_block = NULL, end_utc = NULL, capacity_bytes = NULL WHERE is_early", {});
  });
}

void ExtentIndex::replace_extent(const Extent& old_extent, std::span<const Extent> new_extents) {
  database_.run_transaction([&] {
    delete_extent(old_extent);
    for (const Extent& extent : new_extents) insert_extent(extent);
  });
}

void ExtentIndex::mark_file_held(FileNumber number) {
  database_.run_transaction([&] { database_.execute("UPDATE files SET is_held = 1 WHERE number = ?", {number}); });
}

void ExtentIndex::unmark_held_files() {
  database_.run_transaction([&] { database_.execute("UPDATE files SET is_held = 0 WHERE is_held = 1", {}); });
}

void ExtentIndex::remove_unchecked_files() {
  std::vector<FileNumber> numbers;
  database_.execute("SELECT number FROM files NOT INDEXED WHERE has_unchecked_dates", {}, [&](Row row) {
    numbers.push_back(row[0]);
    return true;
  });
  remove_files(numbers);
}

std::optional<StorageTime> ExtentIndex::find_newest_stored_at(BlockKey key) {
  return find_row(database_,
                  "SELECT newest_stored_at FROM files WHERE number = "
                  "(SELECT file FROM extents WHERE camera = ? AND end_block > ? ORDER BY end_block)",
                  {key.camera, to_column(key.number)}, [](Row row) { return StorageTime{Duration{row[0]}}; });
}

std::vector<ChunkFile> ExtentIndex::list_files() {
  std::vector<ChunkFile> files;
  database_.execute("SELECT * FROM files ORDER BY number", {}, [&](Row row) {
    files.push_back(parse_file(row));
    return true;
  });
  return files;
}

std::optional<ChunkFile> ExtentIndex::find_oldest_file() {
  return find_row(database_, "SELECT * FROM files WHERE is_held = 0 ORDER BY newest_stored_at, number", {}, parse_file);
}

StorageTime ExtentIndex::find_start_of_newest_bytes(std::uint64_t size_bytes) {
  StorageTime start = StorageTime::min();
  std::uint64_t total_bytes = 0;
  database_.execute("SELECT * FROM files WHERE is_held = 0 ORDER BY newest_stored_at DESC", {}, [&](Row row) {
    const ChunkFile file = parse_file(row);
    start = file.newest_stored_at;
    total_bytes += file.size_bytes;
    return total_bytes <= size_bytes;
  });
  return start;
}

std::optional<Extent> ExtentIndex::find_extent_in_file(FileNumber number, BlockKey key) {
  return find_row(database_,
                  "SELECT * FROM extents INDEXED BY extents_by_file WHERE file = ? AND (camera, end_block) > (?, ?) "
                  "ORDER BY camera, end_block",
                  {number, key.camera, to_column(key.number)}, parse_extent);
}

std::vector<Extent> ExtentIndex::list_file_extents(FileNumber number) {
  std::vector<Extent> extents;
  database_.execute("SELECT * FROM extents INDEXED BY extents_by_file WHERE file = ? ORDER BY camera, end_block",
                    {number}, [&](Row row) {
                      extents.push_back(parse_extent(row));
                      return true;
                    });
  return extents;
}

std::vector<ChunkFile> ExtentIndex::list_files_below(BlockKey key, std::size_t max_count) {
  std::vector<ChunkFile> files;
  database_.execute(
      "SELECT files.* FROM extents CROSS JOIN files ON number = file "
      "WHERE camera = ? AND end_block <= ? AND is_held = 0 ORDER BY end_block",
      {key.camera, to_column(key.number)}, [&](Row row) {
        if (std::ranges::find(files, row[0], &ChunkFile::number) == files.end()) files.push_back(parse_file(row));
        return files.size() < max_count;
      });
  return files;
}

void ExtentIndex::visit_extents(CameraId camera, BlockRange blocks, const ExtentVisitor& visitor) {
  if (blocks.is_empty()) return;
  database_.execute("SELECT * FROM extents WHERE camera = ? AND end_block > ? ORDER BY end_block",
                    {camera, to_column(blocks.begin)}, [&](Row row) {
                      const Extent extent = parse_extent(row);
                      return extent.blocks.begin < blocks.end && visitor(extent);
                    });
}

void ExtentIndex::visit_extents(CameraId camera, TimeRange times, const ExtentVisitor& visitor) {
  database_.execute(
      "SELECT camera, begin_block, end_block, begin_utc, end_utc FROM extents INDEXED BY extents_by_time "
      "WHERE camera = ? AND end_utc > ? AND end_utc < ? AND begin_utc < ? ORDER BY end_utc",
      {camera, to_column(times.begin), to_column(times.end + kMaxExtentDuration), to_column(times.end)},
      [&](Row row) { return visitor(parse_ranges(row)); });
}

std::optional<std::vector<ListedBlock>> ExtentIndex::find_keyframes(const Extent& extent) {
  if (!extent.has_indexed_keyframes) return std::nullopt;
  return find_row(database_, "SELECT keyframes FROM extents WHERE camera = ? AND end_block = ?",
                  {extent.camera, to_column(extent.blocks.end)},
                  [&](Row row) { return parse_keyframes(row.get_blob(0), extent.blocks.begin, extent.times.begin); })
      .value_or(std::nullopt);
}

std::vector<TimeRange> ExtentIndex::list_estimated_times(CameraId camera, TimeRange times) {
  std::vector<TimeRange> ranges;
  database_.execute(
      "SELECT begin_utc, end_utc FROM extents INDEXED BY estimated_extents "
      "WHERE camera = ? AND end_utc > ? AND end_utc < ? AND begin_utc < ? AND has_estimated_dates",
      {camera, to_column(times.begin), to_column(times.end + kMaxExtentDuration), to_column(times.end)}, [&](Row row) {
        ranges.push_back({UtcTime{Duration{row[0]}}, UtcTime{Duration{row[1]}}});
        return true;
      });
  return ranges;
}

// Outside reversals, time order is block order, so the first and last extents in time give the bounds.
BlockRange ExtentIndex::find_block_bounds(CameraId camera, TimeRange times) {
  BlockRange bounds{kEndBlockNumber, 0};
  const std::optional<Extent> last = find_row(
      database_,
      "SELECT camera, begin_block, end_block, begin_utc, end_utc FROM extents INDEXED BY extents_by_time "
      "WHERE camera = ? AND end_utc > ? AND end_utc < ? AND begin_utc < ? ORDER BY end_utc DESC",
      {camera, to_column(times.begin), to_column(times.end + kMaxExtentDuration), to_column(times.end)}, parse_ranges);
  if (!last) return bounds;
  std::optional<Extent> first;
  visit_extents(camera, times, [&](const Extent& extent) {
    first = extent;
    return false;
  });
  if (first && !is_in_reversal(*first) && !is_in_reversal(*last)) return {first->blocks.begin, last->blocks.end};
  visit_extents(camera, times, [&](const Extent& extent) {
    bounds = compute_hull(bounds, extent.blocks);
    return true;
  });
  return bounds;
}

std::optional<CameraId> ExtentIndex::find_next_camera(CameraId camera) {
  return find_row(database_, "SELECT camera FROM extents WHERE camera >= ? ORDER BY camera", {camera},
                  [](Row row) { return static_cast<CameraId>(row[0]); });
}

BlockNumber ExtentIndex::find_last_block(CameraId camera) {
  const std::optional<BlockNumber> end =
      find_row(database_, "SELECT end_block FROM extents WHERE camera = ? ORDER BY end_block DESC", {camera},
               parse_block_number);
  return end ? *end - 1 : 0;
}

BlockNumber ExtentIndex::find_expired_end(BlockKey key) {
  return find_row(database_,
                  "SELECT end_block FROM expired_blocks WHERE camera = ? AND epoch = ? AND end_block NOT NULL ORDER BY "
                  "1 DESC",
                  {key.camera, BlockId::from_number(key.number).epoch}, parse_block_number)
      .value_or(0);
}

bool ExtentIndex::has_expired_after(CameraId camera, UtcTime time) {
  return find_row(database_, "SELECT 1 FROM expired_blocks WHERE camera = ? AND end_utc > ?", {camera, to_column(time)},
                  parse_integer)
      .has_value();
}

std::vector<CameraEpoch> ExtentIndex::list_expired_epochs() {
  std::vector<CameraEpoch> epochs;
  database_.execute("SELECT camera, max(epoch) FROM expired_blocks GROUP BY camera", {}, [&](Row row) {
    epochs.push_back({static_cast<CameraId>(row[0]), static_cast<std::uint32_t>(row[1])});
    return true;
  });
  return epochs;
}

void ExtentIndex::insert_extent(const Extent& extent) {
  const std::optional<Bytes> keyframes =
      extent.keyframes ? encode_keyframes(*extent.keyframes, extent.blocks.begin, extent.times.begin) : std::nullopt;
  database_.execute("INSERT INTO extents VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)",
                    {extent.camera, to_column(extent.blocks.begin), to_column(extent.blocks.end),
                     to_column(extent.times.begin), to_column(extent.times.end), extent.file,
                     static_cast<std::int64_t>(extent.record_offset), extent.has_estimated_dates ? 1 : 0},
                    {}, keyframes ? ByteView(*keyframes) : ByteView());
  record_reversals(extent);
  runs_.add_blocks(extent.camera, extent.blocks);
}

// A reversal is the interval between the end times of two extents that are adjacent in block order, where the second
// does not end later, as after a clock step.
void ExtentIndex::record_reversals(const Extent& extent) {
  const std::int64_t end_utc = to_column(extent.times.end);
  const std::initializer_list<std::int64_t> key = {extent.camera, to_column(extent.blocks.end)};
  const auto previous =
      find_row(database_, "SELECT end_utc FROM extents WHERE camera = ? AND end_block < ? ORDER BY end_block DESC", key,
               parse_integer);
  const auto next =
      find_row(database_, "SELECT end_utc FROM extents WHERE camera = ? AND end_block > ? ORDER BY end_block", key,
               parse_integer);
  constexpr const char* kInsert = "INSERT OR IGNORE INTO reversals VALUES (?, ?, ?)";
  if (previous && *previous >= end_utc) database_.execute(kInsert, {extent.camera, *previous, end_utc});
  if (next && end_utc >= *next) database_.execute(kInsert, {extent.camera, end_utc, *next});
}

bool ExtentIndex::is_in_reversal(const Extent& extent) {
  return find_row(database_, "SELECT 1 FROM reversals WHERE camera = ?1 AND high_utc >= ?2 AND low_utc <= ?2",
                  {extent.camera, to_column(extent.times.end)}, parse_integer)
      .has_value();
}

void ExtentIndex::delete_extent(const Extent& extent) {
  runs_.remove_blocks(extent.camera, extent.blocks);
  ++change_count_;
  database_.execute("DELETE FROM extents WHERE camera = ? AND end_block = ?",
                    {extent.camera, to_column(extent.blocks.end)});
}

void ExtentIndex::delete_file_rows(FileNumber number) {
  for (const Extent& extent : list_file_extents(number)) runs_.remove_blocks(extent.camera, extent.blocks);
  ++change_count_;
  database_.execute("DELETE FROM extents WHERE file = ?", {number});
  database_.execute("DELETE FROM files WHERE number = ?", {number});
}

}  // namespace ridgeline::archive
