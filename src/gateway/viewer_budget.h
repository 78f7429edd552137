#pragma once

#include <optional>

#include "core/exponential_backoff.h"
#include "core/node.h"

namespace ridgeline {

// Makes the subscribers yield to the archive's copies of live video. TCP would give the archive one share of a busy
// wired link, and each viewer another. So while those copies fall behind, subscribers get only a floor, and afterwards
// what the copies leave of the link's measured capacity. A backlog and backfill get no such priority. If the archive
// does not gain what the subscribers lose, they share no bottleneck.
class ViewerBudget {
 public:
  struct Sample {
    // As StoreTraffic::queue_delay.
    Duration archive_queue_delay{};
    // As DelayMonitor::get_subscriber_link_delay().
    Duration subscriber_queue_delay{};
    // Since boot: the live video that is to be saved, and what has been delivered.
    std::uint64_t live_bytes = 0;
    std::uint64_t archive_bytes = 0;
    std::uint64_t subscriber_bytes = 0;
    // The part of `live_bytes` that viewer gateways subscribe to, and so can pass on.
    std::uint64_t carriable_bytes = 0;
    // As PeerMonitor::is_interrupted().
    bool is_interrupted = false;
    // The part of `subscriber_bytes` that went to viewer gateways.
    std::uint64_t feed_bytes = 0;
  };

  explicit ViewerBudget(const NodeContext& context) : log_warning_(context.log_warning) {}

  // Call at least every 100 ms.
  void poll(MonotonicTime now, const Sample& sample);
  void refill_tokens(MonotonicTime now);
  void spend_tokens(std::size_t size_bytes) { token_bytes_ -= capacity_ ? static_cast<double>(size_bytes) : 0; }
  // Viewers or cameras are being moved, so until `end_time` a queue is no reason to drop video early or to change
  // paths.
  void set_relief_end_time(MonotonicTime end_time) { relief_end_time_ = end_time; }

  [[nodiscard]] bool is_relief_pending(MonotonicTime now) const { return now < relief_end_time_; }
  [[nodiscard]] bool has_tokens() const { return !capacity_ || token_bytes_ >= 0; }
  [[nodiscard]] bool is_limiting() const { return capacity_.has_value(); }
  // What the link has carried in the last interval, or would without the limit, in bytes per second.
  [[nodiscard]] double get_link_rate() const { return std::max(link_rate_, capacity_.value_or(0)); }
  // The mean since the subscribers' delay began, so that it omits the rate before a sudden shortage. While that time is
  // too short to average the acks, get_link_rate() or the mean of about a second, whichever is higher.
  [[nodiscard]] double get_mean_link_rate() const;
  // For the copies that go to the archive directly, while they delay subscribers.
  [[nodiscard]] std::optional<DataRate> get_archive_limit(MonotonicTime now) const;
  // Whether that limit leaves a backlog enough of the link to cause a queue.
  [[nodiscard]] bool is_draining_backlog(MonotonicTime now) const;
  // Whether the copies queue, but may yet get what the subscribers use.
  [[nodiscard]] bool is_making_room() const;
  // Whether viewer gateways get the live video without delay. Then the link is not why it is saved late.
  [[nodiscard]] bool is_feed_timely() const;
  void visit_metrics(const MetricVisitor& visitor) const;

 private:
  // Consecutive intervals in which copies queue. Rates are in bytes per second.
  struct Episode {
    int interval_count = 0;
    double subscriber_rate = 0;
    double archive_rate = 0;
    bool is_shared = false;
  };

  void continue_episode(MonotonicTime now, double archive_rate, double subscriber_rate, double feed_rate);
  void remove_limit(std::string_view reason);

  std::function<void(std::string_view)> log_warning_;
  // Of the link, and of the subscribers' part, in bytes per second.
  std::optional<double> capacity_;
  double limit_ = 0;
  // Of Sample::live_bytes.
  double mean_live_rate_ = 0;
  // Kept through an interruption, in which viewer gateways lose their subscriptions.
  double carriable_share_ = 0;
  double mean_total_rate_ = 0;
  double mean_feed_rate_ = 0;
  double link_rate_ = 0;
  std::uint64_t limit_count_ = 0;
  bool are_subscribers_delayed_ = false;
  // Of `link_rate_`, over the consecutive intervals in which they were.
  double delayed_rate_sum_ = 0;
  int delayed_interval_count_ = 0;
  double token_bytes_ = 0;
  MonotonicTime refill_time_ = kDistantPast;
  MonotonicTime interval_start_time_ = kDistantPast;
  Sample interval_start_;
  // The least in this interval, so that a burst does not count.
  Duration min_delay_{};
  Episode episode_;
  int calm_interval_count_ = 0;
  MonotonicTime archive_limit_end_time_ = kDistantPast;
  MonotonicTime relief_end_time_ = kDistantPast;
  // After a limit that did not help.
  ExponentialBackoff backoff_{5s, 8min, 1min};
};

}  // namespace ridgeline
