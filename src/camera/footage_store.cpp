#include "camera/footage_store.h"

#include <fmt/core.h>

namespace ridgeline {
namespace {

// From the close of a block until the feedback that it is saved has certainly had time to arrive.
constexpr Duration kSaveTimeout = 2500ms;
constexpr Duration kLogInterval = 60s;
// A longer time between two boots is taken for a wall clock that has been set.
constexpr Duration kMaxDowntime = 30 * 24h;

// Provisional time dates pending blocks relative to each other, across reboots. It is the node's wall clock, of which
// only differences matter. If that clock has not kept running, the boot continues where the last pending block ends.
Duration compute_provisional_offset(const NodeContext& context, std::optional<UtcTime> pending_end_time) {
  UtcTime time = context.wall_clock->get_utc(context.boot_time);
  if (pending_end_time && (time < *pending_end_time || time > *pending_end_time + kMaxDowntime))
    time = *pending_end_time;
  return time.time_since_epoch() - context.boot_time.time_since_epoch();
}

}  // namespace

FootageStore::FootageStore(const NodeContext& context, const CameraConfig& config, Uplink& uplink)
    : context_(context),
      on_warning_(config.on_warning),
      uplink_(uplink),
      spool_(*context.file_system, config.spool_quota_bytes, std::bind_front(&Observer::on_captured, context.observer)),
      provisional_offset_(compute_provisional_offset(context, spool_.find_pending_end_time())) {}

void FootageStore::handle_feedback(MonotonicTime now, GatewayId gateway, const FeedbackMessage& feedback) {
  utc_anchor_.add_sample(now, gateway, feedback.gateway_utc, feedback.is_utc_confirmed);
  if (feedback.granted_epoch > epoch_ && (epoch_ == 0 || feedback.has_clock_bound)) adopt_epoch(now, feedback);
  for (const SavedRange& range : feedback.saved_ranges) {
    if (spool_.remove_saved(range)) uplink_.rate_controller.record_saved(now);
    backfill_.handle_saved(range);
  }
}

void FootageStore::adopt_epoch(MonotonicTime now, const FeedbackMessage& feedback) {
  if (epoch_ == 0) {
    // A boot that this disk does not recall may have archived the same blocks, or later ones.
    if (feedback.is_disk_outdated) spool_.discard_pending_blocks_of_earlier_boots();
    spool_.assign_epoch(feedback.granted_epoch, utc_anchor_.convert(now) - get_provisional_time(now));
  } else {
    spool_.store_epoch(feedback.granted_epoch);
  }
  epoch_ = feedback.granted_epoch;
  uplink_.gateway_client.request_status();
}

UtcTime FootageStore::get_provisional_time(MonotonicTime time) const {
  return UtcTime{time.time_since_epoch() + provisional_offset_};
}

void FootageStore::label_header(BlockHeader& header) const {
  header.camera = context_.id.index;
  header.boot_id = context_.boot_id;
  header.id.epoch = epoch_;
  header.capture_utc =
      epoch_ == 0 ? get_provisional_time(header.capture_time) : utc_anchor_.convert(header.capture_time);
}

void FootageStore::add_block(MonotonicTime now, Block block, bool is_sent_live) {
  if (block.header.id.epoch == 0) label_header(block.header);
  const bool is_pending = block.header.id.epoch == 0;
  if (is_pending) {
    context_.observer->on_captured_without_epoch(block);
  } else {
    context_.observer->on_captured(block);
  }
  spool_.add(block, is_sent_live || is_pending ? now + kSaveTimeout : now);
}

MonotonicTime FootageStore::poll(MonotonicTime now) {
  spool_.flush(now);
  if (spool_.get_losses().block_count != logged_loss_count_ && now - log_time_ >= kLogInterval) {
    log_time_ = now;
    log_losses();
  }
  return backfill_.poll(now);
}

void FootageStore::stop() {
  spool_.flush_all();
  if (spool_.get_losses().block_count != logged_loss_count_) log_losses();
}

void FootageStore::log_losses() {
  const Spool::Losses& losses = spool_.get_losses();
  logged_loss_count_ = losses.block_count;
  if (!on_warning_) return;
  on_warning_(fmt::format("spool: {} blocks discarded, {} writes and {} syncs failed since the start; last cause: {}",
                          losses.discarded_count, losses.failed_write_count, losses.failed_sync_count,
                          losses.last_reason));
}

}  // namespace ridgeline
