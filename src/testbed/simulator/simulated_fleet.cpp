#include "testbed/simulator/simulated_fleet.h"

#include "config/node_config.h"
#include "management/fleet_controller.h"
#include "mesh/relay.h"
#include "testbed/model/node_configs.h"
#include "testbed/model/seeds.h"
#include "testbed/simulator/host_specs.h"
#include "testbed/simulator/managed_host.h"

namespace ridgeline {
namespace {

constexpr int kRotationStepCount = 3;
// Far above any radio's rate.
constexpr DataRate kHarmlessRateLimit{100'000'000'000};

template <typename Container>
Container draw_bytes(Random& random, Container bytes = {}) {
  for (std::uint8_t& byte : bytes) byte = static_cast<std::uint8_t>(random());
  return bytes;
}

// Only the size of an address matters, in the files that cross the mesh.
SocketAddress make_address(std::uint32_t site_index) {
  return *SocketAddress::parse("10.64." + std::to_string(site_index >> 8 & 255) + "." +
                               std::to_string(site_index & 255) + ":7400");
}

const ManagedHost* find_managed_host(Cluster& cluster, NodeId id) {
  return static_cast<const ManagedHost*>(cluster.get_host(id).get_node());
}

double count_received_bytes(Cluster& cluster, NodeId id) {
  MetricMap metrics;
  cluster.get_host(id).add_metrics(metrics);
  return metrics["release_bytes_received_total"];
}

bool has_serial(const SlotStatus& slot, std::uint64_t serial) {
  return serial != 0 && (slot.running_serial > serial || (slot.running_serial == serial && !slot.is_on_trial));
}

}  // namespace

bool SimulatedFleet::is_needed(const Scenario& scenario) {
  return std::ranges::any_of(scenario.events, is_management_action, &Event::action);
}

SimulatedFleet::SimulatedFleet(const Scenario& scenario, const Topology& topology)
    : scenario_(scenario),
      topology_(topology),
      random_(derive_seed(scenario.seed, SeedStream::kKeys)),
      keys_{Signer(draw_bytes<Key>(random_)), draw_bytes<Key>(random_), {derive_mesh_key(scenario)}},
      return_times_(topology.relay_count + topology.camera_count) {
  for (std::size_t index = 0; index < return_times_.size(); ++index)
    installed_files_.push_back(make_files(topology.sites[index].id));
}

NodeConfigText SimulatedFleet::make_files(NodeId id) const {
  if (id.role == Role::kGateway) return {};
  NodeConfig config{.id = id, .mesh = make_mesh_config(scenario_, topology_, id)};
  config.mesh.mesh_key = keys_.mesh_keys.key;
  config.mesh.accepted_mesh_key = keys_.mesh_keys.accepted_key;
  if (relay_rate_ && id.role == Role::kRelay) config.mesh.max_rate = relay_rate_;
  // The setting of apply_settings is one that needs a restart.
  if (settings_version_ > 0)
    config.mesh.max_rate = {config.mesh.max_rate.value_or(kHarmlessRateLimit).bits_per_second + settings_version_};
  config.radio.listen_address = make_address(topology_.get_site_index(id));
  for (const std::uint32_t neighbor : topology_.get_site(id).neighbors)
    config.radio.neighbors[topology_.sites[neighbor].id] = make_address(neighbor);
  config.management_key = derive_management_key(keys_.management_secret, id);
  config.signing_public_key = keys_.signer.get_public_key();
  config.provisioning_key = keys_.signer.derive_provisioning_key(id);
  config.data_directory = "/var/lib/ridgeline/" + to_string(id);
  config.video.source = kSyntheticSourceName;
  return format_node_config(config);
}

void SimulatedFleet::manage_hosts(std::vector<Cluster::HostSpec>& hosts) {
  const auto make_gateway = [this](SimulatedHost& host, const NodeContext& context) -> std::unique_ptr<Node> {
    GatewayConfig config = make_simulated_gateway_config(scenario_, topology_, host, context.id);
    config.mesh.mesh_key = keys_.mesh_keys.key;
    config.mesh.accepted_mesh_key = keys_.mesh_keys.accepted_key;
    config.management_secret = keys_.management_secret;
    auto gateway = std::make_unique<Gateway>(context, config);
    gateway->set_desired_state(context.boot_time, state_);
    return gateway;
  };
  const auto make_managed_host = [this](SimulatedHost& host, const NodeContext& boot_context) {
    return std::make_unique<ManagedHost>(
        boot_context, installed_files_[topology_.get_site_index(boot_context.id)], broken_serials_,
        [&](const NodeContext& context, const MeshConfig& mesh) {
          return context.id.role == Role::kRelay ? make_relay(context, mesh)
                                                 : make_simulated_camera(scenario_, topology_, host, context, mesh);
        });
  };
  for (Cluster::HostSpec& host : hosts) {
    if (!topology_.has_site(host.id)) continue;
    host.make_node = host.id.role == Role::kGateway ? SimulatedHost::NodeFactory(make_gateway) : make_managed_host;
  }
}

void SimulatedFleet::publish_state(Cluster& cluster) const {
  for (NodeId id{Role::kGateway, 0}; id.index < topology_.gateway_count; ++id.index) {
    cluster.get_host(id).call_node(cluster.get_time(), [&](Node& node, MonotonicTime now) {
      node.set_mesh_keys(keys_.mesh_keys);
      dynamic_cast<Gateway&>(node).set_desired_state(now, state_);
    });
  }
}

void SimulatedFleet::publish_bundle(Cluster& cluster) {
  FleetBundle bundle{state_.bundle ? state_.bundle->serial + 1 : 1};
  bundle.settings.soak = scenario_.management.soak.value_or(bundle.settings.soak);
  bundle.settings.revert_timeout = scenario_.management.revert_timeout.value_or(bundle.settings.revert_timeout);
  for (const Site& site : topology_.sites) {
    bundle.nodes.push_back(make_bundle_node(keys_, {site.id, bundle.serial, make_files(site.id)}));
    bundle.nodes.back().neighbors = site.neighbors;
    bundle.nodes.back().address = to_string(make_address(topology_.get_site_index(site.id)));
  }
  bundle.gateway_ticket = seal_gateway_ticket(keys_.management_secret, {bundle.serial, keys_.mesh_keys});
  state_.bundle = std::make_shared<const FleetBundle>(std::move(bundle));
  publish_state(cluster);
}

void SimulatedFleet::publish_release(Cluster& cluster, Operation& operation) {
  const auto size_bytes = static_cast<std::uint32_t>(operation.event->image_bytes);
  operation.serial = state_.release ? state_.release->manifest.serial + 1 : 1;
  if (operation.event->is_broken) broken_serials_.insert(operation.serial);
  state_.release = std::make_shared<const Release>(
      make_release(keys_.signer, operation.serial, {{{Role::kRelay}, 0, size_bytes}, {{Role::kCamera}, 0, size_bytes}},
                   draw_bytes(random_, Bytes(size_bytes))));
  for (std::size_t index = 0; index < return_times_.size(); ++index) {
    const NodeId id = topology_.sites[index].id;
    cluster.get_host(id).get_file_system().set_shared_content(state_.release->image);
    operation.start_bytes.push_back(count_received_bytes(cluster, id));
  }
  if (!state_.bundle) return publish_bundle(cluster);
  publish_state(cluster);
}

void SimulatedFleet::measure_received_bytes(Cluster& cluster, Operation& operation) const {
  for (std::size_t index = 0; index < operation.start_bytes.size(); ++index) {
    operation.max_received_bytes =
        std::max(operation.max_received_bytes,
                 count_received_bytes(cluster, topology_.sites[index].id) - operation.start_bytes[index]);
  }
  operation.start_bytes.clear();
}

void SimulatedFleet::start_operation(Cluster& cluster, const Event& event) {
  if (!is_management_action(event.action)) return;
  Operation operation{
      .event = &event, .start_time = cluster.get_time(), .is_done = std::vector<bool>(return_times_.size())};
  if (event.action == Action::kRollOut) {
    for (Operation& earlier : operations_) measure_received_bytes(cluster, earlier);
    publish_release(cluster, operation);
  } else {
    operation.remaining_step_count = event.action == Action::kRotateMeshKey ? kRotationStepCount : 1;
  }
  operations_.push_back(std::move(operation));
}

std::optional<FleetProgress> SimulatedFleet::read_progress(Cluster& cluster) const {
  for (NodeId id{Role::kGateway, 0}; state_.bundle && id.index < topology_.gateway_count; ++id.index) {
    const SimulatedHost& host = cluster.get_host(id);
    const auto* const gateway = dynamic_cast<const Gateway*>(host.get_node());
    if (gateway == nullptr || host.get_faults().is_paused || host.get_faults().is_wired_isolated) continue;
    if (FleetProgress progress = gateway->get_fleet_progress(host.get_node_time()); progress.is_leader) return progress;
  }
  return std::nullopt;
}

void SimulatedFleet::take_files_step(Cluster& cluster, const std::optional<FleetProgress>& progress) {
  const auto operation =
      std::ranges::find_if(operations_, [](const Operation& value) { return value.remaining_step_count > 0; });
  if (operation == operations_.end() || (state_.bundle && !(progress && progress->files.is_settled()))) return;
  if (operation->event->action == Action::kApplySettings) {
    ++settings_version_;
    relay_rate_ = operation->event->relay_rate;
  } else {
    advance_mesh_key_rotation(keys_.mesh_keys.key, next_mesh_key_, previous_mesh_key_, draw_bytes<Key>(random_));
    keys_.mesh_keys.accepted_key = next_mesh_key_ ? next_mesh_key_ : previous_mesh_key_;
  }
  publish_bundle(cluster);
  if (--operation->remaining_step_count == 0) operation->serial = state_.bundle->serial;
}

void SimulatedFleet::time_operation(Cluster& cluster, Operation& operation) const {
  const bool is_release = operation.event->action == Action::kRollOut;
  const bool is_stopped = operation.is_halted || (is_release && state_.release->manifest.serial != operation.serial);
  for (std::size_t index = 0; index < return_times_.size(); ++index) {
    if (operation.is_done[index] || return_times_[index] == Duration::max()) continue;
    const ManagedHost* const host = find_managed_host(cluster, topology_.sites[index].id);
    const NodeStatus status = host != nullptr ? host->get_status() : NodeStatus{.is_restarting = true};
    operation.is_done[index] =
        operation.event->is_broken
            ? is_stopped && !status.is_restarting && status.release.running_serial != operation.serial
            : has_serial(is_release ? status.release : status.files, operation.serial);
    operation.completion_time =
        std::max(operation.completion_time, cluster.get_time() - std::max(operation.start_time, return_times_[index]));
  }
}

void SimulatedFleet::run_tick(Cluster& cluster, HistoryWriter& writer) {
  const Duration now = cluster.get_time();
  for (std::size_t index = 0; index < return_times_.size(); ++index) {
    const NodeId id = topology_.sites[index].id;
    SimulatedHost& host = cluster.get_host(id);
    const NodeFaults& faults = host.get_faults();
    const bool is_stopped = faults.is_down || faults.is_paused;
    return_times_[index] =
        is_stopped || faults.is_radio_isolated ? Duration::max() : std::min(return_times_[index], now);
    const ManagedHost* managed = find_managed_host(cluster, id);
    if (managed != nullptr && restarting_nodes_.erase(id) > 0 && id.role == Role::kCamera)
      writer.write_fault(now, "restart", {&id, 1}, /*is_undo=*/true);
    if (managed != nullptr && managed->is_restart_due() && !is_stopped) {
      if (id.role == Role::kCamera) writer.write_fault(now, "restart", {&id, 1}, /*is_undo=*/false);
      restarting_nodes_.insert(id);
      host.restart_node(now, kRestartDuration);
      managed = nullptr;
    }
    const NodeStatus status = managed != nullptr ? managed->get_status() : NodeStatus{};
    if (status.files.reverted_serial != 0 || status.release.reverted_serial != 0) reverted_nodes_.insert(id);
  }
  const std::optional<FleetProgress> progress = read_progress(cluster);
  for (Operation& operation : operations_) {
    const bool is_release = operation.event->action == Action::kRollOut;
    const RolloutProgress* const rollout = progress ? &(is_release ? progress->release : progress->files) : nullptr;
    if (rollout != nullptr && rollout->serial == operation.serial) {
      operation.is_halted |= rollout->is_halted;
      operation.wave_count = std::max(operation.wave_count, rollout->wave_count);
    }
    time_operation(cluster, operation);
  }
  take_files_step(cluster, progress);
}

nlohmann::ordered_json SimulatedFleet::make_report(Cluster& cluster) const {
  Duration completion_time{};
  std::uint64_t final_release_serial = 0;
  bool has_remaining_step = false;
  nlohmann::ordered_json operations = nlohmann::ordered_json::array();
  for (Operation operation : operations_) {
    const Event& event = *operation.event;
    completion_time = std::max(completion_time, operation.completion_time);
    has_remaining_step |= operation.remaining_step_count > 0;
    operations.push_back({{"action", to_string(event.action)},
                          {"at_s", to_seconds(event.time)},
                          {"completion_ms", to_milliseconds(operation.completion_time)},
                          {"wave_count", operation.wave_count},
                          {"is_halted", operation.is_halted}});
    if (event.action != Action::kRollOut) continue;
    if (!event.is_broken) final_release_serial = operation.serial;
    measure_received_bytes(cluster, operation);
    operations.back()["max_received_ratio"] = operation.max_received_bytes / static_cast<double>(event.image_bytes);
  }
  std::size_t unreached_count = 0;
  for (std::size_t index = 0; index < return_times_.size(); ++index) {
    const ManagedHost* const host = find_managed_host(cluster, topology_.sites[index].id);
    const NodeStatus status = host != nullptr ? host->get_status() : NodeStatus{};
    const bool is_reached = host != nullptr && host->get_agent().has_route() && !has_remaining_step &&
                            status.release.running_serial == final_release_serial &&
                            (!state_.bundle || status.files_digest == state_.bundle->nodes[index].files_digest);
    unreached_count += is_reached ? 0 : 1;
  }
  return {{"completion_ms", to_milliseconds(completion_time)},
          {"unreached_node_count", unreached_count},
          {"reverted_node_count", reverted_nodes_.size()},
          {"operations", operations}};
}

}  // namespace ridgeline
