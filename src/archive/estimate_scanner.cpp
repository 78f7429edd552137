#include "archive/estimate_scanner.h"

namespace ridgeline::archive {
namespace {

// For files that were unreadable, or that a hold has renumbered during the pass.
constexpr Duration kPassInterval = 10min;

}  // namespace

StorageTime EstimateScanner::poll(StorageTime now) {
  if (now < next_step_time_) return next_step_time_;
  if (!next_key_) {
    const std::optional<FileNumber> file = index_.find_unchecked_file_below(file_);
    file_ = file.value_or(kEndFileNumber);
    if (!file) return next_step_time_ = now + kPassInterval;
    next_key_.emplace();
    has_read_error_ = false;
  }
  if (const std::optional<Extent> extent = index_.find_extent_in_file(file_, *next_key_)) {
    if (!store_.index_estimated_dates(*extent)) has_read_error_ = true;
    next_key_ = {extent->camera, extent->blocks.end};
  } else {
    if (!has_read_error_) index_.mark_file_checked(file_);
    next_key_.reset();
  }
  return now;
}

}  // namespace ridgeline::archive
