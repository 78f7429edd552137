#pragma once

#include "archive/data_files.h"
#include "archive/hold_store.h"

namespace ridgeline::archive {

// Keeps a copy of the holds on each footage disk. A node that has lost its data directory would otherwise delete the
// held footage that those disks still have.
class HoldMirror {
 public:
  HoldMirror(DataFiles& files, HoldStore& holds) : files_(files), holds_(holds) {}

  // Merges the copies of disks that have come online, and starts to write any changes. Call before deleting footage.
  void poll();

 private:
  DataFiles& files_;
  HoldStore& holds_;
  std::set<DiskIndex> merged_disks_;
  // As of the last writes.
  std::pair<std::uint64_t, std::uint64_t> change_counts_;
  DiskTasks writes_;
};

}  // namespace ridgeline::archive
