#pragma once

#include <algorithm>
#include <utility>

#include "mesh/airtime_estimator.h"

namespace ridgeline {

// The receiving half of a link: which of the neighbor's recent frames arrived, and when.
class LinkReceiver {
 public:
  struct Frame {
    MonotonicTime arrival_time;
    LinkTime send_time = 0;
    AckRequest request;
    std::size_t size_bytes = 0;
  };

  // Each returns false, and records nothing, if the frame or a later one has already arrived: this one is a replay, or
  // the sender has been told that it was lost.
  bool record_data_frame(const Frame& frame) {
    const bool follows_data = frame.send_time == send_time_ && received_[0];
    const unsigned advance = (frame.request.sequence - range_.sequence) % kLinkSequenceCount;
    if ((follows_data && advance == 0) || !record_frame(frame)) return false;
    received_[0] = true;
    is_ack_needed_ |= advance != 1;
    airtime_.add_data_frame({frame.arrival_time, frame.size_bytes, follows_data && advance == 1});
    return true;
  }
  bool record_trailer(const Frame& frame) {
    const bool follows_last_frame = frame.request.sequence == range_.sequence;
    if (!record_frame(frame)) return false;
    is_ack_needed_ |= !follows_last_frame;
    return true;
  }
  // See ProbeFrame::train_index.
  bool record_probe(const Frame& frame, int train_index) {
    const bool is_consecutive = frame.send_time == send_time_ && train_index_ > 0 && train_index == train_index_ + 1;
    if (!record_frame(frame)) return false;
    train_index_ = train_index;
    has_probe_ = true;
    if (train_index > 0) airtime_.add_train_probe({frame.arrival_time, frame.size_bytes, is_consecutive});
    return true;
  }

  // Of a frame of kMaxFrameBytes. 0 if unknown.
  [[nodiscard]] Airtime get_frame_airtime() const { return airtime_.get_frame_airtime(); }
  [[nodiscard]] bool is_ack_pending() const { return is_ack_pending_; }
  [[nodiscard]] bool needs_ack_copy() const { return needs_ack_copy_; }

  // An ack is due when an aggregate is complete. On a slow link, it also waits for the airtime of a few more frames.
  [[nodiscard]] MonotonicTime get_ack_time() const {
    if (!is_ack_pending_) return kNever;
    const Duration delay =
        std::min(std::chrono::ceil<Duration>(kAckDelayFrameCount * get_frame_airtime()), kMaxAckDelay);
    return has_probe_ || !is_slow() ? get_completion_time()
                                    : std::max(get_completion_time(), first_arrival_time_ + delay);
  }
  // Requires is_ack_pending(). Whether the rest of the first unacked aggregate is about to arrive.
  [[nodiscard]] bool is_receiving_aggregate(MonotonicTime now) const {
    return !is_slow() && now < get_completion_time();
  }

  // Requires is_ack_pending().
  AckFrame take_ack(MonotonicTime now, const Advertisement& advertisement) {
    const bool is_deferred = !is_ack_needed_ && !range_.has_successor;
    is_ack_pending_ = is_ack_needed_ = needs_ack_copy_ = false;
    return {.range = range_,
            .received = received_,
            .echo_time = *send_time_,
            .min_ack_delay = now - arrival_time_,
            .max_ack_delay = now - std::min(arrival_time_, std::exchange(completion_time_, kNever)),
            .answers_probe = std::exchange(has_probe_, false),
            .is_deferred = is_deferred,
            .frame_airtime = airtime_.take_report(),
            .advertisement = advertisement};
  }

 private:
  // Frames that take longer arrive in separate wake-ups.
  static constexpr Duration kSlowFrameAirtime = 700us;
  static constexpr int kAckDelayFrameCount = 3;
  static constexpr Duration kMaxAckDelay = 10ms;
  static constexpr Duration kMaxSuccessorTimeout = 30ms;

  [[nodiscard]] bool is_slow() const { return get_frame_airtime() > kSlowFrameAirtime; }
  // When an unacked aggregate was complete, or two more of its frames should have arrived.
  [[nodiscard]] MonotonicTime get_completion_time() const {
    const Duration timeout = std::chrono::ceil<Duration>(2 * get_frame_airtime()) + kMinSuccessorTimeout;
    return std::min(completion_time_, arrival_time_ + std::min(timeout, kMaxSuccessorTimeout));
  }

  bool record_frame(const Frame& frame) {
    const unsigned advance = (frame.request.sequence - range_.sequence) % kLinkSequenceCount;
    if (send_time_) {
      const LinkTicks elapsed = subtract_link_times(frame.send_time, *send_time_);
      if (elapsed < 0us || (elapsed == 0us && advance >= kAckWindowSize)) return false;
    }
    received_ <<= advance;
    range_ = frame.request;
    send_time_ = frame.send_time;
    arrival_time_ = frame.arrival_time;
    if (!frame.request.has_successor) completion_time_ = std::min(completion_time_, frame.arrival_time);
    if (!std::exchange(is_ack_pending_, true)) first_arrival_time_ = frame.arrival_time;
    is_ack_needed_ |= !frame.request.allows_deferred_ack;
    needs_ack_copy_ |= frame.request.needs_ack_copy;
    return true;
  }

  AckRequest range_;
  std::bitset<kAckWindowSize> received_;
  // Of the newest frame, which set `range_`.
  std::optional<LinkTime> send_time_;
  MonotonicTime arrival_time_;
  // Of the oldest complete aggregate that has not been acked.
  MonotonicTime completion_time_ = kNever;
  MonotonicTime first_arrival_time_;
  bool is_ack_pending_ = false;
  // The pending ack must wake the sender.
  bool is_ack_needed_ = false;
  bool needs_ack_copy_ = false;
  bool has_probe_ = false;
  int train_index_ = 0;
  AirtimeEstimator airtime_;
};

}  // namespace ridgeline
