#include "archive/data_files.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <system_error>

namespace ridgeline::archive {
namespace {

constexpr std::size_t kNumberDigits = 16;
// By FileKind.
constexpr std::array<std::string_view, 3> kSuffixes = {".v1.segment", ".v1.chunks", ".v1.partial"};
constexpr std::size_t kMaxOpenFiles = 64;
constexpr std::size_t kMaxReadErrorLocations = 4096;
constexpr int kReadAttemptCount = 3;
constexpr Duration kReadErrorGracePeriod = 30s;
// XFS frees the space of a removed file in the background, and Btrfs at its next commit, every 30 s.
constexpr Duration kMaxFreeingDelay = 40s;
constexpr std::size_t kProbeBytes = 4096;
// The location of the errors in opening a file.
constexpr std::uint64_t kInodeOffset = std::numeric_limits<std::uint64_t>::max();
// Twice a commit of 400 cameras. Smaller commits stay in the page cache, where replays of the last minutes find them
// without a seek per block. Larger ones show heavy load, under which filling the cache is the bottleneck.
constexpr std::size_t kMinDirectAppendBytes = 1'500'000;

}  // namespace

std::optional<std::pair<FileNumber, FileKind>> parse_file_name(std::string_view name) {
  FileNumber number = 0;
  const char* number_end = std::from_chars(name.begin(), name.end(), number).ptr;
  if (number_end != name.begin() + kNumberDigits || number <= 0) return std::nullopt;
  const std::string_view suffix = name.substr(kNumberDigits);
  const auto* match = std::ranges::find(kSuffixes, suffix);
  if (match != kSuffixes.end()) return std::pair{number, static_cast<FileKind>(match - kSuffixes.begin())};
  if (!suffix.starts_with(".v") || suffix.starts_with(".v1.")) return std::nullopt;
  throw ConfigError(fmt::format("archive file {} has an unsupported format version; this program reads v1", name));
}

bool is_damage_error(const std::system_error& error) {
  const int code = error.code().value();
  return code == EIO || code == EBADMSG || code == EUCLEAN || code == ENODATA;
}

std::string format_file_name(FileNumber number, FileKind kind) {
  return fmt::format("{:0{}}{}", number, kNumberDigits, kSuffixes.at(static_cast<std::size_t>(kind)));
}

void DataFiles::load_directory() {
  files_.clear();
  open_files_.clear();
  used_bytes_ = 0;
  const std::vector<std::string> names = file_system_.list_files();
  std::set<StorageTime> file_times;
  for (const std::string& name : names) {
    const auto parsed = parse_file_name(name);
    if (!parsed) continue;
    files_.emplace(parsed->first, DataFile{.kind = parsed->second});
    file_times.insert(get_creation_time(parsed->first));
  }
  clock_jumps_ = {names, file_times};
  last_number_ = std::max(last_number_, clock_jumps_.get_resume_time().time_since_epoch().count());
}

void DataFiles::convert_times(FileNumber number, Record& record) const {
  clock_jumps_.convert_times(get_creation_time(number), record);
}

std::vector<FileNumber> DataFiles::list_files(FileKind kind) const {
  std::vector<FileNumber> numbers;
  for (const auto& [number, file] : files_) {
    if (file.kind == kind) numbers.push_back(number);
  }
  return numbers;
}

std::uint64_t DataFiles::get_free_bytes() {
  try {
    return file_system_.get_free_bytes();
  } catch (const std::system_error&) {
    return 0;
  }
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
  const std::string name = format_file_name(++last_number_, FileKind::kPartial);
  const auto fails_as_damaged = [](const auto& operation) {
    try {
      operation();
      return false;
    } catch (const std::system_error& error) {
      return is_damage_error(error);
    }
  };
  const bool has_failed = fails_as_damaged([&] {
    const SharedBytes content{Bytes(kProbeBytes)};
    const std::unique_ptr<File> file = file_system_.open_file(name);
    file->append({&content, 1});
    file->sync();
    file->evict_pages(kProbeBytes);
    file->read(0, kProbeBytes);
  });
  if (fails_as_damaged([&] { file_system_.remove_file(name); }) || has_failed) return true;
  online_time_ = now_;
  return false;
}

void DataFiles::set_size(FileNumber number, std::uint64_t size_bytes) {
  used_bytes_ += size_bytes - std::exchange(files_.at(number).size_bytes, size_bytes);
}

FileNumber DataFiles::add_file(FileKind kind, StorageTime now) {
  return files_.emplace(allocate_number(now), DataFile{.kind = kind}).first->first;
}

FileNumber DataFiles::allocate_number(StorageTime now) {
  last_number_ = std::max(last_number_ + 1, now.time_since_epoch().count());
  return last_number_;
}

void DataFiles::append_and_sync(FileNumber number, std::span<const SharedBytes> pieces) {
  const bool is_new = get_size(number) == 0;
  std::size_t size_bytes = 0;
  for (const SharedBytes& piece : pieces) size_bytes += piece.size();
  const bool is_direct = size_bytes >= kMinDirectAppendBytes;
  if (is_direct) files_.at(number).direct_bytes += size_bytes;
  File& file = open_file(number);
  file.set_direct_writes(is_direct);
  try {
    file.append(pieces);
  } catch (const std::system_error&) {
    set_size(number, file.get_size());
    throw;
  }
  set_size(number, file.get_size());
  file.sync();
  if (is_new) file_system_.sync_directory();
}

std::unique_ptr<File> DataFiles::open_unshared_file(FileNumber number) {
  return file_system_.open_file(format_file_name(number, files_.at(number).kind));
}

void DataFiles::publish_file(FileNumber number) {
  file_system_.rename_file(format_file_name(number, FileKind::kPartial), format_file_name(number, FileKind::kChunks));
  files_.at(number).kind = FileKind::kChunks;
  file_system_.sync_directory();
}

FileNumber DataFiles::renumber_file(FileNumber number, StorageTime now) {
  const FileNumber new_number = allocate_number(now);
  file_system_.rename_file(format_file_name(number, FileKind::kChunks),
                           format_file_name(new_number, FileKind::kChunks));
  open_files_.erase(number);
  files_.emplace(new_number, files_.extract(number).mapped());
  return new_number;
}

void DataFiles::remove_file(FileNumber number) {
  if (!has_file(number)) return;
  open_files_.erase(number);
  try {
    file_system_.remove_file(format_file_name(number, files_.at(number).kind));
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::no_such_file_or_directory && (!is_damage_error(error) || is_disk_offline())) throw;
  }
  first_error_times_.erase(number);
  count_recently_removed_bytes();
  recent_removals_.emplace_back(now_, get_size(number));
  set_size(number, 0);
  files_.erase(number);
}

