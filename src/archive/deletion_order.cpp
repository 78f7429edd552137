#include "archive/deletion_order.h"

#include <set>

#include "archive/data_files.h"

namespace ridgeline::archive {
namespace {

// These bound the search.
constexpr int kMaxCameraCount = 8;
constexpr std::size_t kMaxFilesPerCamera = 32;
constexpr int kMaxRoundCount = 4;

// Where the footage of a file ends. Its beginning tells nothing, since it may be backfill.
struct FileEnd {
  std::map<CameraId, BlockNumber> blocks;
  UtcTime utc = UtcTime::min();
};

FileEnd find_file_end(ExtentIndex& index, FileNumber file) {
  FileEnd end;
  for (const Extent& extent : index.list_file_extents(file)) {
    end.blocks[extent.camera] = extent.blocks.end;
    end.utc = std::max(end.utc, extent.times.end);
  }
  return end;
}

// Capture times and most cameras' block numbers must agree, so that neither a wrong clock nor a wrong epoch can put
// new footage first.
bool is_earlier(const FileEnd& first, const FileEnd& second) {
  int balance = 0;
  for (const auto& [camera, end] : first.blocks) {
    const auto other = second.blocks.find(camera);
    if (other != second.blocks.end()) balance += end < other->second ? 1 : -1;
  }
  return balance > 0 && first.utc < second.utc;
}

// A file's number is its creation time, which no downtime distorts.
bool has_arrived_after(const ChunkFile& file, const ChunkFile& other) {
  return file.newest_stored_at.time_since_epoch().count() > other.number;
}

std::optional<ChunkFile> find_earlier_file(ExtentIndex& index, FileNumber file,
                                           const std::function<bool(const ChunkFile&)>& is_protected) {
  const FileEnd end = find_file_end(index, file);
  std::set<FileNumber> compared_files{file};
  int camera_count = 0;
  for (const auto& [camera, end_block] : end.blocks) {
    if (++camera_count > kMaxCameraCount) break;
    for (const ChunkFile& other : index.list_files_below({camera, end_block}, kMaxFilesPerCamera)) {
      if (compared_files.insert(other.number).second && is_earlier(find_file_end(index, other.number), end) &&
          !is_protected(other))
        return other;
    }
  }
  return std::nullopt;
}

}  // namespace

ChunkFile find_earliest_file(ExtentIndex& index, const ChunkFile& oldest, std::uint64_t capacity_bytes) {
  std::optional<StorageTime> recent_time;
  const auto is_protected = [&](const ChunkFile& file) {
    if (!has_arrived_after(file, oldest)) return false;
    if (!recent_time) recent_time = index.find_start_of_newest_bytes(capacity_bytes / 2);
    return file.newest_stored_at >= *recent_time;
  };
  ChunkFile earliest = oldest;
  for (int round = 0; round < kMaxRoundCount; ++round) {
    const std::optional<ChunkFile> earlier = find_earlier_file(index, earliest.number, is_protected);
    if (!earlier) break;
    earliest = *earlier;
  }
  return earliest;
}

}  // namespace ridgeline::archive
