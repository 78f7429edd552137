#include "mesh/link_surveyor.h"

namespace ridgeline {
namespace {

// A node that sends video remeasures its idle links this often, so that it finds those that rain has left.
constexpr Duration kMaxLifetime = 10s;
// Any node does so sooner once one link's rate has changed by this ratio, since rain slows them all.
constexpr double kRateChangeRatio = 1.45;
constexpr Duration kMinLifetime = 1s;
// What slows one link by this factor at once is assumed to have slowed the radio's other links as much.
constexpr int kAbruptSlowdownFactor = 4;
// Trains take at most the inverse of this share of a radio's time, and few wake-ups.
constexpr int kInverseTrainShare = 50;
constexpr Duration kMinTrainInterval = 50ms;

}  // namespace

void LinkSurveyor::record_report(MonotonicTime now, Neighbor& neighbor, Airtime frame_airtime,
                                 const NeighborList& neighbors) {
  ChannelScheduler& channel = *neighbor.channel;
  LinkModel& model = neighbor.sender.get_model();
  channel.set_frame_airtime(frame_airtime);
  const Airtime airtime = channel.get_frame_airtime();
  const bool was_assumed = model.is_airtime_assumed();
  const bool is_abrupt = airtime > kAbruptSlowdownFactor * model.get_frame_airtime();
  if (!was_assumed) detect_rate_change(now, model.get_frame_airtime(), airtime);
  if (is_abrupt) channel.reset_ambient_delay();
  model.record_airtime_report(now, airtime);
  if (!was_assumed && !is_abrupt) return;
  for (const auto& other : neighbors) {
    LinkModel& other_model = other->sender.get_model();
    const bool is_affected = was_assumed ? other_model.is_airtime_assumed() : other_model.get_frame_airtime() < airtime;
    if (other->channel == &channel && is_affected) other_model.assume_frame_airtime(airtime);
  }
}

void LinkSurveyor::record_measurement(MonotonicTime now, Neighbor& neighbor, Airtime frame_airtime) {
  const Airtime previous_airtime = std::exchange(neighbor.incoming_airtime, frame_airtime);
  if (previous_airtime > 0ns) detect_rate_change(now, previous_airtime, frame_airtime);
}

void LinkSurveyor::detect_rate_change(MonotonicTime now, Airtime previous_airtime, Airtime airtime) {
  if (std::max(airtime, previous_airtime) < kRateChangeRatio * std::min(airtime, previous_airtime)) return;
  rate_change_time_ = now;
  is_surveying_ = true;
}

Neighbor* LinkSurveyor::take_due_link(MonotonicTime now, const NeighborList& neighbors) {
  if (now < train_time_ || (!is_surveying_ && video_time_ < train_time_)) return nullptr;
  Neighbor* oldest = nullptr;
  MonotonicTime oldest_time = std::max(now - kMaxLifetime, std::min(rate_change_time_, now - kMinLifetime));
  for (const auto& neighbor : neighbors) {
    const MonotonicTime time = std::max(neighbor->train_time, neighbor->sender.get_model().get_airtime_report_time());
    if (time >= oldest_time || neighbor->id.role == Role::kCamera || !neighbor->is_responsive()) continue;
    oldest = neighbor.get();
    oldest_time = time;
  }
  is_surveying_ = oldest && oldest_time <= rate_change_time_;
  train_time_ = now + kMinTrainInterval;
  if (!oldest) return nullptr;
  oldest->train_time = now;
  const Airtime airtime = kTrainProbeCount * oldest->sender.get_model().compute_airtime(kTrainProbeBytes);
  train_time_ =
      now + std::clamp(std::chrono::ceil<Duration>(kInverseTrainShare * airtime), kMinTrainInterval, kMinLifetime);
  return oldest;
}

}  // namespace ridgeline
