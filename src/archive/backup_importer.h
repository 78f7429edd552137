#pragma once

#include <deque>

#include "archive/storage.h"

namespace ridgeline::archive {

// Adds the footage, holds and incidents of a backup to a stopped node's storage. Blocks go through the log like any
// others, so an interruption leaves a valid directory, and a repetition adds only what is still missing. The backup is
// only read, and its index is ignored.
class BackupImporter {
 public:
  struct Counts {
    std::uint64_t restored_blocks = 0;
    std::uint64_t restored_bytes = 0;
    std::uint64_t present_blocks = 0;
    // The node keeps its own content under these numbers.
    std::uint64_t conflicting_blocks = 0;
    // Neither the backup nor the node has an intact copy.
    std::uint64_t damaged_blocks = 0;
    // Unreadable, or cut off, or outside any intact record and not zero.
    std::uint64_t damaged_bytes = 0;
    // New holds and releases.
    std::uint64_t hold_changes = 0;
    bool has_damaged_holds = false;
    // New records of incidents, links and logouts.
    std::uint64_t table_changes = 0;
    bool has_damaged_table = false;
    // Deleted meanwhile by the node's retention period or quota.
    std::uint64_t expired_bytes = 0;
    std::size_t remaining_files = 0;
  };

  // `backup` has the directories of one node, and must outlive this object, like the disks of `context`, which have no
  // queues. Throws ConfigError if it has no archive files, and otherwise like poll().
  BackupImporter(const NodeContext& context, const ArchiveConfig& config, std::span<const Disk> backup);

  // Does a bounded step. Returns when to call again, or kNever once everything is durable. Throws std::runtime_error if
  // the node's disk fails or is full, after which the object is unusable.
  MonotonicTime poll(MonotonicTime now);
  [[nodiscard]] Counts get_counts() const;

 private:
  struct BackupFile {
    FileNumber number = 0;
    FileKind kind = FileKind::kChunks;
    FileSystem* file_system = nullptr;
  };

  void list_backup_files(std::span<const Disk> backup);
  void import_holds(std::span<const Disk> backup);
  void import_table(std::span<const Disk> backup);
  SharedBytes read_backup_bytes(std::uint64_t offset, std::size_t size_bytes);
  void import_next_record(StorageTime now);
  void import_block(RecordEntry entry, StorageTime now);
  StorageTime compute_stored_at(const RecordEntry& entry, StorageTime now);

  DataFiles files_;
  std::optional<Storage> storage_;
  // In ascending order.
  std::deque<BackupFile> backup_files_;
  ClockJumps backup_clock_;
  // Both are of the first of `backup_files_`.
  std::unique_ptr<File> backup_file_;
  std::optional<RecordScanner> scanner_;
  std::set<BlockKey> damaged_keys_;
  Counts counts_;
};

}  // namespace ridgeline::archive
