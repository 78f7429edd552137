#pragma once

#include <array>
#include <map>
#include <optional>
#include <span>
#include <unordered_map>

#include "core/block.h"
#include "management/trial_baseline.h"

namespace ridgeline {

// As in CameraSnapshot.
struct CameraObservation {
  CameraId camera = 0;
  std::optional<GapCause> stall_cause;
  std::optional<GapCause> reduced_quality_cause;
  std::vector<NodeId> route;
  std::optional<BlockId> run_start_block;
  bool has_substream = false;

  // Empty while that video arrives.
  [[nodiscard]] std::optional<GapCause> find_cause(bool needs_main_stream) const {
    return !stall_cause && needs_main_stream ? reduced_quality_cause : stall_cause;
  }
};

// Knows when each camera last had a *proof*: kProofDuration without a stall or a lost block. Stalls alone do not
// suffice, since a camera is live for a second after each picture, and a crippled relay can pass that many.
class VideoMonitor {
 public:
  static constexpr Duration kSampleInterval = 500ms;
  static constexpr Duration kProofDuration = 3s;

  // Call every kSampleInterval, with every camera.
  void add_samples(MonotonicTime now, std::vector<CameraObservation> observations);

  // The cameras that are `node` or whose last route crosses it, if they have a proof since `time` or are waking from
  // the reserve mode. Sorted by camera.
  [[nodiscard]] std::vector<ExpectedVideo> list_proven_video(NodeId node, MonotonicTime time) const;
  // The video that a change of `node` at `now` must preserve: what has a recent proof, or has recovered from a short
  // stall since one. Otherwise a camera node's own recent pictures, unless its source has failed since, and for a
  // relay the pictures of the cameras that are live but keep losing blocks.
  [[nodiscard]] std::vector<ExpectedVideo> list_baseline_video(NodeId node, MonotonicTime now) const;
  // When the last proof of `video` ended. A relay is not to blame for a camera's source, so for a `node` that is one,
  // the camera's reports that its source has failed count as video.
  [[nodiscard]] MonotonicTime get_proof_time(NodeId node, const ExpectedVideo& video) const;
  // Whether a proof of `video` since `time` suffices to confirm the trial of `node`. A short failure of the source says
  // nothing about a relay, so only a lasting one does.
  [[nodiscard]] bool is_proven_since(NodeId node, const ExpectedVideo& video, MonotonicTime time) const;
  // Empty while `video` arrives, so that its next proof may be under way.
  [[nodiscard]] std::optional<GapCause> find_cause(const ExpectedVideo& video) const;
  // When the camera last waited for its boot after the reserve mode, which neither proves nor fails its video.
  [[nodiscard]] MonotonicTime get_wake_time(CameraId camera) const { return find_camera(camera).wake_time; }
  // Whether some camera's present proof has crossed `relay` throughout.
  [[nodiscard]] bool is_carrying_video(NodeId relay) const;
  [[nodiscard]] const CameraObservation& get_observation(CameraId camera) const {
    return find_camera(camera).observation;
  }

 private:
  struct Proof {
    MonotonicTime start_time = kNever;
    MonotonicTime end_time = kDistantPast;

    // `has_gap`: blocks are missing since the previous sample.
    void add_sample(MonotonicTime now, bool has_video, bool has_gap);
  };
  struct Camera {
    CameraObservation observation;
    // Since when each relay of its route has been on it.
    std::vector<MonotonicTime> hop_times;
    // These three are indexed by ExpectedVideo::needs_main_stream.
    std::array<Proof, 2> video;
    std::array<Proof, 2> route;
    // The last samples with video. A failure of the source resets them.
    std::array<MonotonicTime, 2> picture_times{kDistantPast, kDistantPast};
    MonotonicTime wake_time = kDistantPast;
    MonotonicTime source_failure_time = kDistantPast;
    // The last one that was known.
    std::optional<BlockId> run_start_block;
    // The gaps in the main stream since its last stall or proof.
    int gap_count = 0;

    // kNever if `relay` is not on its route.
    [[nodiscard]] MonotonicTime get_hop_time(NodeId relay) const;
  };

  // The cameras that are `node` or whose last route crosses it, in order.
  [[nodiscard]] std::span<const CameraId> list_cameras(NodeId node) const;
  [[nodiscard]] const Camera& find_camera(CameraId camera) const;

  std::map<CameraId, Camera> cameras_;
  MonotonicTime sample_time_ = kDistantPast;
  // Built on demand, since only a rollout needs it.
  mutable std::optional<std::unordered_map<NodeId, std::vector<CameraId>>> cameras_by_node_;
};

}  // namespace ridgeline
