#pragma once

#include <map>

#include "core/file_system.h"
#include "wire/archive_messages.h"

namespace ridgeline::archive {

inline constexpr std::string_view kHoldFileName = "holds";

// Extended back so that they include the preceding keyframe.
inline TimeRange get_held_times(const Hold& hold) {
  // Exceeds the keyframe interval of a surveillance camera.
  constexpr Duration kKeyframeMargin = 30s;
  return {hold.start_utc - kKeyframeMargin, hold.end_utc};
}

// One node's copy of all holds, released ones included. Methods throw std::system_error on I/O errors.
class HoldStore {
 public:
  // Throws ConfigError if the file has another format version.
  explicit HoldStore(FileSystem& file_system);

  // Returns whether `record` is new, or releases a hold.
  bool merge_record(const HoldRecord& record);
  // Records that a peer's complete list has been merged, which replaces a damaged file.
  void mark_restored();
  // Returns the content for write_file() if there are changes, which then count as saved. Empty while the file is
  // damaged. Tries again to read an unreadable one.
  std::optional<SharedBytes> take_changes();
  void mark_unsaved() { has_changes_ = true; }
  // For the copy on a footage disk. An empty or damaged one is ignored.
  void merge_copy(ByteView content) { load_records(content); }

  // These three may run on any thread.
  static void write_file(FileSystem& data_directory, const SharedBytes& content);
  // Empty if it is absent or unreadable.
  static SharedBytes read_copy(FileSystem& footage_disk);
  static void write_copy(FileSystem& footage_disk, const SharedBytes& content);
  [[nodiscard]] SharedBytes encode_records() const;

  [[nodiscard]] const std::map<std::uint64_t, HoldRecord>& get_records() const { return records_; }
  // The get_held_times() of the holds on `camera`. They may overlap.
  [[nodiscard]] std::vector<TimeRange> list_held_times(CameraId camera) const;
  // If so, any footage may be held.
  [[nodiscard]] bool is_damaged() const { return is_damaged_; }
  [[nodiscard]] bool has_holds() const { return !held_times_.empty(); }
  // Both count since boot.
  [[nodiscard]] std::uint64_t get_change_count() const { return records_.size() + release_count_; }
  [[nodiscard]] std::uint64_t get_release_count() const { return release_count_; }

 private:
  // Merges the file and its copies. Returns whether there are no copies.
  bool load_files();
  // Returns false if `content` is damaged.
  bool load_records(ByteView content);

  FileSystem& file_system_;
  std::map<std::uint64_t, HoldRecord> records_;
  // By camera and Hold::id.
  std::map<std::pair<CameraId, std::uint64_t>, TimeRange> held_times_;
  std::uint64_t release_count_ = 0;
  bool has_changes_ = false;
  bool is_damaged_ = false;
  bool is_unread_ = false;
};

}  // namespace ridgeline::archive
