#include "archive/data_files.h"

#include <spdlog/spdlog.h>

#include <numeric>

namespace ridgeline::archive {
namespace {

constexpr Duration kReadErrorGracePeriod = 30s;
// XFS frees the space of a removed file in the background, and Btrfs at its next commit, every 30 s.
constexpr Duration kMaxFreeingDelay = 40s;

// An interrupted task may have renamed a partial file.
std::monostate remove_data_file(FileSystem& file_system, FileNumber number, FileKind kind) {
  try {
    file_system.remove_file(format_file_name(number, kind));
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::no_such_file_or_directory) throw;
    if (kind == FileKind::kPartial) remove_data_file(file_system, number, FileKind::kChunks);
  }
  return {};
}

}  // namespace

void publish_partial_file(FileSystem& file_system, FileNumber number) {
  file_system.rename_file(format_file_name(number, FileKind::kPartial), format_file_name(number, FileKind::kChunks));
  file_system.sync_directory();
}

void DataFiles::load_directory() {
  const std::vector<std::string> names = disks_.get_file_system(kDataDirectory).list_files();
  replace_files(kDataDirectory, names);
  std::set<StorageTime> file_times;
  for (const auto& [number, file] : files_) file_times.insert(file_times.end(), get_creation_time(number));
  clock_jumps_ = {names, file_times};
  last_number_ = std::max(last_number_, clock_jumps_.get_resume_time().time_since_epoch().count());
}

void DataFiles::poll(MonotonicTime now) {
  now_ = now;
  std::erase_if(removals_, [](const DiskTaskPointer<>& removal) { return removal->is_done; });
  apply_changes(disks_.poll(now));
}

void DataFiles::apply_changes(const std::vector<DiskSet::Change>& changes) {
  for (const auto& [disk, names] : changes) replace_files(disk, names);
  disk_change_count_ += changes.size();
}

void DataFiles::replace_files(DiskIndex disk, const std::vector<std::string>& names) {
  std::erase_if(files_, [&](const auto& entry) { return entry.second.disk == disk; });
  used_bytes_[disk] = 0;
  for (const std::string& name : names) {
    const auto parsed = parse_file_name(name);
    if (!parsed || !files_.emplace(parsed->first, DataFile{parsed->second, disk}).second) continue;
    last_number_ = std::max(last_number_, parsed->first);
    if (disk != kDataDirectory && parsed->second == FileKind::kPartial) remove_file(parsed->first);
  }
  std::erase_if(read_errors_, [&](const auto& entry) { return !has_file(entry.first); });
}

std::vector<DiskStatus> DataFiles::list_footage_disks() const {
  std::vector<DiskStatus> statuses;
  for (DiskIndex disk = 1; disk < disks_.get_count(); ++disk) {
    statuses.emplace_back(disks_.get_status(disk)).used_bytes = used_bytes_[disk];
  }
  return statuses;
}

void DataFiles::convert_times(FileNumber number, Record& record) const {
  clock_jumps_.convert_times(get_creation_time(number), record);
}

std::vector<FileNumber> DataFiles::list_files(FileKind kind, std::optional<DiskIndex> disk) const {
  std::vector<FileNumber> numbers;
  for (const auto& [number, file] : files_) {
    if (file.kind == kind && file.disk == disk.value_or(file.disk)) numbers.push_back(number);
  }
  return numbers;
}

std::uint64_t DataFiles::get_used_bytes() const { return std::reduce(used_bytes_.begin(), used_bytes_.end()); }

std::uint64_t DataFiles::get_free_bytes() {
  return disks_.has_footage_disks() ? disks_.get_footage_free_bytes() : get_log_free_bytes();
}

std::uint64_t DataFiles::get_log_free_bytes() try {
  return disks_.get_file_system(kDataDirectory).get_free_bytes();
} catch (const std::system_error&) {
  return 0;
}

