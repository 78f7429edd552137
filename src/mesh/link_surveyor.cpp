#include "mesh/link_surveyor.h"

#include <cmath>

namespace ridgeline {
namespace {

// A node that sends video remeasures its idle links this often, so that it finds those that rain has left.
constexpr Duration kMaxLifetime = 10s;
// Any node does so sooner once one link's rate has changed by this ratio, since rain slows them all.
constexpr double kRateChangeRatio = 1.45;
constexpr Duration kMinLifetime = 1s;
// What slows one link by this factor at once is assumed to have slowed the radio's other links as much.
constexpr double kAbruptSlowdownFactor = 2.5;
// Links up to this airtime differ among themselves, and jitter or a busy channel can feign such a change.
constexpr Duration kMinAbruptAirtime = 4ms;
// A shaper passes a short burst at any speed, so a rate doubles no faster than this.
constexpr Duration kDoublingTime = 200ms;
// Trains take at most the inverse of this share of a radio's time, and few wake-ups.
constexpr int kInverseTrainShare = 50;
constexpr Duration kMinTrainInterval = 50ms;

bool is_abrupt_slowdown(Airtime previous_airtime, Airtime airtime) {
  return airtime > kAbruptSlowdownFactor * previous_airtime && airtime > kMinAbruptAirtime;
}

// Whether `neighbor`'s link has become kAbruptSlowdownFactor times slower than all others, which have one rate. Equal
// links slow together, at any airtime. One stale link would make the router count the others as slow links, and this
// node's prices would not compare with those of the nodes that have measured all of theirs.
bool leaves_common_rate(const Neighbor& neighbor, Airtime airtime, const NeighborList& neighbors) {
  Airtime shortest = Airtime::max();
  Airtime longest{};
  for (const auto& other : neighbors) {
    if (other.get() == &neighbor || other->id.role == Role::kCamera || !other->sender.is_up()) continue;
    shortest = std::min(shortest, other->sender.get_model().get_frame_airtime());
    longest = std::max(longest, other->sender.get_model().get_frame_airtime());
  }
  const auto threshold = kAbruptSlowdownFactor * longest;
  return shortest <= longest && longest < kRateChangeRatio * shortest && airtime > threshold &&
         neighbor.sender.get_model().get_frame_airtime() <= threshold;
}

// No link of `channel` is faster than the one that was measured last, until it is measured itself.
void assume_slowdown(ChannelScheduler& channel, const NeighborList& neighbors) {
  channel.record_slowdown();
  for (const auto& neighbor : neighbors) {
    LinkModel& model = neighbor->sender.get_model();
    if (neighbor->channel == &channel && model.get_frame_airtime() < channel.get_frame_airtime())
      model.assume_frame_airtime(channel.get_frame_airtime());
  }
}

}  // namespace

void LinkSurveyor::record_report(MonotonicTime now, Neighbor& neighbor, Airtime frame_airtime,
                                 const NeighborList& neighbors) {
  ChannelScheduler& channel = *neighbor.channel;
  LinkModel& model = neighbor.sender.get_model();
  const double elapsed_s = to_seconds(std::min(now - model.get_airtime_report_time(), kMaxLifetime));
  const Airtime min_airtime =
      std::chrono::floor<Airtime>(model.get_frame_airtime() * std::exp2(-elapsed_s / to_seconds(kDoublingTime)));
  channel.set_frame_airtime(std::max(frame_airtime, min_airtime));
  const Airtime airtime = channel.get_frame_airtime();
  const bool was_assumed = model.is_airtime_assumed();
  const bool is_abrupt =
      is_abrupt_slowdown(model.get_frame_airtime(), airtime) || leaves_common_rate(neighbor, airtime, neighbors);
  if (!was_assumed) detect_rate_change(now, model.get_frame_airtime(), airtime);
  model.record_airtime_report(now, airtime);
  if (is_abrupt && !was_assumed) assume_slowdown(channel, neighbors);
  if (!was_assumed) return;
  if (is_abrupt) channel.record_slowdown();
  for (const auto& other : neighbors) {
    LinkModel& other_model = other->sender.get_model();
    if (other->channel == &channel && other_model.is_airtime_assumed()) other_model.assume_frame_airtime(airtime);
  }
}

void LinkSurveyor::record_measurement(MonotonicTime now, Neighbor& neighbor, Airtime frame_airtime,
                                      const NeighborList& neighbors) {
  const Airtime previous_airtime = std::exchange(neighbor.incoming_airtime, frame_airtime);
  if (previous_airtime == 0ns) return;
  detect_rate_change(now, previous_airtime, frame_airtime);
  // Links are nearly symmetric, and this node's own acks would show the change only behind a long queue. After
  // jitter has bunched frames, the true airtime looks like a slowdown, but the outgoing link already has it.
  if (!is_abrupt_slowdown(std::max(previous_airtime, neighbor.sender.get_model().get_frame_airtime()), frame_airtime))
    return;
  neighbor.channel->set_frame_airtime(frame_airtime);
  assume_slowdown(*neighbor.channel, neighbors);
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
