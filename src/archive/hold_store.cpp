#include "archive/hold_store.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "archive/data_files.h"
#include "wire/message_codec.h"

namespace ridgeline::archive {
namespace {

constexpr std::uint8_t kFormatVersion = 1;

struct SavedHold {
  Hold hold;
  bool is_released = false;
};
using SavedHolds = std::variant<std::vector<SavedHold>>;

}  // namespace

HoldStore::HoldStore(FileSystem& file_system) : file_system_(file_system) {
  if (!std::ranges::binary_search(file_system.list_files(), kHoldFileName)) return;
  is_damaged_ = is_unread_ = true;
  try {
    load_file();
  } catch (const std::system_error& error) {
    if (!is_damage_error(error)) throw;
  }
  has_changes_ = false;
  if (!is_damaged_) return;
  spdlog::error(
      "the file \"{}\" is damaged or unreadable, so no footage is deleted until a peer restores it; without a peer, "
      "delete the "
      "file, restart, and add the holds again",
      kHoldFileName);
}

void HoldStore::load_file() {
  const std::unique_ptr<File> file = file_system_.open_file(std::string(kHoldFileName));
  is_damaged_ = !load_records(file->read(0, file->get_size()).view());
  is_unread_ = false;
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

void HoldStore::save_changes() {
  if (is_damaged_ && is_unread_) load_file();
  if (!has_changes_ || is_damaged_) return;
  std::vector<SavedHold> saved;
  saved.reserve(records_.size());
  for (const auto& [id, record] : records_) saved.push_back({record.hold, record.is_released});
  const Bytes encoded = ridgeline::encode_message({kFormatVersion}, SavedHolds{std::move(saved)}).header;
  Bytes content;
  ByteWriter writer(content);
  writer.write(compute_checksum(encoded));
  writer.write_bytes(encoded);

  const std::string next_name = fmt::format("{}.next", kHoldFileName);
  if (std::ranges::binary_search(file_system_.list_files(), next_name)) file_system_.remove_file(next_name);
  const std::unique_ptr<File> file = file_system_.open_file(next_name);
  file->append(std::array{SharedBytes(std::move(content))});
  file->sync();
  file_system_.rename_file(next_name, std::string(kHoldFileName));
  file_system_.sync_directory();
  has_changes_ = false;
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
