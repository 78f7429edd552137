#include "gateway/viewer_budget.h"

#include <fmt/format.h>

#include <cmath>

#include "core/block.h"

namespace ridgeline {
namespace {

constexpr Duration kInterval = 200ms;
constexpr Duration kTargetDelay = 60ms;
// Of the link. It carries substreams and keyframes, and cameras keep the footage that the rest cannot.
constexpr double kMinSubscriberShare = 0.15;
constexpr double kUsedShare = 0.97;
// A link that carries less of its measured capacity is not the bottleneck.
constexpr double kMinCapacityShare = 0.7;
constexpr double kMaxLiveShare = 0.6;
constexpr double kMeanWeight = 0.2;
constexpr int kMinMeanIntervalCount = 3;
// Of the live video's rate: what copies that queue must get at least, and what is reserved for them.
constexpr double kMinProgressFactor = 1.05;
constexpr double kDrainFactor = 1.2;
// While a backlog delays the subscribers by this much, and for a while after, it drains at this multiple of that rate.
constexpr Duration kMaxSubscriberDelay = 200ms;
constexpr Duration kArchiveLimitDuration = 3s;
constexpr double kBacklogFactor = 1.3;
// Of the video that viewer gateways pass on, while that is delayed. Each block that they miss crosses the link twice.
constexpr double kMinBacklogShare = 0.05;
constexpr double kMinCarriedShare = 0.5;
// All of the live video, less the noise of two means.
constexpr double kMinFeedShare = 0.9;
// The capacity grows by this share, times the intervals since the last episode: 7% after 2 s, and twofold after 6 s.
constexpr double kProbeAcceleration = 0.0015;
// By then, what the subscribers had in flight has left the link.
constexpr int kMaxTrialIntervalCount = 8;
constexpr Duration kMaxBurst = 50ms;

}  // namespace

void ViewerBudget::refill_tokens(MonotonicTime now) {
  const Duration elapsed = now - std::exchange(refill_time_, now);
  if (capacity_) token_bytes_ = std::min(token_bytes_ + limit_ * to_seconds(elapsed), limit_ * to_seconds(kMaxBurst));
}

bool ViewerBudget::is_making_room() const { return capacity_ && episode_.interval_count <= kMaxTrialIntervalCount; }

double ViewerBudget::get_mean_link_rate() const {
  return delayed_interval_count_ >= kMinMeanIntervalCount ? delayed_rate_sum_ / delayed_interval_count_
                                                          : std::max(get_link_rate(), mean_total_rate_);
}

std::optional<DataRate> ViewerBudget::get_archive_limit(MonotonicTime now) const {
  const double backlog_share = are_subscribers_delayed_ ? kMinBacklogShare : kBacklogFactor - 1;
  const DataRate limit{std::llround(8 * mean_live_rate_ * std::lerp(kBacklogFactor, backlog_share, carriable_share_))};
  return now < archive_limit_end_time_ && limit.bits_per_second > 0 ? std::optional(limit) : std::nullopt;
}

bool ViewerBudget::is_draining_backlog(MonotonicTime now) const {
  return get_archive_limit(now) && !(are_subscribers_delayed_ && carriable_share_ > kMinCarriedShare);
}

bool ViewerBudget::is_feed_timely() const {
  return !are_subscribers_delayed_ && mean_feed_rate_ > kMinFeedShare * mean_live_rate_;
}

void ViewerBudget::poll(MonotonicTime now, const Sample& sample) {
  min_delay_ = std::min(min_delay_, sample.archive_queue_delay);
  if (now - interval_start_time_ < kInterval) return;
  const double elapsed_s = to_seconds(now - std::exchange(interval_start_time_, now));
  const Sample start = std::exchange(interval_start_, sample);
  const double archive_rate = static_cast<double>(sample.archive_bytes - start.archive_bytes) / elapsed_s;
  const double subscriber_rate = static_cast<double>(sample.subscriber_bytes - start.subscriber_bytes) / elapsed_s;
  const double feed_rate = static_cast<double>(sample.feed_bytes - start.feed_bytes) / elapsed_s;
  mean_feed_rate_ += kMeanWeight * (feed_rate - mean_feed_rate_);
  mean_live_rate_ +=
      kMeanWeight * (static_cast<double>(sample.live_bytes - start.live_bytes) / elapsed_s - mean_live_rate_);
  if (const auto live_bytes = static_cast<double>(sample.live_bytes - start.live_bytes); live_bytes > 0) {
    const double share = static_cast<double>(sample.carriable_bytes - start.carriable_bytes) / live_bytes;
    if (!sample.is_interrupted || share > carriable_share_)
      carriable_share_ += kMeanWeight * (share - carriable_share_);
  }
  link_rate_ = archive_rate + subscriber_rate;
  mean_total_rate_ += kMeanWeight * (link_rate_ - mean_total_rate_);
  const bool is_delayed = std::exchange(min_delay_, Duration::max()) > kTargetDelay;
  are_subscribers_delayed_ = sample.subscriber_queue_delay > kMaxSubscriberDelay;
  delayed_rate_sum_ = are_subscribers_delayed_ ? delayed_rate_sum_ + link_rate_ : 0;
  delayed_interval_count_ = are_subscribers_delayed_ ? delayed_interval_count_ + 1 : 0;
  // A limit on the subscribers delays them too.
  const bool has_backlog = !capacity_ && (is_delayed || now < archive_limit_end_time_) &&
                           archive_rate > kMinProgressFactor * mean_live_rate_;
  // The subscribers' video is then the archive's copy too, so a limit on them would not speed up saving.
  const bool is_carried = (is_delayed || is_relief_pending(now)) && carriable_share_ > kMinCarriedShare;
  if (are_subscribers_delayed_ && (has_backlog || is_carried)) archive_limit_end_time_ = now + kArchiveLimitDuration;
  // The backlog of an outage would otherwise fill the link before any delay shows.
  if (sample.is_interrupted && carriable_share_ > kMinCarriedShare) archive_limit_end_time_ = now + kLiveDeadline;
  const double reserved_rate = (is_delayed ? kDrainFactor : 1) * mean_live_rate_;
  if (is_delayed && now >= archive_limit_end_time_ && archive_rate < kMinProgressFactor * mean_live_rate_ &&
      !backoff_.is_waiting(now))
    return continue_episode(now, archive_rate, subscriber_rate, feed_rate);
  episode_ = {};
  if (!capacity_) return;
  // The copies no longer queue, so a limit that leaves so little may be out of date. If not, the next episode restores
  // it.
  if (!is_delayed && mean_live_rate_ > kMaxLiveShare * *capacity_) return remove_limit("the wired link has room");
  *capacity_ *= 1 + kProbeAcceleration * ++calm_interval_count_;
  limit_ = std::max(kUsedShare * *capacity_ - reserved_rate, kMinSubscriberShare * *capacity_);
  // Subscribers that have dropped video send little until their next keyframes.
  if (calm_interval_count_ * kInterval > 10s && limit_ > 2 * subscriber_rate) remove_limit("the wired link has room");
}

void ViewerBudget::continue_episode(MonotonicTime now, double archive_rate, double subscriber_rate, double feed_rate) {
  Episode& episode = episode_;
  if (episode.interval_count == 0) {
    // What viewer gateways get is the archive's copy too, and a limit would free none of it.
    const double viewer_rate = subscriber_rate - feed_rate;
    if (!capacity_ && viewer_rate <= kMinSubscriberShare * (archive_rate + subscriber_rate)) return;
    episode = {.subscriber_rate = subscriber_rate, .archive_rate = archive_rate};
    if (!capacity_) {
      ++limit_count_;
      log_warning_(fmt::format("saving is delayed: limiting the viewers' {:.1f} Mbit/s", subscriber_rate * 8e-6));
    }
  }
  calm_interval_count_ = 0;
  const double total_rate = archive_rate + subscriber_rate;
  // Later intervals show the limit and not the link, so a fault of the archive would drive the estimate to zero.
  if (episode.interval_count++ == 0) capacity_ = std::max(total_rate, kMinCapacityShare * capacity_.value_or(0));
  limit_ = kMinSubscriberShare * *capacity_;
  const double freed_rate = episode.subscriber_rate - subscriber_rate;
  const bool has_freed_link = episode.subscriber_rate >= 2 * limit_ && freed_rate >= episode.subscriber_rate / 2;
  if (episode.interval_count >= kMaxTrialIntervalCount) {
    // Only an archive that fills the link justifies the floor for longer.
    if (mean_total_rate_ >= kMinCapacityShare * *capacity_) return;
  } else if (!has_freed_link || episode.is_shared) {
    return;
  } else if (archive_rate - episode.archive_rate >= freed_rate / 4) {
    episode.is_shared = true;
    return;
  }
  backoff_.record_failure(now);
  remove_limit("that did not speed up saving");
}

void ViewerBudget::visit_metrics(const MetricVisitor& visitor) const {
  visitor("uplink_viewers_limited", is_limiting() ? 1 : 0);
  visitor("uplink_viewer_limits_total", static_cast<double>(limit_count_));
}

void ViewerBudget::remove_limit(std::string_view reason) {
  log_warning_(fmt::format("viewers are no longer limited: {}", reason));
  capacity_.reset();
  token_bytes_ = 0;
}

}  // namespace ridgeline
