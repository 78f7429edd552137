#pragma once

#include <deque>
#include <map>

#include "archive/clock_jumps.h"
#include "archive/disk_set.h"
#include "archive/file_names.h"
#include "archive/file_reader.h"

namespace ridgeline::archive {

// Durably renames a partial file, which must be synced, to a chunk file. For a task; see DataFiles::mark_published().
void publish_partial_file(FileSystem& file_system, FileNumber number);

// The archive's files by number: their names, sizes and disks. Those of a disk that is offline are not among them.
// Methods throw std::system_error on I/O errors.
class DataFiles {
 public:
  explicit DataFiles(const NodeContext& context) : disks_(context), now_(context.boot_time) {}
  explicit DataFiles(FileSystem& file_system) : DataFiles(NodeContext{.file_system = &file_system}) {}

  // Lists the data directory, forgetting the sizes of its files. Throws ConfigError if it has data files of another
  // format version. Requires DiskSet::is_ready().
  void load_directory();
  // Sets the time, and follows the footage disks. Call at least every 100 ms.
  void poll(MonotonicTime now);
  // For another file system at the data directory's path.
  void restart_disks() { apply_changes(disks_.restart()); }
  [[nodiscard]] MonotonicTime get_time() const { return now_; }
  DiskSet& get_disks() { return disks_; }
  // Counts the times that a footage disk has gone online or offline.
  [[nodiscard]] std::uint64_t get_disk_change_count() const { return disk_change_count_; }
  [[nodiscard]] std::vector<DiskStatus> list_footage_disks() const;

  // In ascending order.
  [[nodiscard]] std::vector<FileNumber> list_files(FileKind kind, std::optional<DiskIndex> disk = std::nullopt) const;
  [[nodiscard]] bool has_file(FileNumber number) const { return files_.contains(number); }
  [[nodiscard]] DiskIndex get_disk(FileNumber number) const { return files_.at(number).disk; }
  [[nodiscard]] std::string get_name(FileNumber number) const {
    return format_file_name(number, files_.at(number).kind);
  }
  [[nodiscard]] StorageTime get_last_creation_time() const { return get_creation_time(last_number_); }
  // Converts the times of a record that was read from the file to the present storage clock.
  void convert_times(FileNumber number, Record& record) const;
  [[nodiscard]] bool has_unrecorded_clock_jumps() const { return clock_jumps_.has_unnamed_jumps(); }
  void record_clock_jumps() { clock_jumps_.write_names(disks_.get_file_system(kDataDirectory)); }

  // These two count the files whose size has been measured or set.
  [[nodiscard]] std::uint64_t get_used_bytes() const;
  [[nodiscard]] std::uint64_t get_used_bytes(DiskIndex disk) const { return used_bytes_[disk]; }
  // These two are 0 if the file system does not tell. The first is the room for chunk files.
  std::uint64_t get_free_bytes();
  std::uint64_t get_log_free_bytes();
  // The size of the files that were removed so recently that the file system may not have freed their space yet.
  std::uint64_t count_recently_removed_bytes();
  // Whether a new file in the data directory also fails as if it were damaged. If so, an error says nothing about the
  // file that it names.
  bool is_disk_offline();
  // Excludes holes.
  [[nodiscard]] std::uint64_t get_size(FileNumber number) const { return files_.at(number).size_bytes; }
  void set_size(FileNumber number, std::uint64_t size_bytes);

  // Only assigns the number. A task creates the file.
  FileNumber add_file(FileKind kind, StorageTime now, DiskIndex disk = kDataDirectory);
  // Call once a task has renamed the partial file.
  void mark_published(FileNumber number) { files_.at(number).kind = FileKind::kChunks; }
  // Renames a chunk file, so that an index from before does not list it. Returns the new number. Blocks.
  FileNumber renumber_file(FileNumber number, StorageTime now);
  // Does nothing if the file does not exist. Only forgets a file that is too damaged to be removed, or whose footage
  // disk fails to remove it.
  void remove_file(FileNumber number);

  // Runs `read(FileReader&)` on the file's disk. Requires has_file().
  template <typename Read>
  auto start_read(FileNumber number, IoClass io_class, Read read) {
    return disks_.start_task(
        get_disk(number), io_class,
        [name = get_name(number), count = read_error_count_, read = std::move(read)](FileSystem& file_system) mutable {
          FileReader reader(file_system, name, count);
          return read(reader);
        });
  }
  // For the boot, which blocks.
  FileReader open_reader(FileNumber number) {
    return {disks_.get_file_system(get_disk(number)), get_name(number), read_error_count_};
  }
  [[nodiscard]] std::uint64_t get_read_error_count() const { return *read_error_count_; }
  // Call with the outcome of each read that is used.
  void record_read(FileNumber number, std::uint64_t offset, bool has_failed);
  // Call before giving up bytes that are unreadable. Throws until the file's errors have lasted 30 s, since they may be
  // those of a bus reset, and while its disk is offline.
  void require_persistent_errors(FileNumber number);

 private:
  struct DataFile {
    FileKind kind = FileKind::kSegment;
    DiskIndex disk = kDataDirectory;
    std::uint64_t size_bytes = 0;
  };
  struct ReadError {
    MonotonicTime time;
    std::uint64_t offset = 0;
    bool is_final_attempt = false;
  };

  void apply_changes(const std::vector<DiskSet::Change>& changes);
  void replace_files(DiskIndex disk, const std::vector<std::string>& names);
  FileNumber allocate_number(StorageTime now);

  DiskSet disks_;
  ClockJumps clock_jumps_;
  std::map<FileNumber, DataFile> files_;
  // The first of each file, until its location is read again.
  std::map<FileNumber, ReadError> read_errors_;
  FileReader::ErrorCounter read_error_count_ = std::make_shared<std::atomic<std::uint64_t>>();
  std::vector<DiskTaskPointer<>> removals_;
  std::deque<std::pair<MonotonicTime, std::uint64_t>> recent_removals_;
  MonotonicTime now_;
  // Spares a scan of a damaged file one probe per read.
  std::optional<MonotonicTime> online_time_;
  FileNumber last_number_ = 0;
  // By disk.
  std::vector<std::uint64_t> used_bytes_ = std::vector<std::uint64_t>(disks_.get_count());
  std::uint64_t disk_change_count_ = 0;
};

}  // namespace ridgeline::archive
