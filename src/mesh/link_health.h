#pragma once

#include <algorithm>
#include <vector>

#include "core/units.h"

namespace ridgeline {

// Recognizes a link that stays up but does not do its job. Either it loses nearly all data while short probes pass, or
// its acks arrive only through a common neighbor, so that feedback cannot return over it. Such a link is degraded until
// it passes a test, in which probes of full size must be answered directly.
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

  // When the next test probe is due. kNever unless the link is degraded.
  [[nodiscard]] MonotonicTime get_test_time() const { return is_degraded_ ? test_time_ : kNever; }
  // Call at get_test_time(). Returns true, and postpones the next probe, if too many in a row were unanswered.
  bool end_failed_test(MonotonicTime now) {
    if (unanswered_count_ < kMaxUnansweredCount) return false;
    unanswered_count_ = answered_count_ = 0;
    probe_link_times_.clear();
    test_time_ = now + kTestInterval;
    ++failed_test_count_;
    return true;
  }
  // The link has lost data and every probe of the last tests, and yet has stayed up.
  [[nodiscard]] bool has_size_limit() const {
    return failed_test_count_ >= kMinFailedTestCount && loss_run_.ack_count == kMinRunAckCount;
  }
  // `answer_time` is when the ack would arrive without any queue or jitter.
  void record_test_probe(std::uint64_t link_time, MonotonicTime answer_time) {
    probe_link_times_.push_back(link_time);
    test_time_ = answer_time + kAnswerTolerance;
    ++unanswered_count_;
  }
  // Call for a direct ack that answers a probe.
  void record_echo(MonotonicTime now, std::uint64_t echo_time) {
    const auto probe = std::ranges::find(probe_link_times_, echo_time);
    if (probe == probe_link_times_.end()) return;
    probe_link_times_.erase(probe_link_times_.begin(), probe + 1);
    test_time_ = now;
    unanswered_count_ = failed_test_count_ = 0;
    if (++answered_count_ == kRequiredAnswerCount) *this = {};
  }

 private:
  // As long as a link takes to go down, and too many acks for the chance losses of a poor link.
  static constexpr Duration kMinRunDuration = 600ms;
  static constexpr int kMinRunAckCount = 16;
  static constexpr int kMaxLossPerDelivery = 9;
  // With 40% loss in each direction, 80% of the tests pass. With 95% loss of long frames, 0.02% do.
  static constexpr int kRequiredAnswerCount = 8;
  static constexpr int kMaxUnansweredCount = 8;
  // Outlasts a fade, and the time in which the link to a dead neighbor goes down.
  static constexpr int kMinFailedTestCount = 3;
  static constexpr Duration kAnswerTolerance = 100ms;
  static constexpr Duration kTestInterval = 2s;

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
  MonotonicTime test_time_ = kDistantPast;
  // Of the test probes that await their acks, oldest first. A link's delay may have risen beyond their interval.
  std::vector<std::uint64_t> probe_link_times_;
  // The present test's answers, and its probes since the last of them.
  int answered_count_ = 0;
  int unanswered_count_ = 0;
  int failed_test_count_ = 0;
};

}  // namespace ridgeline
