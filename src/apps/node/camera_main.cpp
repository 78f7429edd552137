#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

#include "apps/node/node_process.h"
#include "management/ip_camera/ip_camera.h"
#include "media/ffmpeg/open_source.h"
#include "media/synthetic_camera.h"
#include "power/hook_power_switch.h"
#include "runtime/text_file.h"
#include "steering/onvif/onvif_device.h"
#include "steering/panorama/panorama_camera.h"

namespace ridgeline {
namespace {

std::unique_ptr<VideoSource> open_configured_source(const VideoConfig& video, const std::string& location,
                                                    WarningHandler on_warning = {},
                                                    std::function<void()> on_readable = {}) {
  return open_video_source({.location = location,
                            .user = video.user,
                            .password = video.password,
                            .certificate_sha256 = video.certificate_sha256,
                            .on_warning = std::move(on_warning),
                            .on_readable = std::move(on_readable)});
}

PtzCamera make_configured_ptz(const NodeConfig& config) {
  if (!config.steering) return {};
  const VideoConfig& video = config.video;
  return {make_onvif_device(config.steering->onvif_url, video.user, video.password, video.certificate_sha256,
                            {video.source, config.steering->onvif_profile}),
          config.steering->calibration};
}

// An RTSP source opens no connection until it is read.
void check_camera(const NodeConfig& config) {
  make_configured_ptz(config);
  make_ip_camera(config);
  if (config.video.source == kSyntheticSourceName || config.video.source == kPanoramaSourceName) return;
  open_configured_source(config.video, config.video.source);
  if (!config.video.substream_source.empty()) open_configured_source(config.video, config.video.substream_source);
}

std::string read_host_boot_id(NodeProcess& process) try {
  return read_text_file("/proc/sys/kernel/random/boot_id");
} catch (const ConfigError& error) {
  process.log_message(std::string(error.what()) + "; a restart of the host can go unnoticed and misdate footage");
  return {};
}

// Null without a hook. A dangling link or a file that is not executable is a hook that fails.
std::unique_ptr<PowerSwitch> make_power_switch(const NodeProcess& process) {
  const std::filesystem::path path = process.get_config_path().parent_path() / "camera-power";
  if (std::error_code absent_file; !std::filesystem::exists(std::filesystem::symlink_status(path, absent_file)))
    return nullptr;
  return std::make_unique<HookPowerSwitch>(path, process.get_config().data_directory / "camera-off");
}

void run_camera(NodeProcess& process) {
  const NodeConfig& config = process.get_config();
  NodeContext context = process.make_context();
  boost::asio::thread_pool disk_thread(1);
  context.run_in_background = [&](std::function<void()> task) { boost::asio::post(disk_thread, std::move(task)); };
  PollRequest poll_request;
  std::unique_ptr<VideoSource> source;
  std::unique_ptr<VideoSource> substream_source;
  PtzCamera ptz = make_configured_ptz(config);
  if (config.video.source == kPanoramaSourceName) {
    PanoramaCamera camera = make_panorama_camera(config.id.index, config.mesh.position);
    source = std::move(camera.main_stream);
    substream_source = std::move(camera.substream);
    if (!ptz.device) ptz = camera.ptz;
  } else if (config.video.source == kSyntheticSourceName) {
    SyntheticCamera camera =
        make_synthetic_camera(config.video.synthetic, config.video.synthetic_substream_ratio, context.boot_id,
                              [&process] { return process.get_platform().get_source_conditions(); });
    source = std::move(camera.main_stream);
    substream_source = std::move(camera.substream);
  } else {
    const auto request_poll = [&poll_request] { poll_request.submit(); };
    source = open_configured_source(
        config.video, config.video.source,
        [&process](const std::string& message) { process.log_source_error(message); }, request_poll);
    if (!config.video.substream_source.empty()) {
      substream_source = open_configured_source(
          config.video, config.video.substream_source,
          [&process](const std::string& message) { process.log_source_error("substream: " + message); }, request_poll);
    }
  }
  const std::unique_ptr<PowerSwitch> power_switch = make_power_switch(process);
  const CameraConfig camera_config{config.mesh,
                                   config.camera_key,
                                   config.spool_quota_bytes,
                                   [&process](const std::string& message) { process.log_message(message); },
                                   read_host_boot_id(process),
                                   config.reserve,
                                   {power_switch.get(), [&process] { return process.find_recent_battery(); }}};
  process.set_ip_camera(make_ip_camera(config));
  process.run_radio_node(*make_camera(context, camera_config, std::move(source), std::move(substream_source), ptz),
                         &poll_request);
}

}  // namespace
}  // namespace ridgeline

int main(int argument_count, char** arguments) {
  using namespace ridgeline;
  return run_node_program(Role::kCamera, argument_count, arguments, run_camera, check_camera);
}
