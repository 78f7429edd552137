#include "mesh/radio_price.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace ridgeline {
namespace {

// The price that a constant load settles at. It is negligible below half load, and outweighs a branch of twenty more
// hops before the radio is full. A queue adds to it without a bound, so prices differ even in an overload.
// It counts in proportion to the utilization, because less traffic would not shorten a fade.
constexpr double kFullUtilizationPrice = 20;
constexpr double kUtilizationExponent = 6;
constexpr double kPricePerQueueSecond = 40;
// The utilization omits the time in which the receiver or a shared channel is busy. The wait in the radio shows it.
constexpr double kPricePerWaitSecond = 150;
// Most of it follows the load slowly. Distant forks and idle neighbors learn a price late, so its fluctuations would
// swing traffic between branches, and draw packets to the neighbor that knows the least.
constexpr double kMemorySeconds = 4;
constexpr double kImmediateShare = 0.08;
// A queue also raises the price at once, by the root of its delay in this unit.
constexpr double kQueueDelayScaleSeconds = 0.1;

}  // namespace

void RadioPrices::update_price(MonotonicTime now, const ChannelScheduler& channel, Duration queue_delay) {
  Radio& radio = radios_[channel.get_radio_index()];
  const double elapsed_s = to_seconds(now - std::exchange(radio.update_time, now));
  const ChannelMeter& meter = channel.get_meter();
  const double contention = meter.get_contention_weight();
  // A burst of receptions stops a contended radio's transmissions, so its queue's delay far overstates its load.
  const double queue_s = (1 - contention) * to_seconds(queue_delay);
  // Whatever else limits a radio, such as the airtime that its battery can afford, belongs here as a higher
  // utilization.
  const double utilization = meter.get_utilization();
  const double load_price = kFullUtilizationPrice * std::pow(utilization, kUtilizationExponent) +
                            kPricePerQueueSecond * queue_s * utilization +
                            kPricePerWaitSecond * contention * to_seconds(meter.get_wait());
  radio.mean_load_price = std::lerp(radio.mean_load_price, load_price, elapsed_s / (elapsed_s + kMemorySeconds));
  radio.price =
      (1 + radio.mean_load_price + kImmediateShare * load_price) * std::sqrt(1 + queue_s / kQueueDelayScaleSeconds) - 1;
  radio.reception_price = radio.price * meter.get_reception_weight();
}

RadioPrices::Radio RadioPrices::get_radio(const Neighbor& neighbor) const {
  const auto match = radios_.find(neighbor.channel->get_radio_index());
  return match == radios_.end() ? Radio{} : match->second;
}

double RadioPrices::compute_link_price(const Neighbor& neighbor) const {
  return get_radio(neighbor).price + battery_price_ + neighbor.advertisement.reception_price;
}

float RadioPrices::compute_reception_price(const Neighbor* sender) const {
  if (sender) return static_cast<float>(get_radio(*sender).reception_price);
  const auto cheapest =
      std::ranges::min_element(radios_, {}, [](const auto& entry) { return entry.second.reception_price; });
  return cheapest == radios_.end() ? 0 : static_cast<float>(cheapest->second.reception_price);
}

}  // namespace ridgeline
