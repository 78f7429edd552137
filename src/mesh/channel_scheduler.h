#pragma once

#include <optional>

#include "mesh/channel_meter.h"
#include "mesh/link_model.h"
#include "mesh/overflow_detector.h"

namespace ridgeline {

// Decides when one radio takes frames, and how many. Its queue stays short, so that packets wait in the Scheduler,
// where they have priorities and no next hop yet. The ChannelMeter's backlog paces the frames. Whatever that model
// misses shows as a wait, and shrinks a window of airtime in flight, which all links of the radio share.
class ChannelScheduler {
 public:
  // Consecutive data frames for one neighbor.
  struct Aggregate {
    NodeId receiver;
    // Its ack is overdue this long after its departure.
    Duration timeout{};
    // See LinkModel::get_steadiness().
    double steadiness = 1;
    // Packets toward a camera leave whatever the window, so a drain cannot stop them. They are short, and delay
    // nothing.
    bool is_outbound = false;
  };
  // The airtime of one data frame.
  struct Reservation {
    ChannelMeter::Prediction prediction;
    // What all data frames since boot have added to the window's load, up to this one.
    Airtime total_airtime{};
    // No inbound frame was in flight before its aggregate, so the node's own frames cannot have delayed it.
    bool is_unloaded = false;
  };
  // What an ack tells about the newest frame that it answers.
  struct DelaySample {
    // The one-way delay beyond the link's least, and the time from sending the frame until the ack.
    Duration excess_delay{};
    Duration round_trip{};
    // Of the frames that were lost from its batch.
    Airtime lost_airtime{};
  };

  ChannelScheduler(RadioIndex radio_index, std::optional<DataRate> max_rate);

  [[nodiscard]] RadioIndex get_radio_index() const { return radio_index_; }
  [[nodiscard]] ChannelMeter& get_meter() { return meter_; }
  [[nodiscard]] const ChannelMeter& get_meter() const { return meter_; }
  // That of the link that was measured last, which stands for the links that have not been.
  [[nodiscard]] Airtime get_frame_airtime() const { return frame_airtime_; }
  // The configured rate is an upper limit.
  void set_frame_airtime(Airtime frame_airtime);

  // Frames leave in batches, which are further apart the more their channel accesses cost. A batch may begin from
  // get_batch_time() on, and before that the channel stays closed.
  [[nodiscard]] MonotonicTime get_batch_time() const { return batch_time_; }
  void begin_batch(MonotonicTime now);
  void finish_batch(MonotonicTime now);
  [[nodiscard]] bool is_open() const { return is_open_; }

  // Whether the batch may take an aggregate for a link that is, or is not, silent.
  [[nodiscard]] bool has_room(MonotonicTime now, bool is_link_silent) const;
  // Call after a batch in which packets found no room. Returns when to try again, unless an ack arrives sooner.
  MonotonicTime defer_packets(MonotonicTime now);
  // Requires has_room(). Returns the most frames that the aggregate may have.
  std::size_t begin_aggregate(const LinkModel& link);
  Reservation reserve_airtime(MonotonicTime now, const Aggregate& aggregate, Airtime airtime);

  // The frame has left the radio, and therefore so have the earlier ones of all links.
  void confirm_departure(const Reservation& reservation);
  void add_delay_sample(const Reservation& reservation, const DelaySample& sample);
  // Forgets the waits that were measured with a wrong rate.
  void record_slowdown() {
    ambient_delay_ = {};
    meter_.record_slowdown();
  }
  // Whether the first and the last frame that one batch had for a link arrived.
  void add_batch_result(MonotonicTime now, bool is_first_received, bool is_last_received);
  // When the radio's own queue last dropped frames.
  [[nodiscard]] MonotonicTime get_overflow_time() const { return overflow_time_; }
  // The radio is stalled while acks are overdue on two links, and no link has had one since their frames left. That
  // suggests that it has slowed, so its window is closed.
  [[nodiscard]] Duration get_stall_duration(MonotonicTime now) const;

 private:
  [[nodiscard]] Airtime compute_free_window() const;
  [[nodiscard]] bool is_window_full() const { return compute_free_window() < 0ns; }
  [[nodiscard]] bool has_short_queue() const;

  RadioIndex radio_index_;
  bool is_open_ = false;
  // Packets wait for the next batch.
  bool has_deferred_ = false;
  // Of the present aggregate.
  bool is_unloaded_ = false;
  // The window is closed until no inbound frame is in flight.
  bool is_draining_ = false;
  MonotonicTime batch_time_ = kDistantPast;
  MonotonicTime begin_time_ = kDistantPast;
  std::uint64_t batch_access_count_ = 0;
  Duration batch_interval_{};
  // What the radio should still hold when the next batch is due.
  Duration backlog_reserve_{};
  // The batch takes aggregates until this is negative.
  Airtime batch_budget_{};
  Airtime min_frame_airtime_;
  Airtime frame_airtime_;
  // Without the ambient delay. It may be negative.
  Duration base_window_;
  Duration round_trip_{};
  Airtime total_airtime_{};
  Airtime departed_airtime_{};
  // `total_airtime_` after the newest frame that is not outbound.
  Airtime inbound_end_airtime_{};
  // When the ack of the newest data frame is overdue.
  MonotonicTime overdue_time_ = kDistantPast;
  // When the ambient delay needs a new sample.
  MonotonicTime drain_time_ = kNever;
  MonotonicTime stall_time_ = kNever;
  // Of the first data frame since the last ack.
  std::optional<NodeId> unconfirmed_receiver_;
  UnloadedWaitFilter ambient_delay_;
  MonotonicTime overflow_time_ = kDistantPast;
  OverflowDetector overflow_detector_;
  ChannelMeter meter_;
};

}  // namespace ridgeline
