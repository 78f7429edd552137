#pragma once

#include <map>

#include "archive/hold_store.h"
#include "archive/index_queue.h"
#include "archive/segment_log.h"

namespace ridgeline::archive {

// Estimates the size of all held footage, wherever it is in the deletion order. Reads no data file.
class HeldSizeMeter {
 public:
  HeldSizeMeter(const SegmentLog& log, IndexQueue& index, const HoldStore& holds)
      : log_(log), index_(index), holds_(holds) {}

  // Does a bounded step, and is empty if it needs another call.
  std::optional<std::uint64_t> measure_bytes();

 private:
  bool is_held(CameraId camera, TimeRange times);
  std::uint64_t measure_file(const ChunkFile& file);
  // Forgets the files that the index no longer lists.
  void queue_unmeasured_files();

  const SegmentLog& log_;
  IndexQueue& index_;
  const HoldStore& holds_;
  // The members below are valid for this HoldStore::get_change_count().
  std::uint64_t hold_change_count_ = 0;
  // Sorted and disjoint.
  std::map<CameraId, std::vector<TimeRange>> held_times_;
  std::map<FileNumber, std::uint64_t> file_bytes_;
  std::vector<ChunkFile> unmeasured_files_;
};

}  // namespace ridgeline::archive
