#pragma once

#include <vector>

#include "core/decaying_sum.h"
#include "core/exponential_backoff.h"
#include "core/node.h"
#include "gateway/peer_messages.h"

namespace ridgeline {

// Divides the delay of a gateway's connections among its three causes: this host, this gateway's wired link, and the
// other ends. A delay belongs to this end only if most connections share it, and to the link only beyond the time that
// the host has lost. Every remedy reads its evidence here; see journal/slow-hosts.md.
class DelayMonitor {
 public:
  struct Connection {
    bool is_peer = false;
    // As Subscriber::get_queue_delay().
    Duration queue_delay{};
    // Lately. A connection that is starved acks little, whatever it is offered.
    double offered_bytes = 0;
    double acked_bytes = 0;
    // The other end is silent, or reports that it is slow itself.
    bool is_remote_slow = false;
  };

  // Unless the gateway `can_be_relieved`, its relief level stays 0.
  DelayMonitor(const NodeContext& context, bool can_be_relieved)
      : log_warning_(context.log_warning), can_be_relieved_(can_be_relieved) {}

  // Call at a fixed interval. `due_time` is when this call should have happened. `typical_delay` is the median
  // get_mean_delay() of the gateways that could take over this one's work.
  void poll(MonotonicTime now, MonotonicTime due_time, const std::vector<Connection>& connections,
            Duration typical_delay);

  // The part of `delay` that the host's lost time does not explain.
  [[nodiscard]] Duration discount_lost_time(Duration delay) const { return std::max(delay - lost_time_, 0us); }
  // What the link adds for the slowest fifth of the viewers' bytes, and that or what it adds for most of the peers'.
  [[nodiscard]] Duration get_viewer_link_delay() const { return discount_lost_time(viewer_delay_); }
  [[nodiscard]] Duration get_subscriber_link_delay() const {
    return discount_lost_time(std::max(viewer_delay_, peer_delay_));
  }
  // The delay that this gateway's connections share, over about a second.
  [[nodiscard]] Duration get_mean_delay() const { return mean_delay_; }
  [[nodiscard]] OwnDelay get_own_delay() const { return own_delay_; }
  void visit_metrics(const MetricVisitor& visitor) const;

 private:
  void update_slowness(MonotonicTime now, Duration shared_delay);
  void update_relief_level(MonotonicTime now, Duration shared_delay, Duration typical_delay);

  std::function<void(std::string_view)> log_warning_;
  bool can_be_relieved_;
  // How late the calls of the last seconds were.
  DecayingSum lost_seconds_{2s};
  Duration lost_time_{};
  Duration viewer_delay_{};
  Duration peer_delay_{};
  Duration mean_delay_{};
  // Since when the shared delay has been far above the typical one.
  MonotonicTime excess_start_time_ = kNever;
  OwnDelay own_delay_;
  // When this gateway was last slow, and when its relief level last changed.
  MonotonicTime slow_time_ = kDistantPast;
  MonotonicTime step_time_ = kDistantPast;
  MonotonicTime log_time_ = kDistantPast;
  // A relieved gateway looks fast, so only more work can show whether it is.
  ExponentialBackoff hold_down_{10s, 160s, 1min};
  Duration total_lost_time_{};
  std::uint64_t slow_count_ = 0;
};

}  // namespace ridgeline
