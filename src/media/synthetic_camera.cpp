#include "media/synthetic_camera.h"

#include <cmath>

namespace ridgeline {
namespace {

class ControlledSource final : public VideoSource {
 public:
  ControlledSource(const SyntheticSourceConfig& config, std::function<SourceConditions()> get_conditions)
      : source_(config), get_conditions_(std::move(get_conditions)) {}

  std::optional<CapturedFrame> read_frame(MonotonicTime now) override {
    const SourceConditions conditions = get_conditions_();
    source_.set_bitrate_factor(conditions.bitrate_factor);
    source_.set_connection(conditions.connection);
    return source_.read_frame(now);
  }
  [[nodiscard]] MonotonicTime get_next_read_time(MonotonicTime now) const override {
    return source_.get_next_read_time(now);
  }
  [[nodiscard]] GapCause get_pause_cause() const override { return source_.get_pause_cause(); }

 private:
  SyntheticSource source_;
  std::function<SourceConditions()> get_conditions_;
};

SyntheticSourceConfig make_substream_config(const SyntheticSourceConfig& config, double ratio) {
  Random random(mix_seed(config.seed, 0x5B));
  return {.seed = random(),
          .bitrate = {std::llround(std::ceil(ratio * static_cast<double>(config.bitrate.bits_per_second)))},
          .frame_rate = config.frame_rate / 2,
          .gop_duration = 1s,
          .keyframe_phase = random.draw_unit()};
}

}  // namespace

SyntheticCamera make_synthetic_camera(const SyntheticSourceConfig& config, double substream_ratio, BootId boot_id,
                                      const std::function<SourceConditions()>& get_conditions) {
  const auto make_source = [&](SyntheticSourceConfig stream_config) {
    stream_config.seed = mix_seed(stream_config.seed, static_cast<std::uint64_t>(boot_id));
    return std::make_unique<ControlledSource>(stream_config, get_conditions);
  };
  return {make_source(config),
          substream_ratio > 0 ? make_source(make_substream_config(config, substream_ratio)) : nullptr};
}

}  // namespace ridgeline
