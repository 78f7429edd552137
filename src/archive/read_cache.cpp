#include "archive/read_cache.h"

namespace ridgeline::archive {
namespace {

// 10 MB for the valley's records.
constexpr std::size_t kMaxRecentDirectories = 1024;
constexpr std::size_t kMaxRecentReadAheads = 512;
// The directory of a record of 124 blocks.
constexpr std::uint64_t kTypicalDirectoryBytes = 8192;

template <typename Map>
auto find_task(const Map& tasks, const typename Map::key_type& location) {
  const auto entry = tasks.find(location);
  return entry == tasks.end() ? nullptr : entry->second.lock();
}

}  // namespace

DiskTaskPointer<ReadCache::Directory> ReadCache::start_directory_read(Location location, IoClass io_class) {
  if (DiskTaskPointer<Directory> task = find_task(directories_, location)) return task;
  remove_expired_entries();
  auto task = files_.start_read(location.first, io_class, [offset = location.second](FileReader& reader) {
    reader.prefetch_range(offset, kTypicalDirectoryBytes);
    std::optional<Record> record = read_directory(reader.make_read_function(), offset);
    return Directory{std::move(record), reader.has_error()};
  });
  directories_[location] = task;
  recent_directories_.push_back(task);
  if (recent_directories_.size() > kMaxRecentDirectories) recent_directories_.pop_front();
  return task;
}

void ReadCache::prefetch_directory(FileNumber file, std::uint64_t offset, IoClass io_class) {
  start_directory_read({file, offset}, io_class);
}

std::optional<std::shared_ptr<const Record>> ReadCache::get_directory(FileNumber file, std::uint64_t offset) {
  const DiskTaskPointer<Directory> task = start_directory_read({file, offset}, IoClass::kRead);
  if (!task->is_done) throw ReadPending{task};
  // The error may pass.
  if (task->error || task->get_result().has_error) std::erase(recent_directories_, task);
  Directory& directory = task->get_result();
  files_.record_read(file, offset, directory.has_error);
  if (directory.has_error) return std::nullopt;
  if (!directory.record) return nullptr;
  if (!std::exchange(directory.has_converted_times, true)) files_.convert_times(file, *directory.record);
  return std::shared_ptr<const Record>(task, &*directory.record);
}

void ReadCache::start_read_ahead(ReadAheadKey key, IoClass io_class,
                                 std::function<void(FileReader&, const Record&)> read) {
  if (std::ranges::any_of(recent_read_aheads_, [&](const auto& entry) { return entry.first == key; })) return;
  const auto read_record = [offset = key.first.second, read = std::move(read)](FileReader& reader) {
    reader.prefetch_range(offset, kTypicalDirectoryBytes);
    if (const std::optional<Record> record = read_directory(reader.make_read_function(), offset)) read(reader, *record);
    return std::monostate();
  };
  recent_read_aheads_.emplace_back(key, files_.start_read(key.first.first, io_class, read_record));
  if (recent_read_aheads_.size() > kMaxRecentReadAheads) recent_read_aheads_.pop_front();
}

void ReadCache::read_record_ahead(FileNumber file, std::uint64_t offset) {
  prefetch_directory(file, offset);
  start_read_ahead({{file, offset}, kEndBlockNumber}, IoClass::kRead, [](FileReader& reader, const Record& record) {
    reader.prefetch_range(record.offset, record.entries.back().get_media_end() - record.offset);
  });
}

void ReadCache::read_block_ahead(FileNumber file, std::uint64_t offset, BlockNumber number) {
  start_read_ahead({{file, offset}, number}, IoClass::kBackground, [number](FileReader& reader, const Record& record) {
    const auto entry = std::ranges::find(record.entries, number, &RecordEntry::get_number);
    if (entry != record.entries.end()) reader.prefetch_range(entry->media_offset, entry->media_size);
  });
}

DiskTaskPointer<ReadCache::MediaRun> ReadCache::start_media_read(std::span<const StoredBlock> blocks,
                                                                 IoClass io_class) {
  remove_expired_entries();
  std::vector<std::pair<std::uint64_t, std::uint32_t>> ranges;
  for (const StoredBlock& block : blocks) ranges.emplace_back(block.entry.media_offset, block.entry.media_size);
  auto task = files_.start_read(blocks.front().file, io_class, [ranges](FileReader& reader) {
    reader.prefetch_range(ranges.front().first, ranges.back().first + ranges.back().second - ranges.front().first);
    MediaRun run;
    for (const auto& [offset, size_bytes] : ranges) {
      reader.clear_error();
      SharedBytes media = reader.read_bytes(offset, size_bytes);
      run[offset] = reader.has_error() ? std::nullopt : std::optional(std::move(media));
    }
    return run;
  });
  for (const StoredBlock& block : blocks) {
    if (block.entry.media_size > 0) media_[{block.file, block.entry.media_offset}] = task;
  }
  return task;
}

std::shared_ptr<const DiskTaskBase> ReadCache::prefetch_media(std::span<const StoredBlock> blocks, IoClass io_class) {
  // Readers of the same footage share a read.
  const auto find_block = [&](const StoredBlock& block) {
    return find_task(media_, {block.file, block.entry.media_offset});
  };
  const DiskTaskPointer<MediaRun> task = find_block(blocks.front());
  return task && task == find_block(blocks.back()) ? task : start_media_read(blocks, io_class);
}

std::optional<SharedBytes> ReadCache::get_media(const StoredBlock& block) {
  const std::uint64_t offset = block.entry.media_offset;
  // It would share its offset with the next block.
  if (block.entry.media_size == 0) return SharedBytes();
  DiskTaskPointer<MediaRun> task = find_task(media_, {block.file, offset});
  if (!task) task = start_media_read({&block, 1}, IoClass::kRead);
  if (!task->is_done) throw ReadPending{task};
  const std::optional<SharedBytes>& media = task->get_result().at(offset);
  files_.record_read(block.file, offset, !media);
  return media;
}

void ReadCache::remove_expired_entries() {
  if (directories_.size() + media_.size() <= max_entry_count_) return;
  const auto is_expired = [](const auto& entry) { return entry.second.expired(); };
  std::erase_if(directories_, is_expired);
  std::erase_if(media_, is_expired);
  max_entry_count_ = 2 * (directories_.size() + media_.size()) + kMaxRecentDirectories;
}

}  // namespace ridgeline::archive
