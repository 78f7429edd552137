#include "management/video_monitor.h"

#include <algorithm>

namespace ridgeline {
namespace {

// Exceeds a stall for a new route or a relay's restart.
constexpr Duration kMaxBaselinePictureAge = 15s;
// A stall of promise 5's 5 s, and the time until the next proof.
constexpr Duration kMaxInterruptedProofAge = 5s + VideoMonitor::kProofDuration;
// Below the shortest timeout of a trial's video.
constexpr Duration kMinLastingFailureDuration = 10s;
// The first gap after a stall is that stall's own.
constexpr int kMinRecurringGapCount = 2;

// Only a camera's status gives these causes, so its route works.
bool is_source_failure(std::optional<GapCause> cause) {
  return cause == GapCause::kCameraSilent || cause == GapCause::kSourceDamaged || cause > GapCause::kWaitingForKeyframe;
}

}  // namespace

void VideoMonitor::Proof::add_sample(MonotonicTime now, bool has_video, bool has_gap) {
  if (has_gap) start_time = now;
  start_time = has_video ? std::min(start_time, now) : kNever;
  if (start_time <= now - kProofDuration) end_time = now;
}

MonotonicTime VideoMonitor::Camera::get_hop_time(NodeId relay) const {
  const auto hop = std::ranges::find(observation.route, relay);
  return hop == observation.route.end() ? kNever : hop_times[hop - observation.route.begin()];
}

void VideoMonitor::add_samples(MonotonicTime now, std::vector<CameraObservation> observations) {
  const bool was_interrupted = now - std::exchange(sample_time_, now) >= kProofDuration;
  cameras_by_node_.reset();
  for (CameraObservation& observation : observations) {
    Camera& camera = cameras_[observation.camera];
    const bool has_main_gap =
        observation.run_start_block &&
        std::exchange(camera.run_start_block, observation.run_start_block) != observation.run_start_block;
    for (const bool needs_main_stream : {false, true}) {
      const std::optional<GapCause> cause = observation.find_cause(needs_main_stream);
      // A node switches off only a camera whose video works.
      const bool has_video = !cause || cause == GapCause::kReserve;
      const std::size_t index = needs_main_stream ? 1 : 0;
      const bool has_gap = has_main_gap && (needs_main_stream || !observation.has_substream);
      camera.video.at(index).add_sample(now, !was_interrupted && has_video, has_gap);
      if (has_video || is_source_failure(cause)) camera.picture_times.at(index) = has_video ? now : kDistantPast;
      if (cause == GapCause::kReserveWaking) camera.wake_time = now;
      if (is_source_failure(cause)) camera.source_failure_time = now;
      camera.route.at(index).add_sample(now, !was_interrupted && (!cause || is_source_failure(cause)),
                                        has_gap && camera.source_failure_time < now - kProofDuration);
    }
    const bool is_main_unproven = !observation.find_cause(true) && camera.video.back().end_time != now;
    camera.gap_count = is_main_unproven ? camera.gap_count + (has_main_gap ? 1 : 0) : 0;
    std::vector<MonotonicTime> hop_times;
    hop_times.reserve(observation.route.size());
    for (const NodeId relay : observation.route) hop_times.push_back(std::min(now, camera.get_hop_time(relay)));
    camera.hop_times = std::move(hop_times);
    camera.observation = std::move(observation);
  }
}

std::span<const CameraId> VideoMonitor::list_cameras(NodeId node) const {
  if (!cameras_by_node_) {
    cameras_by_node_.emplace();
    for (const auto& [id, camera] : cameras_) {
      (*cameras_by_node_)[{Role::kCamera, id}].push_back(id);
      for (const NodeId relay : camera.observation.route) (*cameras_by_node_)[relay].push_back(id);
    }
  }
  const auto entry = cameras_by_node_->find(node);
  return entry == cameras_by_node_->end() ? std::span<const CameraId>{} : entry->second;
}

std::vector<ExpectedVideo> VideoMonitor::list_proven_video(NodeId node, MonotonicTime time) const {
  std::vector<ExpectedVideo> result;
  for (const CameraId id : list_cameras(node)) {
    const Camera& camera = cameras_.at(id);
    const auto& [any_stream, main_stream] = camera.video;
    // Its boot can take minutes, and its video worked when it was switched off.
    const bool is_waking = camera.observation.stall_cause == GapCause::kReserveWaking;
    if (is_waking || any_stream.end_time >= time) result.push_back({id, is_waking || main_stream.end_time >= time});
  }
  return result;
}

std::vector<ExpectedVideo> VideoMonitor::list_baseline_video(NodeId node, MonotonicTime now) const {
  std::vector<ExpectedVideo> result = list_proven_video(node, now - kProofDuration);
  const std::ptrdiff_t proven_count = std::ssize(result);
  for (const ExpectedVideo& video : list_proven_video(node, now - kMaxInterruptedProofAge)) {
    const auto& [any_stream_time, main_stream_time] = find_camera(video.camera).picture_times;
    if (any_stream_time >= now - kProofDuration &&
        !std::ranges::binary_search(result.begin(), result.begin() + proven_count, video.camera, {},
                                    &ExpectedVideo::camera))
      result.push_back({video.camera, video.needs_main_stream && main_stream_time == any_stream_time});
  }
  if (!result.empty()) return result;
  for (const CameraId id : list_cameras(node)) {
    const Camera& camera = cameras_.at(id);
    const auto& [any_stream_time, main_stream_time] = camera.picture_times;
    const bool has_pictures = node.role == Role::kCamera ? any_stream_time >= now - kMaxBaselinePictureAge
                                                         : camera.gap_count >= kMinRecurringGapCount;
    if (has_pictures) result.push_back({id, main_stream_time == any_stream_time, /*is_intermittent=*/true});
  }
  return result;
}

bool VideoMonitor::is_carrying_video(NodeId relay) const {
  return std::ranges::any_of(list_proven_video(relay, sample_time_), [&](const ExpectedVideo& video) {
    const Camera& camera = cameras_.at(video.camera);
    // A camera in reserve mode has proofs, but sends no video.
    return !camera.observation.stall_cause && camera.get_hop_time(relay) <= sample_time_ - kProofDuration;
  });
}

MonotonicTime VideoMonitor::get_proof_time(NodeId node, const ExpectedVideo& video) const {
  const Camera& camera = find_camera(video.camera);
  const std::size_t index = video.needs_main_stream ? 1 : 0;
  if (video.is_intermittent) return camera.picture_times.at(index);
  return (node.role == Role::kCamera ? camera.video : camera.route).at(index).end_time;
}

bool VideoMonitor::is_proven_since(NodeId node, const ExpectedVideo& video, MonotonicTime time) const {
  if (get_proof_time(node, video) < time) return false;
  const Camera& camera = find_camera(video.camera);
  const std::size_t index = video.needs_main_stream ? 1 : 0;
  return node.role == Role::kCamera || video.is_intermittent || camera.video.at(index).end_time >= time ||
         camera.route.at(index).start_time <= sample_time_ - kMinLastingFailureDuration;
}

std::optional<GapCause> VideoMonitor::find_cause(const ExpectedVideo& video) const {
  const Camera& camera = find_camera(video.camera);
  if (camera.gap_count >= kMinRecurringGapCount) return GapCause::kRadioLoss;
  return camera.observation.find_cause(video.needs_main_stream);
}

const VideoMonitor::Camera& VideoMonitor::find_camera(CameraId camera) const {
  static const Camera kUnknownCamera{{.stall_cause = GapCause::kNoRoute}};
  const auto entry = cameras_.find(camera);
  return entry == cameras_.end() ? kUnknownCamera : entry->second;
}

}  // namespace ridgeline
