#pragma once

#include <deque>
#include <map>

#include "archive/read_waiter.h"
#include "archive/segment_log.h"

namespace ridgeline::archive {

// The reads of directories and media, running and finished. A result stays while something owns its task: a ReadWaiter,
// the caller of a prefetch, or for directories this cache. Methods require DataFiles::has_file(), and throw ReadPending
// or std::system_error.
class ReadCache {
 public:
  explicit ReadCache(DataFiles& files) : files_(files) {}

  // Null if the directory is damaged, and empty if it is unreadable.
  std::optional<std::shared_ptr<const Record>> get_directory(FileNumber file, std::uint64_t offset);
  void prefetch_directory(FileNumber file, std::uint64_t offset, IoClass io_class = IoClass::kRead);
  // Makes the next access read the disk.
  void evict_directory(FileNumber file, std::uint64_t offset) { directories_.erase({file, offset}); }
  // These two load a record, or its directory and one block, into the page cache. The second yields to clients' reads.
  void read_record_ahead(FileNumber file, std::uint64_t offset);
  void read_block_ahead(FileNumber file, std::uint64_t offset, BlockNumber number);

  // Not verified. Empty if it is unreadable.
  std::optional<SharedBytes> get_media(const StoredBlock& block);
  // Requires committed blocks of one file, in ascending order of their offsets.
  std::shared_ptr<const DiskTaskBase> prefetch_media(std::span<const StoredBlock> blocks, IoClass io_class);

 private:
  using Location = std::pair<FileNumber, std::uint64_t>;
  // A record, and its block or kEndBlockNumber.
  using ReadAheadKey = std::pair<Location, BlockNumber>;
  struct Directory {
    std::optional<Record> record;
    bool has_error = false;
    bool has_converted_times = false;
  };
  // By offset.
  using MediaRun = std::map<std::uint64_t, std::optional<SharedBytes>>;

  DiskTaskPointer<Directory> start_directory_read(Location location, IoClass io_class);
  DiskTaskPointer<MediaRun> start_media_read(std::span<const StoredBlock> blocks, IoClass io_class);
  // Calls `read` with the record, if it is intact. Does nothing if it has lately been called with `key`.
  void start_read_ahead(ReadAheadKey key, IoClass io_class, std::function<void(FileReader&, const Record&)> read);
  void remove_expired_entries();

  DataFiles& files_;
  std::map<Location, std::weak_ptr<DiskTask<Directory>>> directories_;
  std::deque<DiskTaskPointer<Directory>> recent_directories_;
  std::deque<std::pair<ReadAheadKey, DiskTaskPointer<>>> recent_read_aheads_;
  std::map<Location, std::weak_ptr<DiskTask<MediaRun>>> media_;
  std::size_t max_entry_count_ = 0;
};

}  // namespace ridgeline::archive
