#include <thread>

#include "apps/cli_gateway.h"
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

// One of the two parts of GET /api/v1/fleet.
struct RemoteProgress : RolloutProgress {
  std::map<NodeId, std::string> labels;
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

// Asks each gateway from `gateway_index` on, and leaves that at the one that leads with `serial`.
std::optional<RemoteProgress> fetch_progress(const Endpoints& endpoints, const char* part, std::uint64_t serial,
                                             std::size_t& gateway_index, std::string& error) {
  for (std::size_t count = 0; count < endpoints.gateway_urls.size(); ++count) {
    try {
      Endpoints gateway = endpoints;
      gateway.gateway_urls = {endpoints.gateway_urls[gateway_index]};
      const Json body = fetch_json(gateway, "/api/v1/fleet").body;
      if (body.at("leader") == true && body.at(part).at("serial") == serial) return parse_progress(body[part]);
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
    const std::string remark = state == UpdateState::kUnreachable ? "each catches up when it returns" : reason;
    print_text(fmt::format("{}: {}{}\n", to_string(state), format_list(labels, kMaxListedNodeCount),
                           remark.empty() ? "" : " (" + remark + ")"));
  }
}

// Prints the progress until only unreachable or failed nodes are left.
RemoteProgress wait_for_rollout(const fs::path& output_directory, const char* part, std::uint64_t serial) {
  const Endpoints endpoints = read_endpoints_file(output_directory / "endpoints.json");
  std::size_t gateway_index = 0;
  std::string line;
  std::string error = "see their logs";
  for (auto answer_time = std::chrono::steady_clock::now();; std::this_thread::sleep_for(kProgressInterval)) {
    const std::optional<RemoteProgress> progress = fetch_progress(endpoints, part, serial, gateway_index, error);
    if (!progress && std::chrono::steady_clock::now() - answer_time > kLeaderTimeout)
      throw std::runtime_error(
          fmt::format("no gateway has led with the new {} for {} s: {}", part, kLeaderTimeout / 1s, error));
    if (!progress) continue;
    answer_time = std::chrono::steady_clock::now();
    if (std::exchange(line, format_progress(*progress)) != line) print_text(fmt::format("{}: {}\n", part, line));
    std::fflush(stdout);
    if (!progress->is_settled()) continue;
    print_remaining_nodes(*progress);
    return *progress;
  }
}

// Returns the nodes for which that has failed.
std::vector<NodeId> deliver_pending_actions(const fs::path& output_directory,
                                            const std::function<bool(NodeId)>& uses_ssh) {
  std::vector<NodeId> nodes = PendingActions(output_directory).list_nodes();
  // A gateway with older files would bring a node back to those.
  std::ranges::stable_partition(nodes, is_wired, &NodeId::role);
  std::erase_if(nodes, [&](NodeId node) {
    if (!uses_ssh(node)) return true;
    fmt::print("{}: over SSH\n", make_directory_name(node));
    std::fflush(stdout);
    if (deliver_over_ssh(output_directory, node)) return true;
    fmt::print("{}: failed; its action stays pending\n", make_directory_name(node));
    return false;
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
  std::vector<std::string> ssh_labels;
  bool uses_only_ssh = false;
};

int apply_over_ssh(const ApplyOptions& options) {
  print_actions(options.provision_plan(options.load_provisioned_plan(), options.changes), options.output_directory);
  return deliver_pending_actions(options.output_directory, [](NodeId) { return true; }).empty() ? 0 : kExitFailure;
}

void check_ssh_labels(const ApplyOptions& options, const Plan& plan) {
  for (const std::string& label : options.ssh_labels) {
    if (std::ranges::count(plan.sites, label, &PlannedSite::label) == 0)
      throw ConfigError(fmt::format(R"(--ssh "{}": no site in the site list has this id)", label));
  }
}

int run_apply(const ApplyOptions& options) {
  if (options.uses_only_ssh) return apply_over_ssh(options);
  const fs::path& directory = options.output_directory;
  const Plan plan = options.load_provisioned_plan();
  check_ssh_labels(options, plan);
  RegistryChanges changes = options.changes;
  changes.is_applied_over_mesh = true;
  // The first step leaves a removed node without neighbors, and finishes any step that was interrupted.
  bool needs_rotation = std::exchange(changes.rotates_mesh_key, false);
  ProvisionResult result = options.provision_plan(plan, changes);
  print_actions(result, directory);
  std::set<NodeId> ssh_nodes;
  for (const ProvisionedNode& node : result.nodes) {
    // The gateways no longer accept the management key that such a camera has.
    const bool is_rekeyed =
        node.id.role == Role::kCamera && std::ranges::count(changes.rekeyed_camera_labels, node.label) > 0;
    if (is_rekeyed || std::ranges::count(options.ssh_labels, node.label) > 0) ssh_nodes.insert(node.id);
  }
  // An interrupted rotation is the one that was asked for.
  needs_rotation &= result.rotation_step == 0;
  bool has_failed = false;
  while (true) {
    const std::vector<NodeId> failed_nodes = deliver_pending_actions(
        directory, [&](NodeId node) { return is_wired(node.role) || ssh_nodes.contains(node); });
    ssh_nodes.clear();
    if (result.fleet_serial == 0) return kExitFailure;
    const RemoteProgress progress = wait_for_rollout(directory, "files", result.fleet_serial);
    confirm_current_nodes(directory, progress);
    has_failed |= !failed_nodes.empty() || progress.has_failed();
    const std::vector<NodeId> revoked_nodes =
        result.rotation_step == 0 ? list_revoked_nodes(directory) : std::vector<NodeId>();
    if (result.rotation_step == 0 && revoked_nodes.empty() && !needs_rotation) return has_failed ? kExitFailure : 0;
    // Other nodes that miss a step get a ticket, but a halt would leave too many to that.
    if (progress.is_halted || progress.count_nodes(UpdateState::kUnmanaged) > 0 ||
        std::ranges::count(failed_nodes, Role::kGateway, &NodeId::role) > 0)
      throw std::runtime_error("the mesh key is not replaced yet; remove the cause above, and repeat this command");
    result = provision_nodes(plan, directory, {.rotates_mesh_key = true, .is_applied_over_mesh = true});
    needs_rotation = false;
    for (const NodeId node : revoked_nodes) PendingActions(directory).remove_node(node);
    fmt::print("Rotating the mesh key, step {} of 3\n", result.rotation_step == 0 ? 3 : result.rotation_step);
  }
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
  app.add_option("--ssh", options->ssh_labels, "Reach this relay or camera node over SSH, as to install it; repeatable")
      ->type_name("ID")
      ->allow_extra_args(false);
  CLI::Option* const ssh_only =
      app.add_flag("--ssh-only", options->uses_only_ssh, "Reach every node over SSH, and none through the mesh")
          ->excludes("--ssh");
  // Nodes would refuse files with another signature, in calls with another key.
  app.get_option("--new-keys")->needs(ssh_only);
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
