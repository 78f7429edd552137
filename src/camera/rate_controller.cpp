#include "camera/rate_controller.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace ridgeline {
namespace {

// Bids spread over a range, so that a price selects a subset of the cameras. The lowest exceeds what bursts of
// keyframes cause on a route that keeps up, and the highest leaves a block's slowest packets time to arrive.
constexpr Duration kMinBid = 100ms;
constexpr Duration kMinWatchedBid = 400ms;
constexpr Duration kBidRange = 300ms;
constexpr Duration kWatchedBidRange = 300ms;
constexpr double kDecayExponent = 3;
constexpr double kPacedBidScale = 1;
// A camera of this rate is in the middle of the range, and one of 7 times the rate at its bottom.
constexpr double kTypicalBytesPerSecond = 1.5e6 / 8;
constexpr double kRateWeight = 0.25;
// Each camera's place in the range also rises and falls with this period, so that equal cameras take turns.
constexpr Duration kRotationPeriod = 240s;
// Shedding takes effect at once and resuming only at a keyframe. With that lag, cameras that resumed at every dip of
// the price would make it oscillate. So they wait for its peak to decay: slowly on a route of kSaturatedLoadCost or
// more, and ever faster on one with room.
constexpr Duration kPeakDecayTime = 6s;
constexpr double kSaturatedLoadCost = 10;
constexpr Duration kCongestedPrice = 100ms;
constexpr int kShedOnOverdue = 0;
// Half of the longest gap allowed, so that one lost keyframe does not exceed it.
constexpr Duration kMaxKeyframeInterval = 5s;

constexpr Duration kBackfillPollInterval = 100ms;
// Backfill runs at the video's rate, or at least this, and e times slower for each kBackfillCostScale of load cost.
constexpr double kMinBackfillBytesPerSecond = 100'000;
constexpr double kBackfillCostScale = 6;
constexpr Duration kMaxBackfillPrice = 15ms;
// While nothing is being saved, backfill only probes for the archive's return.
constexpr Duration kMaxSaveInterval = 2500ms;
constexpr Duration kBackfillProbeInterval = 5s;

}  // namespace

RateController::RateController(const ProtocolOptions& options, std::uint64_t random_seed)
    : is_substream_enabled_(parse_switches(options).has_substream),
      is_repair_enabled_(parse_switches(options).has_repair && options.link_retry_limit != 0),
      random_(random_seed),
      bid_scale_(options.link_retry_limit < 0 ? 1 : kPacedBidScale),
      bid_phase_(random_.draw_unit()) {}

void RateController::set_conditions(MonotonicTime now, const Conditions& conditions) {
  conditions_ = conditions;
  const double elapsed_s = to_seconds(now - std::exchange(conditions_time_, now));
  bid_phase_ = std::fmod(bid_phase_ + elapsed_s / to_seconds(kRotationPeriod), 1);
  const double decay_time_s = to_seconds(kPeakDecayTime) *
                              std::pow(std::clamp(conditions.load_cost / kSaturatedLoadCost, 0.1, 1.0), kDecayExponent);
  const double price_s = to_seconds(conditions.price);
  peak_price_s_ = price_s + std::max(0.0, peak_price_s_ - price_s) * std::exp(-elapsed_s / decay_time_s);
}

Duration RateController::compute_bid() const {
  const double rate_ratio = std::max(1.0, conditions_.bytes_per_second) / kTypicalBytesPerSecond;
  const double share = std::clamp(2 * std::abs(bid_phase_ - 0.5) - kRateWeight * std::log(rate_ratio), 0.0, 1.0);
  return from_seconds(bid_scale_ * (to_seconds(conditions_.is_watched ? kMinWatchedBid : kMinBid) +
                                    share * to_seconds(conditions_.is_watched ? kWatchedBidRange : kBidRange)));
}

RateController::Admission RateController::admit_main_frame(MonotonicTime now, bool is_keyframe) {
  if (is_keyframe || !is_shedding_) {
    is_shedding_ = (is_shedding_ ? from_seconds(peak_price_s_) : conditions_.price) >= compute_bid() ||
                   (kShedOnOverdue && conditions_.has_overdue_block && is_congested());
  }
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
  return {
      .priority = priority, .bid = std::chrono::floor<Bid>(compute_bid()), .is_low_latency = conditions_.is_watched};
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
  const bool has_spare_airtime = from_seconds(peak_price_s_) <= kMaxBackfillPrice && !conditions_.has_overdue_block;
  return conditions_.is_connected && has_spare_airtime &&
         (now - save_time_ < kMaxSaveInterval || now - backfill_time_ >= kBackfillProbeInterval);
}

void RateController::record_backfill(MonotonicTime now, std::size_t sent_bytes) {
  const double bytes_per_second = std::exp(-conditions_.load_cost / kBackfillCostScale) *
                                  std::max(conditions_.bytes_per_second, kMinBackfillBytesPerSecond);
  backfill_deadline_ = now + from_seconds(static_cast<double>(sent_bytes) / bytes_per_second);
  backfill_time_ = now;
}

PacketClass RateController::get_backfill_class() { return {.kind = PacketKind::kBackfill}; }

}  // namespace ridgeline
