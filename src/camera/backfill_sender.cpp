#include "camera/backfill_sender.h"

#include "fountain/code.h"

namespace ridgeline {
namespace {

// From an attempt's last symbol. Outlasts the gateway's assembly of that attempt.
constexpr Duration kRetryDelay = 3500ms;
// Longer than a cycle of shedding and resuming.
constexpr Duration kContentionMemory = 10s;

}  // namespace

void BackfillSender::handle_saved(const SavedRange& range) {
  rate_limit_.record_saved(range);
  contended_rate_limit_.record_saved(range);
  if (transfer_ && range.contains(transfer_->block)) transfer_->is_saved = true;
}

void BackfillSender::update_rate_limit(MonotonicTime now) {
  RateController& controller = uplink_.rate_controller;
  if (controller.is_congested() || controller.is_shedding()) contention_end_time_ = now + kContentionMemory;
  for (BackfillRateLimit* limit : {&rate_limit_, &contended_rate_limit_}) {
    if (!uplink_.gateway_client.can_save()) limit->cancel_attempts();
    limit->expire_attempts(now);
  }
  const double contended_rate = contended_rate_limit_.get_bytes_per_second();
  const double rate = rate_limit_.get_bytes_per_second();
  controller.set_backfill_rate_limit(is_contended(now) ? std::min(rate, contended_rate) : rate);
  // At the contended rate, one block can take minutes. The spool offers it again.
  if (transfer_ && transfer_->is_contended && !is_contended(now) &&
      transfer_->outgoing.get_end_time() > now + kRetryDelay &&
      controller.get_max_backfill_rate() > 2 * transfer_->bytes_per_second) {
    spool_.set_retry_time(transfer_->block, now + kRetryDelay);
    transfer_.reset();
  }
}

MonotonicTime BackfillSender::poll(MonotonicTime now) {
  RateController& controller = uplink_.rate_controller;
  update_rate_limit(now);
  if (!transfer_) {
    if (spool_.get_size_bytes() == 0) return kNever;
    const bool has_pending_attempt = rate_limit_.has_pending_attempt() || contended_rate_limit_.has_pending_attempt();
    if (spool_.is_loading() ? uplink_.gateway_client.is_connected()
                            : controller.poll_backfill(now, has_pending_attempt)) {
      if (const auto block = spool_.take_due_block(now, now + kRetryDelay)) start_transfer(now, *block);
    }
    if (spool_.is_loading()) return kNever;
  }
  if (transfer_) send_symbols(now);
  return transfer_ ? transfer_->outgoing.get_deadline() : controller.get_backfill_deadline();
}

void BackfillSender::start_transfer(MonotonicTime now, const Block& block) {
  const RateController& controller = uplink_.rate_controller;
  const std::size_t media_size = block.media.size();
  CodingPlan plan = uplink_.redundancy.make_plan(media_size, false);
  const auto coded_size = static_cast<std::size_t>(plan.send_ratio * static_cast<double>(media_size));
  plan.pacing_window = std::max(plan.pacing_window, controller.compute_backfill_window(coded_size));
  const auto symbol_count = static_cast<std::int64_t>(count_source_symbols(coded_size + 1, plan.symbol_size));
  plan.pacing_interval = std::max(plan.pacing_interval, plan.pacing_window / symbol_count);

  attempt_ = attempt_ % kMaxAttempt + 1;
  OutgoingBlock outgoing(uplink_.make_sealer(block.header, attempt_, media_size), plan, now + plan.pacing_window);
  outgoing.append_segment({block.media.view(), block.header.frame_count, block.header.duration, 0us, true}, media_size,
                          {});
  transfer_.emplace(Transfer{is_contended(now), block.header.id, std::move(outgoing),
                             uplink_.gateway_client.get_primary().value(), controller.get_max_backfill_rate(),
                             sent_bytes_});
}

void BackfillSender::send_symbols(MonotonicTime now) {
  auto& [was_contended, block, outgoing, gateway, bytes_per_second, previous_bytes, is_saved] = transfer_.value();
  outgoing.send_due_symbols(now, false,
                            uplink_.make_sink(now, gateway, RateController::get_backfill_class(), sent_bytes_));
  if (!outgoing.is_finished()) return;
  const std::size_t size_bytes = sent_bytes_ - previous_bytes;
  uplink_.rate_controller.record_backfill(outgoing.get_end_time() - outgoing.get_plan().pacing_window, size_bytes);
  BackfillRateLimit& limit = was_contended ? contended_rate_limit_ : rate_limit_;
  limit.record_attempt({block, bytes_per_second, size_bytes, now + kRetryDelay});
  if (is_saved) limit.record_saved({block, 1});
  spool_.set_retry_time(block, now + kRetryDelay);
  transfer_.reset();
}

}  // namespace ridgeline
