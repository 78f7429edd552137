#include <future>
#include <thread>

#include "apps/cli_gateway.h"
#include "apps/cli_health_check.h"
#include "apps/plan_options.h"
#include "client/websocket/http_client.h"
#include "management/fleet_progress.h"
#include "planning/fleet_files.h"
#include "planning/pending_actions.h"
#include "planning/report_text.h"
#include "planning/ssh_delivery.h"
#include "runtime/program.h"

namespace ridgeline {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::ordered_json;

constexpr Duration kProgressInterval = 500ms;
// A gateway's time to restart, to read its files and to hear its peers.
constexpr Duration kLeaderTimeout = 60s;
constexpr std::size_t kMaxListedNodeCount = 20;
constexpr const char* kEndpointsFile = "endpoints.json";

// One of the two parts of GET /api/v1/fleet.
struct RemoteProgress : RolloutProgress {
  std::map<NodeId, std::string> labels;

  // Unreachable nodes of `suspects` were cut off by the change, and will not catch up.
  void mark_lost_nodes(const std::set<NodeId>& suspects) {
    for (NodeProgress& node : nodes) {
      if (node.state == UpdateState::kUnreachable && suspects.contains(node.node)) node.state = UpdateState::kLost;
    }
  }
};

RemoteProgress parse_progress(const Json& body) {
  RemoteProgress progress{{body.at("serial"), body.at("halted"), body.at("wave_count"), body.at("current_count")}};
  for (const Json& entry : body.at("nodes")) {
    const NodeId node = parse_node_id(entry.at("node").get<std::string>()).value();
    progress.nodes.push_back(
        {node, parse_update_state(entry.at("state").get<std::string>()).value(), entry.at("reason")});
    progress.labels[node] = entry.at("site_id");
  }
  return progress;
}

// Asks each gateway from `gateway_index` on, and leaves that at the one that leads, with `serial` if that is given.
std::optional<RemoteProgress> fetch_progress(const Endpoints& endpoints, const char* part,
                                             std::optional<std::uint64_t> serial, std::size_t& gateway_index,
                                             std::string& error) {
  for (std::size_t count = 0; count < endpoints.gateway_urls.size(); ++count) {
    try {
      Endpoints gateway = endpoints;
      gateway.gateway_urls = {endpoints.gateway_urls[gateway_index]};
      const Json body = fetch_json(gateway, "/api/v1/fleet").body;
      if (body.at("leader") == true && (!serial || body.at(part).at("serial") == *serial))
        return parse_progress(body[part]);
    } catch (const std::runtime_error& failure) {
      error = failure.what();
    }
    gateway_index = (gateway_index + 1) % endpoints.gateway_urls.size();
  }
  return std::nullopt;
}

std::string format_progress(const RolloutProgress& progress) {
  std::string text = fmt::format("{} of {} current", progress.current_count,
                                 format_count(progress.current_count + progress.nodes.size(), "node"));
  for (UpdateState state = UpdateState::kUpdating; state <= UpdateState::kSkipped;
       state = UpdateState(static_cast<int>(state) + 1)) {
    if (const std::size_t count = progress.count_nodes(state)) text += fmt::format(", {} {}", count, to_string(state));
  }
  if (progress.wave_count > 0) text += fmt::format("; wave {} of restarts", progress.wave_count);
  return progress.is_halted ? text + "; halted" : text;
}

void print_remaining_nodes(const RemoteProgress& progress) {
  std::map<std::pair<UpdateState, std::string>, std::vector<std::string>> groups;
  for (const NodeProgress& node : progress.nodes)
    groups[{node.state, node.reason}].push_back(progress.labels.at(node.node));
  for (const auto& [group, labels] : groups) {
    const auto& [state, reason] = group;
    std::string remark = reason;
    if (state == UpdateState::kUnreachable) remark = "each catches up when it returns";
    if (state == UpdateState::kLost) remark = "up before this change, and silent since";
    print_text(fmt::format("{}: {}{}\n", to_string(state), format_list(labels, kMaxListedNodeCount),
                           remark.empty() ? "" : " (" + remark + ")"));
  }
}

// Prints the progress until only unreachable or failed nodes are left.
RemoteProgress wait_for_rollout(const fs::path& output_directory, const char* part, std::uint64_t serial,
                                const std::set<NodeId>& suspects = {}) {
  const Endpoints endpoints = read_endpoints_file(output_directory / kEndpointsFile);
  std::size_t gateway_index = 0;
  std::string line;
  std::string error = "see their logs";
  for (auto answer_time = std::chrono::steady_clock::now();; std::this_thread::sleep_for(kProgressInterval)) {
    std::optional<RemoteProgress> progress = fetch_progress(endpoints, part, serial, gateway_index, error);
    if (!progress && std::chrono::steady_clock::now() - answer_time > kLeaderTimeout)
      throw std::runtime_error(
          fmt::format("no gateway has led with the new {} for {} s: {}", part, kLeaderTimeout / 1s, error));
    if (!progress) continue;
    answer_time = std::chrono::steady_clock::now();
    progress->mark_lost_nodes(suspects);
    if (std::exchange(line, format_progress(*progress)) != line) print_text(fmt::format("{}: {}\n", part, line));
    std::fflush(stdout);
    if (!progress->is_settled()) continue;
    print_remaining_nodes(*progress);
    return *progress;
  }
}

// Whether the gateways can tell that `node` is back after its pending restart.
bool is_observable_restart(NodeId node, const PendingAction& pending, const std::string& host) {
  // They learn an archive node's new key or address only after it.
  const bool is_unchanged =
      pending.revocation != NodeAction::kRestart && (pending.previous_host.empty() || pending.previous_host == host);
  return pending.action == NodeAction::kRestart &&
         (node.role == Role::kGateway || (node.role == Role::kArchive && is_unchanged));
}

// Wired nodes restart one at a time. If one stays down, the others of its role keep running, since their files probably
// have the same fault. Returns the nodes that are not at their new files, or down.
std::vector<NodeId> deliver_pending_actions(const fs::path& output_directory,
                                            const std::function<bool(NodeId)>& uses_ssh) {
  std::vector<NodeId> nodes = PendingActions(output_directory).list_nodes();
  // A gateway with older files would bring a node back to those.
  std::ranges::stable_partition(nodes, is_wired, &NodeId::role);
  std::set<Role> halted_roles;
  std::erase_if(nodes, [&](NodeId node) {
    if (!uses_ssh(node)) return true;
    const auto report = [&](std::string_view text) {
      fmt::print("{}: {}\n", make_directory_name(node), text);
      std::fflush(stdout);
      return false;
    };
    const auto [pending, host] = PendingActions(output_directory).read_action_and_host(node);
    std::optional<WiredNodeProbe> probe;
    if (is_observable_restart(node, pending, host) && !probe.emplace(output_directory / kEndpointsFile, node).is_up())
      probe.reset();
    if (probe && halted_roles.contains(node.role)) return report("not restarted; its action stays pending");
    report("over SSH");
    if (!deliver_over_ssh(output_directory, node)) {
      if (probe && !probe->wait_until_stable()) halted_roles.insert(node.role);
      return report("failed; its action stays pending");
    }
    if (!probe || probe->wait_until_stable()) return true;
    halted_roles.insert(node.role);
    return report("still down after its restart; see its log");
  });
  return nodes;
}

// A removal is confirmed only by a rotation.
void confirm_current_nodes(const fs::path& output_directory, const RolloutProgress& progress) {
  const PendingActions pending_actions(output_directory);
  if (load_registry(output_directory / kRegistryFile).fleet_serial != progress.serial) return;
  std::set<NodeId> remaining_nodes;
  for (const NodeProgress& node : progress.nodes) remaining_nodes.insert(node.node);
  for (const NodeId node : pending_actions.list_nodes()) {
    if (!is_wired(node.role) && !remaining_nodes.contains(node) &&
        pending_actions.read_action(node) != NodeAction::kRemove)
      pending_actions.remove_node(node);
  }
}

// Relays and camera nodes that may still run, and have the mesh key.
std::vector<NodeId> list_revoked_nodes(const fs::path& output_directory) {
  const PendingActions pending_actions(output_directory);
  std::vector<NodeId> nodes = pending_actions.list_nodes();
  std::erase_if(nodes, [&](NodeId node) {
    return is_wired(node.role) || pending_actions.read_action(node) != NodeAction::kRemove;
  });
  return nodes;
}

struct ApplyOptions : ProvisionOptions {
  bool uses_only_ssh = false;
  bool accepts_outage = false;
};

int apply_over_ssh(const ApplyOptions& options) {
  RegistryPreloader preloader(options.output_directory);
  print_actions(options.provision_plan(options.load_provisioned_plan(), options.changes, preloader),
                options.output_directory);
  return deliver_pending_actions(options.output_directory, [](NodeId) { return true; }).empty() ? 0 : kExitFailure;
}

void check_ssh_labels(const ApplyOptions& options, const Plan& plan) {
  for (const std::string& label : options.changes.ssh_labels) {
    if (std::ranges::count(plan.sites, label, &PlannedSite::label) == 0)
      throw ConfigError(fmt::format(R"(--ssh "{}": no site in the site list has this id)", label));
  }
}

// Takes the steps of `result`, and then of a rotation if one is due. Returns false if a node has failed.
bool converge_nodes(const ApplyOptions& options, const Plan& plan, ProvisionResult result, std::set<NodeId> ssh_nodes,
                    const std::set<NodeId>& suspects) {
  const fs::path& directory = options.output_directory;
  // An interrupted rotation is the one that was asked for.
  bool needs_rotation = options.changes.rotates_mesh_key && result.rotation_step == 0;
  bool has_failed = false;
  // Each attempt can take minutes, and a gateway gets the mesh keys from its peers.
  std::set<NodeId> failed_nodes;
  while (true) {
    const auto uses_ssh = [&](NodeId node) {
      return (is_wired(node.role) || ssh_nodes.contains(node)) && !failed_nodes.contains(node);
    };
    for (const NodeId node : deliver_pending_actions(directory, uses_ssh)) failed_nodes.insert(node);
    ssh_nodes.clear();
    if (result.fleet_serial == 0) return false;
    const RemoteProgress progress = wait_for_rollout(directory, "files", result.fleet_serial, suspects);
    confirm_current_nodes(directory, progress);
    has_failed |= !failed_nodes.empty() || progress.has_failed();
    const std::vector<NodeId> revoked_nodes =
        result.rotation_step == 0 ? list_revoked_nodes(directory) : std::vector<NodeId>();
    if (result.rotation_step == 0 && revoked_nodes.empty() && !needs_rotation) return !has_failed;
    // Other nodes that miss a step get a ticket, but a halt would leave too many to that.
    if (progress.is_halted || progress.count_nodes(UpdateState::kUnmanaged) > 0)
      throw std::runtime_error("the mesh key is not replaced yet; remove the cause above, and repeat this command");
    result = provision_nodes(plan, directory, {.rotates_mesh_key = true, .is_applied_over_mesh = true});
    needs_rotation = false;
    for (const NodeId node : revoked_nodes) PendingActions(directory).remove_node(node);
    fmt::print("Rotating the mesh key, step {} of 3\n", result.rotation_step == 0 ? 3 : result.rotation_step);
  }
}

InstallationHealth fetch_baseline(const fs::path& endpoints_path) {
  InstallationHealth health = fetch_installation_health(endpoints_path);
  if (health.up_nodes.empty()) return health;
  // A relay counts as up for some time after its last telemetry.
  std::size_t gateway_index = 0;
  std::string error;
  const auto progress =
      fetch_progress(read_endpoints_file(endpoints_path), "files", std::nullopt, gateway_index, error);
  for (const NodeProgress& node : progress ? progress->nodes : std::vector<NodeProgress>()) {
    if (node.state == UpdateState::kUnreachable || node.state == UpdateState::kLost) health.up_nodes.erase(node.node);
  }
  return health;
}

int run_apply(const ApplyOptions& options) {
  if (options.uses_only_ssh) return apply_over_ssh(options);
  const fs::path endpoints_path = options.output_directory / kEndpointsFile;
  auto health_future = std::async(std::launch::async, [&] {
    return options.accepts_outage ? InstallationHealth{} : fetch_baseline(endpoints_path);
  });
  RegistryPreloader preloader(options.output_directory);
  Plan plan = options.load_provisioned_plan();
  plan.settings.management.accepts_outage = options.accepts_outage;
  check_ssh_labels(options, plan);
  // Provisioning can replace the token and the certificates.
  const InstallationHealth health = health_future.get();
  RegistryChanges changes = options.changes;
  changes.is_applied_over_mesh = true;
  changes.replaces_all_keys = changes.keeps_signing_key;
  // The first step leaves a removed node without neighbors, and finishes any step that was interrupted.
  changes.rotates_mesh_key = false;
  // The gateways no longer accept the management key that such a camera has.
  std::ranges::copy(changes.rekeyed_camera_labels, std::back_inserter(changes.ssh_labels));
  const ProvisionResult result = options.provision_plan(plan, changes, preloader);
  print_actions(result, options.output_directory);
  std::set<NodeId> ssh_nodes;
  // A gateway's files have no trial, so only this comparison finds a node that they cut off.
  std::set<NodeId> suspects;
  for (const ProvisionedNode& node : result.nodes) {
    const bool is_rekeyed =
        node.id.role == Role::kCamera && std::ranges::count(changes.rekeyed_camera_labels, node.label) > 0;
    if (is_rekeyed || std::ranges::count(options.changes.ssh_labels, node.label) > 0) ssh_nodes.insert(node.id);
    const bool is_at_risk = result.relinked_nodes.contains(node.id) || ssh_nodes.contains(node.id) ||
                            changes.replaces_all_keys || changes.replaces_mesh_key;
    if (is_at_risk && health.up_nodes.contains(node.id)) suspects.insert(node.id);
  }
  if (!converge_nodes(options, plan, result, std::move(ssh_nodes), suspects)) return kExitFailure;
  const std::vector<std::string> stalled_cameras = wait_for_cameras(endpoints_path, health);
  if (stalled_cameras.empty()) return 0;
  print_text(
      fmt::format("working before this change, and not now: {}\n", format_list(stalled_cameras, kMaxListedNodeCount)));
  return kExitFailure;
}

struct ReleaseOptions {
  fs::path output_directory;
  std::vector<fs::path> program_paths;
  bool cancels = false;
  bool watches = false;
};

int run_release(const ReleaseOptions& options) {
  const fs::path& directory = options.output_directory;
  const std::uint64_t serial =
      options.watches ? read_release_serial(directory) : publish_release(directory, options.program_paths);
  const bool has_failed =
      !deliver_pending_actions(directory, [](NodeId node) { return node.role == Role::kGateway; }).empty();
  if (serial == 0) {
    fmt::print("There is no release. Nodes on trial revert, and the others keep their programs.\n");
    return has_failed ? kExitFailure : 0;
  }
  fmt::print("Release {}. The gateways continue if this command is interrupted.\n", serial);
  return wait_for_rollout(directory, "release", serial).has_failed() || has_failed ? kExitFailure : 0;
}

const Subcommand kApply("apply", "Provision, and bring every node to its new files", [](CLI::App& app) {
  auto options = std::make_shared<ApplyOptions>();
  options->add_options(app, "Replace the mesh key without an outage");
  app.add_option("--ssh", options->changes.ssh_labels,
                 "Reach this relay or camera node over SSH, as to install it; repeatable")
      ->type_name("ID")
      ->allow_extra_args(false);
  CLI::Option* const ssh_only =
      app.add_flag("--ssh-only", options->uses_only_ssh, "Reach every node over SSH, and none through the mesh")
          ->excludes("--ssh");
  app.add_flag("--accept-outage", options->accepts_outage, "Keep files that stop video or cut a node off")
      ->excludes(ssh_only);
  app.add_flag("--new-gateway-keys", options->changes.keeps_signing_key,
               "After the theft of a gateway: replace every key that it has, through the mesh")
      ->excludes(ssh_only, "--rotate-mesh-key");
  // Nodes would refuse files with another signature, and the old one's holder could read them.
  app.get_option("--new-keys")->needs(ssh_only)->description("After the theft of the registry: replace every key");
  return Subcommand::Action([options] { return run_apply(*options); });
});

const Subcommand kRelease(
    "release", "Sign new programs, and roll them out to the relays and camera nodes", [](CLI::App& app) {
      auto options = std::make_shared<ReleaseOptions>();
      app.add_option("OUTPUT", options->output_directory, "The directory of `ridgeline apply`")
          ->required()
          ->type_name("DIR");
      CLI::App* const action = app.add_option_group("action")->require_option(1);
      action->add_option("PROGRAM", options->program_paths, "ridgeline-relay and ridgeline-camera, for each processor")
          ->type_name("FILE");
      action->add_flag("--cancel", options->cancels, "Stop the rollout");
      action->add_flag("--watch", options->watches, "Show the present rollout's progress");
      return Subcommand::Action([options] { return run_release(*options); });
    });

}  // namespace
}  // namespace ridgeline
