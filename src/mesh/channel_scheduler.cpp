#include "mesh/channel_scheduler.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace ridgeline {
namespace {

// 802.11 aggregates no more. A relay forwards an aggregate once it is complete, so each hop adds its airtime, which is
// therefore only as long as it takes to amortize the channel access. On an unsteady link, short ones get more acks
// through.
constexpr std::size_t kMaxAggregateFrameCount = 32;
constexpr Duration kMinAggregateAirtime = 1500us;
constexpr double kAggregateAccessRatio = 30;
// 802.11 splits an aggregate after 4 ms. Under contention, its parts would arrive apart, and each would get an ack.
constexpr double kContendedAggregateAccessRatio = 17;
// Slower frames leave singly, except for a pair this often, which measures the link.
constexpr Duration kPairInterval = 150ms;
// A longer wait suggests that the rate has fallen, so every aggregate measures it.
constexpr Duration kSignificantWait = 5ms;
// A link that has not been measured for this long may have become far slower, and gets a short aggregate.
constexpr Duration kMaxMeasurementAge = 2s;
constexpr std::size_t kUnmeasuredFrameCount = 4;
// Only frames correct the model, so it lets one leave at least this often.
constexpr Duration kMaxFrameAirtime = 150ms;

// Channel access for a node's own frames takes at most the inverse of this share of its radio's idle time.
constexpr double kInverseAccessShare = 2.5;
constexpr double kMinIdleShare = 0.2;
// A shorter interval would cost a wake-up, and a longer one adds more delay than the airtime that it saves removes.
constexpr Duration kMinBatchInterval = 500us;
constexpr Duration kMaxBatchInterval = 16ms;
// Covers the tick of the runtime. The reserve also covers the latest recent wake-up, and decays at 1/100 of real time.
constexpr Duration kMinBacklogReserve = 2ms;
constexpr Duration kMaxBacklogReserve = 25ms;
constexpr int kInverseReserveDecay = 100;

// The window exceeds a round trip by the longer of these, less twice the measured wait. That bounds the wait, whatever
// share of the channel the radio gets. When a radio slows, the acks that would show it are late too, and only the
// window bounds its queue.
constexpr Duration kWindowExcess = 15ms;
constexpr int kWindowExcessFrameCount = 8;
// The node's acks wait in the same queue, and their links would fall silent behind more.
constexpr Duration kMaxWindowExcess = 90ms;
constexpr int kWindowSampleCount = 4;
constexpr int kMinWindowFrameCount = 4;
// Each frame loads the window by at least this, since a link can seem far faster than it is.
constexpr Duration kMinFrameLoad = 50us;
// A full window gives no sample of the ambient delay, so it drains after the longer of these, if frames wait this long.
constexpr Duration kDrainInterval = 500ms;
constexpr int kDrainRoundTripCount = 6;
constexpr Duration kMinDrainWait = 40ms;
constexpr Duration kMaxStallDuration = 1s;

// After an overflow, the radio holds as little as possible for this long.
constexpr Duration kOverflowMemory = 30s;
constexpr Duration kShortQueueBacklog = 1ms;

}  // namespace

ChannelScheduler::ChannelScheduler(RadioIndex radio_index, std::optional<DataRate> max_rate)
    : radio_index_(radio_index),
      min_frame_airtime_(max_rate ? compute_transmission_time(kMaxFrameAirtimeBytes, *max_rate) : Airtime{}),
      frame_airtime_(max_rate ? min_frame_airtime_ : kDefaultFrameAirtime),
      base_window_(kWindowExcess) {}

void ChannelScheduler::set_frame_airtime(Airtime frame_airtime) {
  frame_airtime_ = std::max(std::min<Airtime>(frame_airtime, kMaxFrameAirtime), min_frame_airtime_);
}

void ChannelScheduler::begin_batch(MonotonicTime now) {
  meter_.update_utilization(now);
  is_open_ = now >= batch_time_;
  if (!is_open_) return;
  // A node that is short of CPU time wakes late, and its radio must not idle meanwhile.
  const Duration lateness = std::exchange(has_deferred_, false) ? std::min(now - batch_time_, kMaxBacklogReserve) : 0us;
  const Duration decay = (now - std::exchange(begin_time_, now)) / kInverseReserveDecay;
  backlog_reserve_ =
      has_short_queue() ? kShortQueueBacklog : std::max({kMinBacklogReserve, lateness, backlog_reserve_ - decay});
  batch_budget_ = std::max(0us, backlog_reserve_ - meter_.get_backlog(now)) + batch_interval_;
  batch_access_count_ = meter_.get_access_count();
}

void ChannelScheduler::finish_batch(MonotonicTime now) {
  if (!std::exchange(is_open_, false)) return;
  const auto access_count = static_cast<double>(meter_.get_access_count() - batch_access_count_);
  if (access_count == 0 && batch_budget_ >= 0ns) return;
  const double idle_share = std::max(kMinIdleShare, 1 - meter_.get_utilization());
  const Duration interval = from_seconds(kInverseAccessShare * std::max(1.0, access_count) *
                                         to_seconds(meter_.get_access_time()) / idle_share);
  batch_interval_ = has_short_queue() || interval < kMinBatchInterval ? 0us : std::min(interval, kMaxBatchInterval);
  // Acks that would only wait in the radio merge meanwhile.
  const Duration drain_time = std::min(meter_.get_backlog(now) - backlog_reserve_, 2 * kMaxFrameAirtime);
  batch_time_ = now + std::max(drain_time, batch_interval_);
}

bool ChannelScheduler::has_room(MonotonicTime now, bool is_link_silent) const {
  // If the whole window went into a fade, the ack of one frame on another link shows that it has left the radio.
  return is_open_ && batch_budget_ >= 0ns && (!is_window_full() || (!is_link_silent && now >= overdue_time_));
}

