// The one on-disk structure of the archive: a checksummed directory of blocks, followed by their media.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "wire/archive_messages.h"

namespace ridgeline::archive {

// The running time of one data directory, summed over boots. Retention uses it because it cannot jump.
struct StorageClock {};
using StorageTime = std::chrono::time_point<StorageClock, Duration>;

inline constexpr std::size_t kMaxRecordEntries = 1024;

struct RecordEntry {
  BlockHeader header;
  std::uint32_t media_size = 0;
  std::uint64_t checksum = 0;
  // When the block first reached any archive node.
  StorageTime stored_at;
  // In the file. Not stored: it follows from the sizes of the entries before this one.
  std::uint64_t media_offset = 0;

  [[nodiscard]] BlockNumber get_number() const { return header.id.to_number(); }
  [[nodiscard]] std::uint64_t get_media_end() const { return media_offset + media_size; }
  [[nodiscard]] ListedBlock describe_block() const {
    return {get_number(), header.capture_utc, media_size, header.is_keyframe};
  }
  // Never empty.
  [[nodiscard]] TimeRange get_times() const {
    return {header.capture_utc, header.capture_utc + std::max(header.duration, Duration{1})};
  }
};

struct Record {
  std::uint64_t offset = 0;
  std::vector<RecordEntry> entries;
};

// Reads up to `size_bytes` of one file.
using ReadFunction = std::function<SharedBytes(std::uint64_t offset, std::size_t size_bytes)>;

std::uint64_t compute_checksum(ByteView media);
// Whether `media` is of a legal size and has `checksum`.
bool is_media_intact(ByteView media, std::uint64_t checksum);

// Requires 1 to kMaxRecordEntries entries. Sets their media_offset.
SharedBytes encode_directory(Record& record);
// Empty unless an intact directory starts at `offset`. Does not read the media.
std::optional<Record> read_directory(const ReadFunction& read, std::uint64_t offset);

// Finds the records of a file, resynchronizing after damaged bytes.
class RecordScanner {
 public:
  RecordScanner(ReadFunction read, std::uint64_t file_size, std::uint64_t offset = 0)
      : read_(std::move(read)), file_size_(file_size), offset_(offset) {}

  // Reads a bounded amount, so it may return nothing before the end. Omits entries whose media is cut off.
  std::optional<Record> scan_next();
  [[nodiscard]] bool is_finished() const { return offset_ >= file_size_; }
  [[nodiscard]] std::uint64_t get_offset() const { return offset_; }
  // The skipped bytes, other than zeros, before the last record that was found.
  [[nodiscard]] std::uint64_t get_damaged_bytes() const { return damaged_bytes_; }
  // Those after it, or the bytes that it lacks.
  [[nodiscard]] std::uint64_t get_damaged_tail_bytes() const { return damaged_tail_bytes_; }

 private:
  ReadFunction read_;
  std::uint64_t file_size_;
  std::uint64_t offset_;
  std::uint64_t damaged_bytes_ = 0;
  std::uint64_t damaged_tail_bytes_ = 0;
};

// Scans a file that is held in memory, for tests and fuzzing.
RecordScanner make_memory_scanner(const SharedBytes& file);

}  // namespace ridgeline::archive
