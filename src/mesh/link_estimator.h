#pragma once

#include <cmath>
#include <optional>

#include "core/units.h"

namespace ridgeline {

// Estimates the share of data frames that a neighbor receives. Beacons give a prior, and acked data overrides it for as
// long as the link is in use; an unused link returns to the prior, so that it is tried again after the weather clears.
class LinkEstimator {
 public:
  void add_beacon(std::uint8_t sequence) {
    const auto gap = static_cast<std::uint8_t>(sequence - last_beacon_sequence_.value_or(sequence));
    last_beacon_sequence_ = sequence;
    // A longer gap is a restart or an outage, which says nothing about the loss rate.
    if (gap == 0 || gap > kMaxBeaconGap) return;
    const double decay = std::pow(kBeaconDecay, gap);
    beacons_ = {beacons_.received * decay + 1, beacons_.sent * decay + gap};
  }

  // For the frames that one ack resolves. Those of one batch share a channel state, and count as one sample. A sample
  // for each ack would count a whole fade once.
  void add_data(MonotonicTime now, int received_count, int sent_count, int batch_count = 1) {
    data_ = compute_decayed_data(now);
    data_time_ = now;
    data_.received += static_cast<double>(batch_count) * received_count / sent_count;
    data_.sent += batch_count;
  }

  // Beacons measure the reverse direction with short frames, so the estimate is shrunk toward a typical link.
  [[nodiscard]] double get_beacon_rate() const {
    return (beacons_.received + kTypicalRate * kTypicalWeight) / (beacons_.sent + kTypicalWeight);
  }

  [[nodiscard]] double get_reception_rate(MonotonicTime now) const {
    const Counts data = compute_decayed_data(now);
    return (data.received + get_beacon_rate() * kBeaconRateWeight) / (data.sent + kBeaconRateWeight);
  }

 private:
  static constexpr int kMaxBeaconGap = 12;
  static constexpr double kBeaconDecay = 0.98;
  static constexpr double kTypicalRate = 0.8;
  static constexpr double kTypicalWeight = 30;
  static constexpr double kBeaconRateWeight = 30;
  static constexpr double kDataTimeConstantSeconds = 5;

  struct Counts {
    double received = 0;
    double sent = 0;
  };

  [[nodiscard]] Counts compute_decayed_data(MonotonicTime now) const {
    // First-order approximation of exp(-t): exact enough between acks, and cheap.
    const double decay = 1 / (1 + to_seconds(now - data_time_) / kDataTimeConstantSeconds);
    return {data_.received * decay, data_.sent * decay};
  }

  Counts beacons_;
  Counts data_;
  MonotonicTime data_time_;
  std::optional<std::uint8_t> last_beacon_sequence_;
};

}  // namespace ridgeline
