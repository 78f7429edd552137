#pragma once

#include "mesh/delay_estimators.h"
#include "mesh/link_estimator.h"
#include "wire/radio_frame.h"

namespace ridgeline {

// The airtime of a frame of `frame_bytes`, on a link on which one of kMaxFrameBytes takes `frame_airtime`.
constexpr Airtime scale_airtime(Airtime frame_airtime, std::size_t frame_bytes) {
  return Airtime{frame_airtime * (frame_bytes + kFrameOverheadBytes) / kMaxFrameAirtimeBytes};
}

struct LinkEstimate {
  // Of one frame of kMaxFrameBytes, with the radio's own retries and without channel access.
  Airtime frame_airtime{};
  Duration min_round_trip{};
  Duration round_trip_variation{};
  // The share of data frames that arrive.
  double reception_rate = 0;
  // The share of batches whose ack is overdue. Fades of either direction raise it, and short ones most.
  double timeout_rate = 0;
};

// What a node has measured of one outgoing link.
class LinkModel {
 public:
  [[nodiscard]] LinkEstimate get_estimate(MonotonicTime now) const {
    return {frame_airtime_, get_min_round_trip(), round_trip_.get_variation(), reception_.get_reception_rate(now),
            compute_timeout_rate(now)};
  }

  [[nodiscard]] Airtime compute_airtime(std::size_t frame_bytes) const {
    return scale_airtime(frame_airtime_, frame_bytes);
  }
  // When the neighbor last reported the link's airtime.
  [[nodiscard]] MonotonicTime get_airtime_report_time() const { return report_time_; }
  void record_airtime_report(MonotonicTime now, Airtime frame_airtime) {
    frame_airtime_ = frame_airtime;
    report_time_ = now;
  }
  // Holds until the next report.
  void assume_frame_airtime(Airtime frame_airtime) {
    frame_airtime_ = frame_airtime;
    report_time_ = kDistantPast;
  }
  [[nodiscard]] bool is_airtime_assumed() const { return report_time_ == kDistantPast; }
  [[nodiscard]] Airtime get_frame_airtime() const { return frame_airtime_; }

  // `one_way_delay` is on the neighbor's clock. Returns its excess over that of a frame that finds the radio idle.
  Duration add_one_way_delay(MonotonicTime now, Duration one_way_delay) {
    return base_delay_.add_sample(now, one_way_delay);
  }
  // The neighbor's clock has a new origin.
  void reset_base_delay() { base_delay_ = {}; }

  // `round_trip` excludes the wait in the neighbor.
  void add_round_trip(MonotonicTime now, Duration round_trip) { min_round_trip_.add_sample(now, round_trip); }
  [[nodiscard]] Duration get_min_round_trip() const { return min_round_trip_.get_base(); }
  // From a frame's predicted departure until its ack. A stall that counted in full would hide the next fade.
  void add_ack_time(Duration ack_time) {
    round_trip_.add_sample(std::clamp(ack_time, 0us, 2 * get_timeout() + kMaxExcessAckTime));
  }
  [[nodiscard]] Duration get_timeout() const { return round_trip_.get_timeout(4); }
  [[nodiscard]] Duration get_short_timeout() const { return round_trip_.get_timeout(2); }

  // A direct ack was missing, and the frame that it would have answered had or had not arrived.
  void add_missing_ack(bool has_frame_arrived) {
    ack_loss_share_ += ((has_frame_arrived ? 1 : 0) - ack_loss_share_) / kAckLossSampleCount;
  }
  // It is low where both directions fade together.
  [[nodiscard]] double get_ack_loss_share() const { return ack_loss_share_; }

  // A batch has left while the link was not silent, and the ack of one is overdue.
  void add_batch(MonotonicTime now) {
    const double decay = 1 / (1 + to_seconds(now - std::exchange(batch_time_, now)) / kTimeoutMemorySeconds);
    batch_count_ = batch_count_ * decay + 1;
    timeout_count_ *= decay;
  }
  void add_timeout() { ++timeout_count_; }

  // 1 in dry weather. It falls steeply with the reception rate, as fades become the usual state of the link.
  [[nodiscard]] double get_steadiness() const { return steadiness_; }
  // See LinkEstimator::add_data().
  void add_data(MonotonicTime now, int received_count, int sent_count, int batch_count) {
    reception_.add_data(now, received_count, sent_count, batch_count);
    const double share = std::min(1.0, reception_.get_reception_rate(now) / kTypicalReceptionRate);
    steadiness_ = std::max(kMinSteadiness, share * share * share * share);
  }

  [[nodiscard]] LinkEstimator& get_reception() { return reception_; }
  [[nodiscard]] const LinkEstimator& get_reception() const { return reception_; }

 private:
  static constexpr Duration kMaxExcessAckTime = 10ms;
  static constexpr double kTypicalReceptionRate = 0.8;
  static constexpr double kMinSteadiness = 0.2;
  static constexpr double kTypicalAckLossShare = 0.3;
  static constexpr int kAckLossSampleCount = 8;
  static constexpr double kTypicalTimeoutRate = 0.12;
  static constexpr double kTypicalTimeoutWeight = 10;
  static constexpr double kTimeoutMemorySeconds = 20;

  [[nodiscard]] double compute_timeout_rate(MonotonicTime now) const {
    const double weight = kTypicalTimeoutWeight * (1 + to_seconds(now - batch_time_) / kTimeoutMemorySeconds);
    return (timeout_count_ + kTypicalTimeoutRate * weight) / (batch_count_ + weight);
  }

  Airtime frame_airtime_ = kDefaultFrameAirtime;
  MonotonicTime report_time_ = kDistantPast;
  double ack_loss_share_ = kTypicalAckLossShare;
  double batch_count_ = 0;
  double timeout_count_ = 0;
  MonotonicTime batch_time_;
  double steadiness_ = 1;
  RoundTripEstimator round_trip_;
  BaseDelayFilter base_delay_;
  BaseDelayFilter min_round_trip_;
  LinkEstimator reception_;
};

}  // namespace ridgeline
