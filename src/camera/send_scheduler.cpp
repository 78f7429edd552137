#include "camera/send_scheduler.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "mesh/packet.h"

namespace ridgeline {
namespace {

// A turn ends early if the allocated share falls to this part of the share that it needed.
constexpr double kTurnEndShare = 0.6;
// The time constant with which a falling share can end a GOP.
constexpr double kShareMemoryPerGop = 0.25;
// A keyframe takes so much of its GOP's bytes that a lower share pays only for refresh keyframes.
constexpr double kMinPrefixShare = 0.1;
// No bid shortens a wait for the CPU.
constexpr Duration kMaxFreezeCpuDelay = 80ms;
// A block whose confirmation takes longer is late or overtaken, so the rest of its GOP is seldom worth sending.
constexpr Duration kMaxConfirmationWait = 1300ms;
// On a long route, it must also exceed the usual wait by this much.
constexpr Duration kMaxExcessWait = kBlockDuration;

// The turns that would end first bid least, so that a sudden overload makes those late, and not all.
constexpr Duration kTurnBidRange = 700ms;
// Video that prevents a long freeze bids the second value more, and still less than any watched camera.
constexpr Duration kPrefixBidRange = 400ms;
constexpr Duration kFreezeBidRange = 900ms;
// The most watched cameras pass any queue that a packet can survive.
constexpr Duration kWatchedBidRange = 2750ms;
static_assert(kPrefixBidRange + kFreezeBidRange <= kMinWatchedBid);
static_assert(kMinWatchedBid + kWatchedBidRange <= Bid::max());
// A refresh keyframe bids this plus half its picture's age, so that the stalest picture is replaced first.
constexpr Duration kMinRefreshBid = kLiveDeadline;

// Below this delay, a failure rather than a queue explains a missing block.
constexpr Duration kCongestedDelay = 100ms;
// More than the fades of a route add up to, which on a long one is this multiple of its least round trip.
constexpr Duration kStalledPrice = 500ms;
constexpr int kStalledPricePerRoundTrip = 7;
// Busy relays drop video that has waited this long.
constexpr Duration kMinExpiryPrice = 1500ms;
// Leaves time for the previous refresh keyframe's confirmation.
constexpr Duration kMinKeyframeInterval = 900ms;
// Once essential keyframes have failed for this long, their interval doubles up to the second duration.
constexpr Duration kMaxUnconfirmedDuration = 9500ms;
constexpr Duration kMaxKeyframeInterval = 30s;
// A shorter GOP leaves 2 s of kMaxPictureAge for rerouting and for the keyframe's arrival.
constexpr Duration kMaxShortGopDuration = 3s;
// A catch-up's burst has raised the route's price by then, and its blocks have been confirmed on a route with room.
constexpr Duration kCatchUpDuration = 2s;

// A route with less CPU delay has CPU time to spare.
constexpr Duration kFreeCpuDelay = 20ms;
// Beyond that, bursts lengthen by this factor, and so reach a whole block before any camera sheds.
constexpr int kBurstIntervalPerCpuDelay = 16;
// Nobody waits for the frames of an unwatched camera. Longer bursts would queue in front of watched ones.
constexpr Duration kUnwatchedBurstInterval = 120ms;

}  // namespace

SendScheduler::SendScheduler(const ProtocolOptions& options, std::uint64_t random_seed)
    : is_repair_enabled_(parse_switches(options).has_repair && options.link_retry_limit != 0),
      has_reliable_feedback_(options.link_retry_limit < 0),
      credit_(Random(random_seed).draw_unit()) {}

void SendScheduler::set_conditions(MonotonicTime now, const Conditions& conditions) {
  conditions_ = conditions;
  const double elapsed_s = to_seconds(now - std::exchange(conditions_time_, now));
  const double memory_s =
      kShareMemoryPerGop * to_seconds(expected_gop_duration_ > 0us ? expected_gop_duration_ : kMaxFreeze);
  mean_share_ = std::max(conditions.main_share,
                         std::lerp(mean_share_, conditions.main_share, elapsed_s / (elapsed_s + memory_s)));
  if (!is_congested()) uncongested_time_ = now;
}

void SendScheduler::start_gop(MonotonicTime capture_time) {
  expected_gop_duration_ = capture_time - std::min(std::exchange(gop_start_time_, capture_time), capture_time);
}

// A picture is refreshed within half of promise 5's limit, so a GOP that is left out may last only half of that.
bool SendScheduler::takes_turns() const { return has_substream() || expected_gop_duration_ <= kMaxPictureAge / 4; }

SendJob SendScheduler::make_main_job(MonotonicTime capture_time) const {
  if (takes_turns()) return {};
  return {.freeze = std::max(0us, gop_start_time_ + expected_gop_duration_ - capture_time)};
}

double SendScheduler::compute_required_share(MonotonicTime capture_time) const {
  if (takes_turns()) return kTurnEndShare * turn_share_;
  const SendJob job = make_main_job(capture_time);
  const double elapsed_share = 1 - to_seconds(job.freeze) / to_seconds(expected_gop_duration_);
  const bool outbids_queue = conditions_.queue_delay < kFreezeBidRange && conditions_.cpu_delay < kMaxFreezeCpuDelay;
  return job.prevents_long_freeze() && outbids_queue ? 0 : std::max(kMinPrefixShare, elapsed_share);
}

bool SendScheduler::lacks_floor(MonotonicTime now) const {
  if (has_substream()) return is_shedding_ && now - conditions_.substream_picture_time > kFrozenPictureAge;
  return now - conditions_.picture_time > std::max(kFrozenPictureAge, expected_gop_duration_);
}

std::optional<SendJob> SendScheduler::admit_main_frame(MonotonicTime now, MonotonicTime capture_time,
                                                       bool is_keyframe) {
  const double share = conditions_.main_share;
  const SendJob job = make_main_job(capture_time);
  const bool lacks_cpu = conditions_.cpu_delay > kFreeCpuDelay;
  // A relay that is hardly served has no standing queue. Without link retries, video is meant to wait out long fades.
  const bool is_stalled =
      has_reliable_feedback_ &&
      conditions_.price > std::max(kStalledPrice, kStalledPricePerRoundTrip * conditions_.base_round_trip);
  const bool is_overloaded = share < 1 || lacks_cpu || is_stalled || conditions_.queue_delay > kFreezeBidRange;
  if (is_keyframe) {
    turn_share_ = 1 - credit_;
    is_shedding_ =
        (takes_turns() && share < turn_share_) || (is_overloaded && lacks_floor(now) && !job.prevents_long_freeze());
    credit_ = share >= 1 ? credit_ : std::fmod(credit_ + share, 1);
  }
  // Without link retries, a confirmation is too often lost. A wait for the CPU delays it as much as it does the block.
  const bool is_late =
      has_reliable_feedback_ && is_overloaded && (is_congested() || (lacks_cpu && share < 1)) && !is_keyframe &&
      !job.prevents_long_freeze() &&
      conditions_.confirmation_wait > std::max(kMaxConfirmationWait, conditions_.confirmation_delay + kMaxExcessWait);
  is_shedding_ = is_shedding_ || is_late || mean_share_ < compute_required_share(capture_time);
  const std::optional<SendJob> refresh_job = is_keyframe ? admit_refresh_keyframe(now, capture_time) : std::nullopt;
  return refresh_job || is_shedding_ ? refresh_job : job;
}

// A frozen picture is refreshed within half of promise 5's limit, so that one lost keyframe does not exceed it.
std::optional<SendJob> SendScheduler::admit_refresh_keyframe(MonotonicTime now, MonotonicTime capture_time) {
  if (has_substream()) return std::nullopt;
  const Duration picture_age = now - conditions_.picture_time;
  // Until the picture is frozen, its blocks are probably only queued, and a keyframe that overtook them would discard
  // them.
  if (picture_age <= (is_shedding_ ? kStalePictureAge : kFrozenPictureAge) ||
      picture_age + conditions_.gop_duration <= kMaxPictureAge / 2 ||
      now - refresh_keyframe_time_ < kMinKeyframeInterval) {
    return std::nullopt;
  }
  if (conditions_.picture_time > first_attempt_time_ || !conditions_.is_connected) first_attempt_time_ = kNever;
  first_attempt_time_ = std::min(first_attempt_time_, now);
  refresh_keyframe_time_ = now;
  SendJob job = make_main_job(capture_time);
  job.stale_picture_age = capture_time - conditions_.picture_time;
  // Keyframes that the route cannot carry in time must not displace the other cameras' substreams. They are still sent,
  // since nothing else shows when the route has recovered.
  job.is_essential =
      now - first_attempt_time_ < kMaxUnconfirmedDuration ||
      now - essential_keyframe_time_ >= std::min(essential_keyframe_time_ - first_attempt_time_, kMaxKeyframeInterval);
  if (job.is_essential) essential_keyframe_time_ = now;
  return job;
}

PacketClass SendScheduler::classify_job(const SendJob& job) const {
  // Relays count the bids of normal video in full only once an overload lasts, which is too late for promise 5.
  const Priority main_priority = is_watched() || job.prevents_long_freeze() ? Priority::kWatched : Priority::kNormal;
  Duration bid{};
  if (job.stale_picture_age) {
    bid = kMinRefreshBid + *job.stale_picture_age / 2;
  } else if (job.is_essential) {
    // With a bid, the same cameras would always lose their picture first.
  } else if (is_watched()) {
    bid = kMinWatchedBid +
          from_seconds(std::pow(1 - 1.0 / conditions_.watcher_count, 1.5) * to_seconds(kWatchedBidRange));
  } else {
    bid = from_seconds((1 - turn_share_) * to_seconds(takes_turns() ? kTurnBidRange : kPrefixBidRange)) +
          (job.prevents_long_freeze() ? kFreezeBidRange : 0us);
  }
  return {.priority = job.is_essential ? Priority::kEssential : main_priority,
          .bid = std::chrono::floor<Bid>(std::min<Duration>(bid, Bid::max()))};
}

BurstPolicy SendScheduler::get_burst_policy() const {
  return {.interval = std::max(kBurstIntervalPerCpuDelay * (conditions_.cpu_delay - kFreeCpuDelay),
                               is_watched() ? 0us : kUnwatchedBurstInterval),
          .is_flushed = is_watched()};
}

// Without a substream, the refresh keyframes need the CPU time that late blocks and their repairs would take.
bool SendScheduler::is_congested() const {
  return std::max(conditions_.queue_delay, has_reliable_feedback_ ? conditions_.price : 0us) > kCongestedDelay ||
         (conditions_.cpu_delay > kFreeCpuDelay && !has_substream());
}

bool SendScheduler::may_expire_video() const { return conditions_.price >= kMinExpiryPrice; }

bool SendScheduler::may_repair(const SendJob& job, bool is_small) const {
  const bool is_picture_at_stake = job.is_refresh() || job.prevents_long_freeze();
  return is_repair_enabled_ && (!is_congested() || (is_small && (is_picture_at_stake || !is_shedding_)));
}

bool SendScheduler::has_long_gop() const {
  return !has_substream() && (conditions_.gop_duration == 0us || conditions_.gop_duration > kMaxShortGopDuration);
}

bool SendScheduler::may_resend_confirmed_blocks() const {
  return conditions_.gop_duration == 0us || conditions_.gop_duration > kMaxFreeze;
}

void SendScheduler::record_catch_up(MonotonicTime now) {
  if (!has_reliable_feedback_) catch_up_time_ = now;
}

bool SendScheduler::is_draining_catch_up() const { return uncongested_time_ < catch_up_time_ + kCatchUpDuration; }

}  // namespace ridgeline
