#include "testbed/up/run_plan.h"

#include <fmt/format.h>

#include <algorithm>

namespace ridgeline {
namespace {

std::vector<HostSpec> parse_hosts(const UpOptions& options) {
  if (options.host_index >= std::max<std::size_t>(options.hosts.size(), 1)) {
    throw ConfigError(fmt::format("--host-index must be below the number of --host options ({}), got {}",
                                  options.hosts.size(), options.host_index));
  }
  if (!options.hosts.empty() && options.secret_file.empty()) {
    throw ConfigError("--host needs --secret-file, with the same contents on every host");
  }
  std::vector<HostSpec> hosts(options.hosts.size());
  std::ranges::transform(options.hosts, hosts.begin(), parse_host_spec);
  return hosts;
}

}  // namespace

RunPlan::RunPlan(Scenario run_scenario, UpOptions run_options)
    : scenario(std::move(run_scenario)),
      options(std::move(run_options)),
      topology(build_topology(scenario)),
      placement(scenario, topology, parse_hosts(options), options.records_history),
      secret(options.secret_file),
      fingerprint(compute_fingerprint()) {
  options.output_directory = std::filesystem::absolute(options.output_directory);
  if (scenario.wired_delay > Duration{})
    scenario.throw_error("wired.delay_ms", "needs a simulated network; use `simulate`");
  if (scenario.radio.channel_count > 0) scenario.throw_error("radio.channels", "needs `simulate`");
  if (scenario.power) scenario.throw_error("power", "needs `simulate`");
  if (scenario.archive.disk_count > 0) scenario.throw_error("archive.disk_count", "needs `simulate`");
  if (scenario.archive.changes_nodes())
    scenario.throw_error("archive", "has add_at_s, retire_at_s or remove_at_s, which need `simulate`");
  for (const Event& event : scenario.events) {
    if (!is_simulation_only(event.action)) continue;
    throw ConfigError(fmt::format("{}: the action {} needs a simulated disk or network; use `simulate`",
                                  event.target_location, to_string(event.action)));
  }
}

std::filesystem::path RunPlan::get_nodes_directory() const {
  return std::filesystem::absolute(options.data_directory.empty() ? options.output_directory : options.data_directory) /
         "nodes";
}

Endpoints RunPlan::make_endpoints() const {
  return {placement.list_gateway_urls(), secret.derive_api_token(),
          placement.is_distributed() ? options.output_directory / "certificate.pem" : ""};
}

std::uint64_t RunPlan::compute_fingerprint() const {
  std::string text =
      fmt::format("{} {} {} {} {} {}", fmt::join(options.hosts, " "), scenario.seed, scenario.get_drain_end().count(),
                  scenario.events.size(), placement.get_processes().size(), scenario.protocol.link_retry_limit);
  for (const auto& [name, value] : scenario.protocol.switches) text += name + value;
  for (const DataRate bitrate : topology.camera_bitrates) text += fmt::to_string(bitrate.bits_per_second);
  text += fmt::format(" {} {:.6f}", topology.rate.bits_per_second, topology.link_loss.mean);
  return std::hash<std::string>{}(text);
}

void RunPlan::report_warning(const std::string& message) const {
  if (options.on_warning) options.on_warning(message);
}

}  // namespace ridgeline
