#pragma once

#include "camera/clock_history.h"
#include "camera/ordered_disk_queue.h"

namespace ridgeline {

// Keeps the ClockHistory current and on the disk, so that a later boot can date what this one could not.
class ClockRecorder {
 public:
  // `host_boot_id` is CameraConfig's, and `newest_block` the spool's.
  ClockRecorder(const NodeContext& context, const std::string& host_boot_id,
                const std::optional<BlockHeader>& newest_block);

  // `is_final` is true from the first sample on with which footage may be archived. If `is_imprecise`, `utc` may
  // be off by over 1 s.
  void add_sample(MonotonicTime now, UtcTime utc, bool is_confirmed, bool is_final, bool is_imprecise = false);
  // Dates the footage between two samples of this boot, of which `end` may be off by `max_error`, and marks the part
  // that may be off by over 1 s. Requires `max_error` to exceed that.
  void add_imprecise_outage(const UtcSample& begin, const UtcSample& end, Duration max_error);
  // For a block that is about to be backfilled. Marks a date that may be off by over 1 s as an estimate.
  void map_date(BlockHeader& header, bool was_pending) const;
  // Dates the other blocks of that boot in line with one that the archive has.
  void adopt_archived_date(const BlockHeader& header);
  // Call it once the spool has no block from before the first final sample, nor from before a later confirmed one.
  void remove_mappings();

  // Returns when to call again for the disk. A regular write waits for the node's next poll, which the mesh causes.
  MonotonicTime poll(MonotonicTime now);
  // Blocks until the history is written.
  void flush(MonotonicTime now);

 private:
  void measure_drift(const UtcSample& sample);
  void request_write() { write_time_ = kDistantPast; }

  NodeContext context_;
  UtcTime boot_wall_clock_;
  // Empty if it is unknown or on the disk.
  SharedBytes unwritten_host_boot_id_;
  ClockHistory history_;
  bool has_final_sample_ = false;
  // The drift is measured from the last sample before `settling_end_time_`.
  UtcSample drift_origin_;
  MonotonicTime settling_end_time_ = kNever;
  MonotonicTime write_time_ = kDistantPast;
  // Last, so that its destructor waits for the disk before any other member is destroyed.
  OrderedDiskQueue disk_;
};

}  // namespace ridgeline
