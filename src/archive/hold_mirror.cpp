#include "archive/hold_mirror.h"

#include <algorithm>

namespace ridgeline::archive {

void HoldMirror::poll() {
  const auto get_change_counts = [&] { return std::pair(files_.get_disk_change_count(), holds_.get_change_count()); };
  if (change_counts_ == get_change_counts()) return;
  DiskSet& disks = files_.get_disks();
  std::vector<DiskIndex> online_disks;
  for (DiskIndex disk = 1; disk < disks.get_count(); ++disk) {
    if (disks.get_status(disk).is_online) online_disks.push_back(disk);
  }
  std::erase_if(merged_disks_, [&](DiskIndex disk) { return !std::ranges::binary_search(online_disks, disk); });
  for (const DiskIndex disk : online_disks) {
    if (merged_disks_.insert(disk).second) holds_.merge_copy(disks.get_hold_copy(disk).view());
  }
  change_counts_ = get_change_counts();
  if (online_disks.empty() || holds_.get_records().empty()) return;
  // Those that have not started are superseded.
  writes_.clear();
  const SharedBytes content = holds_.encode_records();
  for (const DiskIndex disk : online_disks) {
    writes_.push_back(disks.start_task(disk, IoClass::kBackground, [content](FileSystem& file_system) {
      HoldStore::write_copy(file_system, content);
      return std::monostate();
    }));
  }
}

}  // namespace ridgeline::archive
