#pragma once

#include <boost/circular_buffer.hpp>
#include <vector>

#include "mesh/delay_estimators.h"
#include "mesh/link_estimator.h"
#include "mesh/link_health.h"
#include "mesh/overflow_detector.h"
#include "mesh/pacer.h"
#include "mesh/packet.h"

namespace ridgeline {

// Limits needless resends to a share of the packets that were delivered. A slow neighbor
// looks like a fade, and without this limit it would get more duplicates the slower it is.
class ResendBudget {
 public:
  void record_delivery() { tokens_ = std::min(tokens_ + kTokensPerDelivery, kMaxTokens); }
  // The resent packet had been lost. In heavy rain most are, and deliveries alone would not pay for them.
  void refund_token() { tokens_ = std::min(tokens_ + 1, kMaxTokens); }
  bool take_token(bool is_essential) {
    if (tokens_ < 1 + (is_essential ? 0 : kEssentialTokens)) return false;
    tokens_ -= 1;
    return true;
  }

 private:
  // Above the share of time that a poor link is in a fade.
  static constexpr double kTokensPerDelivery = 0.4;
  // Two keyframes, and one that only essential packets may use.
  static constexpr double kMaxTokens = 225;
  static constexpr double kEssentialTokens = 75;

  double tokens_ = kMaxTokens;
};

// The sending half of a link: unacked frames, loss detection, probes, and whether the link is up.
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
  // What an ack or a timeout acts on, shared by the links of a node.
  struct Transmitter {
    Pacer pacer;
    bool has_retries = true;
    ResendBudget resend_budget;
    OverflowDetector overflow_detector;
    // Packets that were lost or timed out, to be queued again.
    std::vector<PacketPointer> retries;
    std::uint64_t speculative_resend_count = 0;
    // Those whose first copy had arrived after all.
    std::uint64_t spurious_resend_count = 0;
  };

  // The link has been acked, and has not failed since.
  [[nodiscard]] bool is_up() const { return is_up_; }
  [[nodiscard]] bool is_idle() const { return frames_.empty() && silence_time_ == kNever; }
  // The link is silent from when an ack is overdue until the next one arrives.
  [[nodiscard]] bool is_silent() const { return silence_time_ != kNever; }
  [[nodiscard]] Duration get_silence(MonotonicTime now) const { return is_silent() ? now - silence_time_ : 0us; }
  [[nodiscard]] bool is_window_full() const { return frames_.size() >= window_size_; }
  [[nodiscard]] std::size_t get_unacked_count() const { return frames_.size(); }
  // The unacked frames that have not been queued again.
  [[nodiscard]] std::size_t get_in_flight_count() const { return frames_.size() - abandoned_count_; }
  [[nodiscard]] Duration get_base_round_trip() const { return base_round_trip_.get_base(); }
  // Its delay or jitter is so long that a few losses in a row would make a block late, and the route, whose price is
  // `price`, has airtime to spare for resends.
  [[nodiscard]] bool has_long_timeout(const Pacer& pacer, Duration price) const;
  // Its acks wait in lasting queues, or CPU time or airtime is scarce. A silence is then more likely such a wait than
  // a fade, and the usual probes and early resends would crowd out the video.
  [[nodiscard]] bool is_slow() const { return get_slow_delay() > 0us; }
  // The route's CPU delay, or the airtime of two frames if that is longer.
  void set_node_delay(Duration delay) { node_delay_ = delay; }
  // The recent wait in a queue that the node's other links do not share, as that of a second, slower radio.
  [[nodiscard]] Duration get_lag(MonotonicTime now) const;
  [[nodiscard]] LinkEstimator& get_estimator() { return estimator_; }
  [[nodiscard]] const LinkEstimator& get_estimator() const { return estimator_; }
  [[nodiscard]] LinkHealth& get_health() { return health_; }
  [[nodiscard]] const LinkHealth& get_health() const { return health_; }

  // The request for the next data frame, which record_transmission() must follow.
  [[nodiscard]] AckRequest make_data_request() const;
  // `is_sole_link` says that a resend would take this link again, where the neighbor discards a duplicate.
  void record_transmission(const Pacer::Prediction& prediction, PacketPointer packet, bool is_sole_link);
  [[nodiscard]] AckRequest make_probe_request() const;
  void record_probe(const Pacer::Prediction& prediction);
  // Probes the link unless it is already being probed.
  void request_probe(MonotonicTime now);
  [[nodiscard]] bool is_probe_due(MonotonicTime now) const { return is_silent() && now >= deadline_; }

  void handle_ack(const AckTiming& timing, const AckFrame& ack, Transmitter& transmitter);
  // When to call handle_timeout(), and then is_probe_due().
  [[nodiscard]] MonotonicTime get_deadline() const { return deadline_; }
  void handle_timeout(MonotonicTime now, Duration price, Transmitter& transmitter);
  // The neighbor's clock has a new origin.
  void reset_base_delay() { base_delay_ = {}; }

 private:
  struct SentFrame {
    PacketPointer packet;
    Pacer::Prediction prediction;
    bool is_sole_link = false;
    // The packet has been queued again. It is kept only so that a late ack can cancel that.
    bool is_abandoned = false;
  };

  // The frames with one send time, as far as they have been resolved.
  struct ResolvedBatch {
    MonotonicTime send_time = kDistantPast;
    bool is_first_received = false;
    bool is_last_received = false;
  };

  void detect_overflow(MonotonicTime now, const SentFrame& frame, bool is_received, Transmitter& transmitter);
  void add_delay_samples(const AckTiming& timing, const AckFrame& ack, const SentFrame* echoed_frame, Pacer& pacer);
  // Removes the probes up to the one that was sent at `echo_time`, and returns that one, if any.
  std::optional<Pacer::Prediction> take_probe(MonotonicTime echo_time);
  void resize_window(MonotonicTime now, Duration ack_delay, const Pacer& pacer);
  // How long an ack may wait in queues. 0 unless the link is slow.
  [[nodiscard]] Duration get_slow_delay() const;
  [[nodiscard]] Duration get_timeout() const;

  // Oldest first. The newest has the number sequence_.
  boost::circular_buffer_space_optimized<SentFrame> frames_{{kAckWindowSize, 16}};
  // The latest probes that no direct ack has answered, oldest first.
  boost::circular_buffer_space_optimized<Pacer::Prediction> probes_{{32, 2}};
  std::size_t abandoned_count_ = 0;
  // Packets wait for the end of this link's silence, since they have neither another link nor a retry.
  bool is_awaited_ = false;
  std::uint16_t sequence_ = 0;
  std::size_t window_size_ = kAckWindowSize;
  MonotonicTime window_time_ = kDistantPast;
  bool is_up_ = false;
  MonotonicTime silence_time_ = kNever;
  int probe_count_ = 0;
  // The last timeout repeated late packets on a sole link.
  bool is_repeating_ = false;
  MonotonicTime deadline_ = kNever;
  RoundTripEstimator round_trip_;
  BaseDelayFilter base_delay_;
  BaseDelayFilter base_round_trip_;
  StandingDelayFilter standing_delay_;
  Duration node_delay_{};
  LinkEstimator estimator_;
  Duration lag_{};
  MonotonicTime lag_time_ = kDistantPast;
  LinkHealth health_;
  ResolvedBatch batch_;
};

}  // namespace ridgeline
