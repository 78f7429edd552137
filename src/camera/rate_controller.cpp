#include "camera/rate_controller.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <utility>

#include "mesh/router.h"

namespace ridgeline {
namespace {

// An unwatched camera bids up to kBidRange by its rank, so that a sudden overload does not make them all late. One that
// has been shedding bids up to kProbation less, so its attempt to resume takes only the airtime that the others leave.
constexpr Duration kBidRange = 550ms;
constexpr Duration kProbation = 650ms;
// The most watched cameras pass any queue that a packet can survive.
constexpr Duration kMinWatchedBid = 1300ms;
constexpr Duration kWatchedBidRange = 2750ms;
static_assert(kMinWatchedBid + kWatchedBidRange <= Bid::max());
// A camera of this rate has a middle rank on average, and one of over 4.2 times the rate always the lowest.
constexpr double kTypicalBytesPerSecond = 1.5e6 / 8;
constexpr double kRateWeight = 0.7;
// Each camera's rank also rises and falls with this period, so that equal cameras take turns.
constexpr Duration kRotationPeriod = 240s;
constexpr Duration kShedMemory = 6s;

// A block whose confirmation takes longer is late or overtaken, so the rest of its GOP is not worth sending.
constexpr Duration kShedDelay = 1300ms;
// If a camera has shed lately and its route is still saturated, the queue will not drain by itself. A low rank then
// sheds up to this much sooner, before any block is late.
constexpr Duration kShedDelayRange = 600ms;
// What remains of one shed GOP after 20 s.
constexpr double kMinShedShare = 0.01;
// Below this price, a failure rather than a queue explains a missing block.
constexpr Duration kCongestedPrice = 100ms;
// Busy relays drop video that has waited this long.
constexpr Duration kMinExpiryPrice = 1500ms;
// The terms of the pressure, in units of load cost. kFreeCost is that of a route whose last relays are saturated.
constexpr Duration kPriceUnit = 80ms;
constexpr double kFreeCost = 11;
constexpr double kCostPerRank = 5;
constexpr double kWatchedCost = 20;
// Longer than a cycle of shedding and resuming, which takes two or three GOPs.
constexpr Duration kLoadMemory = 8s;
// A route with a lower price has airtime to spare. Backfill raises the load cost, but not the price.
constexpr Duration kMaxSparePrice = 15ms;
// Without link retries, many confirmations are lost, and the camera sheds at this pressure instead.
constexpr double kShedPressure = 5;
// A route's cameras then shed together. If the unwatched ones also resumed together, they would overload it again.
constexpr double kMinPacedPressure = 1.5;
// That limit is per this much time, and doubles with each such time for which the route has cost less than kIdleCost.
constexpr Duration kResumeInterval = 2s;
// A route whose radios cost this little this recently is in a fade, which shedding would not shorten.
constexpr double kIdleCost = 3;
constexpr Duration kMaxFadeDuration = 4s;
// Relays keep video through fades for 8 s. A queue that outlasts that by kMaxFadeDuration has a bottleneck that
// utilization does not show, such as a second radio.
constexpr Duration kMaxIdleQueueDuration = 12s;
// Pacing leaves a block less of its deadline for queues.
constexpr double kPacedPriceWeight = 4;
// Leaves time for the substream to replace an overdue block.
constexpr Duration kMaxConfirmationTimeout = 500ms;
// The substream continues after a block was overdue, since the next loss would be detected almost too late to replace.
constexpr Duration kSubstreamHold = 10s;
// On a saturated route a slow block is usually only queued, and a needless substream displaces main video.
constexpr Duration kMaxSaturatedConfirmationTimeout = 800ms;
constexpr Duration kSaturatedSubstreamHold = 2s;
// A player changes to the substream within this time of an interruption, at one of the substream's keyframes.
constexpr Duration kMaxStreamChangeDelay = 3s;
// Promise 5's limit. A frozen picture is refreshed within half of it, so that one lost keyframe does not exceed it.
constexpr Duration kMaxPictureAge = 5s;
// Leaves time for the previous essential keyframe's confirmation.
constexpr Duration kMinKeyframeInterval = 900ms;
// Once essential keyframes have failed for this long, their interval doubles up to the second duration.
constexpr Duration kMaxUnconfirmedDuration = 9500ms;
constexpr Duration kMaxKeyframeInterval = 30s;
// A shorter wait leaves 2 s of kMaxPictureAge for rerouting and for the keyframe's arrival.
constexpr Duration kMinCatchUpKeyframeWait = 3s;
// A catch-up's burst has raised the route's price by then, and its blocks have been confirmed on a route with room.
constexpr Duration kCatchUpDuration = 2s;
// Each GOP's head ends this long before the next keyframe.
constexpr Duration kMaxGopTail = kMaxPictureAge - kBlockDuration;
// Beyond this wait for a confirmation, the head is broken, and its rest is not worth sending.
constexpr Duration kMaxGopHeadWait = kLiveDeadline + kBlockDuration;
// Heads outbid tails by this much. A longer queue is of heads alone, and would make the watched cameras shed too.
constexpr Duration kMaxGopHeadPrice = kProbation;
// Longer than a usual GOP.
constexpr Duration kShedDecisionLifetime = 5s;

// A route with less CPU delay has CPU time to spare.
constexpr Duration kFreeCpuDelay = 20ms;
// Beyond that, bursts lengthen by this factor, and so reach a whole block before any camera sheds.
constexpr int kBurstIntervalPerCpuDelay = 16;
// Nobody waits for the frames of an unwatched camera. Longer bursts would queue in front of watched ones.
constexpr Duration kUnwatchedBurstInterval = 120ms;
// Priorities do not shorten a wait for the CPU, so no camera is spared. From the first delay, at which blocks begin to
// be late, a camera sheds at a keyframe with a probability that rises to 1 at the second. There it sheds at any frame.
constexpr Duration kMinShedCpuDelay = 80ms;
constexpr Duration kMaxShedCpuDelay = 200ms;
// Each such CPU delay makes resuming e times less likely.
constexpr Duration kCpuDelayUnit = 35ms;

constexpr Duration kBackfillPollInterval = 100ms;
// Backfill runs at the video's rate, or at least this, and e times slower for each kBackfillCostScale of load cost.
constexpr double kMinBackfillBytesPerSecond = 100'000;
constexpr double kBackfillCostScale = 6;
// The load just after a large block is partly its own, so a longer pause follows the load as that falls.
constexpr double kMaxBackfillRateAgeSeconds = 1;
// While nothing is being saved, backfill only probes for the archive's return.
constexpr Duration kMaxSaveInterval = 2500ms;
constexpr Duration kBackfillProbeInterval = 5s;
// After about 35 s with hardly any spare capacity, backfill continues one block at a time, in the lowest queue class.
constexpr Duration kBusyMemory = 15s;
constexpr double kStarvedBusyShare = 0.9;

}  // namespace

RateController::RateController(const ProtocolOptions& options, std::uint64_t random_seed)
    : is_substream_enabled_(parse_switches(options).has_substream),
      is_repair_enabled_(parse_switches(options).has_repair && options.link_retry_limit != 0),
      random_(random_seed),
      has_reliable_feedback_(options.link_retry_limit < 0),
      rank_phase_(random_.draw_unit()) {}

void RateController::set_conditions(MonotonicTime now, const Conditions& conditions) {
  if (conditions.has_overdue_block || (conditions.has_break && !conditions_.has_break)) interruption_time_ = now;
  conditions_ = conditions;
  const double elapsed_s = to_seconds(now - std::exchange(conditions_time_, now));
  rank_phase_ = std::fmod(rank_phase_ + elapsed_s / to_seconds(kRotationPeriod), 1);
  shed_share_ = std::lerp(is_shedding_ || is_shedding_deferred_ ? 1.0 : 0.0, shed_share_,
                          std::exp(-elapsed_s / to_seconds(kShedMemory)));
  mean_load_cost_ = std::lerp(conditions.load_cost, mean_load_cost_, std::exp(-elapsed_s / to_seconds(kLoadMemory)));
  const bool is_busy = conditions.is_connected && !has_spare_capacity();
  // One call says nothing about a long time before it.
  busy_share_ =
      std::lerp(is_busy ? 1.0 : 0.0, busy_share_, std::exp(-std::min(elapsed_s, 1.0) / to_seconds(kBusyMemory)));
  // Without link retries, a lost confirmation is the usual cause, and predicts no loss.
  if (conditions.has_overdue_block && has_reliable_feedback_) overdue_time_ = now;
  // The sender in a fade has a queue but an idle radio, so the price explains the whole cost.
  const double airtime_cost = conditions.load_cost + conditions.hidden_cost - compute_price_cost(conditions.price);
  if (std::abs(airtime_cost) < kIdleCost) idle_time_ = now;
  (conditions.load_cost < kIdleCost ? idle_time_ : busy_time_) = now;
  if (conditions.price <= kCongestedPrice) low_price_time_ = now;
}

bool RateController::has_lasting_overload() const {
  const Duration queue_duration = conditions_time_ - low_price_time_;
  // An overload can look like a fade. Shedding at a keyframe must still end the freeze within kMaxPictureAge.
  const bool is_frozen = std::min(queue_duration, conditions_.freeze_duration) > kMaxPictureAge / 2;
  return (conditions_time_ - idle_time_ > kMaxFadeDuration || queue_duration > kMaxIdleQueueDuration || is_frozen) &&
         compute_pressure() > kShedPressure;
}

double RateController::compute_min_pressure() const {
  if (has_reliable_feedback_ || is_watched()) return 0;
  const double interval_count = std::max(1.0, to_seconds(conditions_.gop_duration) / to_seconds(kResumeInterval));
  const double doubling_count = to_seconds(conditions_time_ - busy_time_) / to_seconds(kResumeInterval);
  return std::max(0.0, kMinPacedPressure - std::log(interval_count) - doubling_count * std::numbers::ln2);
}

double RateController::compute_rank() const {
  const double rate_ratio = std::max(1.0, conditions_.bytes_per_second) / kTypicalBytesPerSecond;
  const double share = std::clamp(2 * std::abs(rank_phase_ - 0.5) - kRateWeight * std::log(rate_ratio), 0.0, 1.0);
  return is_watched() ? 1 - 1 / (conditions_.watcher_count + share) : share;
}

Duration RateController::compute_bid(double probation_share) const {
  const double rank = compute_rank();
  return is_watched() ? kMinWatchedBid + from_seconds(rank * std::sqrt(rank) * to_seconds(kWatchedBidRange))
                      : from_seconds((1 - probation_share) * to_seconds(kProbation) + rank * to_seconds(kBidRange));
}

double RateController::compute_pressure() const {
  const double price_weight = has_reliable_feedback_ ? 1 : kPacedPriceWeight;
  double load = conditions_.load_cost + price_weight * to_seconds(conditions_.price) / to_seconds(kPriceUnit);
  // In a lasting overload the queues drain whenever many cameras have just shed, and too many would then resume.
  if (!is_watched() && conditions_.price >= kMaxSparePrice) load = std::max(load, mean_load_cost_);
  return load - kFreeCost - kCostPerRank * compute_rank() - (is_watched() ? kCostPerRank + kWatchedCost : 0);
}

bool RateController::draw_cpu_shedding(bool is_keyframe) {
  const double probability =
      to_seconds(conditions_.cpu_delay - kMinShedCpuDelay) / to_seconds(kMaxShedCpuDelay - kMinShedCpuDelay);
  return probability >= 1 || (is_keyframe && probability > 0 && random_.draw_bernoulli(probability));
}

// The GOP is expected to be as long as the previous one.
void RateController::start_gop(MonotonicTime capture_time) {
  const MonotonicTime previous_time = std::min(std::exchange(gop_start_time_, capture_time), capture_time);
  gop_head_end_time_ = capture_time + (capture_time - previous_time) - kMaxGopTail;
}

bool RateController::has_gop_head() const { return !has_substream() && gop_head_end_time_ > gop_start_time_; }

// No bid shortens a wait for the CPU.
bool RateController::is_in_gop_head(MonotonicTime capture_time) const {
  return !has_substream() && capture_time >= gop_start_time_ && capture_time < gop_head_end_time_ &&
         conditions_.cpu_delay < kMinShedCpuDelay;
}

RateController::Admission RateController::admit_main_frame(MonotonicTime now, bool is_keyframe) {
  const bool can_continue = !is_shedding_ && conditions_.confirmation_wait < kMaxGopHeadWait;
  is_shedding_ = is_shedding_ || is_shedding_deferred_;
  if (!is_shedding_ || is_keyframe) shed_decision_time_ = now;
  if (!is_shedding_) {
    const bool is_overloaded = is_saturated() && shed_share_ > kMinShedShare;
    const Duration shed_delay =
        kShedDelay - from_seconds(is_overloaded ? (1 - compute_rank()) * to_seconds(kShedDelayRange) : 0);
    // A price is a mean over paths and bids, so a camera's own delay is the better signal, if it can measure that.
    is_shedding_ = has_reliable_feedback_ ? conditions_.confirmation_wait > shed_delay && is_congested()
                                          : is_keyframe && has_lasting_overload();
    is_shedding_ = is_shedding_ || draw_cpu_shedding(is_keyframe);
  } else if (is_keyframe) {
    const double cpu_pressure = to_seconds(conditions_.cpu_delay) / to_seconds(kCpuDelayUnit);
    is_shedding_ =
        !random_.draw_bernoulli(std::exp(-std::max(compute_min_pressure(), compute_pressure()) - cpu_pressure));
  }
  const std::optional<Admission> refresh_admission = is_keyframe ? admit_refresh_keyframe(now) : std::nullopt;
  is_shedding_deferred_ =
      is_shedding_ && is_in_gop_head(now) && (is_keyframe || can_continue) && conditions_.price < kMaxGopHeadPrice;
  is_shedding_ = is_shedding_ && !is_shedding_deferred_;
  return refresh_admission.value_or(is_shedding_ ? Admission::kShed : Admission::kSend);
}

std::optional<RateController::Admission> RateController::admit_refresh_keyframe(MonotonicTime now) {
  if (has_substream()) return std::nullopt;
  const Duration picture_age = now - conditions_.picture_time;
  if (picture_age <= kStalePictureAge || now - refresh_keyframe_time_ < kMinKeyframeInterval) return std::nullopt;
  // Otherwise the blocks are probably only queued, and a keyframe that overtook them would discard them.
  const bool is_frozen = is_shedding_ || picture_age > kFrozenPictureAge;
  if (picture_age + conditions_.gop_duration <= (is_frozen ? kMaxPictureAge / 2 : kMaxPictureAge)) return std::nullopt;
  if (conditions_.picture_time > first_attempt_time_ || !conditions_.is_connected) first_attempt_time_ = kNever;
  first_attempt_time_ = std::min(first_attempt_time_, now);
  refresh_keyframe_time_ = now;
  // The route cannot carry these keyframes in time, so they must not displace the other cameras' substreams. They are
  // still sent, since nothing else shows when the route has recovered.
  if (now - first_attempt_time_ >= kMaxUnconfirmedDuration &&
      now - essential_keyframe_time_ < std::min(essential_keyframe_time_ - first_attempt_time_, kMaxKeyframeInterval)) {
    return Admission::kSendDemoted;
  }
  essential_keyframe_time_ = now;
  return Admission::kSendEssential;
}

// Without a substream, the refresh keyframes need the CPU time that late blocks and their repairs would take.
bool RateController::is_congested() const {
  return conditions_.price > kCongestedPrice || (conditions_.cpu_delay > kFreeCpuDelay && !has_substream());
}

// Without reliable feedback the burst and its repair symbols can make a busy route's cameras shed.
bool RateController::is_catch_up_needed(Duration keyframe_wait) const {
  return !has_substream() && (has_reliable_feedback_ || keyframe_wait >= kMinCatchUpKeyframeWait);
}

void RateController::record_catch_up(MonotonicTime now) {
  if (has_reliable_feedback_) return;
  catch_up_time_ = now;
  backfill_deadline_ = std::max(backfill_deadline_, now + kCatchUpDuration);
}

bool RateController::is_draining_catch_up() const { return low_price_time_ < catch_up_time_ + kCatchUpDuration; }

bool RateController::may_expire_video() const { return conditions_.price >= kMinExpiryPrice; }

bool RateController::has_long_gop() const {
  return !has_substream() && (conditions_.gop_duration == 0us || conditions_.gop_duration > kMinCatchUpKeyframeWait);
}

bool RateController::may_resend_confirmed_blocks() const {
  return conditions_.gop_duration == 0us || conditions_.gop_duration > kMaxGopTail;
}

bool RateController::is_saturated() const { return mean_load_cost_ > kFreeCost; }

PacketClass RateController::make_live_class(Priority priority) const {
  // Of essential video, only refresh keyframes bid, or the same cameras would always lose their picture first.
  if (priority == Priority::kEssential) return {.priority = priority};
  // The tail of a GOP yields to the heads, which must not outbid watched cameras.
  return {.priority = priority, .bid = std::chrono::floor<Bid>(compute_bid(has_gop_head() ? 1 : shed_share_))};
}

PacketClass RateController::get_main_class(bool is_essential) const {
  if (is_essential) return make_live_class(Priority::kEssential);
  return make_live_class(is_watched() ? Priority::kWatched : Priority::kNormal);
}

// Where the heads alone overload the route, the ranks keep those of some cameras whole.
PacketClass RateController::get_gop_head_class() const {
  PacketClass packet_class = get_main_class(/*is_essential=*/false);
  packet_class.bid = std::chrono::floor<Bid>(compute_bid(/*probation_share=*/0));
  return packet_class;
}

BurstPolicy RateController::get_burst_policy() const {
  return {.interval = std::max(kBurstIntervalPerCpuDelay * (conditions_.cpu_delay - kFreeCpuDelay),
                               is_watched() ? 0us : kUnwatchedBurstInterval),
          .is_flushed = is_watched()};
}

Duration RateController::get_max_confirmation_timeout() const {
  return is_saturated() ? kMaxSaturatedConfirmationTimeout : kMaxConfirmationTimeout;
}

bool RateController::is_substream_needed(bool is_main_stream_intact) const {
  const Duration hold = is_saturated() ? kSaturatedSubstreamHold : kSubstreamHold;
  // A player repeats no time, so it returns only at a main keyframe that was captured after its change.
  const bool is_keyframe_awaited =
      conditions_.gop_duration > kMaxGopTail && gop_start_time_ < interruption_time_ + kMaxStreamChangeDelay;
  return is_substream_enabled_ && (!is_main_stream_intact || is_keyframe_awaited ||
                                   conditions_.is_substream_requested || conditions_time_ - overdue_time_ < hold);
}

PacketClass RateController::get_substream_class() const { return make_live_class(Priority::kEssential); }

bool RateController::may_repair(bool is_small) const {
  return is_repair_enabled_ && (!is_congested() || (is_small && !is_shedding_));
}

bool RateController::has_spare_capacity() const {
  // Only a keyframe ends shedding, so the state says nothing about the route once the source has stopped sending those.
  const bool has_shed_recently = is_shedding_ && conditions_time_ - shed_decision_time_ < kShedDecisionLifetime;
  const bool has_late_block =
      conditions_.has_overdue_block && conditions_.confirmation_wait >= conditions_.confirmation_timeout;
  return conditions_.price <= kMaxSparePrice && conditions_.cpu_delay <= kFreeCpuDelay && !has_shed_recently &&
         !has_late_block;
}

bool RateController::poll_backfill(MonotonicTime now, bool has_pending_attempt) {
  while (backfill_debt_bytes_ > 0 && now >= backfill_deadline_) repay_backfill_debt(backfill_deadline_);
  if (now < backfill_deadline_) return false;
  backfill_deadline_ = now + kBackfillPollInterval;
  const bool is_starved = busy_share_ > kStarvedBusyShare && !has_pending_attempt;
  return conditions_.is_connected && (has_spare_capacity() || is_starved) &&
         (now - save_time_ < kMaxSaveInterval || now - backfill_time_ >= kBackfillProbeInterval);
}

double RateController::compute_backfill_rate(double pressure) const {
  return std::min(std::exp(-pressure) * std::max(conditions_.bytes_per_second, kMinBackfillBytesPerSecond),
                  backfill_rate_limit_);
}

Duration RateController::compute_backfill_window(std::size_t size_bytes) const {
  return std::max(0us, from_seconds(static_cast<double>(size_bytes) / get_max_backfill_rate()) - kLiveDeadline / 2);
}

void RateController::record_backfill(MonotonicTime start_time, std::size_t sent_bytes) {
  backfill_time_ = start_time;
  backfill_debt_bytes_ = static_cast<double>(sent_bytes);
  repay_backfill_debt(start_time);
}

void RateController::repay_backfill_debt(MonotonicTime start_time) {
  const double cpu_pressure =
      to_seconds(std::max(0us, conditions_.cpu_delay - kFreeCpuDelay)) / to_seconds(kCpuDelayUnit);
  const double bytes_per_second = compute_backfill_rate(conditions_.load_cost / kBackfillCostScale + cpu_pressure);
  const double duration_s = backfill_debt_bytes_ / bytes_per_second;
  backfill_deadline_ = start_time + from_seconds(std::min(duration_s, kMaxBackfillRateAgeSeconds));
  backfill_debt_bytes_ -= kMaxBackfillRateAgeSeconds * bytes_per_second;
}

PacketClass RateController::get_backfill_class() { return {.kind = PacketKind::kBackfill}; }

}  // namespace ridgeline
