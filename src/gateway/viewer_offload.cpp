#include "gateway/viewer_offload.h"

#include <fmt/format.h>

namespace ridgeline {
namespace {

// Above the time for which a viewer may delay its ack, and below that at which Subscriber drops video.
constexpr Duration kMaxQueueDelay = 150ms;
// Shares of the capacity. The demand falls to the first, so that the queues drain, and then stays between the others.
constexpr double kDrainShare = 0.8;
constexpr double kMinShare = 0.87;
constexpr double kMaxShare = 0.93;
// A step moves at most this share of the demand, since a few slow viewers look like a link without any capacity.
constexpr double kMaxStepShare = 0.5;
constexpr double kProbeGrowthPerS = 0.02;
// Above this multiple of the demand, a capacity is forgotten.
constexpr double kMaxCapacityFactor = 2;
// The viewers of a camera have arrived after this long, in either direction.
constexpr Duration kMoveDuration = 300ms;
constexpr Duration kReliefDuration = 2s;
// A step shows in the queues after this long.
constexpr Duration kStepInterval = 600ms;
// Exceeds the interval of the heartbeat that announces a server.
constexpr Duration kAnnouncementDelay = 80ms;

std::optional<double> compute_min_copy_count(const ViewerOffload::Sample& sample) {
  double live_rate = 0;
  double min_rate = 0;
  for (const auto& [camera, load] : sample.cameras) {
    live_rate += load.rate;
    min_rate += load.rate * (1 + std::max(load.peer_count, std::min(load.viewer_count, 1)));
  }
  return live_rate > 0 ? std::optional(min_rate / live_rate) : std::nullopt;
}

}  // namespace

void ViewerOffload::poll(MonotonicTime now, const Sample& sample) {
  const bool had_cameras = !cameras_.empty();
  std::erase_if(cameras_, [&](const auto& entry) {
    return !sample.cameras.contains(entry.first) || std::ranges::count(sample.working_peers, entry.second.server) == 0;
  });
  is_delayed_ = sample.queue_delay > kMaxQueueDelay;
  const double demand = compute_demand(now, sample);
  if (is_delayed_ && now - step_time_ >= kStepInterval) {
    step_time_ = now;
    // Until then, a queue may be what the last move has yet to drain.
    if (now >= get_relief_end_time() || demand > kMaxShare * sample.link_rate) {
      capacity_ = std::max(std::min(sample.link_rate, demand / kMinShare), (1 - kMaxStepShare) * demand / kDrainShare);
      offload_cameras(now, sample, demand - kDrainShare * *capacity_);
    }
    if (!cameras_.empty() && !backoff_.is_waiting(now)) backoff_.record_failure(now);
  } else if (!is_delayed_ && capacity_) {
    if (!backoff_.is_waiting(now) || sample.spare_peers.empty())
      *capacity_ *= 1 + kProbeGrowthPerS * to_seconds(kInterval);
    if (demand > kMaxShare * *capacity_) offload_cameras(now, sample, demand - kMinShare * *capacity_);
    if (now - std::max(step_time_, offload_time_) > kReliefDuration)
      recall_cameras(now, (sample.spare_peers.empty() ? kMaxShare : kMinShare) * *capacity_ - demand);
    if (cameras_.empty() && *capacity_ > kMaxCapacityFactor * demand) capacity_.reset();
  }
  min_copy_count_ = cameras_.empty() ? std::nullopt : compute_min_copy_count(sample);
  if (had_cameras == cameras_.empty()) {
    log_warning_(had_cameras
                     ? "all viewers have returned from other gateways"
                     : fmt::format("the wired link carries {:.1f} of {:.1f} Mbit/s: moving viewers to other gateways",
                                   capacity_.value_or(0) * 8e-6, demand * 8e-6));
  }
}

double ViewerOffload::compute_demand(MonotonicTime now, const Sample& sample) const {
  double demand = sample.relayed_rate;
  for (const auto& [camera, load] : sample.cameras) {
    const auto entry = cameras_.find(camera);
    const bool is_leaving = entry != cameras_.end() && now < entry->second.ready_time + kReliefDuration;
    // One copy is the archive's.
    demand += load.rate * (1 + (is_leaving ? std::max(load.peer_count, 1) : load.viewer_count + load.peer_count));
  }
  return demand;
}

void ViewerOffload::offload_cameras(MonotonicTime now, const Sample& sample, double excess_rate) {
  if (sample.spare_peers.empty()) return;
  std::vector<std::pair<int, CameraId>> candidates;
  for (const auto& [camera, load] : sample.cameras) {
    if (load.viewer_count >= 2 && !cameras_.contains(camera)) candidates.emplace_back(load.viewer_count, camera);
  }
  std::ranges::sort(candidates, std::greater());
  for (auto entry = candidates.begin(); entry != candidates.end() && excess_rate > 0; ++entry) {
    const auto [count, camera] = *entry;
    const auto [server, queue_delay] = sample.spare_peers[camera % sample.spare_peers.size()];
    const double freed_rate = sample.cameras.at(camera).rate * (count - 1);
    cameras_[camera] = {server, freed_rate, now + queue_delay + kAnnouncementDelay};
    excess_rate -= freed_rate;
    offload_time_ = now;
  }
}

void ViewerOffload::recall_cameras(MonotonicTime now, double spare_rate) {
  if (now - recall_time_ < kMoveDuration) return;
  // Half, since the cameras may have gained viewers at their servers.
  for (double remaining_rate = spare_rate; !cameras_.empty() && remaining_rate >= spare_rate / 2;) {
    const auto smallest =
        std::ranges::min_element(cameras_, {}, [](const auto& entry) { return entry.second.freed_rate; });
    if (remaining_rate < smallest->second.freed_rate) return;
    remaining_rate -= smallest->second.freed_rate;
    cameras_.erase(smallest);
    recall_time_ = now;
  }
}

MonotonicTime ViewerOffload::get_relief_end_time() const { return offload_time_ + kReliefDuration; }

std::optional<GatewayId> ViewerOffload::find_ready_server(MonotonicTime now, CameraId camera) const {
  const auto entry = cameras_.find(camera);
  return entry == cameras_.end() || now < entry->second.ready_time ? std::nullopt : std::optional(entry->second.server);
}

std::optional<GatewayId> ViewerOffload::find_server(CameraId camera) const {
  const auto entry = cameras_.find(camera);
  return entry == cameras_.end() ? std::nullopt : std::optional(entry->second.server);
}

}  // namespace ridgeline
