#pragma once

#include <boost/circular_buffer.hpp>
#include <span>
#include <vector>

#include "mesh/channel_scheduler.h"
#include "mesh/link_health.h"
#include "mesh/link_model.h"
#include "mesh/loss_detector.h"
#include "mesh/packet.h"

namespace ridgeline {

// The sending half of a link. It holds each packet until an ack reports its fate, feeds the acks to the link's model
// and its radio's ChannelScheduler, and decides when a packet without a report is resent.
class LinkSender {
 public:
  // The times of an ack's journey. The neighbor's clock has an unknown offset.
  struct AckTiming {
    MonotonicTime now;
    // When this node sent the frame that the ack echoes.
    MonotonicTime echo_time;
    // From then until its arrival, on the neighbor's clock.
    Duration one_way_delay{};
  };
  // Shared by the links of a node.
  struct NodeState {
    bool has_retries = true;
    // Those of the node's route.
    Duration price{};
    Duration cpu_delay{};
    // Packets that were lost or timed out, to be queued again.
    std::vector<PacketPointer> retries;
    std::uint64_t speculative_resend_count = 0;
    // Those whose first copy had arrived after all.
    std::uint64_t spurious_resend_count = 0;

    [[nodiscard]] bool is_short_of_cpu_time() const;
  };

  // Both arguments must outlive the sender.
  LinkSender(ChannelScheduler& channel, NodeState& node);

  // Requires that no frame is unacked.
  void set_channel(ChannelScheduler& channel) { channel_ = &channel; }

  [[nodiscard]] bool is_up() const { return loss_detector_.is_up(); }
  [[nodiscard]] bool is_silent() const { return loss_detector_.is_silent(); }
  [[nodiscard]] Duration get_silence(MonotonicTime now) const { return loss_detector_.get_silence(now); }
  [[nodiscard]] bool is_idle() const { return get_deadline() == kNever; }
  // An ack could report no further frame.
  [[nodiscard]] bool is_window_full() const { return frames_.size() >= kAckWindowSize; }
  [[nodiscard]] std::size_t get_unacked_count() const { return frames_.size(); }
  // The unacked frames that have not been queued again.
  [[nodiscard]] std::size_t get_in_flight_count() const { return frames_.size() - abandoned_count_; }
  [[nodiscard]] Duration get_base_round_trip() const { return model_.get_min_round_trip(); }
  // Neither airtime nor CPU time makes an extra frame expensive.
  [[nodiscard]] bool are_frames_cheap() const;
  [[nodiscard]] LinkEstimate get_estimate(MonotonicTime now) const { return model_.get_estimate(now); }
  [[nodiscard]] LinkModel& get_model() { return model_; }
  [[nodiscard]] const LinkModel& get_model() const { return model_; }
  [[nodiscard]] LinkEstimator& get_estimator() { return model_.get_reception(); }
  [[nodiscard]] const LinkEstimator& get_estimator() const { return model_.get_reception(); }
  [[nodiscard]] LinkHealth& get_health() { return health_; }
  [[nodiscard]] const LinkHealth& get_health() const { return health_; }
  // How long after a frame's departure its ack is overdue.
  [[nodiscard]] Duration get_timeout() const;

