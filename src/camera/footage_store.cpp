#include "camera/footage_store.h"

#include <fmt/core.h>

#include "wire/block_header.h"
#include "wire/epoch.h"

namespace ridgeline {
namespace {

// From the close of a block until the feedback that it is saved has certainly had time to arrive.
constexpr Duration kSaveTimeout = 2500ms;
constexpr Duration kLogInterval = 60s;
// Many statuses reach a gateway that answers for this long.
constexpr Duration kLossReportDuration = 10s;
// After an outage. A route that carries video but no feedback must not keep that video out of the archive.
constexpr Duration kMaxFeedbackWait = 10s;
// The drift of a shorter outage is within the refiner's uncertainty, at 200 ppm.
constexpr Duration kMinDriftingOutage = 5000 * TimeRefiner::kMaxUncertainty;
// For a gateway that can save but gives no ArchiveAnswer. A repeat in the archive is better than a loss.
constexpr Duration kVerificationTimeout = 120s;
// Saving a live block takes about 1 s. A source that is silent, or whose video is shed, must not stop the backfill.
constexpr Duration kFirstSaveTimeout = 3s;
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

std::uint64_t count_faults(const Spool::Losses& losses) {
  return losses.block_count + losses.failed_write_count + losses.failed_sync_count;
}

}  // namespace

FootageStore::FootageStore(const NodeContext& context, const CameraConfig& config, Uplink& uplink)
    : context_(context),
      on_warning_(config.on_warning),
      uplink_(uplink),
      spool_(*context.file_system, config.spool_quota_bytes, std::bind_front(&Observer::on_captured, context.observer),
             context.run_in_background),
      provisional_offset_(compute_provisional_offset(context, spool_.find_pending_end_time())),
      clock_recorder_(context, config.host_boot_id, spool_.find_newest_header()) {
  spool_.set_date_mapper([this](BlockHeader& header, bool was_pending) {
    clock_recorder_.map_date(header, was_pending);
    if (was_pending && !utc_anchor_.is_confirmed()) mark_date_as_estimated(header);
  });
}

void FootageStore::handle_feedback(MonotonicTime now, GatewayId gateway, const FeedbackMessage& feedback) {
  const bool is_grant_accepted = feedback.granted_epoch > get_epoch() && (get_epoch() == 0 || feedback.has_clock_bound);
  const bool is_epoch_current = is_grant_accepted || (get_epoch() != 0 && feedback.granted_epoch <= get_epoch());
  const bool is_time_usable = feedback.is_utc_confirmed || !feedback.lacks_archive_quorum;
  std::optional<GatewayTime> time = GatewayTime{feedback.gateway_utc, feedback.utc_uncertainty};
  const bool is_refined = is_time_usable && needs_precise_time(now, feedback);
  if (is_refined) time = time_refiner_.add_sample(now, *time, feedback.is_utc_confirmed);
  const bool is_final = has_final_time_ || (is_epoch_current && is_time_usable && time);
  if (time) update_dates(now, gateway, feedback, *time, is_refined, is_final);
  if (is_grant_accepted) adopt_epoch(get_epoch() == 0 ? choose_first_epoch(now, feedback) : feedback.granted_epoch);
  if (is_final && !std::exchange(has_final_time_, true)) {
    grant_time_ = now;
    // No block is written sooner, so no copy of the disk can have pending blocks without their grant.
    is_backfill_started_ = now - context_.boot_time < kSaveTimeout && spool_.get_first_sequence() == 0;
    spool_.require_verification();
    spool_.assign_epoch(get_epoch(), utc_anchor_.convert(now) - get_provisional_time(now));
  } else if (is_grant_accepted && is_final) {
    spool_.store_epoch(get_epoch());
  } else if (is_grant_accepted) {
    spool_.store_provisional_epoch(get_epoch());
  }
  if (is_final && !mapping_end_) mapping_end_ = {get_epoch(), end_sequence_};
  if (verifier_ && feedback.archive_answer && verifier_->handle_answer(*feedback.archive_answer)) {
    if (feedback.archive_answer->header) clock_recorder_.adopt_archived_date(*feedback.archive_answer->header);
    verification_deadline_ = now + kVerificationTimeout;
    uplink_.gateway_client.request_status();
  }
  for (const SavedRange& range : feedback.saved_ranges) {
    is_backfill_started_ = is_backfill_started_ || (has_final_time_ && range.first.epoch == get_epoch());
    backfill_.handle_saved(now, range);
  }
}

bool FootageStore::needs_precise_time(MonotonicTime now, const FeedbackMessage& feedback) const {
  const bool is_first_final = !utc_anchor_.is_confirmed() && (feedback.is_utc_confirmed || !has_final_time_);
  // GatewayClient bounds the round trip of a boot's first feedback.
  if (feedback_time_ == kDistantPast || (!is_first_final && now - feedback_time_ < kMinDriftingOutage)) return false;
  // A time that update_dates() ignores ends no outage, so the wait would repeat for as long as the gateway is wrong.
  return !utc_anchor_.is_confirmed() || feedback.is_utc_confirmed ||
         utc_anchor_.is_explained_by_drift(now, feedback.gateway_utc, feedback.utc_uncertainty);
}

void FootageStore::update_dates(MonotonicTime now, GatewayId gateway, const FeedbackMessage& feedback, GatewayTime time,
                                bool is_refined, bool is_final) {
  if (is_final && !has_final_time_) utc_anchor_.allow_step();
  const bool was_confirmed = utc_anchor_.is_confirmed();
  const UtcTime previous_utc = has_final_time_ ? utc_anchor_.convert(now) : UtcTime{};
  const bool is_weaker = was_confirmed && !feedback.is_utc_confirmed;
  const auto correct_drift = [&](GatewayTime sample) {
    return utc_anchor_.correct_drift(now, sample.utc, sample.uncertainty);
  };
  // If drift explains only this wider range, the outage must still end, or the wait would repeat.
  const GatewayTime unrefined_time{feedback.gateway_utc, feedback.utc_uncertainty};
  if (!is_weaker) {
    utc_anchor_.add_sample(now, gateway, time.utc, feedback.is_utc_confirmed, time.uncertainty);
  } else if (feedback.lacks_archive_quorum || !(correct_drift(time) || correct_drift(unrefined_time))) {
    // The outage's drift remains to be corrected. With a gateway that saves, that cannot wait for a confirmed time.
    return;
  }
  const Duration max_error = is_refined ? utc_anchor_.limit_error(now, time.utc, time.uncertainty).value_or(0us) : 0us;
  offset_bounds_.add_sample(now, time);
  const bool is_imprecise = offset_bounds_.compute_max_error(now, utc_anchor_.convert(now)) > UtcAnchor::kMaxDateError;
  is_time_estimated_ = is_final && (is_imprecise || !utc_anchor_.is_confirmed());
  const Duration step = utc_anchor_.convert(now) - previous_utc;
  if (has_final_time_ && std::chrono::abs(step) >= kMinHoleDuration) {
    if (!was_confirmed) {
      for (const std::uint32_t epoch : boot_epochs_) spool_.correct_dates({{epoch, 0}, end_sequence_, step});
    } else if (now - feedback_time_ > UtcAnchor::kMinOutage) {
      // The clock has drifted throughout the outage.
      spool_.correct_dates({{get_epoch(), feedback_sequence_}, end_sequence_, step, feedback_time_, now});
    }
  }
  if (has_final_time_ && was_confirmed && max_error > UtcAnchor::kMaxDateError) {
    clock_recorder_.add_imprecise_outage({feedback_time_, previous_utc - (now - feedback_time_)},
                                         {now, utc_anchor_.convert(now)}, max_error);
    mapping_end_.reset();
  }
  if (!is_weaker)
    clock_recorder_.add_sample(now, utc_anchor_.convert(now), utc_anchor_.is_confirmed(), is_final, is_imprecise);
  if (utc_anchor_.is_confirmed() && !was_confirmed) mapping_end_.reset();
  feedback_time_ = now;
  feedback_sequence_ = end_sequence_;
}

bool FootageStore::are_dates_provisional(MonotonicTime now) const {
  return !has_final_time_ || time_refiner_.is_waiting(now) ||
         (now - feedback_time_ > UtcAnchor::kMinOutage && now - outage_time_ < kMaxFeedbackWait);
}

// The mark of an estimated date takes the fields in which a live block lists the skipped ones before it.
bool FootageStore::needs_backfill(MonotonicTime now, const BlockHeader& header) const {
  return are_dates_provisional(now) || (is_open_block_estimated_ && !has_estimated_date(header));
}

// If the disk is new or old, and the gateway has lost its records, only the wall clocks can order this boot.
std::uint32_t FootageStore::choose_first_epoch(MonotonicTime now, const FeedbackMessage& feedback) const {
  const std::uint32_t epoch = convert_to_epoch(context_.wall_clock->get_utc(now));
  const bool is_plausible = is_epoch_plausible(epoch, feedback.gateway_utc);
  const bool may_be_too_low = spool_.get_epoch() == 0 || !feedback.is_utc_confirmed;
  return std::max(feedback.granted_epoch, is_plausible && may_be_too_low ? epoch : 0);
}

void FootageStore::adopt_epoch(std::uint32_t epoch) {
  boot_epochs_.push_back(epoch);
  uplink_.gateway_client.request_status();
}

UtcTime FootageStore::get_provisional_time(MonotonicTime time) const {
  return UtcTime{time.time_since_epoch() + provisional_offset_};
}

void FootageStore::label_header(BlockHeader& header, bool is_capture_time_estimated) {
  header.camera = context_.id.index;
  header.boot_id = context_.boot_id;
  header.id.epoch = get_epoch();
  if (header.stream == StreamKind::kMain) {
    is_open_block_estimated_ = is_capture_time_estimated || is_time_estimated_;
    if (is_open_block_estimated_) mark_date_as_estimated(header);
  }
  if (header.id.epoch == 0) {
    header.capture_utc = get_provisional_time(header.capture_time);
    return;
  }
  header.capture_utc = utc_anchor_.convert(header.capture_time);
  if (header.stream != StreamKind::kMain) return;
  is_open_block_final_ = has_final_time_;
  if (has_final_time_) end_sequence_ = header.id.sequence + 1;
}

void FootageStore::label_pending_block(Block& block) const {
  block.header.id.epoch = get_epoch();
  block.header.capture_utc = utc_anchor_.convert(block.header.capture_time);
  // The spool reports a pending block only once backfill reaches it, which can be long after viewers have it.
  if (block.header.id.sequence < pending_end_sequence_) context_.observer->on_captured(block);
}

void FootageStore::add_block(MonotonicTime now, Block block, bool is_sent_live) {
  BlockHeader& header = block.header;
  Observer& observer = *context_.observer;
  if (!is_open_block_final_) {
    const BlockId live_id = header.id;
    label_header(header, is_open_block_estimated_);
    // Viewers may have got it under another ID than the archive will.
    const bool is_renumbered = live_id.epoch != 0 && (!has_final_time_ || live_id != header.id);
    if (!has_final_time_ || is_renumbered) observer.on_captured_without_epoch(block);
    if (is_renumbered) {
      Block live_block = block;
      live_block.header.id = live_id;
      observer.on_captured(live_block);
    }
  }
  end_sequence_ = header.id.sequence + 1;
  if (has_final_time_) {
    observer.on_captured(block);
  } else {
    pending_end_sequence_ = end_sequence_;
    header.id.epoch = 0;
    header.capture_utc = get_provisional_time(header.capture_time);
  }
  if (is_open_block_estimated_) mark_date_as_estimated(header);
  spool_.add(block, is_sent_live || !has_final_time_ ? now + kSaveTimeout : now);
}

MonotonicTime FootageStore::poll(MonotonicTime now) {
  const GatewayClient& client = uplink_.gateway_client;
  if (!client.get_primary() || (client.is_connected() && !client.can_save())) outage_time_ = now;
  spool_.flush(now);
  report_losses(now);
  if (mapping_end_ && !spool_.has_blocks_before(*mapping_end_)) clock_recorder_.remove_mappings();
  MonotonicTime deadline = clock_recorder_.poll(now);
  if (!are_dates_provisional(now)) {
    verify_pending_blocks(now);
    // After a restore of the disk, pending blocks get the same numbers again only if the archive has their epoch.
    const MonotonicTime timeout_time = std::max(grant_time_, outage_time_) + kFirstSaveTimeout;
    is_backfill_started_ = is_backfill_started_ || now >= timeout_time;
    deadline = std::min(deadline, is_backfill_started_ ? backfill_.poll(now) : timeout_time);
  }
  return std::min(deadline, spool_.get_deadline());
}

void FootageStore::verify_pending_blocks(MonotonicTime now) {
  const std::optional<UnverifiedRange>& range = spool_.get_unverified_range();
  if (!range) return;
  if (!verifier_ || !uplink_.gateway_client.can_save()) verification_deadline_ = now + kVerificationTimeout;
  if (!verifier_) verifier_.emplace(spool_.list_unverified_boots(), range->previous_epoch);
  if (verifier_->get_query() && now < verification_deadline_) return;
  spool_.finish_verification(verifier_->get_grants());
  verifier_.reset();
}

void FootageStore::report_losses(MonotonicTime now) {
  store_unreported_losses();
  loss_report_time_ =
      uplink_.gateway_client.is_connected() ? std::min(loss_report_time_, now + kLossReportDuration) : kNever;
  if (now >= loss_report_time_) spool_.store_loss_count(0);
  if (count_faults(spool_.get_losses()) != logged_fault_count_ && now - log_time_ >= kLogInterval) {
    log_time_ = now;
    log_losses();
  }
}

void FootageStore::store_unreported_losses() {
  if (std::exchange(loss_count_, count_lost_blocks()) == count_lost_blocks()) return;
  loss_report_time_ = kNever;
  spool_.store_loss_count(loss_count_);
}

void FootageStore::stop(MonotonicTime now) {
  spool_.flush_all();
  clock_recorder_.flush(now);
  store_unreported_losses();
  spool_.flush_all();
  if (count_faults(spool_.get_losses()) != logged_fault_count_) log_losses();
}

void FootageStore::log_losses() {
  const Spool::Losses& losses = spool_.get_losses();
  logged_fault_count_ = count_faults(losses);
  if (!on_warning_) return;
  on_warning_(fmt::format("spool: {} blocks discarded, {} writes and {} syncs failed since the start; last cause: {}",
                          losses.discarded_count, losses.failed_write_count, losses.failed_sync_count,
                          losses.last_reason));
}

}  // namespace ridgeline
