#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "core/units.h"

namespace ridgeline {

// Recognizes a link that stays up but does not do its job. Either it loses nearly all data while short probes pass, or
// its acks arrive only through a common neighbor, so that feedback cannot return over it. Such a link is degraded until
// several probes of full size in a row have been answered directly.
class LinkHealth {
 public:
  [[nodiscard]] bool is_degraded() const { return is_degraded_; }

  // The payload bytes whose fate the ack reports.
  void record_ack(MonotonicTime now, bool is_indirect, std::size_t received_bytes, std::size_t lost_bytes) {
    indirect_run_ = is_indirect ? indirect_run_.extend(now) : Run{};
    if (lost_bytes > 0) loss_run_ = loss_run_.extend(now);
    loss_run_.excess_lost_bytes +=
        static_cast<std::int64_t>(lost_bytes) - kMaxLossPerDelivery * static_cast<std::int64_t>(received_bytes);
    if (loss_run_.excess_lost_bytes <= 0) loss_run_ = {};
    is_degraded_ |= indirect_run_.is_lasting(now) || (lost_bytes > 0 && loss_run_.is_lasting(now));
  }

  void record_test_probe(std::uint64_t link_time) {
    if (std::exchange(test_time_, link_time)) passed_test_count_ = 0;
  }
  // Returns whether the direct ack answers a test probe, and another one is due.
  bool record_echo(std::uint64_t echo_time) {
    if (test_time_ != echo_time) return false;
    test_time_.reset();
    if (++passed_test_count_ == kTestCount) *this = {};
    return is_degraded_;
  }

 private:
  // As long as a link takes to go down, and too many acks for the chance losses of a poor link.
  static constexpr Duration kMinRunDuration = 600ms;
  static constexpr int kMinRunAckCount = 16;
  static constexpr int kMaxLossPerDelivery = 9;
  static constexpr int kTestCount = 4;

  // Acks that show the same defect.
  struct Run {
    MonotonicTime start_time = kNever;
    int ack_count = 0;
    std::int64_t excess_lost_bytes = 0;

    [[nodiscard]] Run extend(MonotonicTime now) const {
      return {std::min(start_time, now), std::min(ack_count + 1, kMinRunAckCount), excess_lost_bytes};
    }
    [[nodiscard]] bool is_lasting(MonotonicTime now) const {
      return ack_count == kMinRunAckCount && now - start_time >= kMinRunDuration;
    }
  };

  bool is_degraded_ = false;
  Run indirect_run_;
  Run loss_run_;
  // The link time of the test probe that awaits its ack.
  std::optional<std::uint64_t> test_time_;
  int passed_test_count_ = 0;
};

}  // namespace ridgeline
