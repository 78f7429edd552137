#include "camera/rate_controller.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace ridgeline {
namespace {

// A camera of 4 Mbit/s bids kReferenceBid, and one of e times less bids kBidScale more.
constexpr double kReferenceBytesPerSecond = 4e6 / 8;
constexpr double kReferenceBid = 16;
constexpr double kBidScale = 6;
// Bids differ at random by up to this, so that a price selects a stable subset of equal cameras.
constexpr double kBidSpread = 12;
constexpr double kWatchedPremium = 15;
// Hysteresis: a shed stream resumes only this far below its bid.
constexpr double kResumeMargin = 2;
constexpr double kCongestedPrice = 10;
// Leaves half a second of the live deadline for the route. A price would take many seconds to show a slow radio.
constexpr Duration kMaxQueueDelay = 1s;
// Half of the longest gap allowed, so that one lost keyframe does not exceed it.
constexpr Duration kMaxKeyframeInterval = 5s;
constexpr Duration kWatchedDueDelay = 200ms;
constexpr Duration kNormalDueDelay = 500ms;
constexpr Duration kBackfillDueDelay = 1s;

constexpr Duration kBackfillPollInterval = 100ms;
// Backfill runs at the video's rate, or at least this, and e times slower for each kBackfillPriceScale of price.
constexpr double kMinBackfillBytesPerSecond = 100'000;
constexpr double kBackfillPriceScale = 4.5;
// A long route can cost 6 without any saturated relay.
constexpr double kMaxBackfillPrice = 8;
// While nothing is being saved, backfill only probes for the archive's return.
constexpr Duration kMaxSaveInterval = 2500ms;
constexpr Duration kBackfillProbeInterval = 5s;

}  // namespace

RateController::RateController(const ProtocolOptions& options, std::uint64_t random_seed)
    : is_substream_enabled_(parse_switches(options).has_substream),
      is_repair_enabled_(parse_switches(options).has_repair && options.link_retry_limit != 0),
      random_(random_seed),
      bid_offset_(kBidSpread * (random_.draw_unit() - 0.5)) {}

double RateController::compute_bid() const {
  return kReferenceBid - kBidScale * std::log(std::max(1.0, conditions_.bytes_per_second) / kReferenceBytesPerSecond) +
         bid_offset_ + (conditions_.is_watched ? kWatchedPremium : 0);
}

RateController::Admission RateController::admit_main_frame(MonotonicTime now, bool is_keyframe) {
  // A camera whose rate is very high still sends on an uncongested route.
  const double max_price = std::max(kCongestedPrice, compute_bid() - (is_shedding_ ? kResumeMargin : 0));
  const bool is_affordable = conditions_.price < max_price && conditions_.queue_delay <= kMaxQueueDelay;
  is_shedding_ = !is_affordable || (is_shedding_ && !is_keyframe);
  if (is_keyframe && take_essential_keyframe(now)) return Admission::kSendEssential;
  return is_shedding_ ? Admission::kShed : Admission::kSend;
}

bool RateController::take_essential_keyframe(MonotonicTime now) {
  if (is_substream_enabled_ && conditions_.has_substream) return false;
  // A random phase, or cameras that start together would send these keyframes together.
  if (!essential_keyframe_time_) {
    essential_keyframe_time_ = now - from_seconds(to_seconds(kMaxKeyframeInterval) * random_.draw_unit());
  }
  if (now + conditions_.gop_duration - *essential_keyframe_time_ <= kMaxKeyframeInterval) return false;
  essential_keyframe_time_ = now;
  return true;
}

bool RateController::is_congested() const { return conditions_.price > kCongestedPrice; }

PacketClass RateController::make_live_class(Priority priority) const {
  return {.priority = priority,
          .bid = static_cast<Bid>(std::clamp<double>(compute_bid() / kPricePerBid, 1, std::numeric_limits<Bid>::max())),
          .due_delay = conditions_.is_watched ? kWatchedDueDelay : kNormalDueDelay,
          .is_low_latency = conditions_.is_watched};
}

PacketClass RateController::get_main_class(bool is_essential) const {
  if (is_essential) return make_live_class(Priority::kEssential);
  return make_live_class(conditions_.is_watched ? Priority::kWatched : Priority::kNormal);
}

bool RateController::is_substream_needed(bool is_main_stream_intact) const {
  return is_substream_enabled_ && (!is_main_stream_intact || conditions_.is_substream_requested);
}

PacketClass RateController::get_substream_class() const { return make_live_class(Priority::kEssential); }

bool RateController::may_repair() const { return is_repair_enabled_ && !is_congested(); }

bool RateController::poll_backfill(MonotonicTime now) {
  if (now < backfill_deadline_) return false;
  backfill_deadline_ = now + kBackfillPollInterval;
  const bool has_spare_airtime = conditions_.price <= kMaxBackfillPrice && !conditions_.has_overdue_block &&
                                 conditions_.queue_delay < kBackfillPollInterval;
  return conditions_.is_connected && has_spare_airtime &&
         (now - save_time_ < kMaxSaveInterval || now - backfill_time_ >= kBackfillProbeInterval);
}

void RateController::record_backfill(MonotonicTime now, std::size_t sent_bytes) {
  const double bytes_per_second = std::exp(-conditions_.price / kBackfillPriceScale) *
                                  std::max(conditions_.bytes_per_second, kMinBackfillBytesPerSecond);
  backfill_deadline_ = now + from_seconds(static_cast<double>(sent_bytes) / bytes_per_second);
  backfill_time_ = now;
}

PacketClass RateController::get_backfill_class() {
  return {.kind = PacketKind::kBackfill, .due_delay = kBackfillDueDelay};
}

}  // namespace ridgeline
