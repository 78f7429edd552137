#include "archive/backup_importer.h"

#include <fmt/format.h>

#include <algorithm>

#include "core/error.h"
#include "replication/replicated_table.h"

namespace ridgeline::archive {
namespace {

constexpr int kRecordsPerStep = 256;
constexpr Duration kBacklogPollInterval = 10ms;

}  // namespace

BackupImporter::BackupImporter(const NodeContext& context, const ArchiveConfig& config, std::span<const Disk> backup)
    : files_(context) {
  list_backup_files(backup);
  files_.poll(context.boot_time);
  if (files_.get_disks().has_offline_disk())
    throw ConfigError("each of the node's archive.disks must be usable; remove a failed one from the list");
  const auto open_storage = [&](bool is_index_discarded) {
    files_.load_directory();
    storage_.emplace(context.boot_time, files_, config, is_index_discarded);
  };
  try {
    open_storage(false);
  } catch (const CorruptIndexError&) {
    open_storage(true);
  }
  // First, so that retention spares the held footage.
  import_holds(backup);
  import_table(backup);
}

void BackupImporter::list_backup_files(std::span<const Disk> backup) {
  std::vector<std::string> names;
  std::set<StorageTime> file_times;
  for (const Disk& directory : backup) {
    bool is_archive = false;
    bool has_identity = false;
    bool is_data_directory = false;
    for (const std::string& name : directory.file_system->list_files()) {
      const auto parsed = parse_file_name(name);
      has_identity = has_identity || name.starts_with(kIdentityPrefix);
      is_data_directory = is_data_directory || name == kHoldFileName || name.starts_with("index.sqlite") ||
                          (parsed && parsed->second == FileKind::kSegment);
      is_archive = is_archive || parsed || has_identity || is_data_directory;
      names.push_back(name);
      if (!parsed) continue;
      file_times.insert(get_creation_time(parsed->first));
      backup_files_.push_back({parsed->first, parsed->second, directory.file_system});
    }
    if (has_identity && is_data_directory && backup.size() == 1) {
      throw ConfigError(fmt::format(
          "{} is of a node with footage disks, so list their copies as further BACKUP directories", directory.name));
    }
    if (!is_archive)
      throw ConfigError(fmt::format("{} has no files of an archive node, such as *.v1.chunks", directory.name));
  }
  // A segment has all blocks of a partial file.
  std::erase_if(backup_files_, [](const BackupFile& file) { return file.kind == FileKind::kPartial; });
  std::ranges::sort(backup_files_, {}, &BackupFile::number);
  backup_clock_ = {names, file_times};
}

void BackupImporter::import_holds(std::span<const Disk> backup) {
  HoldStore& holds = storage_->get_holds();
  for (const Disk& directory : backup) {
    const HoldStore backup_holds(*directory.file_system);
    counts_.has_damaged_holds = counts_.has_damaged_holds || backup_holds.is_damaged();
    for (const auto& [id, record] : backup_holds.get_records())
      counts_.hold_changes += holds.merge_record(record) ? 1 : 0;
  }
  if (holds.is_damaged() && counts_.hold_changes > 0) {
    throw ConfigError(
        fmt::format("the node's file \"{}\" is damaged, so the backup's holds cannot be added; delete that file first",
                    kHoldFileName));
  }
  if (const std::optional<SharedBytes> content = holds.take_changes())
    HoldStore::write_file(files_.get_disks().get_file_system(kDataDirectory), *content);
}

void BackupImporter::import_table(std::span<const Disk> backup) {
  FileSystem& data_directory = files_.get_disks().get_file_system(kDataDirectory);
  ReplicatedTable table({}, [this](const TableRecordPointer& /*record*/) { ++counts_.table_changes; });
  table.load_file(read_table_file(data_directory));
  counts_.table_changes = 0;
  for (const Disk& directory : backup) {
    if (std::ranges::count(directory.file_system->list_files(), kTableFileName) == 0) continue;
    TableFile file = read_table_file(*directory.file_system);
    counts_.has_damaged_table = counts_.has_damaged_table || !file.is_intact;
    table.put_records(std::move(file.records));
  }
  const std::optional<TableWrite> write = table.take_write();
  if (write && !write_table_file(data_directory, *write))
    throw std::runtime_error(fmt::format("cannot write the node's file \"{}\"", kTableFileName));
}

MonotonicTime BackupImporter::poll(MonotonicTime now) {
  files_.poll(now);
  SegmentLog& log = storage_->get_log();
  const bool can_import = storage_->is_index_complete() && storage_->has_room() && log.has_spare_capacity();
  for (int step = 0; can_import && step < kRecordsPerStep && !backup_files_.empty() && !log.is_commit_large(); ++step) {
    import_next_record(storage_->get_time(now));
  }
  storage_->start_commit(now);
  log.finish_commit(storage_->get_time(now));
  if (backup_files_.empty()) return kNever;
  const MonotonicTime deadline = storage_->run_maintenance(now, /*defers_scrub=*/true);
  return can_import ? now : std::min(deadline, now + kBacklogPollInterval);
}

SharedBytes BackupImporter::read_backup_bytes(std::uint64_t offset, std::size_t size_bytes) try {
  return backup_file_->read(offset, size_bytes);
} catch (const std::system_error& error) {
  if (!is_damage_error(error)) throw;
  counts_.damaged_bytes += size_bytes;
  return {};
}

void BackupImporter::import_next_record(StorageTime now) {
  const BackupFile& file = backup_files_.front();
  if (!scanner_) {
    try {
      backup_file_ = file.file_system->open_existing_file(format_file_name(file.number, file.kind));
      scanner_.emplace(std::bind_front(&BackupImporter::read_backup_bytes, this), backup_file_->get_size());
    } catch (const std::system_error& error) {
      if (!is_damage_error(error)) throw;
      // The file's size is unknown.
      ++counts_.damaged_bytes;
    }
  }
  if (scanner_ && !scanner_->is_finished()) {
    Record record = scanner_->scan_next().value_or(Record{});
    backup_clock_.convert_times(get_creation_time(file.number), record);
    for (const RecordEntry& entry : record.entries) import_block(entry, now);
    return;
  }
  if (scanner_) counts_.damaged_bytes += scanner_->get_damaged_bytes();
  // A segment may end inside a commit, which was never acked.
  if (scanner_ && file.kind == FileKind::kChunks) counts_.damaged_bytes += scanner_->get_damaged_tail_bytes();
  scanner_.reset();
  backup_files_.pop_front();
}

void BackupImporter::import_block(RecordEntry entry, StorageTime now) {
  const BlockKey key = get_key(entry.header);
  BlockStore& store = storage_->get_store();
  SegmentLog& log = storage_->get_log();
  const std::optional<StoredBlock> existing = store.find_first_block(key.camera, {key.number, key.number + 1});
  if (std::optional<SharedBytes> media = existing ? store.read_media(*existing) : std::nullopt) {
    const bool is_same = existing->entry.checksum == entry.checksum;
    ++(is_same ? counts_.present_blocks : counts_.conflicting_blocks);
    // After a crash, the node's copy may be only in the page cache.
    if (log.is_recovered(*existing)) log.add_block(existing->entry, *std::move(media));
    return;
  }
  SharedBytes media = read_backup_bytes(entry.media_offset, entry.media_size);
  if (!is_media_intact(media.view(), entry.checksum)) {
    damaged_keys_.insert(key);
    return;
  }
  damaged_keys_.erase(key);
  entry.stored_at = compute_stored_at(entry, now);
  ++counts_.restored_blocks;
  counts_.restored_bytes += entry.media_size;
  log.add_block(entry, std::move(media));
}

// A block keeps the age that it had when the backup was taken. It is no younger than the camera's next block on this
// node, so it cannot displace later footage from a quota.
StorageTime BackupImporter::compute_stored_at(const RecordEntry& entry, StorageTime now) {
  const StorageTime stored_at = now - std::max(backup_clock_.get_resume_time() - entry.stored_at, Duration::zero());
  BlockStore& store = storage_->get_store();
  int row_budget = 0;
  const std::optional<BlockRange> next =
      store.find_first_run(entry.header.camera, {entry.get_number() + 1}, row_budget);
  if (!next) return stored_at;
  return std::min(stored_at, store.estimate_stored_at({entry.header.camera, next->begin}).value_or(stored_at));
}

BackupImporter::Counts BackupImporter::get_counts() const {
  Counts counts = counts_;
  counts.damaged_blocks = damaged_keys_.size();
  counts.expired_bytes = storage_->get_expired_bytes();
  counts.remaining_files = backup_files_.size();
  return counts;
}

}  // namespace ridgeline::archive
