#include "media/synthetic_camera.h"

#include <cmath>

namespace ridgeline {
namespace {

class ControlledSource final : public VideoSource {
 public:
  ControlledSource(const SyntheticSourceConfig& config, std::function<double()> get_bitrate_factor)
      : source_(config), get_bitrate_factor_(std::move(get_bitrate_factor)) {}

  std::optional<CapturedFrame> read_frame(MonotonicTime now) override {
    source_.set_bitrate_factor(get_bitrate_factor_());
    return source_.read_frame(now);
  }
  [[nodiscard]] MonotonicTime get_next_read_time(MonotonicTime now) const override {
    return source_.get_next_read_time(now);
  }

 private:
  SyntheticSource source_;
  std::function<double()> get_bitrate_factor_;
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
                                      const std::function<double()>& get_bitrate_factor) {
  const auto make_source = [&](SyntheticSourceConfig stream_config) {
    stream_config.seed = mix_seed(stream_config.seed, static_cast<std::uint64_t>(boot_id));
    return std::make_unique<ControlledSource>(stream_config, get_bitrate_factor);
  };
  return {make_source(config),
          substream_ratio > 0 ? make_source(make_substream_config(config, substream_ratio)) : nullptr};
}

}  // namespace ridgeline
