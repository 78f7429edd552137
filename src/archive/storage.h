#pragma once

#include "archive/archive_node.h"
#include "archive/compactor.h"
#include "archive/hold_mirror.h"
#include "archive/index_preloader.h"
#include "archive/index_rebuilder.h"
#include "archive/oldest_footage.h"
#include "archive/refill_writer.h"
#include "archive/retention.h"
#include "archive/scrubber.h"

namespace ridgeline::archive {

// Everything that one node keeps on its disk, and the background work on it. Throws like SqliteDatabase.
class Storage {
 public:
  Storage(MonotonicTime now, DataFiles& files, const ArchiveConfig& config, bool is_index_discarded);

  // Starts a commit of the log, and raises the budget of compaction accordingly.
  void start_commit(MonotonicTime now);
  // Does one bounded step each of retention, index rebuild, compaction and scrub. Returns when to call again if no task
  // completes.
  MonotonicTime run_maintenance(MonotonicTime now, bool defers_scrub = false);
  // `is_commit` tells that the error is the log's, which a deletion on another disk would not cure.
  void handle_disk_full(MonotonicTime now, bool is_commit);

  [[nodiscard]] StorageTime get_time(MonotonicTime now) const { return StorageTime{now - clock_origin_}; }
  DataFiles& get_files() { return files_; }
  SegmentLog& get_log() { return log_; }
  [[nodiscard]] const SegmentLog& get_log() const { return log_; }
  IndexQueue& get_index() { return index_; }
  HoldStore& get_holds() { return holds_; }
  RefillWriter& get_refill_writer() { return refill_writer_; }
  BlockStore& get_store() { return store_; }
  [[nodiscard]] bool is_index_complete() const { return !rebuilder_.has_work(); }
  // Whether a block that the runs lack is missing. They may still have blocks of a lost disk.
  bool can_find_missing_blocks() { return !rebuilder_.has_unindexed_files() && !index_->lacks_runs(); }
  bool can_list_runs() { return is_index_complete() && !index_->lacks_runs(); }
  // Whether footage has been lost with a disk since the last call.
  bool take_lost_files() {
    const bool has_failed_refill = refill_writer_.take_failure();
    return rebuilder_.take_lost_files() || has_failed_refill;
  }
  // False while compaction is far behind.
  [[nodiscard]] bool has_room() const { return !log_.is_backlog_full(); }
  bool take_regained_space() { return retention_.take_regained_space(); }
  [[nodiscard]] bool is_retention_shortened() const { return retention_.is_shortened(); }
  [[nodiscard]] std::uint64_t get_expired_bytes() const { return retention_.get_deleted_bytes(); }
  [[nodiscard]] Duration get_oldest_footage_age(MonotonicTime now) const;
  void visit_metrics(const MetricVisitor& visitor) const;

 private:
  StorageTime run_index_users(StorageTime time, bool defers_scrub);

  DataFiles& files_;
  HoldStore holds_;
  HoldMirror hold_mirror_{files_, holds_};
  IndexQueue index_;
  IndexRebuilder rebuilder_;
  SegmentLog log_;
  MonotonicTime clock_origin_;
  BlockStore store_;
  Compactor compactor_;
  RefillWriter refill_writer_;
  HoldKeeper hold_keeper_;
  Retention retention_;
  OldestFootage oldest_footage_;
  IndexPreloader preloader_;
  // By disk.
  std::vector<Scrubber> scrubbers_;
};

}  // namespace ridgeline::archive
