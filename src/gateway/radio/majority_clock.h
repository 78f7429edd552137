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

  // `node_count` counts the gateways and archive nodes, this one included.
  MajorityClock(const WallClock& own_clock, std::size_t node_count) : own_clock_(own_clock), node_count_(node_count) {}

  // The wall clock of `node` read `utc` at `time` on this gateway's monotonic clock, or up to `uncertainty` earlier.
  void add_vote(NodeId node, MonotonicTime time, UtcTime utc, Duration uncertainty = 0us);
  void count_votes(MonotonicTime now);

  [[nodiscard]] UtcTime get_utc(MonotonicTime now) const override;
  [[nodiscard]] const WallClock& get_own_clock() const { return own_clock_; }
  // A majority of all nodes has agreed on the time in this boot.
  [[nodiscard]] bool is_confirmed() const { return is_confirmed_; }
  // Whether the nodes without a current vote are a majority that includes one of the `gateway_count` gateways. That one
  // may be giving cameras a corrected time.
  [[nodiscard]] bool may_be_outvoted(std::size_t gateway_count) const;
  void visit_metrics(const MetricVisitor& visitor) const;

 private:
  // Offsets are UTC minus this gateway's monotonic time.
  struct Vote {
    MonotonicTime time;
    Duration min_offset{};
    Duration max_offset{};
  };

  const WallClock& own_clock_;
  std::size_t node_count_;
  std::map<NodeId, Vote> votes_;
  std::optional<Duration> offset_;
  bool is_confirmed_ = false;
  // Since when a majority has disagreed with offset_.
  MonotonicTime outvoted_time_ = kNever;
  Duration own_error_{};
  std::size_t disagreeing_count_ = 0;
};

}  // namespace ridgeline
