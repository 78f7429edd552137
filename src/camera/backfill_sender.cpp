#include "camera/backfill_sender.h"

#include <cmath>

namespace ridgeline {
namespace {

// From an attempt's last symbol. Outlasts the gateway's assembly of that attempt.
constexpr Duration kRetryDelay = 3500ms;
// After a longer pause, the gateway has abandoned the attempt.
constexpr Duration kMaxSymbolInterval = 2800ms;
// Retries make a typical round trip this many times as long as the least one.
constexpr int kReportDelayPerRoundTrip = 8;
// A relay's CPU time follows the bursts, not their bytes.
constexpr Duration kBurstInterval = 100ms;
// While nothing is being saved, backfill only probes for the archive's return.
constexpr Duration kMaxSaveInterval = 2500ms;
constexpr Duration kProbeInterval = 5s;
// After a boot or an outage, live video has a backlog, and the route's delays do not show it yet.
constexpr Duration kResumeDelay = 500ms;

}  // namespace

void BackfillSender::handle_saved(MonotonicTime now, const SavedRange& range) {
  const std::uint64_t previous_bytes = spool_.get_size_bytes();
  if (!spool_.remove_saved(range)) return;
  uplink_.allocation.record_saved_bytes(previous_bytes - spool_.get_size_bytes());
  save_time_ = now;
  if (transfer_ && range.contains(transfer_->block)) transfer_.reset();
}

MonotonicTime BackfillSender::poll(MonotonicTime now) {
  const GatewayClient& client = uplink_.gateway_client;
  if (transfer_ && (client.has_failed(transfer_->gateway) || now - symbol_time_ > kMaxSymbolInterval))
    transfer_.reset();
  if (!client.is_connected()) outage_time_ = now;
  if (spool_.get_size_bytes() == 0 || !client.is_connected()) return kNever;
  if (now < outage_time_ + kResumeDelay) return outage_time_ + kResumeDelay;
  if (now - burst_time_ >= kBurstInterval) {
    const Duration elapsed = std::min(now - std::exchange(burst_time_, now), 2 * kBurstInterval);
    budget_bytes_ =
        std::min(budget_bytes_, 0.0) + uplink_.allocation.get().backfill_bytes_per_second * to_seconds(elapsed);
  }
  // The blocks of a catch-up are due for backfill too, and would be sent twice.
  while (budget_bytes_ > 0 && !uplink_.scheduler.is_draining_catch_up() && (transfer_ || start_transfer(now))) {
    if (!send_symbols(now, transfer_.value())) break;
    spool_.set_retry_time(transfer_.value().block, now + kRetryDelay);
    transfer_.reset();
    transfer_end_time_ = now;
  }
  if (!transfer_ && !spool_.is_loading()) budget_bytes_ = std::min(budget_bytes_, 0.0);
  const MonotonicTime pacing_time = transfer_ && budget_bytes_ > 0 ? transfer_->outgoing.get_deadline() : kNever;
  return std::min(burst_time_ + kBurstInterval, pacing_time > now ? pacing_time : kNever);
}

bool BackfillSender::start_transfer(MonotonicTime now) {
  if (!spool_.is_loading() && now - save_time_ >= kMaxSaveInterval && now - transfer_end_time_ < kProbeInterval)
    return false;
  // On a long route, the report that a block is saved may still be on its way.
  const Duration report_delay =
      std::min(kReportDelayPerRoundTrip * uplink_.gateway_client.get_route().base_round_trip, kLiveDeadline);
  const std::optional<Block> block = spool_.take_due_block(now - report_delay, now + kRetryDelay);
  if (!block) return false;
  const std::size_t media_size = block->media.size();
  const CodingPlan plan = uplink_.redundancy.make_plan(media_size, false);
  attempt_ = attempt_ % kMaxAttempt + 1;
  OutgoingBlock outgoing(uplink_.make_sealer(block->header, attempt_, media_size), plan, now + plan.pacing_window);
  outgoing.append_segment({block->media.view(), block->header.frame_count, block->header.duration, 0us, true},
                          media_size, {});
  transfer_.emplace(Transfer{block->header.id, std::move(outgoing), uplink_.gateway_client.get_primary().value()});
  return true;
}

bool BackfillSender::send_symbols(MonotonicTime now, Transfer& transfer) {
  const PacketClass packet_class{.kind = PacketKind::kBackfill, .priority = Priority::kEssential};
  const std::uint64_t previous_bytes = sent_bytes_;
  const double symbol_count = budget_bytes_ / static_cast<double>(transfer.outgoing.get_plan().symbol_size);
  transfer.outgoing.send_due_symbols(now, false, uplink_.make_sink(now, transfer.gateway, packet_class, sent_bytes_),
                                     static_cast<std::size_t>(std::ceil(symbol_count)));
  symbol_time_ = now;
  budget_bytes_ -= static_cast<double>(sent_bytes_ - previous_bytes);
  return transfer.outgoing.is_finished();
}

}  // namespace ridgeline
