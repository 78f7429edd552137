#pragma once

#include <deque>
#include <map>
#include <system_error>

#include "archive/clock_jumps.h"
#include "archive/record.h"
#include "core/file_system.h"

namespace ridgeline::archive {

// The StorageTime of a file's creation, in microseconds. Unique and positive.
using FileNumber = std::int64_t;

constexpr StorageTime get_creation_time(FileNumber number) { return StorageTime{Duration{number}}; }

enum class FileKind : std::uint8_t {
  // Records of all cameras, in arrival order.
  kSegment,
  // Records of one camera each, sorted. Immutable.
  kChunks,
  // A chunk file that compaction is writing.
  kPartial,
};

std::string format_file_name(FileNumber number, FileKind kind);

// Empty if `name` is not a data file. Throws ConfigError for one of another format version.
std::optional<std::pair<FileNumber, FileKind>> parse_file_name(std::string_view name);
// Whether `error` reports a bad sector, checksum or inode, and not a lack of resources or permissions.
bool is_damage_error(const std::system_error& error);

// The archive's files by number: their names, sizes and open handles. Methods throw std::system_error on I/O errors.
class DataFiles {
 public:
  explicit DataFiles(FileSystem& file_system) : file_system_(file_system) {}

  // Lists the directory, forgetting all sizes. Throws ConfigError if it has data files of another format version.
  void load_directory();

  void set_time(MonotonicTime now) { now_ = now; }
  FileSystem& get_file_system() { return file_system_; }
  // In ascending order.
  [[nodiscard]] std::vector<FileNumber> list_files(FileKind kind) const;
  [[nodiscard]] bool has_file(FileNumber number) const { return files_.contains(number); }
  [[nodiscard]] StorageTime get_last_creation_time() const { return get_creation_time(last_number_); }
  // Converts the times of a record that was read from the file to the present storage clock.
  void convert_times(FileNumber number, Record& record) const;
  [[nodiscard]] bool has_unrecorded_clock_jumps() const { return clock_jumps_.has_unnamed_jumps(); }
  void record_clock_jumps() { clock_jumps_.write_names(file_system_); }
  void close_files() { open_files_.clear(); }
  // Counts the files whose size has been measured or set.
  [[nodiscard]] std::uint64_t get_used_bytes() const { return used_bytes_; }
  // 0 if the file system does not tell.
  std::uint64_t get_free_bytes();
  // The size of the files that were removed so recently that the file system may not have freed their space yet.
  std::uint64_t count_recently_removed_bytes();
  // Whether a new file also fails as if it were damaged. If so, an error says nothing about the file that it names.
  bool is_disk_offline();
  // Excludes holes.
  [[nodiscard]] std::uint64_t get_size(FileNumber number) const { return files_.at(number).size_bytes; }
  // Whether most of the file was appended past the page cache.
  [[nodiscard]] bool is_uncached(FileNumber number) const {
    return 2 * files_.at(number).direct_bytes > get_size(number);
  }
  void set_size(FileNumber number, std::uint64_t size_bytes);

  // The file is created when it is first opened or appended to.
  FileNumber add_file(FileKind kind, StorageTime now);
  void append_and_sync(FileNumber number, std::span<const SharedBytes> pieces);
  // A handle of the caller's own, for use on another thread. The caller reports any growth through set_size().
  std::unique_ptr<File> open_unshared_file(FileNumber number);
  // Durably renames a partial file to a chunk file.
  void publish_file(FileNumber number);
  // Renames a chunk file, so that an index from before does not list it. Returns the new number.
  FileNumber renumber_file(FileNumber number, StorageTime now);
  // Does nothing if the file does not exist. Only forgets a file that is too damaged to be removed.
  void remove_file(FileNumber number);

  // Throws on the first two errors at one location, and is empty after further ones.
  std::optional<SharedBytes> try_read_bytes(FileNumber number, std::uint64_t offset, std::size_t size_bytes);
  // Call before giving up bytes for which try_read_bytes() was empty. Throws until the file's errors have lasted 30 s,
  // since they may be those of a bus reset, and while the disk is offline.
  void require_persistent_errors(FileNumber number);
  // Like try_read_bytes() with require_persistent_errors(). The result has no bytes if they are lost.
  SharedBytes read_bytes(FileNumber number, std::uint64_t offset, std::size_t size_bytes);
  ReadFunction make_reader(FileNumber number);
  // Also measures the file, if its size is unknown.
  RecordScanner make_scanner(FileNumber number);

 private:
  struct DataFile {
    FileKind kind = FileKind::kSegment;
    std::uint64_t size_bytes = 0;
    std::uint64_t direct_bytes = 0;
  };

  FileNumber allocate_number(StorageTime now);
  File& open_file(FileNumber number);
  // Returns false where try_read_bytes() is empty.
  bool try_access(FileNumber number, std::uint64_t offset, const std::function<void(File&)>& access);

  FileSystem& file_system_;
  ClockJumps clock_jumps_;
  std::map<FileNumber, DataFile> files_;
  std::map<FileNumber, std::unique_ptr<File>> open_files_;
  std::map<std::pair<FileNumber, std::uint64_t>, int> read_error_counts_;
  // Of the files with errors at a location that has not been read since.
  std::map<FileNumber, MonotonicTime> first_error_times_;
  std::deque<std::pair<MonotonicTime, std::uint64_t>> recent_removals_;
  MonotonicTime now_;
  // Spares a scan of a damaged file one probe per read.
  std::optional<MonotonicTime> online_time_;
  FileNumber last_number_ = 0;
  std::uint64_t used_bytes_ = 0;
};

}  // namespace ridgeline::archive
