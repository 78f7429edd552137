#include <algorithm>
#include <cmath>
#include <numeric>

#include "core/random.h"
#include "testbed/viewers/recorded_client.h"

namespace ridgeline {
namespace {

std::vector<CameraId> rank_cameras(const WorkloadConfig& config) {
  std::vector<CameraId> cameras(config.camera_count);
  std::iota(cameras.begin(), cameras.end(), 0);
  std::shuffle(cameras.begin(), cameras.end(), Random(config.seed));
  return cameras;
}

class ZipfViewer final : public RecordedClient<WorkloadViewer> {
 public:
  ZipfViewer(const NodeContext& context, const WorkloadConfig& config, HistoryWriter& writer, const HistoryClock& clock)
      : RecordedClient(context, context.id.index, context.id.index, config.gateway_count, config.gateway_offset, writer,
                       clock),
        config_(config),
        random_(mix_seed(config.seed, context.id.index)),
        cameras_by_popularity_(rank_cameras(config)),
        reference_counts_(config.camera_count) {
    // A random phase, so that the viewers do not switch together.
    if (config.switch_interval > 0s) {
      next_switch_time_ = context.boot_time + from_seconds(to_seconds(config.switch_interval) * random_.draw_unit());
    }
  }

  void set_focus(MonotonicTime now, std::span<const CameraId> cameras, bool is_focused) override {
    for (const CameraId camera : cameras) is_focused ? add_reference(now, camera) : remove_reference(now, camera);
  }

  MonotonicTime poll(MonotonicTime now) override {
    while (chosen_cameras_.size() < std::min(config_.cameras_per_viewer, config_.camera_count)) {
      chosen_cameras_.push_back(draw_camera());
      add_reference(now, chosen_cameras_.back());
    }
    for (; next_switch_time_ <= now; next_switch_time_ += config_.switch_interval) switch_camera(now);
    return std::min(RecordedClient::poll(now), next_switch_time_);
  }

 private:
  void switch_camera(MonotonicTime now) {
    if (chosen_cameras_.empty() || chosen_cameras_.size() == config_.camera_count) return;
    const CameraId replacement = draw_camera();
    remove_reference(now, std::exchange(chosen_cameras_[random_.draw_index(chosen_cameras_.size())], replacement));
    add_reference(now, replacement);
  }

  // Draws one of the cameras not yet chosen, with a weight of rank^-zipf_exponent. The least exponential variate over
  // the weight wins; logarithms keep a large exponent from underflowing.
  CameraId draw_camera() {
    std::pair<double, CameraId> best{HUGE_VAL, 0};
    double rank = 0;
    for (const CameraId camera : cameras_by_popularity_) {
      ++rank;
      if (std::ranges::find(chosen_cameras_, camera) != chosen_cameras_.end()) continue;
      const double variate = -std::log1p(-random_.draw_unit());
      best = std::min(best, {std::log(variate) + config_.zipf_exponent * std::log(rank), camera});
    }
    return best.second;
  }

  void add_reference(MonotonicTime now, CameraId camera) {
    if (reference_counts_.at(camera)++ == 0) subscribe(now, camera, {.has_early_frames = true});
  }
  void remove_reference(MonotonicTime now, CameraId camera) {
    RIDGELINE_CHECK(reference_counts_.at(camera) > 0);
    if (--reference_counts_[camera] == 0) unsubscribe(now, camera);
  }

  WorkloadConfig config_;
  Random random_;
  std::vector<CameraId> cameras_by_popularity_;
  std::vector<CameraId> chosen_cameras_;
  // By camera: one for being chosen, and one for each active `focus` event.
  std::vector<int> reference_counts_;
  MonotonicTime next_switch_time_ = kNever;
};

}  // namespace

std::unique_ptr<WorkloadViewer> make_workload_viewer(const NodeContext& context, const WorkloadConfig& config,
                                                     HistoryWriter& writer, const HistoryClock& clock) {
  return std::make_unique<ZipfViewer>(context, config, writer, clock);
}

}  // namespace ridgeline
