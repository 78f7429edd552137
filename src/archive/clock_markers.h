#pragma once

#include <map>
#include <optional>
#include <set>

#include "archive/record.h"
#include "core/file_system.h"

namespace ridgeline::archive {

// The storage clock resumes from the newest file, so files that are restored from another disk can advance it. Empty
// files mark how far this directory's clock has run, and each such jump, which must not age the earlier files. After an
// I/O error a marker stays behind, and the next boot keeps footage longer.
class ClockMarkers {
 public:
  explicit ClockMarkers(FileSystem& file_system) : file_system_(file_system) {}

  // `file_times` are the creation times of the data files among `names`. Returns where the clock resumes.
  StorageTime load_markers(const std::vector<std::string>& names, const std::set<StorageTime>& file_times);
  // Call before creating a data file.
  void advance_marker(StorageTime now);
  // For a directory without data files.
  void remove_marker();

  // What to add to the times that a file of this creation time contains.
  [[nodiscard]] Duration compute_offset(StorageTime creation_time) const;
  // Where the last jump ended. The times of earlier files do not tell the order in which their blocks arrived.
  [[nodiscard]] StorageTime get_last_jump_time() const {
    return jumps_.empty() ? StorageTime::min() : jumps_.rbegin()->second;
  }
  // Whether the index may still have times without their offsets.
  [[nodiscard]] bool has_new_jumps() const { return !new_jumps_.empty(); }

 private:
  FileSystem& file_system_;
  std::optional<StorageTime> marker_;
  // The time after each jump, by the marker before it.
  std::map<StorageTime, StorageTime> jumps_;
  // Those whose files are still named as markers. They are renamed once the index has had time to become durable.
  std::set<StorageTime> new_jumps_;
  StorageTime resume_time_;
};

}  // namespace ridgeline::archive
