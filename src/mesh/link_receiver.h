#pragma once

#include <algorithm>
#include <utility>

#include "wire/radio_frame.h"

namespace ridgeline {

// The receiving half of a link: which of the neighbor's recent frames arrived, and when.
class LinkReceiver {
 public:
  // Records a probe, or the data frame numbered request.sequence. Returns false, and records nothing, if it or a later
  // frame has already arrived: this one is a replay, or the sender has been told that it was lost.
  bool record_frame(MonotonicTime arrival_time, LinkTime send_time, AckRequest request, bool is_data) {
    const bool is_repetition =
        is_data && request.sequence == range_.sequence && send_time == send_time_ && received_[0];
    if (is_repetition || !advance_window(send_time, request)) return false;
    received_[0] = received_[0] || is_data;
    echo_time_ = send_time;
    arrival_time_ = arrival_time;
    first_arrival_time_ = std::min(first_arrival_time_, arrival_time);
    has_probe_ |= !is_data;
    probe_send_time_ = is_data ? probe_send_time_ : send_time;
    ++pending_count_;
    return true;
  }

  // Answers a probe that came through a common neighbor. Frames that it has overtaken count as lost from now on.
  AckFrame answer_indirect_probe(LinkTime send_time, AckRequest request, const Advertisement& advertisement) {
    const bool has_later_frame = !advance_window(send_time, request);
    return {.range = range_,
            .received = received_,
            .echo_time = send_time,
            .is_indirect = true,
            .is_direct_probe_lost = !has_later_frame && probe_send_time_ != send_time,
            .advertisement = advertisement};
  }

  [[nodiscard]] bool is_ack_pending() const { return first_arrival_time_ != kNever; }

  // An ack waits for up to `max_delay`, so that it covers several frames. A probe's answer does not wait.
  [[nodiscard]] MonotonicTime get_ack_time(Duration max_delay) const {
    if (!is_ack_pending()) return kNever;
    return first_arrival_time_ + (has_probe_ || pending_count_ >= kFramesPerAck ? 0us : max_delay);
  }

  // Requires is_ack_pending().
  AckFrame take_ack(MonotonicTime now, const Advertisement& advertisement) {
    pending_count_ = 0;
    return {.range = range_,
            .received = received_,
            .echo_time = echo_time_,
            .min_ack_delay = now - arrival_time_,
            .max_ack_delay = now - std::exchange(first_arrival_time_, kNever),
            .answers_probe = std::exchange(has_probe_, false),
            .advertisement = advertisement};
  }

 private:
  static constexpr int kFramesPerAck = 8;

  bool advance_window(LinkTime send_time, AckRequest request) {
    const unsigned advance = (request.sequence - range_.sequence) % kLinkSequenceCount;
    if (send_time_) {
      const LinkTicks elapsed = subtract_link_times(send_time, *send_time_);
      if (elapsed < 0us || (elapsed == 0us && advance > kAckWindowSize)) return false;
    }
    received_ <<= advance;
    range_ = request;
    send_time_ = send_time;
    return true;
  }

  AckRequest range_;
  std::bitset<kAckWindowSize> received_;
  // Of the frame that set `range_`.
  std::optional<LinkTime> send_time_;
  // Of the newest frame that came directly.
  LinkTime echo_time_ = 0;
  MonotonicTime arrival_time_;
  LinkTime probe_send_time_ = 0;
  int pending_count_ = 0;
  // Of the oldest frame that has not been acked.
  MonotonicTime first_arrival_time_ = kNever;
  bool has_probe_ = false;
};

}  // namespace ridgeline
