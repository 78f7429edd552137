#include "gateway/viewer_offload.h"

#include <fmt/format.h>

namespace ridgeline {
namespace {

// Above the time for which a viewer may delay its ack, and below that at which Subscriber drops video.
constexpr Duration kMaxQueueDelay = 150ms;
// The shares of this gateway's subscriptions that leave in one step, and that return in one interval.
constexpr double kOffloadShare = 0.25;
constexpr double kRecallShare = 0.002;
// A step shows in the queues after this long.
constexpr Duration kStepInterval = 600ms;
// Exceeds the interval of the heartbeat that announces a server.
constexpr Duration kAnnouncementDelay = 80ms;

int count_subscriptions(const ViewerOffload::Sample& sample) {
  int total = 0;
  for (const auto& [camera, count] : sample.viewer_counts) total += count;
  return total;
}

}  // namespace

void ViewerOffload::poll(MonotonicTime now, const Sample& sample) {
  const bool had_cameras = !cameras_.empty();
  std::erase_if(cameras_, [&](const auto& entry) {
    return !sample.viewer_counts.contains(entry.first) ||
           std::ranges::count(sample.working_peers, entry.second.server) == 0;
  });
  is_delayed_ = sample.queue_delay > kMaxQueueDelay;
  if (is_delayed_ && now - step_time_ >= kStepInterval) {
    const bool is_draining = now - step_time_ < 2 * kStepInterval && sample.queue_delay < step_delay_ * 2 / 3;
    step_time_ = now;
    step_delay_ = sample.queue_delay;
    if (!is_draining && !sample.spare_peers.empty()) offload_cameras(now, sample);
    if (!cameras_.empty() && !backoff_.is_waiting(now)) backoff_.record_failure(now);
  } else if (!is_delayed_ && (!backoff_.is_waiting(now) || sample.spare_peers.empty())) {
    recall_cameras(sample);
  }
  if (had_cameras == cameras_.empty()) {
    log_warning_(had_cameras
                     ? "all viewers have returned from other gateways"
                     : fmt::format("live video waits {:.0f} ms for the wired link: moving viewers to other gateways",
                                   to_milliseconds(sample.queue_delay)));
  }
}

void ViewerOffload::offload_cameras(MonotonicTime now, const Sample& sample) {
  std::vector<std::pair<int, CameraId>> candidates;
  for (const auto& [camera, count] : sample.viewer_counts) {
    if (count >= 2 && !cameras_.contains(camera)) candidates.emplace_back(count, camera);
  }
  std::ranges::sort(candidates, std::greater());
  double remaining_count = kOffloadShare * count_subscriptions(sample);
  for (auto entry = candidates.begin(); entry != candidates.end() && remaining_count > 0; ++entry) {
    const auto [count, camera] = *entry;
    const auto [server, queue_delay] = sample.spare_peers[camera % sample.spare_peers.size()];
    cameras_[camera] = {server, count, now + queue_delay + kAnnouncementDelay};
    remaining_count -= count - 1;
  }
}

void ViewerOffload::recall_cameras(const Sample& sample) {
  if (cameras_.empty()) return;
  recall_credit_ += kRecallShare * std::max(count_subscriptions(sample), 100);
  while (!cameras_.empty()) {
    const auto least_watched =
        std::ranges::min_element(cameras_, {}, [](const auto& entry) { return entry.second.viewer_count; });
    if (recall_credit_ < least_watched->second.viewer_count) return;
    recall_credit_ -= least_watched->second.viewer_count;
    cameras_.erase(least_watched);
  }
}

std::optional<GatewayId> ViewerOffload::find_ready_server(MonotonicTime now, CameraId camera) const {
  const auto entry = cameras_.find(camera);
  return entry == cameras_.end() || now < entry->second.ready_time ? std::nullopt : std::optional(entry->second.server);
}

std::optional<GatewayId> ViewerOffload::find_server(CameraId camera) const {
  const auto entry = cameras_.find(camera);
  return entry == cameras_.end() ? std::nullopt : std::optional(entry->second.server);
}

}  // namespace ridgeline
