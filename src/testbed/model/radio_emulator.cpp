#include "testbed/model/radio_emulator.h"

#include <algorithm>
#include <cmath>

namespace ridgeline {
namespace {

constexpr double kBadStateLoss = 0.95;
constexpr double kGoodStateLossFactor = 0.3;
constexpr double kReferenceFrameBytes = 1250;
// Drift and weather are evaluated on this grid, which is the same in every process.
constexpr Duration kMeanLossInterval = 10ms;
constexpr std::uint64_t kMaxFlippedBits = 8;

}  // namespace

RadioEmulator::RadioEmulator(RadioSpec spec, BootId boot_id, const NodeClock& clock, Sink& sink)
    : spec_(std::move(spec)),
      clock_(clock),
      sink_(sink),
      random_(mix_seed(static_cast<std::uint64_t>(boot_id), 0xE417)),
      rate_(spec_.rate) {
  neighbors_.reserve(spec_.links.size());
  links_.reserve(spec_.links.size());
  for (const LinkSpec& link : spec_.links) {
    neighbors_.push_back(link.neighbor);
    links_.push_back({.fade = FadeProcess(link.fade_seed, link.mean_burst)});
  }
}

void RadioEmulator::send(MonotonicTime now, NodeId neighbor, ByteView frame) {
  const std::optional<Duration> time = reserve_airtime(now, frame.size());
  const auto found = std::ranges::find(neighbors_, neighbor);
  if (time && found != neighbors_.end()) transmit_on_link(found - neighbors_.begin(), *time, frame);
}

void RadioEmulator::broadcast(MonotonicTime now, ByteView frame) {
  const std::optional<Duration> time = reserve_airtime(now, frame.size());
  for (std::size_t index = 0; time && index < links_.size(); ++index) transmit_on_link(index, *time, frame);
}

Duration RadioEmulator::get_backlog(MonotonicTime now) const {
  return std::max(0us, std::chrono::ceil<Duration>(busy_until_) - to_testbed_time(now));
}

Duration RadioEmulator::to_testbed_time(MonotonicTime now) const {
  if (now != last_conversion_.first) last_conversion_ = {now, std::max(0us, clock_.to_testbed(now))};
  return last_conversion_.second;
}

void RadioEmulator::set_rate_factor(double factor) {
  rate_.bits_per_second = std::max(1LL, std::llround(static_cast<double>(spec_.rate.bits_per_second) * factor));
}

std::optional<Duration> RadioEmulator::reserve_airtime(MonotonicTime now, std::size_t size_bytes) {
  RIDGELINE_CHECK(size_bytes > 0 && size_bytes <= kMaxFrameBytes);
  const std::chrono::nanoseconds queue_time = to_testbed_time(now);
  const std::size_t airtime_bytes = size_bytes + kFrameOverheadBytes;
  const auto end_time = std::max(busy_until_, queue_time) + compute_transmission_time(airtime_bytes, rate_);
  if (end_time - queue_time > kMaxRadioBacklog) {
    ++counters_.frames_overflowed;
    return std::nullopt;
  }
  busy_until_ = end_time;
  counters_.airtime_bytes += airtime_bytes;
  return std::chrono::ceil<Duration>(end_time);
}

void RadioEmulator::refresh_link(std::size_t link_index, Duration time) {
  const LinkSpec& spec = spec_.links[link_index];
  const Duration grid_time = time - time % kMeanLossInterval;
  const double weather_loss = compute_weather_loss(spec_.weather, spec_.position, spec.neighbor_position, grid_time);
  const double mean_loss =
      std::min(kBadStateLoss, compute_mean_loss(spec, spec_.drift_period, grid_time) + weather_loss);
  const double good_loss = kGoodStateLossFactor * mean_loss;
  LinkState& link = links_[link_index];
  link.valid_until = grid_time + kMeanLossInterval;
  link.bad_share = (mean_loss - good_loss) / (kBadStateLoss - good_loss);
  link.good_log_survival_per_byte = std::log(1 - good_loss) / kReferenceFrameBytes;
}

void RadioEmulator::transmit_on_link(std::size_t link_index, Duration time, ByteView frame) {
  LinkState& link = links_[link_index];
  if (time >= link.valid_until) refresh_link(link_index, time);
  const double loss = link.fade.is_bad(time, link.bad_share)
                          ? kBadStateLoss
                          : 1 - std::exp(link.good_log_survival_per_byte * static_cast<double>(frame.size()));
  ++counters_.frames_sent;
  if (random_.draw_bernoulli(loss)) {
    ++counters_.frames_lost;
    return;
  }
  Bytes corrupted;
  if (random_.draw_bernoulli(spec_.corruption_rate)) {
    corrupted.assign(frame.begin(), frame.end());
    // An odd number of flips cannot cancel out.
    for (std::uint64_t count = random_.draw_index(kMaxFlippedBits) | 1; count > 0; --count) {
      corrupted[random_.draw_index(corrupted.size())] ^= 1U << random_.draw_index(8);
    }
    frame = corrupted;
  }
  const Duration arrival_time = time + spec_.hop_delay;
  sink_.deliver_frame(link_index, arrival_time, frame);
  if (random_.draw_bernoulli(spec_.duplication_rate)) sink_.deliver_frame(link_index, arrival_time, frame);
}

}  // namespace ridgeline