bool DataFiles::try_access(FileNumber number, std::uint64_t offset, const std::function<void(File&)>& access) {
  std::pair location{number, kInodeOffset};
  const auto clear_errors = [&] {
    if (read_error_counts_.erase(location) > 0) first_error_times_.erase(number);
  };
  try {
    File& file = open_file(number);
    clear_errors();
    location.second = offset;
    access(file);
    clear_errors();
    return true;
  } catch (const std::system_error& error) {
    if (!is_damage_error(error)) throw;
    first_error_times_.try_emplace(number, now_);
    if (read_error_counts_.size() >= kMaxReadErrorLocations) read_error_counts_.clear();
    int& error_count = read_error_counts_[location];
    error_count = std::min(error_count + 1, kReadAttemptCount);
    if (error_count < kReadAttemptCount) throw;
    return false;
  }
}

std::optional<SharedBytes> DataFiles::try_read_bytes(FileNumber number, std::uint64_t offset, std::size_t size_bytes) {
  SharedBytes bytes;
  if (has_file(number) && !try_access(number, offset, [&](File& file) { bytes = file.read(offset, size_bytes); })) {
    return std::nullopt;
  }
  return bytes;
}

void DataFiles::require_persistent_errors(FileNumber number) {
  const auto first = first_error_times_.find(number);
  if (first == first_error_times_.end()) return;
  if (now_ >= first->second + kReadErrorGracePeriod) {
    if (!is_disk_offline()) return;
    first->second = now_;
  }
  throw std::system_error(EIO, std::generic_category(), "read " + format_file_name(number, files_.at(number).kind));
}

SharedBytes DataFiles::read_bytes(FileNumber number, std::uint64_t offset, std::size_t size_bytes) {
  // Once the grace period has passed, each further bad sector must not cost a pause and another scan of the file.
  const auto first_error = first_error_times_.find(number);
  if (first_error != first_error_times_.end() && now_ >= first_error->second + kReadErrorGracePeriod) {
    for (int attempt = 1; attempt < kReadAttemptCount; ++attempt) {
      try {
        if (std::optional<SharedBytes> bytes = try_read_bytes(number, offset, size_bytes)) return *std::move(bytes);
        break;
      } catch (const std::system_error& error) {
        if (!is_damage_error(error)) throw;
      }
    }
  }
  std::optional<SharedBytes> bytes = try_read_bytes(number, offset, size_bytes);
  if (!bytes) require_persistent_errors(number);
  return std::move(bytes).value_or(SharedBytes());
}

ReadFunction DataFiles::make_reader(FileNumber number) {
  return
      [this, number](std::uint64_t offset, std::size_t size_bytes) { return read_bytes(number, offset, size_bytes); };
}

RecordScanner DataFiles::make_scanner(FileNumber number) {
  std::uint64_t size_bytes = 0;
  if (!try_access(number, kInodeOffset, [&](File& file) { size_bytes = file.get_size(); }))
    require_persistent_errors(number);
  if (get_size(number) == 0) set_size(number, size_bytes);
  return {make_reader(number), size_bytes};
}

File& DataFiles::open_file(FileNumber number) {
  if (const auto found = open_files_.find(number); found != open_files_.end()) return *found->second;
  if (open_files_.size() >= kMaxOpenFiles) open_files_.clear();
  return *open_files_.emplace(number, open_unshared_file(number)).first->second;
}

}  // namespace ridgeline::archive
