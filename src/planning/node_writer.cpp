#include "planning/node_writer.h"

#include <future>

#include "config/config_fields.h"
#include "config/placement_config.h"
#include "management/channel_packets.h"
#include "planning/disk_retirement.h"
#include "planning/gateway_certificates.h"
#include "planning/gateway_files.h"
#include "planning/generated_file.h"
#include "planning/parallel.h"
#include "sites/projection.h"

namespace ridgeline {
namespace {

namespace fs = std::filesystem;

constexpr double kSyntheticSubstreamRatio = 0.1;
constexpr const char* kGeneratedNotice = "# Written by `ridgeline provision`, which overwrites changes.\n";
constexpr const char* kSitesFileName = "sites.toml";

DataRate convert_megabits(double rate_mbit_s) { return {std::llround(rate_mbit_s * 1e6)}; }

}  // namespace

NodeWriter::NodeWriter(const Plan& plan, const Registry& registry, const NetworkMap& network, HttpDirectory accounts,
                       fs::path output_directory)
    : plan_(plan),
      registry_(registry),
      network_(network),
      output_directory_(std::move(output_directory)),
      http_directory_(std::move(accounts)),
      radio_texts_(plan.sites.size()) {
  if (registry.signing_key) signer_.emplace(*registry.signing_key);
  HttpDirectory sites;
  std::map<CameraId, Key> camera_keys;
  for (const auto& [id, entry] : registry.entries) {
    if (entry.camera_key) camera_keys[id.index] = *entry.camera_key;
    // The API serves a removed camera's footage for as long as it has a site.
    const bool has_site = id.role == Role::kCamera || (has_radio(id.role) && !entry.is_removed);
    if (has_site) sites.sites.push_back(entry.site);
    if (has_site || !entry.is_removed) sites.site_ids[id] = entry.label;
    if (entry.is_removed && is_wired(id.role)) retired_nodes_.insert(id);
    if (!entry.is_removed && entry.key_generation > 0) key_generations_[id] = entry.key_generation;
  }
  for (const auto& [id, gateway] : network.gateways) http_directory_.gateway_urls.push_back(gateway.url);
  auto sites_future = std::async(std::launch::async, format_sites, std::cref(sites));
  radio_addresses_.reserve(plan.sites.size());
  for (const PlannedSite& site : plan.sites)
    radio_addresses_.push_back(site.has_radio() ? network.radio.at(site.id) : SocketAddress{});
  camera_keys_text_ = format_camera_keys(camera_keys);
  toml::table placement;
  add_placement(registry.placement, placement);
  if (!placement.empty()) placement_text_ = format_table(placement);
  run_checked_in_parallel(plan.sites.size(), [&](std::size_t index) {
    if (!is_wired(plan.sites[index].id.role)) radio_texts_[index] = format_files(plan.sites[index]);
  });
  sites_text_ = kGeneratedNotice + sites_future.get();
}

NodeConfig NodeWriter::make_config(const PlannedSite& site) const {
  const PlanSettings& settings = plan_.settings;
  NodeConfig config{.id = site.id, .data_directory = settings.data_directory / make_directory_name(site.id)};
  config.is_viewer_gateway = site.is_viewer_gateway;
  if (site.has_radio()) add_radio(site, config);
  if (!is_wired(site.id.role)) {
    const std::uint32_t generation = registry_.entries.at(site.id).key_generation;
    config.management_key = derive_management_key(*registry_.management_secret, site.id, generation);
    if (signer_) config.provisioning_key = signer_->derive_provisioning_key(site.id, generation);
    config.key_epoch = registry_.key_epoch;
    config.signing_public_key = registry_.signing_public_key;
  }
  if (site.is_viewer_gateway) config.mesh.position = compute_position(site);
  if (network_.wired.contains(site.id)) {
    config.wired = {network_.wired.at(site.id), network_.wired, registry_.wired_key};
    config.wired.peers.erase(site.id);
    config.wired.retired = retired_nodes_;
  }
  if (site.id.role == Role::kGateway) add_gateway(config);
  if (site.id.role == Role::kArchive) {
    config.archive = settings.archive;
    config.archive.disks = list_site_disks(settings, site);
  }
  if (site.id.role == Role::kCamera) {
    config.video = site.video;
    config.steering = site.steering;
    config.video.synthetic.bitrate = convert_megabits(site.bitrate_mbit_s);
    if (site.video.substream_source == kSyntheticSourceName) {
      config.video.substream_source.clear();
      config.video.synthetic_substream_ratio = kSyntheticSubstreamRatio;
    }
    config.camera_key = *registry_.entries.at(site.id).camera_key;
    config.spool_quota_bytes = settings.spool_quota_bytes;
    config.reserve = settings.reserve;
  }
  return config;
}

Position NodeWriter::compute_position(const PlannedSite& site) const {
  // Whole metres, so that another machine's rounding changes no file.
  const auto [x_m, y_m] = project_position(registry_.origin, site.geographic_position);
  return {std::floor(x_m + 0.5), std::floor(y_m + 0.5)};
}

void NodeWriter::add_radio(const PlannedSite& site, NodeConfig& config) const {
  config.mesh = {compute_position(site), registry_.mesh_key, plan_.settings.protocol};
  config.mesh.accepted_mesh_key = registry_.find_accepted_mesh_key();
  config.radio = {network_.radio.at(site.id)};
  if (site.rate_mbit_s) config.mesh.max_rate = convert_megabits(*site.rate_mbit_s);
  for (const std::uint32_t index : site.neighbors)
    config.radio.neighbors[plan_.sites[index].id] = radio_addresses_[index];
}

void NodeWriter::add_gateway(NodeConfig& config) const {
  const SocketAddress& address = network_.gateways.at(config.id).listen_address;
  HttpConfig& http = config.http = plan_.settings.http;
  http.bind_address = address.format_host();
  http.port = address.get_port();
  if (http.tls_certificate_file.empty()) {
    http.tls_certificate_file = kGatewayCertificateFile;
    http.tls_private_key_file = kGatewayPrivateKeyFile;
  }
  http.directory = http_directory_;
  config.key_generations = key_generations_;
  config.sites_file = kSitesFileName;
  config.management_secret = registry_.management_secret;
}

NodeConfigText NodeWriter::format_files(const PlannedSite& site) const {
  NodeConfigText text = format_node_config(make_config(site));
  text.node.insert(0, kGeneratedNotice);
  if (is_wired(site.id.role)) text.node += placement_text_;
  if (site.id.role == Role::kGateway) text.keys += camera_keys_text_;
  return text;
}

fs::path NodeWriter::get_directory(NodeId id) const { return output_directory_ / "nodes" / make_directory_name(id); }

NodeWriter::KeysChange NodeWriter::compare_keys(NodeId id, const std::string& before, const std::string& after) const {
  const auto parse_change = [&] {
    return KeysChange{!list_restart_keys({"", before}, {"", after}).empty(), has_revocation({"", before}, {"", after})};
  };
  if (id.role != Role::kGateway) return parse_change();
  const std::scoped_lock lock(gateway_keys_mutex_);
  const auto [entry, is_new] = gateway_keys_changes_.try_emplace({before, after});
  if (is_new) entry->second = parse_change();
  return entry->second;
}

PendingAction NodeWriter::compare_files(NodeId id, const NodeConfigText& text, bool was_registered) const {
  const fs::path directory = get_directory(id);
  const NodeConfigText before{read_generated_file(directory / "node.toml"),
                              read_generated_file(directory / "keys.toml")};
  if (before == text) return {};
  const bool is_lost = before.node.empty() || before.keys.empty();
  if (is_lost && !was_registered) return {NodeAction::kInstall};
  // A registered node whose files are lost may run with any keys.
  if (is_lost) return {NodeAction::kRestart, NodeAction::kRestart, read_node_host(id, directory)};
  const KeysChange keys_change = compare_keys(id, before.keys, text.keys);
  const bool needs_restart =
      keys_change.needs_restart || (before.node != text.node && !list_restart_keys({before.node}, {text.node}).empty());
  const NodeAction action = needs_restart ? NodeAction::kRestart : NodeAction::kReload;
  return {action, keys_change.has_revocation ? action : NodeAction::kNone,
          needs_restart ? read_node_host(id, directory) : "", false,
          !is_wired(id.role) && before.node != text.node && has_dropped_neighbor(before, text)};
}

void NodeWriter::write_files(NodeId id, const NodeConfigText& text) const {
  write_generated_file(get_directory(id) / "keys.toml", text.keys, FileAccess::kOwner);
  write_generated_file(get_directory(id) / "node.toml", text.node, FileAccess::kAll);
}

void NodeWriter::write_nodes(const std::function<bool(NodeId)>& was_registered, const ChangeRecorder& record_change) {
  std::vector<PendingAction> changes(plan_.sites.size());
  // A wired node's files take megabytes, so they are formatted twice rather than kept.
  const auto make_text = [&](std::size_t index) {
    return is_wired(plan_.sites[index].id.role) ? format_files(plan_.sites[index]) : radio_texts_[index];
  };
  run_checked_in_parallel(changes.size(), [&](std::size_t index) {
    const NodeId id = plan_.sites[index].id;
    changes[index] = compare_files(id, make_text(index), was_registered(id));
  });
  for (std::size_t index = 0; index < changes.size(); ++index) {
    record_change(plan_.sites[index].id, changes[index]);
    if (changes[index].drops_neighbor) relinked_nodes_.insert(plan_.sites[index].id);
  }
  run_checked_in_parallel(changes.size(), [&](std::size_t index) {
    if (changes[index].action != NodeAction::kNone) write_files(plan_.sites[index].id, make_text(index));
  });
  write_gateway_files(output_directory_, network_.list_gateways(), {kSitesFileName, sites_text_},
                      [&](NodeId id) { record_change(id, {NodeAction::kReload}); });
}

}  // namespace ridgeline
