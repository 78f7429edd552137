#include "testbed/up/node_config_builder.h"

#include <algorithm>

#include "gateway/http/credentials.h"
#include "management/channel_packets.h"
#include "testbed/model/node_configs.h"

namespace ridgeline {
namespace {

constexpr std::uint64_t kMinSpoolQuotaBytes = std::uint64_t{64} << 20;

Key derive_camera_key(const RunPlan& plan, CameraId camera) {
  return plan.secret.derive_key(to_string(NodeId{Role::kCamera, camera}));
}

void add_radio(const RunPlan& plan, const SocketAddress& listen_address, NodeConfig& config) {
  config.mesh = make_mesh_config(plan.scenario, plan.topology, config.id);
  config.mesh.mesh_key = plan.secret.derive_key("mesh");
  config.radio = {listen_address};
  for (const std::uint32_t site_index : plan.topology.get_site(config.id).neighbors) {
    const NodeId neighbor = plan.topology.sites[site_index].id;
    config.radio.neighbors[neighbor] = plan.placement.get_process(neighbor).address;
  }
}

void add_wired(const RunPlan& plan, const SocketAddress& listen_address, NodeConfig& config) {
  config.wired = {
      .listen_address = listen_address, .key = plan.secret.derive_key("wired"), .placement = plan.topology.placement};
  for (const PlacedProcess& peer : plan.placement.get_processes()) {
    if (is_wired(peer.id.role) && peer.id != config.id) config.wired.peers[peer.id] = peer.address;
  }
}

void add_gateway(const RunPlan& plan, NodeConfig& config) {
  for (CameraId camera = 0; camera < plan.topology.camera_count; ++camera) {
    config.camera_keys[camera] = derive_camera_key(plan, camera);
  }
  const Endpoints endpoints = plan.make_endpoints();
  const SocketAddress address = plan.placement.get_listen_address(plan.placement.get_process(config.id).http_address);
  HttpConfig& http = config.http;
  http.bind_address = address.format_host();
  http.port = address.get_port();
  // The viewers share an address.
  http.limits.max_connection_count += plan.scenario.viewers.count;
  http.limits.max_connections_per_address += plan.scenario.viewers.count;
  http.io_thread_count = plan.scenario.gateway_thread_count.value_or(http.io_thread_count);
  if (plan.placement.is_distributed()) {
    http.tls_certificate_file = endpoints.certificate_authority_file;
    http.tls_private_key_file = plan.get_nodes_directory() / kPrivateKeyFileName;
  }
  const std::filesystem::path console_directory = plan.options.get_console_directory();
  if (std::filesystem::is_directory(console_directory)) http.console_directory = console_directory;
  http.directory.gateway_urls = endpoints.gateway_urls;
  http.directory.tokens = {{"testbed", AccessRole::kOperator, hash_api_token(endpoints.token)}};
  for (const Site& site : plan.topology.sites) {
    http.directory.sites.push_back({site.id, site.name.empty() ? to_string(site.id) : site.name,
                                    site.geographic_position.latitude, site.geographic_position.longitude,
                                    site.bearing_degrees, site.field_of_view_degrees});
    http.directory.sites.back().is_steerable =
        site.id.role == Role::kCamera && plan.scenario.video.source == kPanoramaSourceName;
    if (!site.label.empty()) http.directory.site_ids[site.id] = site.label;
  }
}

}  // namespace

NodeConfig build_node_config(const RunPlan& plan, NodeId id) {
  NodeConfig config{.id = id, .data_directory = kDataDirectoryName};
  const SocketAddress listen_address = plan.placement.get_listen_address(plan.placement.get_process(id).address);
  config.is_viewer_gateway = id.role == Role::kGateway && !plan.topology.has_site(id);
  if (config.has_radio()) add_radio(plan, listen_address, config);
  if (is_wired(id.role)) add_wired(plan, listen_address, config);
  const Key management_secret = plan.secret.derive_key("management");
  if (id.role == Role::kGateway) config.management_secret = management_secret;
  if (config.has_radio() && !is_wired(id.role)) config.management_key = derive_management_key(management_secret, id);
  if (id.role == Role::kGateway) add_gateway(plan, config);
  if (id.role == Role::kArchive) config.archive = make_archive_config(plan.scenario, plan.topology);
  if (id.role == Role::kCamera) {
    config.camera_key = derive_camera_key(plan, id.index);
    config.video.source = plan.scenario.video.source;
    config.video.substream_source = plan.scenario.video.substream_source;
    config.video.synthetic = make_synthetic_source_config(plan.scenario, plan.topology, id.index);
    config.video.synthetic_substream_ratio = plan.scenario.video.substream_ratio;
    // The cameras share the host's disk, so a quota stands in for each one's own.
    config.spool_quota_bytes = plan.scenario.video.spool_disk_bytes;
    // A scenario that bounds the archive must bound the cameras' disks as well.
    if (const auto quota_bytes = plan.scenario.archive.quota_bytes) {
      config.spool_quota_bytes =
          std::min(config.spool_quota_bytes,
                   std::max<std::uint64_t>(*quota_bytes / plan.topology.camera_count, kMinSpoolQuotaBytes));
    }
  }
  if (plan.options.adjust_node_config) plan.options.adjust_node_config(config);
  return config;
}

}  // namespace ridgeline