std::uint64_t DataFiles::count_recently_removed_bytes() {
  while (!recent_removals_.empty() && recent_removals_.front().first + kMaxFreeingDelay < now_)
    recent_removals_.pop_front();
  std::uint64_t total_bytes = 0;
  for (const auto& [time, size_bytes] : recent_removals_) total_bytes += size_bytes;
  return total_bytes;
}

// The probe has a new name each time, so it avoids damaged inodes. A boot deletes those that are left.
bool DataFiles::is_disk_offline() {
  if (online_time_ == now_) return false;
  try {
    probe_disk(disks_.get_file_system(kDataDirectory), format_file_name(++last_number_, FileKind::kPartial));
  } catch (const std::system_error& error) {
    if (is_damage_error(error)) return true;
  }
  online_time_ = now_;
  return false;
}

void DataFiles::set_size(FileNumber number, std::uint64_t size_bytes) {
  DataFile& file = files_.at(number);
  used_bytes_[file.disk] += size_bytes - std::exchange(file.size_bytes, size_bytes);
}

FileNumber DataFiles::add_file(FileKind kind, StorageTime now, DiskIndex disk) {
  return files_.emplace(allocate_number(now), DataFile{kind, disk}).first->first;
}

FileNumber DataFiles::allocate_number(StorageTime now) {
  return last_number_ = std::max(last_number_ + 1, now.time_since_epoch().count());
}

FileNumber DataFiles::renumber_file(FileNumber number, StorageTime now) {
  const FileNumber new_number = allocate_number(now);
  disks_.get_file_system(get_disk(number))
      .rename_file(get_name(number), format_file_name(new_number, FileKind::kChunks));
  files_.emplace(new_number, files_.extract(number).mapped());
  return new_number;
}

void DataFiles::remove_file(FileNumber number) {
  if (!has_file(number)) return;
  const auto [kind, disk, size_bytes] = files_.at(number);
  const auto remove = [number, kind = kind](FileSystem& file_system) {
    return remove_data_file(file_system, number, kind);
  };
  if (disk != kDataDirectory) {
    removals_.push_back(disks_.start_task(disk, IoClass::kBackground, remove));
    disks_.record_growth(disk, -static_cast<std::int64_t>(size_bytes));
  } else {
    // At once, since the index may need the space.
    try {
      remove(disks_.get_file_system(disk));
    } catch (const std::system_error& error) {
      if (!is_damage_error(error) || is_disk_offline()) throw;
    }
  }
  read_errors_.erase(number);
  count_recently_removed_bytes();
  recent_removals_.emplace_back(now_, size_bytes);
  set_size(number, 0);
  files_.erase(number);
}

void DataFiles::record_read(FileNumber number, std::uint64_t offset, bool has_failed) {
  if (!has_file(number)) return;
  if (has_failed) {
    if (read_errors_.try_emplace(number, ReadError{now_, offset}).second)
      spdlog::error("cannot read {} in {} at offset {}", get_name(number), disks_.get_status(get_disk(number)).name,
                    offset);
    disks_.report_error(get_disk(number));
  } else if (const auto error = read_errors_.find(number);
             error != read_errors_.end() && error->second.offset == offset) {
    read_errors_.erase(error);
  }
}

void DataFiles::require_persistent_errors(FileNumber number) {
  if (!has_file(number)) throw std::system_error(EIO, std::generic_category(), "read a file of an offline disk");
  const auto error = read_errors_.find(number);
  if (error == read_errors_.end()) return;
  if (now_ >= error->second.time + kReadErrorGracePeriod) {
    // The errors would have taken a failed footage disk offline.
    const bool is_online = get_disk(number) != kDataDirectory || !is_disk_offline();
    // This read may have failed in an outage that has ended since, so only the next one counts.
    if (std::exchange(error->second.is_final_attempt, is_online) && is_online) return;
    if (!is_online) error->second.time = now_;
  }
  throw std::system_error(EIO, std::generic_category(), "read " + get_name(number));
}

}  // namespace ridgeline::archive