MonotonicTime ChannelScheduler::defer_packets(MonotonicTime now) {
  if (is_window_full()) {
    is_draining_ = now > drain_time_ && meter_.get_wait() > kMinDrainWait;
    if (overdue_time_ > now) return std::max(overdue_time_, batch_time_);
    if (begin_time_ == now) return kNever;
  }
  has_deferred_ = true;
  return std::max(now + 1us, batch_time_);
}

bool ChannelScheduler::has_short_queue() const { return begin_time_ - overflow_time_ < kOverflowMemory; }

// The ambient delay lengthens the round trip, and is also part of the wait that the base window has lost twice.
Airtime ChannelScheduler::compute_free_window() const {
  const Airtime window = std::max<Airtime>(base_window_ + 3 * ambient_delay_.get_delay(),
                                           kMinWindowFrameCount * std::max<Airtime>(frame_airtime_, kMinFrameLoad));
  if (begin_time_ > stall_time_) return departed_airtime_ - total_airtime_;
  if (is_draining_) return std::min(0ns, departed_airtime_ - inbound_end_airtime_);
  return window - (total_airtime_ - departed_airtime_);
}

Duration ChannelScheduler::get_stall_duration(MonotonicTime now) const {
  return now > stall_time_ ? std::min(now - stall_time_, kMaxStallDuration) : 0us;
}

std::size_t ChannelScheduler::begin_aggregate(const LinkModel& link) {
  is_unloaded_ = inbound_end_airtime_ <= departed_airtime_;
  if (is_unloaded_) {
    is_draining_ = false;
    drain_time_ = begin_time_ + std::max(kDrainInterval, kDrainRoundTripCount * round_trip_);
  }
  if (is_window_full()) return 1;
  const double access_ratio =
      std::lerp(kAggregateAccessRatio, kContendedAggregateAccessRatio, meter_.get_contention_weight());
  const Duration airtime = has_short_queue()
                               ? kShortQueueBacklog
                               : std::max(std::chrono::ceil<Duration>(link.get_steadiness() * kMinAggregateAirtime),
                                          std::chrono::ceil<Duration>(access_ratio * meter_.get_access_time()));
  const Duration measurement_age = begin_time_ - link.get_airtime_report_time();
  if (link.get_frame_airtime() > airtime && measurement_age < kPairInterval && meter_.get_wait() < kSignificantWait)
    return 1;
  // Its arrivals span that airtime, so that they measure the link even with coarse timestamps.
  return std::min<std::size_t>(std::min<Airtime>(airtime, compute_free_window()) / link.get_frame_airtime() + 2,
                               measurement_age > kMaxMeasurementAge ? kUnmeasuredFrameCount : kMaxAggregateFrameCount);
}

ChannelScheduler::Reservation ChannelScheduler::reserve_airtime(MonotonicTime now, const Aggregate& aggregate,
                                                                Airtime airtime) {
  const ChannelMeter::Prediction prediction = meter_.record_transmission(now, aggregate.receiver, airtime);
  overdue_time_ = prediction.departure_time + std::max(aggregate.timeout, get_stall_duration(now));
  if (!unconfirmed_receiver_) unconfirmed_receiver_ = aggregate.receiver;
  if (stall_time_ == kNever && unconfirmed_receiver_ != aggregate.receiver) stall_time_ = overdue_time_;
  // On an unsteady link, fades explain missing acks, and only frames that are sent blindly use the gaps between them.
  total_airtime_ += std::chrono::ceil<Airtime>(std::max<Airtime>(airtime, kMinFrameLoad) *
                                               std::max(aggregate.steadiness, meter_.get_retry_weight()));
  batch_budget_ -= airtime;
  if (!aggregate.is_outbound) inbound_end_airtime_ = total_airtime_;
  return {prediction, total_airtime_, is_unloaded_ && !aggregate.is_outbound};
}

void ChannelScheduler::confirm_departure(const Reservation& reservation) {
  departed_airtime_ = std::max(departed_airtime_, reservation.total_airtime);
  stall_time_ = kNever;
  unconfirmed_receiver_.reset();
}

void ChannelScheduler::add_delay_sample(const Reservation& reservation, const DelaySample& sample) {
  const ChannelMeter::Prediction& prediction = reservation.prediction;
  const Duration error = prediction.send_time + sample.excess_delay - prediction.departure_time;
  const Duration wait = std::max(0us, error);
  // At the configured rate, the radio is meant to idle.
  meter_.add_delay_sample(prediction, frame_airtime_ > min_frame_airtime_ ? error : wait, sample.lost_airtime);
  ambient_delay_.add_sample(wait, reservation.is_unloaded);
  round_trip_ = sample.round_trip;
  // A radio that retries stalls in every fade, and sending less would not shorten that.
  const Duration excess =
      std::max(std::chrono::ceil<Duration>((1 + meter_.get_retry_weight()) * kWindowExcess),
               std::min(std::chrono::ceil<Duration>(kWindowExcessFrameCount * frame_airtime_), kMaxWindowExcess));
  const Duration window =
      (has_short_queue() ? 2 * kShortQueueBacklog : excess) + sample.round_trip - sample.excess_delay - 2 * wait;
  base_window_ += (std::max(window, -kMaxStallDuration / 2) - base_window_) / kWindowSampleCount;
}

void ChannelScheduler::add_batch_result(MonotonicTime now, bool is_first_received, bool is_last_received) {
  if (overflow_detector_.add_batch(is_first_received, is_last_received)) overflow_time_ = now;
}

}  // namespace ridgeline
