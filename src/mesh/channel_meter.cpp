#include "mesh/channel_meter.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace ridgeline {
namespace {

// Those of 802.11: the backoff, preamble and block ack of an aggregate, and the retries of a frame.
constexpr Duration kMaxAccessTime = 200us;
constexpr int kMaxRetryCount = 7;
// A cost that the radio does not have would otherwise build an endless backlog in its model.
constexpr Duration kMaxWait = 100ms;
// Both ends of a one-way delay are rounded to link ticks.
constexpr Duration kWaitResolution = LinkTicks{2};
constexpr Duration kMinEarliness = 1ms;
// Weights are properties of the hardware, whereas the wait follows the load.
constexpr double kWeightSampleCount = 256;
constexpr double kWaitSampleCount = 16;
// Links that fade lose at least this share of their frames, over enough frames to span many fades.
constexpr double kMinFadeLossShare = 0.02;
constexpr double kLossFrameCount = 300;
constexpr Duration kMinContendedWait = 600us;
// Leaves a long queue some effect on the price.
constexpr double kMaxContentionWeight = 0.94;
// These keep the long waits of one incident, such as a sudden fall of the rate, from deciding a weight.
constexpr Duration kSignificantWait = 2ms;
constexpr double kMaxWaitRatio = 4;
// Losses are rare, and only long ones stand out from the jitter.
constexpr Duration kSignificantRetryWait = 20ms;
// Longer than a price takes to reach the nodes that react to it, or their traffic oscillates between routes.
constexpr Duration kUtilizationSmoothingTime = 300ms;

double count_seconds(Airtime airtime) { return std::chrono::duration<double>(airtime).count(); }

}  // namespace

void ChannelMeter::CostWeight::add_sample(double expected_wait_s, double wait_s, Duration significant_wait) {
  if (expected_wait_s <= 0) return;
  const double sample_weight = std::min(expected_wait_s, to_seconds(significant_wait));
  ratio_sum_ += sample_weight * std::clamp(wait_s / expected_wait_s, -kMaxWaitRatio, kMaxWaitRatio) -
                ratio_sum_ / kWeightSampleCount;
  sample_weight_sum_ += sample_weight - sample_weight_sum_ / kWeightSampleCount;
  weight_ = std::clamp(ratio_sum_ / sample_weight_sum_, 0.0, 1.0);
}

ChannelMeter::Prediction ChannelMeter::record_transmission(MonotonicTime now, NodeId receiver, Airtime airtime) {
  const bool starts_aggregate = std::exchange(last_receiver_, receiver) != receiver || idle_time_ <= now;
  access_count_ += starts_aggregate ? 1 : 0;
  idle_time_ = std::max<IdleTime>(idle_time_, now) + airtime;
  const auto add_to_model = [&](IdleTime& idle_time, Airtime cost) {
    idle_time = std::min(std::max<IdleTime>(idle_time, now) + cost, idle_time_ + kMaxWait);
    return idle_time - idle_time_;
  };
  // A link's base delay includes one channel access.
  const Airtime access_delay =
      add_to_model(idle_time_with_access_, airtime + (starts_aggregate ? kMaxAccessTime : 0us)) - kMaxAccessTime;
  const Airtime reception_delay = add_to_model(idle_time_with_reception_, airtime);
  busy_time_s_ += count_seconds(airtime) + (starts_aggregate ? access_.get_weight() * to_seconds(kMaxAccessTime) : 0);
  return {now, std::chrono::ceil<Duration>(idle_time_), static_cast<float>(count_seconds(access_delay)),
          static_cast<float>(count_seconds(reception_delay))};
}

void ChannelMeter::record_reception(MonotonicTime arrival_time, Airtime airtime, bool starts_aggregate) {
  const Airtime cost = airtime + (starts_aggregate ? get_access_time() : 0us);
  idle_time_with_reception_ = std::max<IdleTime>(idle_time_with_reception_, arrival_time) + cost;
  busy_time_s_ += reception_.get_weight() * count_seconds(cost);
}

void ChannelMeter::record_loss(Airtime airtime) {
  busy_time_s_ += retries_.get_weight() * count_seconds(kMaxRetryCount * airtime);
}

void ChannelMeter::add_reception_sample(std::size_t lost_count, std::size_t frame_count) {
  const auto count = static_cast<double>(frame_count);
  loss_share_ = std::lerp(loss_share_, static_cast<double>(lost_count) / count, count / (count + kLossFrameCount));
}

double ChannelMeter::get_contention_weight() const {
  // A single delay can pass for either cost on a radio whose frames hardly wait.
  const double evidence =
      std::min({reception_.get_weight(), access_.get_weight(), wait_s_ / to_seconds(kMinContendedWait)});
  const double half_duplex_weight = std::max(0.0, 2 * evidence - 1);
  return kMaxContentionWeight * half_duplex_weight * std::max(0.0, 1 - loss_share_ / kMinFadeLossShare);
}

void ChannelMeter::add_delay_sample(const Prediction& prediction, Duration wait, Airtime lost_airtime) {
  // The radio would idle if a link's airtime were overestimated.
  if (wait < -kMinEarliness && prediction.send_time > correction_time_) {
    correction_time_ = update_time_;
    for (IdleTime* const idle_time : {&idle_time_, &idle_time_with_access_, &idle_time_with_reception_})
      *idle_time += wait;
  }
  const double wait_s = to_seconds(std::clamp(wait - kWaitResolution, 0us, kMaxWait));
  // Jitter and queues delay the preceding frames too, so only the rise of the wait can be due to the lost frames.
  const double wait_rise_s = wait_s - std::exchange(previous_wait_s_, wait_s);
  if (prediction.send_time > slowdown_time_)
    retries_.add_sample(count_seconds(kMaxRetryCount * lost_airtime), wait_rise_s, kSignificantRetryWait);
  wait_s_ += (wait_s - wait_s_) / kWaitSampleCount;
  access_.add_sample(prediction.access_delay_s, wait_s, kSignificantWait);
  reception_.add_sample(prediction.reception_delay_s, wait_s, kSignificantWait);
}

void ChannelMeter::record_slowdown() {
  slowdown_time_ = update_time_;
  retries_ = {};
}

Duration ChannelMeter::get_backlog(MonotonicTime now) const {
  return std::max(0us, std::chrono::ceil<Duration>(idle_time_) - now);
}

Duration ChannelMeter::get_access_time() const {
  return std::chrono::duration_cast<Duration>(access_.get_weight() * kMaxAccessTime);
}

void ChannelMeter::update_utilization(MonotonicTime now) {
  const double elapsed_s = to_seconds(now - std::exchange(update_time_, now));
  utilization_ += (busy_time_s_ - std::exchange(update_busy_time_s_, busy_time_s_) - utilization_ * elapsed_s) /
                  (elapsed_s + to_seconds(kUtilizationSmoothingTime));
}

}  // namespace ridgeline
