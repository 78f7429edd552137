#pragma once

#include <boost/container/devector.hpp>
#include <vector>

#include "core/prefetch.h"
#include "mesh/link_estimator.h"
#include "mesh/retained_packets.h"

namespace ridgeline {

// How long a packet may wait for a silent neighbor: half of its time to due beyond a reserve. The reserve is for the
// rest of the route, where each loss costs a round trip however little time is left. Can be negative.
constexpr Duration compute_max_wait(Duration time_to_due) {
  constexpr Duration kReserve = 100ms;
  return (time_to_due - kReserve) / 2;
}

// The sending half of a link: unacked frames, round-trip time, and whether the neighbor is answering.
//
// A missing ack is ambiguous, since the data or only the ack may have been lost. Sending the packet to another neighbor
// in the second case duplicates it for the rest of its route. So the sender probes for evidence for as long as the
// packet can afford to wait. If no ack at all arrives, not even for many copies of a probe, the neighbor has probably
// failed, and the packets that it still held are resent too.
class LinkSender {
 public:
  explicit LinkSender(std::uint16_t initial_sequence, bool has_retries = true)
      : last_sequence_(initial_sequence), has_retries_(has_retries) {}

  [[nodiscard]] bool is_window_full() const { return transmissions_.size() >= window_size_; }
  // `departure_time` is when the frame leaves the transmitter.
  AckRequest record_transmission(MonotonicTime departure_time, PacketPointer packet);
  AckRequest record_probe(MonotonicTime departure_time);

  // Appends the packets that `ack` shows to be lost to `unacked`.
  void handle_ack(MonotonicTime now, const AckFrame& ack, LinkEstimator& estimator,
                  std::vector<PacketPointer>& unacked);
  // Appends the packets that can wait no longer, and have waited `min_wait`, to `unacked`. Returns when to call again.
  MonotonicTime handle_timeout(MonotonicTime now, Duration min_wait, std::vector<PacketPointer>& unacked);

  // Probes until the neighbor answers, which confirms that the link works in both directions.
  void request_confirmation(MonotonicTime now);
  [[nodiscard]] MonotonicTime get_probe_time() const;
  // The last probe should be sent many times, to tell a fade from a failure.
  [[nodiscard]] bool needs_probe_copies() const { return needs_probe_copies_; }

  // The neighbor has acked, and has not since stayed silent for long.
  [[nodiscard]] bool is_up() const { return is_up_; }
  // No ack has answered many probes, so the neighbor has probably failed, although the link may still be up.
  [[nodiscard]] bool is_failure_suspected(MonotonicTime now) const;
  // How long an ack has been overdue, or acks have shown only a fade; zero if neither.
  [[nodiscard]] Duration get_silence(MonotonicTime now) const {
    return unanswered_since_ == kNever ? 0us : std::max(0us, now - unanswered_since_ - get_ack_timeout());
  }
  [[nodiscard]] bool is_idle() const { return unanswered_since_ == kNever; }
  [[nodiscard]] std::size_t get_unacked_count() const { return transmissions_.size(); }

  void list_working_set(WorkingSet& set) const;

 private:
  struct Transmission {
    PacketPointer packet;
    MonotonicTime departure_time;
    // The packet's time to due at its departure. A copy, so that a timeout check does not load the packet.
    Duration slack;
    bool is_timed_out = false;
  };

  [[nodiscard]] Duration get_ack_timeout() const;
  // How long no ack of any kind has arrived, although one is expected.
  [[nodiscard]] Duration get_time_without_ack(MonotonicTime now) const;
  [[nodiscard]] AckRequest make_ack_request() const;
  void add_round_trip_sample(MonotonicTime now, MonotonicTime departure_time);

  // Consecutive sequence numbers, ending at last_sequence_.
  boost::container::devector<Transmission> transmissions_;
  std::uint16_t last_sequence_;
  bool has_retries_;
  std::size_t window_size_ = kAckWindowSize;
  bool is_up_ = false;
  // One bit per resolved frame, the newest lowest; set if it was received.
  std::uint32_t reception_history_ = ~0U;
  MonotonicTime unanswered_since_ = kNever;
  MonotonicTime last_request_time_ = kDistantPast;
  MonotonicTime last_probe_time_ = kDistantPast;
  MonotonicTime last_ack_time_ = kDistantPast;
  RetainedPackets retained_;
  bool needs_probe_copies_ = false;
  int unanswered_probe_count_ = 0;
  int ambiguous_ack_count_ = 0;
  Duration smoothed_round_trip_{};
  Duration round_trip_variation_{};
};

}  // namespace ridgeline
