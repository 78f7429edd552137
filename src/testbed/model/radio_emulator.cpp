#include "testbed/model/radio_emulator.h"

#include <algorithm>
#include <cmath>

namespace ridgeline {
namespace {

constexpr double kMaxMeanLoss = 0.95;
constexpr double kGoodStateLossFactor = 0.3;
constexpr double kReferenceFrameBytes = 1250;
// Drift and weather are evaluated on this grid, which is the same in every process.
constexpr Duration kMeanLossInterval = 10ms;
constexpr std::uint64_t kMaxFlippedBits = 8;

double count_bytes(RadioEmulator::Airtime airtime, DataRate rate) {
  return std::chrono::duration<double>(airtime).count() * static_cast<double>(rate.bits_per_second) / 8;
}

}  // namespace

RadioEmulator::RadioEmulator(RadioSpec spec, BootId boot_id, Sink& sink)
    : spec_(std::move(spec)), sink_(sink), random_(mix_seed(static_cast<std::uint64_t>(boot_id), 0xE417)) {
  neighbors_.reserve(spec_.links.size());
  links_.reserve(spec_.links.size());
  for (const LinkSpec& link : spec_.links) {
    neighbors_.push_back(link.neighbor);
    links_.push_back({.fade = FadeProcess(link.fade_seed, link.mean_burst)});
  }
}

void RadioEmulator::transmit(Duration time, std::span<const NodeId> receivers, ByteView frame) {
  RIDGELINE_CHECK(!frame.empty() && frame.size() <= kMaxFrameBytes);
  if (receivers.size() > 1 && has_broadcast()) return transmit_broadcast(time, receivers, frame);
  for (const NodeId receiver : receivers) transmit_unicast(time, receiver, frame);
}

void RadioEmulator::add_reception(Duration arrival_time, Airtime airtime) {
  if (!spec_.settings.is_half_duplex) return;
  busy_until_ = std::max<Airtime>(busy_until_, arrival_time);
  spend_airtime(airtime);
}

void RadioEmulator::set_throttle(double rate_factor, Duration end_time) {
  throttled_rate_ = {
      std::max(1LL, std::llround(static_cast<double>(spec_.settings.rate.bits_per_second) * rate_factor))};
  throttle_end_time_ = std::min(end_time, std::chrono::floor<Duration>(Airtime::max()));
}

void RadioEmulator::transmit_unicast(Duration time, NodeId receiver, ByteView frame) {
  if (!admit_frame(time, receiver)) return;
  for (int retry_count = 0; retry_count <= spec_.settings.mac_retry_limit; ++retry_count) {
    if (attempt_delivery(receiver, spend_frame_airtime(frame.size()), frame)) break;
  }
  end_times_.push_back(busy_until_);
}

void RadioEmulator::transmit_broadcast(Duration time, std::span<const NodeId> receivers, ByteView frame) {
  if (!admit_frame(time, std::nullopt)) return;
  const Airtime airtime = spend_frame_airtime(frame.size());
  for (const NodeId receiver : receivers) attempt_delivery(receiver, airtime, frame);
  end_times_.push_back(busy_until_);
}

bool RadioEmulator::admit_frame(Duration time, std::optional<NodeId> receiver) {
  const RadioSettings& settings = spec_.settings;
  while (!end_times_.empty() && end_times_.front() <= time) end_times_.pop_front();
  if (end_times_.size() >= settings.queue_frame_count) {
    ++counters_.frames_overflowed;
    return false;
  }
  busy_until_ = std::max<Airtime>(busy_until_, time);
  if (end_times_.empty() || !receiver || receiver != aggregate_.receiver ||
      aggregate_.frame_count == kMaxAggregateFrameCount) {
    const auto [min_delay, max_delay] = settings.hop_delay;
    const Duration extra_delay(min_delay == max_delay ? 0 : random_.draw_index((max_delay - min_delay).count() + 1));
    aggregate_ = {receiver, 0, min_delay + extra_delay, settings.access_overhead};
    if (settings.access_overhead > 0us) spend_airtime(settings.access_overhead);
  }
  ++aggregate_.frame_count;
  return true;
}

RadioEmulator::Airtime RadioEmulator::spend_frame_airtime(std::size_t size_bytes) {
  const std::size_t airtime_bytes = size_bytes + kFrameOverheadBytes;
  Airtime airtime = compute_transmission_time(airtime_bytes, get_current_rate());
  // A frame that outlasts a throttle finishes at the full rate.
  if (const Airtime slow_time = throttle_end_time_ - busy_until_; slow_time > 0ns && slow_time < airtime) {
    const auto slow_bytes = std::min(airtime_bytes, static_cast<std::size_t>(count_bytes(slow_time, throttled_rate_)));
    airtime = slow_time + compute_transmission_time(airtime_bytes - slow_bytes, spec_.settings.rate);
  }
  busy_until_ += airtime;
  counters_.airtime_bytes += airtime_bytes;
  return airtime;
}

void RadioEmulator::spend_airtime(Airtime airtime) {
  counters_.airtime_bytes += std::llround(count_bytes(airtime, get_current_rate()));
  busy_until_ += airtime;
}

bool RadioEmulator::attempt_delivery(NodeId receiver, Airtime airtime, ByteView frame) {
  const std::size_t link_index = std::ranges::find(neighbors_, receiver) - neighbors_.begin();
  if (link_index == links_.size()) return false;
  LinkState& link = links_[link_index];
  const Duration time = get_idle_time();
  if (time >= link.valid_until) refresh_link(link_index, time);
  const double loss = link.fade.is_bad(time, link.bad_share)
                          ? spec_.settings.fade_loss
                          : 1 - std::exp(link.good_log_survival_per_byte * static_cast<double>(frame.size()));
  ++counters_.frames_sent;
  if (random_.draw_bernoulli(loss)) {
    ++counters_.frames_lost;
    return false;
  }
  link.last_arrival_time = std::max(link.last_arrival_time, time + aggregate_.hop_delay);
  deliver_copies(
      {receiver, link.last_arrival_time, airtime + std::exchange(aggregate_.unreceived_overhead, {}), frame});
  return true;
}

void RadioEmulator::refresh_link(std::size_t link_index, Duration time) {
  const LinkSpec& spec = spec_.links[link_index];
  const double fade_loss = spec_.settings.fade_loss;
  const Duration grid_time = time - time % kMeanLossInterval;
  const double weather_loss = compute_weather_loss(spec_.weather, spec_.position, spec.neighbor_position, grid_time);
  const double mean_loss = std::min(
      {kMaxMeanLoss, fade_loss, compute_mean_loss(spec, spec_.settings.drift_period, grid_time) + weather_loss});
  const double good_loss = kGoodStateLossFactor * mean_loss;
  LinkState& link = links_[link_index];
  link.valid_until = grid_time + kMeanLossInterval;
  link.bad_share = (mean_loss - good_loss) / (fade_loss - good_loss);
  link.good_log_survival_per_byte = std::log(1 - good_loss) / kReferenceFrameBytes;
}

void RadioEmulator::deliver_copies(Delivery delivery) {
  Bytes corrupted;
  if (random_.draw_bernoulli(spec_.settings.corruption_rate)) {
    corrupted.assign(delivery.frame.begin(), delivery.frame.end());
    // An odd number of flips cannot cancel out.
    for (std::uint64_t count = random_.draw_index(kMaxFlippedBits) | 1; count > 0; --count) {
      corrupted[random_.draw_index(corrupted.size())] ^= 1U << random_.draw_index(8);
    }
    delivery.frame = corrupted;
  }
  sink_.deliver_frame(delivery);
  if (!random_.draw_bernoulli(spec_.settings.duplication_rate)) return;
  delivery.airtime = {};
  sink_.deliver_frame(delivery);
}

}  // namespace ridgeline
