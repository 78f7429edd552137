#include "testbed/simulator/host_specs.h"

#include <algorithm>

#include "media/ffmpeg/open_source.h"
#include "media/rtsp/rtsp_text.h"
#include "media/synthetic_camera.h"
#include "mesh/relay.h"
#include "steering/steering_config.h"
#include "testbed/model/node_configs.h"
#include "testbed/model/run_outputs.h"
#include "testbed/simulator/simulated_power_switch.h"

namespace ridgeline {
namespace {

constexpr std::uint32_t kCamerasPerReadBackHost = 50;

std::unique_ptr<Node> make_viewer(const Scenario& scenario, const Topology& topology, SimulatedHost& host,
                                  const NodeContext& context) {
  const ViewerId viewer = context.id.index;
  if (viewer < scenario.viewers.count) {
    return make_workload_viewer(context, make_workload_config(scenario, topology), host.get_history(), host);
  }
  RecorderConfig config = make_recorder_config(topology);
  const std::vector<NodeId> readers = list_read_back_hosts(scenario, topology);
  if (context.id < readers.front()) {
    config.first_gateway = viewer == scenario.viewers.count ? 0 : config.gateway_count - 1;
    return make_recording_viewer(context, viewer, config, host.get_history(), host);
  }
  if (context.id > readers.back()) {
    config.first_gateway = viewer % config.gateway_count;
    return make_seeking_viewer(context, config, host.get_history(), host);
  }
  config.part_index = viewer - readers.front().index;
  config.part_count = static_cast<std::uint32_t>(readers.size());
  config.first_gateway = config.part_index % config.gateway_count;
  return make_archive_read_back(context, config, host.get_history(), host);
}

// Gives the configuration of a gateway or archive node the archive nodes as of its boot. They place cameras by hash.
template <typename Config>
Config apply_archive_changes(Config config, const Scenario& scenario, NodeId id, Duration boot_time) {
  const ArchiveSettings& archive = scenario.archive;
  if (!archive.changes_nodes()) return config;
  const auto has_passed = [&](std::optional<Duration> time) { return time && boot_time >= scenario.warmup + *time; };
  config.placement = {};
  if (archive.add_time && !has_passed(archive.add_time) && id != NodeId{Role::kArchive, config.archive_count - 1})
    --config.archive_count;
  if (has_passed(archive.remove_time) && id != NodeId{Role::kArchive, 0}) {
    config.placement.retired_nodes = {0};
    if constexpr (requires { config.retired_nodes; }) config.retired_nodes = {{Role::kArchive, 0}};
  } else if (has_passed(archive.retire_time)) {
    config.placement.retiring_nodes = {0};
  }
  return config;
}

std::unique_ptr<Node> make_node(const Scenario& scenario, const Topology& topology, SimulatedHost& host,
                                const NodeContext& context) {
  switch (context.id.role) {
    case Role::kRelay:
      return make_relay(context, make_mesh_config(scenario, topology, context.id));
    case Role::kCamera:
      return make_simulated_camera(scenario, topology, host, context, make_mesh_config(scenario, topology, context.id));
    case Role::kGateway:
      return std::make_unique<Gateway>(context, make_simulated_gateway_config(scenario, topology, host, context.id));
    case Role::kArchive:
      if (scenario.archive.disk_count > 0) host.get_file_system().set_capacity(scenario.archive.ssd_bytes);
      return make_archive_node(context, apply_archive_changes(make_archive_config(scenario, topology), scenario,
                                                              context.id, host.get_testbed_time()));
    case Role::kViewer:
      break;
  }
  return make_viewer(scenario, topology, host, context);
}

}  // namespace

std::unique_ptr<Node> make_simulated_camera(const Scenario& scenario, const Topology& topology, SimulatedHost& host,
                                            const NodeContext& context, const MeshConfig& mesh) {
  host.get_file_system().set_capacity(scenario.video.spool_disk_bytes);
  CameraConfig config = make_camera_config(scenario, topology, context.id.index);
  config.mesh = mesh;
  SimulatedPowerSwitch* const power_switch = host.get_power_switch();
  if (scenario.power) config.reserve = scenario.power->reserve;
  config.power = {power_switch, [get_node_info = context.get_node_info] { return get_node_info().battery; }};
  if (!scenario.video.is_synthetic()) {
    const std::string& substream = scenario.video.substream_source;
    return make_camera(context, config, open_video_source({.location = scenario.video.source}),
                       substream.empty() ? nullptr : open_video_source({.location = substream}));
  }
  const auto get_conditions = [&host, power_switch] {
    const bool is_running = power_switch == nullptr || power_switch->update_boot();
    return is_running ? host.get_faults().source : SourceConditions{.connection = {.speed = 0, .buffer_duration = 0s}};
  };
  SyntheticCamera camera = make_synthetic_camera(make_synthetic_source_config(scenario, topology, context.id.index),
                                                 scenario.video.substream_ratio, context.boot_id, get_conditions);
  return make_camera(context, config, std::move(camera.main_stream), std::move(camera.substream));
}

GatewayConfig make_simulated_gateway_config(const Scenario& scenario, const Topology& topology,
                                            const SimulatedHost& host, NodeId id) {
  return apply_archive_changes(make_gateway_config(scenario, topology, id.index), scenario, id,
                               host.get_testbed_time());
}

std::vector<Cluster::HostSpec> make_host_specs(const Scenario& scenario, const Topology& topology) {
  if (scenario.video.source == kPanoramaSourceName)
    scenario.throw_error("video.source", "can be a panorama only in `up`");
  if (is_rtsp_url(scenario.video.source) || is_rtsp_url(scenario.video.substream_source)) {
    scenario.throw_error("video.source", "is an RTSP URL, which needs real time; use `up`, or a media file");
  }
  if (scenario.archive.changes_nodes() && topology.archive_count < 3)
    scenario.throw_error("topology.archive_count", "must be at least 3 to add, retire or remove a node");
  std::vector<Cluster::HostSpec> specs;
  const auto add_host = [&](NodeId id) -> Cluster::HostSpec& {
    return specs.emplace_back(
        Cluster::HostSpec{id, std::bind_front(make_node, std::cref(scenario), std::cref(topology))});
  };
  const std::vector<Duration> camera_boot_times = draw_camera_boot_times(scenario, topology);
  for (const Site& site : topology.sites) {
    Cluster::HostSpec& spec = add_host(site.id);
    if (site.id.role == Role::kCamera) spec.first_boot_time = camera_boot_times[site.id.index];
  }
  for (NodeId id{Role::kGateway, topology.gateway_count}; id.index < topology.get_node_count(id.role); ++id.index)
    add_host(id);
  for (std::uint32_t archive = 0; archive < topology.archive_count; ++archive) add_host({Role::kArchive, archive});

  const RunDescription run = make_run_description(scenario, topology, true);
  for (ViewerId viewer = 0; viewer <= run.recording_viewers.back(); ++viewer) {
    Cluster::HostSpec& spec = add_host({Role::kViewer, viewer});
    if (std::ranges::count(run.slow_viewers, viewer) > 0)
      spec.wired_read_rate = compute_slow_viewer_rate(scenario, topology);
  }
  for (const NodeId id : list_read_back_hosts(scenario, topology))
    add_host(id).first_boot_time = scenario.get_drain_end();
  for (std::uint32_t reader = 0; reader < scenario.viewers.archive_reader_count; ++reader)
    add_host({Role::kViewer, specs.back().id.index + 1});
  return specs;
}

std::vector<NodeId> list_read_back_hosts(const Scenario& scenario, const Topology& topology) {
  std::vector<NodeId> hosts;
  ViewerId viewer = make_run_description(scenario, topology, true).recording_viewers.back();
  for (CameraId camera = 0; camera < topology.camera_count; camera += kCamerasPerReadBackHost) {
    hosts.push_back({Role::kViewer, ++viewer});
  }
  return hosts;
}

}  // namespace ridgeline