  // Whether an aggregate may leave on this link in the present batch.
  [[nodiscard]] bool can_send(MonotonicTime now) const;
  // Where CPU time is short, an ack costs as much as a frame, however little airtime it takes.
  [[nodiscard]] std::size_t get_min_aggregate_size() const;
  // Whether the ack of an aggregate should also return through a common neighbor.
  [[nodiscard]] bool needs_ack_copy(MonotonicTime now, std::span<const PacketPointer> packets) const;
  [[nodiscard]] bool needs_trailer(std::span<const PacketPointer> packets) const;
  // For an aggregate of `frame_count` frames that is about to leave.
  [[nodiscard]] bool allows_deferred_ack(std::size_t frame_count) const;
  // The request for the next data frame, which record_transmission() must follow.
  [[nodiscard]] AckRequest make_data_request() const;
  // `is_sole_link` says that a resend would take this link again, where the neighbor discards a duplicate.
  void record_transmission(const ChannelScheduler::Reservation& reservation, PacketPointer packet, bool is_sole_link,
                           bool has_ack_copy);
  [[nodiscard]] AckRequest make_probe_request() const;
  void record_probe(MonotonicTime now, MonotonicTime departure_time);
  // Probes the link unless it is already being probed.
  void request_probe(MonotonicTime now) { loss_detector_.start_probes(now); }
  // Packets have no better link than this silent one, so it is probed often.
  void await_link();
  [[nodiscard]] bool is_probe_due(MonotonicTime now) const {
    return is_silent() && now >= loss_detector_.get_deadline();
  }

  void handle_ack(const AckTiming& timing, const AckFrame& ack);
  // The latest time to call handle_timeout(), and then is_probe_due(). An earlier call may find a probe due too.
  [[nodiscard]] MonotonicTime get_deadline() const;
  void handle_timeout(MonotonicTime now);

 private:
  struct SentFrame {
    PacketPointer packet;
    ChannelScheduler::Reservation reservation;
    bool is_sole_link = false;
    // A timeout means that the frame was lost, and not its ack.
    bool is_timeout_conclusive = false;
    // The packet has been queued again. It is kept only so that a late ack can cancel that.
    bool is_abandoned = false;

    [[nodiscard]] MonotonicTime get_send_time() const { return reservation.prediction.send_time; }
    [[nodiscard]] MonotonicTime get_departure_time() const { return reservation.prediction.departure_time; }
  };

  // The frames with one send time, as far as they have been resolved.
  struct ResolvedBatch {
    MonotonicTime send_time = kDistantPast;
    bool is_first_received = false;
    bool is_last_received = false;
  };

  // Removes the oldest `frame_count` frames, whose fate `ack` reports. Returns the airtime lost from the newest one's
  // batch.
  Airtime resolve_frames(MonotonicTime now, const AckFrame& ack, std::size_t frame_count);
  // Frames are cheap and no queue is on the route, so a needless one delays nothing.
  [[nodiscard]] bool has_spare_capacity() const;
  // A frame in a fade is lost for good without retries, and takes many times its airtime on a radio with its own.
  [[nodiscard]] bool tolerates_fades() const;
  // Whether a link without an alternative may carry frames while it is silent.
  [[nodiscard]] bool can_send_blindly(Duration timeout) const;
  // The frames that were to leave by `departure_time` no longer count against the radio's window.
  void release_window(MonotonicTime departure_time);
  void detect_overflow(MonotonicTime now, const SentFrame& frame, bool is_received);
  // When the ack of the oldest unacked aggregate is overdue.
  [[nodiscard]] MonotonicTime compute_ack_deadline() const;
  [[nodiscard]] Duration compute_min_probe_interval() const;
  [[nodiscard]] int compute_required_timeout_count(const SentFrame& frame) const;
  [[nodiscard]] bool should_resend(MonotonicTime now, const SentFrame& frame, Duration timeout) const;
  void abandon_frame(SentFrame& frame);

  ChannelScheduler* channel_;
  NodeState& node_;
  // Oldest first. The newest has the number sequence_.
  boost::circular_buffer_space_optimized<SentFrame> frames_{{kAckWindowSize, 16}};
  std::size_t abandoned_count_ = 0;
  std::uint16_t sequence_ = 0;
  bool is_neighbor_late_ = false;
  // Of the newest direct ack.
  MonotonicTime ack_time_ = kDistantPast;
  // The predicted wait of the newest probe in the radio.
  Duration probe_backlog_{};
  LossDetector loss_detector_;
  LinkModel model_;
  LinkHealth health_;
  ResolvedBatch batch_;
};

}  // namespace ridgeline
