#include "mesh/radio_price.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace ridgeline {
namespace {

// The immediate part of a price spreads traffic over similar paths, before and after a queue has formed. It is small,
// because idle neighbors learn a price late, and its fluctuations would draw packets to whichever knows the least.
constexpr double kFullUtilizationPrice = 2;
constexpr double kUtilizationExponent = 4;
constexpr double kQueuePrice = 2;
constexpr double kQueueDelayScaleSeconds = 0.1;
// The lasting part grows exponentially with the load above the target, so it soon outweighs a branch of any length.
// It also decays, which bounds it where no route is cheaper.
constexpr double kTargetUtilization = 0.6;
constexpr double kQueueLoad = 0.5;
constexpr double kLogFactorPerLoad = 5;
constexpr double kMaxLogFactor = 1.5;
constexpr double kMemorySeconds = 5;

}  // namespace

void RadioPrices::update_price(MonotonicTime now, const ChannelScheduler& channel, Duration queue_delay) {
  Radio& radio = radios_[channel.get_radio_index()];
  const double elapsed_s = to_seconds(now - std::exchange(radio.update_time, now));
  const double utilization = channel.get_meter().get_utilization();
  const double queue_size = std::log1p(to_seconds(queue_delay) / kQueueDelayScaleSeconds);
  // Whatever else limits a radio, such as the airtime that its battery can afford, belongs here as a lower target.
  const double excess_load = std::max(0.0, utilization + kQueueLoad * queue_size - kTargetUtilization);
  radio.log_factor = std::min(kMaxLogFactor, std::lerp(radio.log_factor, kLogFactorPerLoad * excess_load,
                                                       elapsed_s / (elapsed_s + kMemorySeconds)));
  const double immediate_price =
      kFullUtilizationPrice * std::pow(utilization, kUtilizationExponent) + kQueuePrice * queue_size;
  radio.price = (1 + immediate_price) * std::exp(radio.log_factor) - 1;
  radio.reception_price = radio.price * channel.get_meter().get_reception_weight();
}

RadioPrices::Radio RadioPrices::get_radio(const Neighbor& neighbor) const {
  const auto match = radios_.find(neighbor.channel->get_radio_index());
  return match == radios_.end() ? Radio{} : match->second;
}

double RadioPrices::compute_link_price(const Neighbor& neighbor) const {
  return get_radio(neighbor).price + neighbor.advertisement.reception_price;
}

float RadioPrices::compute_reception_price(const Neighbor* sender) const {
  if (sender) return static_cast<float>(get_radio(*sender).reception_price);
  const auto cheapest =
      std::ranges::min_element(radios_, {}, [](const auto& entry) { return entry.second.reception_price; });
  return cheapest == radios_.end() ? 0 : static_cast<float>(cheapest->second.reception_price);
}

}  // namespace ridgeline
