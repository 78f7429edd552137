#include "apps/node/node_process.h"
#include "media/ffmpeg/open_source.h"

namespace ridgeline {
namespace {

std::unique_ptr<VideoSource> open_configured_source(const VideoConfig& video, WarningHandler on_warning = {}) {
  return open_video_source({video.source, video.user, video.password, video.certificate_sha256, std::move(on_warning)});
}

// An RTSP source opens no connection until it is read.
void check_camera(const NodeConfig& config) {
  if (config.video.source != kSyntheticSourceName) open_configured_source(config.video);
}

void run_camera(NodeProcess& process) {
  const NodeConfig& config = process.get_config();
  const NodeContext context = process.make_context();
  std::unique_ptr<VideoSource> source;
  std::function<void()> on_wakeup;
  if (config.video.source == kSyntheticSourceName) {
    SyntheticSourceConfig source_config = config.video.synthetic;
    // A restarted camera must not repeat its frames.
    source_config.seed = mix_seed(source_config.seed, static_cast<std::uint64_t>(context.boot_id));
    auto synthetic_source = std::make_unique<SyntheticSource>(source_config);
    on_wakeup = [&process, &target = *synthetic_source] {
      target.set_bitrate_factor(process.get_platform().get_bitrate_factor());
    };
    source = std::move(synthetic_source);
  } else {
    source =
        open_configured_source(config.video, [&process](const std::string& message) { process.log_message(message); });
  }
  const CameraConfig camera_config{config.mesh, config.camera_key, config.spool_quota_bytes};
  process.run_radio_node(*make_camera(context, camera_config, std::move(source)), on_wakeup);
}

}  // namespace
}  // namespace ridgeline

int main(int argument_count, char** arguments) {
  using namespace ridgeline;
  return run_node_program(Role::kCamera, argument_count, arguments, run_camera, check_camera);
}
