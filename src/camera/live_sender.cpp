#include "camera/live_sender.h"

#include <algorithm>

namespace ridgeline {
namespace {

// A block that misses kLiveDeadline by less than its duration still lets viewers decode the next one.
constexpr Duration kMaxRepairAge = kLiveDeadline + kBlockDuration;
constexpr Duration kRetention = kMaxRepairAge + 500ms;
// A longer confirmation delay is spent in queues, which a substream or a repair can pass.
constexpr Duration kMaxRoundTrip = 500ms;
// Waiting for its predecessor must not make a block late.
constexpr Duration kMaxHoldAge = 1400ms;
// Of a block's source symbols.
constexpr double kSmallRepairShare = 0.5;
// A small repair passes the queues, so it arrives sooner than a slow route's confirmation delay suggests.
constexpr Duration kMaxRepairInterval = 250ms;
// The time constant of the send ratio's average.
constexpr int kSendRatioBlockCount = 4;
// For a paced block that starts late.
constexpr Duration kMinPacingWindow = 200ms;
// Leaves time for the substream to replace an overdue block.
constexpr Duration kMaxConfirmationTimeout = 900ms;
// A refresh keyframe has few symbols, so an early probe on another path often completes it.
constexpr Duration kRefreshProbeDelay = 300ms;
// From a gateway's loss of its wired link until the camera leaves it, which takes about 1 s.
constexpr Duration kMaxIsolationDelay = 2s;

}  // namespace

void LiveSender::open_block(MonotonicTime now, const Opening& opening) {
  entries_.push_back(make_entry(now, opening, entries_.empty() ? nullptr : &entries_.back()));
}

LiveSender::Entry LiveSender::make_entry(MonotonicTime now, const Opening& opening, const Entry* previous) {
  const BlockHeader& header = opening.header;
  const SendScheduler& scheduler = uplink_.scheduler;
  if (header.is_keyframe) keyframe_sequence_ = header.id.sequence;
  using Margin = RedundancyController::Margin;
  const Margin margin = scheduler.is_draining_catch_up() && !opening.job.is_refresh() ? Margin::kNarrow : Margin::kFull;
  const CodingPlan plan = uplink_.redundancy.make_plan(opening.estimated_media_size, header.is_keyframe, margin);
  MonotonicTime end_time = opening.close_time;
  if (plan.is_paced()) {
    end_time = std::max(header.capture_time + plan.pacing_window, now + kMinPacingWindow);
    if (previous && previous->block)
      end_time = std::max(end_time, previous->block->get_end_time() + previous->header.duration / 2);
  }
  BlockSealer sealer = uplink_.make_sealer(header, 0, opening.estimated_media_size);
  if (opening.has_provisional_date) sealer.mark_date_provisional();
  return {.header = header,
          .block = OutgoingBlock(std::move(sealer), plan, end_time),
          .gateway = uplink_.gateway_client.get_primary().value(),
          .job = opening.job,
          .ends_shedding =
              stream_ == StreamKind::kMain && header.skipped_count > 0 && header.skipped_cause == GapCause::kCongestion,
          .reserve_ratio = plan.reserve_ratio};
}

void LiveSender::append_segment(const MediaSegment& segment, std::size_t estimated_media_size) {
  Entry& entry = entries_.back();
  entry.header.duration = segment.duration;
  entry.block.value().append_segment(segment, estimated_media_size, uplink_.scheduler.get_burst_policy());
}

bool LiveSender::has_room(const VideoFrame& frame) const {
  if (entries_.empty()) return true;
  const std::optional<OutgoingBlock>& block = entries_.back().block;
  return !block || block->has_room(frame.data.size());
}

void LiveSender::skip_block(const BlockHeader& header) {
  entries_.push_back({.header = header, .overdue_time = kDistantPast});
}

void LiveSender::send_skipped_block(MonotonicTime now, const Block& block) {
  const BlockHeader& header = block.header;
  auto entry = std::ranges::lower_bound(entries_, header.id.sequence, {},
                                        [](const Entry& other) { return other.header.id.sequence; });
  if (entry == entries_.end() || entry->header.id.sequence != header.id.sequence) entry = entries_.emplace(entry);
  // The spool has the block, and backfill gives it its final date.
  *entry = make_entry(now,
                      {header, block.media.size(), now, uplink_.scheduler.make_main_job(header.capture_time),
                       /*has_provisional_date=*/true},
                      nullptr);
  entry->block.value().append_segment({block.media.view(), header.frame_count, header.duration, 0us, true},
                                      block.media.size(), {});
}

PacketClass LiveSender::get_packet_class(const Entry& entry) const {
  // All cameras of a gateway resend at once, and perhaps needlessly, so they take only spare airtime. The newest blocks
  // are the likeliest to be missing.
  if (entry.is_revoked) {
    return {.kind = PacketKind::kBackfill,
            .bid = std::chrono::floor<Bid>(std::max<Duration>(0us, Bid::max() - entry.restart_age))};
  }
  PacketClass packet_class = uplink_.scheduler.classify_job(entry.job);
  // Relays serve the oldest packet first, but cannot see that a resent block is nearer its deadline.
  packet_class.bid =
      std::chrono::floor<Bid>(std::clamp<Duration>(packet_class.bid + entry.restart_age, 0us, Bid::max()));
  return packet_class;
}

OutgoingBlock::SymbolSink LiveSender::make_sink(MonotonicTime now, const Entry& entry) {
  return uplink_.make_sink(now, entry.gateway, get_packet_class(entry), sent_bytes_);
}

void LiveSender::handle_feedback(MonotonicTime now, GatewayId gateway, const FeedbackMessage& feedback) {
  const Confirmations& confirmations = feedback.confirmations[stream_];
  for (Entry& entry : entries_) {
    if (!entry.block || entry.overdue_time == kNever) continue;
    const std::uint32_t sequence = entry.header.id.sequence;
    if (confirmations.contains(sequence) && !has_left_failed_gateway(gateway)) {
      confirm_block(now, gateway, entry);
      continue;
    }
    // The block has been overtaken, so it will not be shown.
    if (confirmations.newest_sequence > sequence) entry.overdue_time = std::min(entry.overdue_time, now);
    if (gateway != entry.gateway) continue;
    for (const OverdueBlock& overdue : feedback.overdue_blocks) {
      if (overdue.stream == stream_ && overdue.sequence == static_cast<std::uint16_t>(sequence)) {
        repair_block(now, entry, overdue.received_count);
      }
    }
  }
}

// Also cancels the repair symbols that have not left yet.
void LiveSender::confirm_block(MonotonicTime now, GatewayId gateway, Entry& entry) {
  // Karn's rule: a repaired block gives no sample.
  if (entry.repair_time == kDistantPast) timer_.add_sample(now - entry.complete_time);
  if (entry.complete_time != kNever) timer_.update_peak(now - entry.complete_time);
  report_final_count(entry);
  const BlockHeader& header = entry.header;
  if (header.is_keyframe || header.capture_time < picture_time_ + kMinHoleDuration) {
    picture_time_ = std::max(picture_time_, header.capture_time + header.duration);
  }
  entry.is_confirmed = true;
  entry.gateway = gateway;
  entry.confirmation_time = now;
  if (is_in_long_gop(entry) && uplink_.scheduler.may_resend_confirmed_blocks())
    entry.confirmed_block = std::move(entry.block);
  entry.block.reset();
}

bool LiveSender::has_left_failed_gateway(GatewayId gateway) const {
  const std::optional<GatewayId> primary = uplink_.gateway_client.get_primary();
  return primary && primary != gateway && uplink_.gateway_client.has_failed(gateway);
}

// A gateway confirms blocks until it notices that it is cut off from its viewers. The main stream then counts as
// broken, which starts the substream.
void LiveSender::revoke_confirmation(MonotonicTime now, Entry& entry) {
  if (stream_ != StreamKind::kMain || !entry.is_confirmed || now - entry.confirmation_time > kMaxIsolationDelay) return;
  if (!has_left_failed_gateway(entry.gateway)) return;
  entry.is_confirmed = false;
  entry.is_revoked = true;
  entry.overdue_time = now;
}

// A gateway that has crashed has forwarded what it confirmed, so it needs no resend.
void LiveSender::resend_revoked_block(MonotonicTime now, Entry& entry) {
  if (entry.is_confirmed || !entry.confirmed_block || !uplink_.gateway_client.may_be_isolated(entry.gateway)) return;
  if (is_in_long_gop(entry) && may_repair(now, entry)) entry.block = std::move(entry.confirmed_block);
  entry.confirmed_block.reset();
}

MonotonicTime LiveSender::poll(MonotonicTime now) {
  // The last entry may still be filling.
  while (entries_.size() > 1 &&
         now - entries_.front().header.capture_time > std::max(kRetention, get_max_repair_age(entries_.front())) &&
         (!entries_.front().block || entries_.front().block->is_finished())) {
    if (entries_.front().block) report_final_count(entries_.front());
    update_break_time(now, entries_.front(), earlier_break_time_);
    entries_.pop_front();
  }
  MonotonicTime deadline = kNever;
  const Entry* previous = nullptr;
  for (Entry& entry : entries_) {
    revoke_confirmation(now, entry);
    resend_revoked_block(now, entry);
    if (entry.block) {
      follow_primary(now, entry);
      deadline = std::min(deadline, send_symbols(now, entry, previous));
      send_reserve_symbols(now, entry);
      deadline = std::min({deadline, probe_block(now, entry), now < entry.overdue_time ? entry.overdue_time : kNever});
    }
    previous = &entry;
  }
  if (uplink_.scheduler.may_expire_video()) uplink_.redundancy.record_expiring_queue();
  return deadline;
}

// Blocks that complete in quick succession would overtake each other: those of a backlog or a restart, and a small one.
MonotonicTime LiveSender::compute_hold_time(const Entry& entry, const Entry* previous) const {
  if (!previous || !previous->block || entry.block.value().get_plan().is_paced()) return kDistantPast;
  if (entry.job.stale_picture_age > kFrozenPictureAge) return kDistantPast;
  const MonotonicTime limit = entry.header.capture_time + kMaxHoldAge;
  if (previous->complete_time == kNever) return limit;
  // The camera has left that gateway because its route is slower.
  if (previous->gateway != entry.gateway && !has_left_failed_gateway(previous->gateway)) return limit;
  // A larger block needs longer on the route. A spacing beyond its duration would delay the next block in turn.
  const double size_ratio = static_cast<double>(previous->block->count_source_symbols()) /
                            static_cast<double>(entry.block.value().count_source_symbols());
  const double spacing_s =
      to_seconds(std::min(previous->header.duration, kBlockDuration)) * std::clamp(size_ratio / 2, 0.5, 1.0);
  return std::min(limit, previous->complete_time + from_seconds(spacing_s));
}

MonotonicTime LiveSender::send_symbols(MonotonicTime now, Entry& entry, const Entry* previous) {
  OutgoingBlock& block = entry.block.value();
  if (block.is_finished()) return send_tail_repair(now, entry);
  const MonotonicTime hold_time = compute_hold_time(entry, previous);
  block.send_due_symbols(now, now < hold_time, make_sink(now, entry));
  if (block.has_sent_source_symbols() && entry.complete_time == kNever) {
    const Duration timeout = timer_.get_timeout();
    entry.complete_time = now;
    entry.probe_time = now + (entry.job.is_refresh() ? kRefreshProbeDelay : timeout);
    // A paced block has no limit, since its confirmation is often lost.
    const Duration max_timeout = block.get_plan().is_paced() ? timeout : kMaxConfirmationTimeout;
    entry.overdue_time = std::min(entry.overdue_time, now + std::min(timeout, max_timeout));
    if (stream_ == StreamKind::kMain && !block.get_plan().is_paced()) {
      entry.tail_schedule = plan_tail_repair(now, block.count_tail_symbols(), uplink_.gateway_client.get_route(),
                                             uplink_.allocation.get_spare_share());
    }
  }
  if (block.is_finished()) report_sent(entry);
  return std::min({block.get_deadline(), now < hold_time ? hold_time : kNever, entry.tail_schedule.get_deadline()});
}

MonotonicTime LiveSender::send_tail_repair(MonotonicTime now, Entry& entry) {
  const std::size_t symbol_count = entry.tail_schedule.take_due_symbols(now);
  if (symbol_count > 0 && may_repair(now, entry)) {
    // In the lowest queue class, so that it delays no camera's video. Its bid puts it ahead of the backfill.
    const PacketClass packet_class{.kind = PacketKind::kBackfill, .bid = get_packet_class(entry).bid};
    entry.block.value().send_repair_symbols(symbol_count,
                                            uplink_.make_sink(now, entry.gateway, packet_class, sent_bytes_));
  }
  return entry.tail_schedule.get_deadline();
}

// The observer gets a block's count once it is final.
void LiveSender::report_sent(Entry& entry) {
  if (entry.is_reported) return;
  const OutgoingBlock& block = entry.block.value();
  const auto sent_count = static_cast<int>(block.get_sent_count() + entry.reserve_sent_count);
  entry.is_reported = entry.reserve_ratio <= 0;
  if (entry.is_reported) {
    const double ratio = std::max(1.0, sent_count / static_cast<double>(block.count_source_symbols()));
    send_ratio_ += (ratio - send_ratio_) / kSendRatioBlockCount;
  }
  if (stream_ != StreamKind::kMain) return;
  uplink_.redundancy.record_sent(entry.header.id, sent_count, block.get_plan());
  if (!entry.is_reported) return;
  observer_.on_sent(entry.header.id, static_cast<int>(block.count_source_symbols()), sent_count, false);
}

void LiveSender::report_final_count(Entry& entry) {
  entry.reserve_ratio = 0;
  report_sent(entry);
}

bool LiveSender::can_arrive(MonotonicTime now, MonotonicTime capture_time, Duration max_age) const {
  return now + std::min(timer_.get_mean_delay(), kMaxRoundTrip) / 2 - capture_time < max_age;
}

// Whether the rest of a long GOP depends on the block, which is then worth repairing after it has ceased to be live.
bool LiveSender::is_in_long_gop(const Entry& entry) const {
  return stream_ == StreamKind::kMain && entry.header.id.sequence >= keyframe_sequence_ &&
         uplink_.scheduler.has_long_gop();
}

Duration LiveSender::get_max_repair_age(const Entry& entry) const {
  return is_in_long_gop(entry) ? kMaxCatchUpAge : kMaxRepairAge;
}

bool LiveSender::may_repair(MonotonicTime now, const Entry& entry, bool is_small) const {
  const SendScheduler& scheduler = uplink_.scheduler;
  // A keyframe of the main stream is so large that its repair would prolong the congestion, unless little is missing.
  is_small = is_small || (entry.job.is_refresh() && stream_ == StreamKind::kSubstream);
  if (is_small && (entry.job.is_refresh() || entry.job.prevents_long_freeze())) {
    return scheduler.may_repair(entry.job, is_small) &&
           can_arrive(now, entry.header.capture_time, is_in_long_gop(entry) ? kMaxCatchUpAge : kMaxReleaseAge);
  }
  // The GOP has already broken, and the repair would pass the keyframe that ends the freeze.
  const bool is_frozen = picture_time_ != kDistantPast && now - picture_time_ > kMaxRepairAge;
  if (is_frozen && scheduler.is_congested() && !scheduler.has_substream() && !entry.header.is_keyframe) return false;
  return scheduler.may_repair(entry.job, is_small) &&
         can_arrive(now, entry.header.capture_time, get_max_repair_age(entry));
}

// After a change of primary, a block stays with a gateway that still works, however late it is. Cameras leave a gateway
// that has a queue, and second copies of their queued blocks would overload the next one.
void LiveSender::follow_primary(MonotonicTime now, Entry& entry) {
  const std::optional<GatewayId> primary = uplink_.gateway_client.get_primary();
  if (!primary || !has_left_failed_gateway(entry.gateway) || !may_repair(now, entry)) return;
  entry.gateway = *primary;
  restart_block(now, entry);
}

// A block whose confirmation is overdue gets the rest of its plan, if the route has room for that in time.
void LiveSender::send_reserve_symbols(MonotonicTime now, Entry& entry) {
  OutgoingBlock& block = entry.block.value();
  if (entry.reserve_ratio <= 0 || !block.is_finished() || now < entry.overdue_time) return;
  if (can_arrive(now, entry.header.capture_time, get_max_repair_age(entry))) {
    if (uplink_.scheduler.is_congested()) return;
    entry.reserve_sent_count =
        static_cast<std::size_t>(std::ceil(entry.reserve_ratio * static_cast<double>(block.count_source_symbols())));
    block.send_repair_symbols(entry.reserve_sent_count, make_sink(now, entry));
  }
  report_final_count(entry);
}

// One symbol makes the gateway report how many it has, even if it has none or does not know that the block has closed.
// It has the block's class: if it passed the queued symbols, the report would count them as lost.
MonotonicTime LiveSender::probe_block(MonotonicTime now, Entry& entry) {
  OutgoingBlock& block = entry.block.value();
  if (!block.is_finished()) return kNever;
  if (now >= entry.probe_time) {
    if (may_repair(now, entry, /*is_small=*/true)) block.send_repair_symbols(1, make_sink(now, entry));
    // The interval doubles, so that the probes do not grow with the queues.
    entry.probe_time = now + std::max(timer_.get_timeout(), now - std::max(entry.complete_time, entry.repair_time));
  }
  return can_arrive(now, entry.header.capture_time, get_max_repair_age(entry)) ? entry.probe_time : kNever;
}

void LiveSender::repair_block(MonotonicTime now, Entry& entry, std::size_t received_count) {
  OutgoingBlock& block = entry.block.value();
  // A report that soon after a repair cannot include it.
  if (!block.is_finished() || now - entry.repair_time < std::min(timer_.get_mean_delay(), kMaxRepairInterval)) return;
  const std::size_t source_count = block.count_source_symbols();
  // Source symbols cost no arithmetic.
  if (4 * received_count < source_count && may_repair(now, entry)) return restart_block(now, entry);
  if (!send_repair(now, entry, std::max(source_count, received_count + 1) - received_count)) return;
  entry.repair_time = now;
  entry.probe_time = now + timer_.get_timeout();
}

// A small repair passes the queues in which the missing symbols are waiting.
bool LiveSender::send_repair(MonotonicTime now, Entry& entry, std::size_t symbol_count) {
  OutgoingBlock& block = entry.block.value();
  const bool is_small =
      static_cast<double>(symbol_count - 1) < kSmallRepairShare * static_cast<double>(block.count_source_symbols());
  if (!may_repair(now, entry, is_small)) return false;
  block.send_repair_symbols(symbol_count, uplink_.make_sink(now, entry.gateway,
                                                            is_small && !entry.job.is_refresh()
                                                                ? PacketClass{.priority = Priority::kEssential}
                                                                : get_packet_class(entry),
                                                            sent_bytes_));
  return true;
}

void LiveSender::restart_block(MonotonicTime now, Entry& entry) {
  entry.block.value().restart();
  entry.restart_age = now - entry.header.capture_time;
  entry.complete_time = kNever;
  entry.tail_schedule = {};
  entry.repair_time = now;
}

void LiveSender::update_break_time(MonotonicTime now, const Entry& entry, std::optional<MonotonicTime>& break_time) {
  if (entry.is_confirmed || (entry.ends_shedding && now < entry.overdue_time)) {
    if (entry.header.is_keyframe) break_time.reset();
  } else if (!break_time && now >= entry.overdue_time) {
    break_time = entry.header.capture_time;
  }
}

std::optional<MonotonicTime> LiveSender::find_break_time(MonotonicTime now) const {
  std::optional<MonotonicTime> break_time = earlier_break_time_;
  for (const Entry& entry : entries_) update_break_time(now, entry, break_time);
  return break_time;
}

Duration LiveSender::get_confirmation_wait(MonotonicTime now) const {
  MonotonicTime complete_time = now;
  for (const Entry& entry : entries_) {
    if (entry.block && !entry.is_revoked) {
      complete_time = std::min(complete_time, entry.complete_time);
    } else if (!entry.is_confirmed || entry.header.is_keyframe) {
      complete_time = now;
    }
  }
  return now - complete_time;
}

bool LiveSender::has_overdue_block(MonotonicTime now) const {
  return std::ranges::any_of(entries_, [&](const Entry& entry) {
    return entry.block && now >= entry.overdue_time && now - entry.header.capture_time <= kRetention;
  });
}

}  // namespace ridgeline
