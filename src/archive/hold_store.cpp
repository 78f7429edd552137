#include "archive/hold_store.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "archive/file_reader.h"
#include "wire/message_codec.h"

namespace ridgeline::archive {
namespace {

constexpr std::uint8_t kFormatVersion = 1;

struct SavedHold {
  Hold hold;
  bool is_released = false;
};
using SavedHolds = std::variant<std::vector<SavedHold>>;

// 0.8.0 kept copies, which differ from the file `holds` if a backup was copied into the directory.
constexpr std::string_view kCopyPrefix = "holds-";
// With that prefix, a restore finds it too.
constexpr const char* kFootageDiskCopyName = "holds-copy";

std::vector<std::string> list_copy_names(FileSystem& file_system) {
  std::vector<std::string> names = file_system.list_files();
  std::erase_if(names, [](const std::string& name) { return !name.starts_with(kCopyPrefix); });
  return names;
}

SharedBytes read_hold_file(FileSystem& file_system, const std::string& name) {
  const std::unique_ptr<File> file = file_system.open_existing_file(name);
  return file->read(0, file->get_size());
}

void replace_hold_file(FileSystem& file_system, const std::string& name, const SharedBytes& content) {
  const std::string next_name = fmt::format("{}.next", kHoldFileName);
  if (std::ranges::binary_search(file_system.list_files(), next_name)) file_system.remove_file(next_name);
  const std::unique_ptr<File> file = file_system.open_file(next_name);
  file->append({&content, 1});
  file->sync();
  file_system.rename_file(next_name, name);
  file_system.sync_directory();
}

}  // namespace

HoldStore::HoldStore(FileSystem& file_system) : file_system_(file_system) {
  is_damaged_ = is_unread_ = true;
  try {
    has_changes_ = !load_files();
  } catch (const std::system_error& error) {
    if (!is_damage_error(error)) throw;
  }
}

bool HoldStore::load_files() {
  const std::vector<std::string> copy_names = list_copy_names(file_system_);
  std::vector<std::string> names = copy_names;
  if (std::ranges::binary_search(file_system_.list_files(), kHoldFileName)) names.emplace_back(kHoldFileName);
  bool is_intact = true;
  for (const std::string& name : names)
    is_intact = load_records(read_hold_file(file_system_, name).view()) && is_intact;
  is_damaged_ = !is_intact;
  is_unread_ = false;
  return copy_names.empty();
}

bool HoldStore::load_records(ByteView content) {
  ByteReader reader(content);
  const auto checksum = reader.read<std::uint64_t>();
  const ByteView encoded = reader.read_remaining();
  if (encoded.empty() || compute_checksum(encoded) != checksum) return false;
  const auto saved = ridgeline::parse_message<SavedHolds>({kFormatVersion}, {Bytes(encoded.begin(), encoded.end())});
  if (!saved) {
    throw ConfigError(fmt::format("archive file {} has format version {}; this program reads version {}", kHoldFileName,
                                  encoded.front(), kFormatVersion));
  }
  for (const auto& [hold, is_released] : std::get<0>(*saved)) merge_record({0, hold, is_released});
  return true;
}

bool HoldStore::merge_record(const HoldRecord& record) {
  const std::uint64_t id = record.hold.id;
  const auto [position, is_new] = records_.try_emplace(id, record);
  HoldRecord& stored = position->second;
  if (!is_new && (stored.is_released || !record.is_released)) return false;
  if (record.is_released) {
    for (const CameraId camera : stored.hold.cameras) held_times_.erase({camera, id});
    stored = {.hold = {.id = id}, .is_released = true};
    ++release_count_;
  }
  const Hold& hold = stored.hold;
  for (const CameraId camera : hold.cameras) held_times_[{camera, id}] = get_held_times(hold);
  has_changes_ = true;
  return true;
}

void HoldStore::mark_restored() { has_changes_ = std::exchange(is_damaged_, false) || has_changes_; }

SharedBytes HoldStore::encode_records() const {
  std::vector<SavedHold> saved;
  saved.reserve(records_.size());
  for (const auto& [id, record] : records_) saved.push_back({record.hold, record.is_released});
  const Bytes encoded = ridgeline::encode_message({kFormatVersion}, SavedHolds{std::move(saved)}).header;
  Bytes content;
  ByteWriter writer(content);
  writer.write(compute_checksum(encoded));
  writer.write_bytes(encoded);

  return SharedBytes(std::move(content));
}

SharedBytes HoldStore::read_copy(FileSystem& footage_disk) try {
  return read_hold_file(footage_disk, kFootageDiskCopyName);
} catch (const std::system_error&) {
  // The other disks have one too.
  return {};
}

void HoldStore::write_copy(FileSystem& footage_disk, const SharedBytes& content) {
  replace_hold_file(footage_disk, kFootageDiskCopyName, content);
}

std::optional<SharedBytes> HoldStore::take_changes() {
  if (is_damaged_ && is_unread_ && !load_files()) has_changes_ = true;
  if (is_damaged_ || !std::exchange(has_changes_, false)) return std::nullopt;
  return encode_records();
}

void HoldStore::write_file(FileSystem& data_directory, const SharedBytes& content) {
  replace_hold_file(data_directory, std::string(kHoldFileName), content);
  // A copy that stays only repeats these records.
  for (const std::string& name : list_copy_names(data_directory)) data_directory.remove_file(name);
}

std::vector<TimeRange> HoldStore::list_held_times(CameraId camera) const {
  std::vector<TimeRange> times;
  for (auto entry = held_times_.lower_bound({camera, 0}); entry != held_times_.end() && entry->first.first == camera;
       ++entry) {
    times.push_back(entry->second);
  }
  return times;
}

}  // namespace ridgeline::archive
