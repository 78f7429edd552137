#pragma once

#include <map>
#include <optional>

#include "core/node.h"

namespace ridgeline {

// The UTC with which a gateway dates footage: the time that most wired nodes' wall clocks agree on, so that one wrong
// clock misfiles nothing. While no majority is reachable, it keeps the last such time.
class MajorityClock final : public WallClock {
 public:
  // Clocks that differ by less agree.
  static constexpr Duration kTolerance = 500ms;
  // Outlasts the stale votes that a gateway reads after it has been paused.
  static constexpr Duration kStepDelay = 2s;
  // How long a gateway that has never had a majority waits for a missing node to break a tie, before it dates footage.
  static constexpr Duration kTieTimeout = 60s;

  // `node_count` counts the gateways and archive nodes, and `gateway_count` the former. Both include this one.
  MajorityClock(const WallClock& own_clock, std::size_t node_count, std::size_t gateway_count = 1)
      : own_clock_(own_clock), node_count_(node_count), gateway_count_(gateway_count) {}

  // The wall clock of `node` read `utc` at `time` on this gateway's monotonic clock, or up to `uncertainty` earlier.
  void add_vote(NodeId node, MonotonicTime time, UtcTime utc, Duration uncertainty = 0us);
  // A gateway that `can_save` dates footage even without a majority. Unless is_current(), it then follows most of the
  // clocks that it reaches.
  void count_votes(MonotonicTime now, bool can_save = false);

  [[nodiscard]] UtcTime get_utc(MonotonicTime now) const override;
  [[nodiscard]] const WallClock& get_own_clock() const { return own_clock_; }
  // A majority of all nodes has agreed on the time in this boot.
  [[nodiscard]] bool is_confirmed() const { return is_confirmed_; }
  // Whether cameras may date footage by this time. That ends once it may have drifted by kTolerance, or another gateway
  // may have a majority without this one, and resumes when a majority agrees with it.
  [[nodiscard]] bool is_current() const { return is_current_; }
  // Whether the time is not current and is about to step, or tied, so that cameras must not date footage by it.
  [[nodiscard]] bool is_disputed() const { return !is_current_ && (outvoted_time_ != kNever || is_awaiting_vote_); }
  void visit_metrics(const MetricVisitor& visitor) const;

 private:
  // Offsets are UTC minus this gateway's monotonic time.
  struct Vote {
    MonotonicTime time;
    Duration min_offset{};
    Duration max_offset{};
  };

  // Whether the nodes without a vote are a majority that includes a gateway.
  [[nodiscard]] bool may_be_outvoted() const;

  const WallClock& own_clock_;
  std::size_t node_count_;
  std::size_t gateway_count_;
  std::map<NodeId, Vote> votes_;
  std::optional<Duration> offset_;
  bool is_confirmed_ = false;
  bool is_current_ = false;
  // When a majority last agreed with offset_.
  MonotonicTime agreement_time_ = kDistantPast;
  // Since when the votes have overruled offset_.
  MonotonicTime outvoted_time_ = kNever;
  // kTieTimeout after the first tie in which this gateway could save.
  MonotonicTime tie_deadline_ = kNever;
  bool is_awaiting_vote_ = false;
  Duration own_error_{};
  std::size_t disagreeing_count_ = 0;
};

}  // namespace ridgeline
