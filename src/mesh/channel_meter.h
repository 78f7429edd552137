#pragma once

#include "wire/radio_frame.h"

namespace ridgeline {

// A model of one radio's FIFO, which predicts when a frame departs and how busy the radio is. Transmissions take their
// links' measured airtime. Channel access, reception and the radio's retries into a fade may or may not take time as
// well, so each counts as far as the one-way delays in acks confirm it.
class ChannelMeter {
 public:
  // What the model expected of one frame.
  struct Prediction {
    MonotonicTime send_time;
    // If only transmissions take time.
    MonotonicTime departure_time;
    // How much later it would depart if channel access did too, and if reception did.
    float access_delay_s = 0;
    float reception_delay_s = 0;
  };

  Prediction record_transmission(MonotonicTime now, NodeId receiver, Airtime airtime);
  void record_reception(MonotonicTime arrival_time, Airtime airtime, bool starts_aggregate);
  // Frames of this total airtime did not arrive.
  void record_loss(Airtime airtime);
  // An ack has reported the fate of `frame_count` data frames, which must be positive.
  void add_reception_sample(std::size_t lost_count, std::size_t frame_count);
  // The frame arrived `wait` later than predicted, behind lost frames of `lost_airtime` that were queued with it.
  void add_delay_sample(const Prediction& prediction, Duration wait, Airtime lost_airtime);

  // The rate has fallen abruptly. The waits that this has caused would pass for retries until further losses, which can
  // take a minute.
  void record_slowdown();

  // The airtime of the frames that have yet to depart.
  [[nodiscard]] Duration get_backlog(MonotonicTime now) const;
  // The aggregates that the node has sent since boot.
  [[nodiscard]] std::uint64_t get_access_count() const { return access_count_; }
  // Since boot. It never decreases.
  [[nodiscard]] Duration get_busy_time() const { return from_seconds(busy_time_s_); }
  // Call often, with a time that never decreases.
  void update_utilization(MonotonicTime now);
  // The smoothed share of time that the radio is busy.
  [[nodiscard]] double get_utilization() const { return std::min(utilization_, 1.0); }
  // The airtime that each aggregate costs beyond that of its frames.
  [[nodiscard]] Duration get_access_time() const;
  // 1 on a half-duplex radio, and 0 on one that transmits while it receives.
  [[nodiscard]] double get_reception_weight() const { return reception_.get_weight(); }
  // 1 on a radio that repeats each lost frame many times, and 0 on one that never does.
  [[nodiscard]] double get_retry_weight() const { return retries_.get_weight(); }
  // Nearly 1 on a half-duplex radio that delivers all frames. Its late acks and queues are then due to other nodes' use
  // of the air, and not to fades. 0 on a radio that is full duplex or loses frames.
  [[nodiscard]] double get_contention_weight() const;
  // The smoothed delay beyond the predicted one: all of the above, jitter, and other nodes' use of the channel.
  [[nodiscard]] Duration get_wait() const { return from_seconds(wait_s_); }

 private:
  using IdleTime = std::chrono::time_point<MonotonicClock, Airtime>;

  // The mean ratio, within 0 to 1, of the measured waits to those that a possible cost would cause.
  class CostWeight {
   public:
    // A sample counts by its expected wait, up to `significant_wait`.
    void add_sample(double expected_wait_s, double wait_s, Duration significant_wait);
    [[nodiscard]] double get_weight() const { return weight_; }

   private:
    double ratio_sum_ = 0;
    double sample_weight_sum_ = 0;
    double weight_ = 0;
  };

  IdleTime idle_time_;
  IdleTime idle_time_with_access_;
  IdleTime idle_time_with_reception_;
  // Frames that were sent until then have an error that has been corrected.
  MonotonicTime correction_time_ = kDistantPast;
  NodeId last_receiver_;
  std::uint64_t access_count_ = 0;
  CostWeight access_;
  CostWeight reception_;
  CostWeight retries_;
  // Of recent data frames. A new radio is assumed to fade.
  double loss_share_ = 0.04;
  double wait_s_ = 0;
  double previous_wait_s_ = 0;
  MonotonicTime slowdown_time_ = kDistantPast;
  double busy_time_s_ = 0;
  double utilization_ = 0;
  // Of the last update_utilization().
  MonotonicTime update_time_ = kDistantPast;
  double update_busy_time_s_ = 0;
};

}  // namespace ridgeline
