#pragma once

#include <map>
#include <set>

#include "archive/record.h"
#include "core/file_system.h"

namespace ridgeline::archive {

// The jumps of the storage clock in a directory of 0.6.0 to 0.8.0, into which files of another disk were copied. The
// files from before a jump must not age by it. Those versions named a jump `clock-BEFORE-AFTER`, after a minute in
// which it was only a marker `clock-BEFORE` with later files or markers beside it.
class ClockJumps {
 public:
  ClockJumps() = default;
  // `file_times` are the creation times of the data files among `names`.
  ClockJumps(const std::vector<std::string>& names, const std::set<StorageTime>& file_times);

  // Gives each jump its name, and removes the other markers, which later files would turn into jumps.
  void write_names(FileSystem& file_system);
  [[nodiscard]] bool has_unnamed_jumps() const { return !unnamed_jumps_.empty(); }
  [[nodiscard]] StorageTime get_resume_time() const { return resume_time_; }
  // Converts the times of a record from a file of this creation time to the present storage clock.
  void convert_times(StorageTime creation_time, Record& record) const;

 private:
  // The time after each jump, by the marker before it.
  std::map<StorageTime, StorageTime> jumps_;
  std::set<StorageTime> unnamed_jumps_;
  std::vector<std::string> obsolete_names_;
  StorageTime resume_time_;
};

}  // namespace ridgeline::archive
