#include "testbed/up/placement.h"

#include <fmt/format.h>
#include <netdb.h>
#include <sys/un.h>

#include <algorithm>
#include <cmath>
#include <random>
#include <regex>
#include <sstream>

#include "testbed/model/node_configs.h"
#include "testbed/model/run_outputs.h"

namespace ridgeline {
namespace {

// Below the ephemeral range, so that no outgoing connection takes the port of a node that is down.
constexpr std::string_view kDefaultPort = "10000";
// Small enough that recording viewers and the read-back spread over the hosts and their links.
constexpr std::uint32_t kCamerasPerViewerProcess = 50;

std::uint32_t divide_rounding_up(std::uint32_t value, std::uint32_t divisor) { return (value + divisor - 1) / divisor; }

// Returns false if the address is in use.
bool try_bind(const FileDescriptor& socket, const sockaddr* address, socklen_t size) {
  const int result = ::bind(socket.get(), address, size);
  if (result < 0 && errno == EADDRINUSE) return false;
  check_system_call(result, "bind");
  return true;
}

// The result is closed if the address is in use. With `is_reusable`, a later listener may bind the same address.
FileDescriptor bind_socket(const SocketAddress& address, int type, bool is_reusable) {
  FileDescriptor socket(check_system_call(::socket(address.get_family(), type | SOCK_CLOEXEC, 0), "socket"));
  const int value = is_reusable ? 1 : 0;
  check_system_call(::setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &value, sizeof(value)), "SO_REUSEADDR");
  return try_bind(socket, address.data(), address.size()) ? std::move(socket) : FileDescriptor();
}

bool is_port_free(const SocketAddress& address) {
  return bind_socket(address, SOCK_DGRAM, false).is_open() && bind_socket(address, SOCK_STREAM, false).is_open();
}

// A radio node's position relative to its nearest gateway. Video flows along the bearing, so a range of these values is
// a sector that few frames leave.
struct PolarPosition {
  GatewayId gateway = 0;
  double bearing = 0;
  double distance_m = HUGE_VAL;
  auto operator<=>(const PolarPosition&) const = default;
};

PolarPosition find_polar_position(const Topology& topology, NodeId id) {
  const Position position = topology.get_site(id).position;
  PolarPosition nearest;
  for (GatewayId gateway = 0; gateway < topology.gateway_count; ++gateway) {
    const Position center = topology.get_site({Role::kGateway, gateway}).position;
    const double distance_m = compute_distance_m(position, center);
    if (distance_m >= nearest.distance_m) continue;
    nearest = {gateway, std::atan2(position.y_m - center.y_m, position.x_m - center.x_m), distance_m};
  }
  return nearest;
}

// Divides relays and cameras into one sector per host, of about equal load. A sector's relays forward its own cameras'
// video, so each camera is charged for its whole route, and a relay only for its process.
void assign_sectors(const Topology& topology, const std::vector<std::size_t>& hosts,
                    std::vector<PlacedProcess*>& members) {
  // In bits per second times meters: 4% of a typical camera's. It spreads relays that have no camera in their sector.
  constexpr double kProcessLoad = 1e9;
  const auto get_position = [&](const PlacedProcess* process) { return find_polar_position(topology, process->id); };
  const auto estimate_load = [&](const PlacedProcess* process) {
    if (process->id.role != Role::kCamera) return kProcessLoad;
    const auto bitrate = static_cast<double>(topology.camera_bitrates[process->id.index].bits_per_second);
    return kProcessLoad + bitrate * get_position(process).distance_m;
  };
  std::ranges::stable_sort(members, {}, get_position);
  double total_load = 0;
  for (const PlacedProcess* process : members) total_load += estimate_load(process);
  double load = 0;
  for (PlacedProcess* process : members) {
    double sector_index = 0;
    process->sector_offset = std::modf(load / total_load * static_cast<double>(hosts.size()), &sector_index);
    process->host_index = hosts[static_cast<std::size_t>(sector_index)];
    load += estimate_load(process);
  }
}

}  // namespace

HostSpec parse_host_spec(const std::string& text) {
  std::smatch match;
  if (!std::regex_match(text, match, std::regex(R"(([\w.-]+)(?::([1-9]\d{0,4}))?(?:=(.+))?)")) ||
      (match[2].matched && std::stoi(match[2]) > UINT16_MAX)) {
    throw ConfigError(fmt::format(R"(--host must be ADDRESS[:PORT][=ROLES], got "{}")", text));
  }
  HostSpec host{.name = match[1]};
  const std::string port = match[2].matched ? match[2].str() : std::string(kDefaultPort);
  const addrinfo hints{.ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
  addrinfo* results = nullptr;
  if (const int error = ::getaddrinfo(host.name.c_str(), port.c_str(), &hints, &results)) {
    throw ConfigError(fmt::format(R"(--host: cannot resolve "{}": {})", host.name, ::gai_strerror(error)));
  }
  host.address = SocketAddress(results->ai_addr, results->ai_addrlen);
  ::freeaddrinfo(results);

  std::istringstream items(match[3]);
  for (std::string item; std::getline(items, item, ',');) {
    if (const std::optional<Role> role = parse_role(item)) {
      host.roles.insert(*role);
    } else if (const std::optional<NodeId> id = parse_node_id(item)) {
      host.nodes.insert(*id);
    } else {
      throw ConfigError(
          fmt::format(R"(--host: "{}" is not a role, such as relay, or a node, such as archive:0)", item));
    }
  }
  return host;
}

Placement::Placement(const Scenario& scenario, const Topology& topology, std::vector<HostSpec> hosts, bool has_viewers)
    : hosts_(std::move(hosts)) {
  for (const Role role : {Role::kRelay, Role::kCamera, Role::kGateway, Role::kArchive}) {
    for (NodeId id{role, 0}; id.index < topology.get_node_count(role); ++id.index) processes_.push_back({id});
  }
  if (has_viewers) add_viewers(scenario, topology);
  if (hosts_.empty()) claim_loopback_address();

  std::set<NodeId> named_nodes;
  for (const HostSpec& host : hosts_) {
    for (const NodeId id : host.nodes) {
      if (id.index >= topology.get_node_count(id.role)) {
        throw ConfigError(fmt::format("--host names {}, which is not a node of the scenario", to_string(id)));
      }
      if (!named_nodes.insert(id).second) throw ConfigError(fmt::format("--host names {} twice", to_string(id)));
    }
  }
  assign_hosts(topology);
  assign_ports();
}

void Placement::add_viewers(const Scenario& scenario, const Topology& topology) {
  std::uint32_t index = 0;
  const auto add_process = [&](const ViewerSpec& spec) { processes_.push_back({{Role::kViewer, index++}, spec}); };
  const RunDescription run = make_run_description(scenario, topology, false);
  for (ViewerId viewer = 0; viewer < scenario.viewers.count; ++viewer) {
    ViewerSpec spec{ViewerSpec::Kind::kWorkload, viewer, make_workload_config(scenario, topology)};
    if (std::ranges::count(run.slow_viewers, viewer) > 0) spec.read_rate = compute_slow_viewer_rate(scenario, topology);
    add_process(spec);
  }
  RecorderConfig recorder = make_recorder_config(topology);
  recorder.part_count = divide_rounding_up(topology.camera_count, kCamerasPerViewerProcess);
  for (const ViewerId viewer : run.recording_viewers) {
    const GatewayId first_gateway = viewer == run.recording_viewers.front() ? 0 : recorder.gateway_count - 1;
    for (recorder.part_index = 0; recorder.part_index < recorder.part_count; ++recorder.part_index) {
      // A client stays on its viewer gateway, whose host could not carry a large fleet's whole video.
      const std::uint32_t offset = topology.viewer_gateway_count > 0 ? recorder.part_index : 0;
      recorder.first_gateway = (first_gateway + offset) % recorder.gateway_count;
      add_process({ViewerSpec::Kind::kRecording, viewer, {}, recorder});
    }
  }
  for (recorder.part_index = 0; recorder.part_index < recorder.part_count; ++recorder.part_index) {
    recorder.first_gateway = recorder.part_index % recorder.gateway_count;
    add_process({ViewerSpec::Kind::kReadBack, run.recording_viewers.back() + 1, {}, recorder});
  }
  for (std::uint32_t reader = 0; reader < scenario.viewers.archive_reader_count; ++reader) {
    recorder.first_gateway = reader % recorder.gateway_count;
    add_process({ViewerSpec::Kind::kSeeking, run.recording_viewers.back() + 2 + reader, {}, recorder});
  }
}

void Placement::claim_loopback_address() {
  std::random_device random;
  while (reserved_sockets_.empty()) {
    const auto draw_byte = [&] { return 1 + random() % 254; };
    const HostSpec host = parse_host_spec(fmt::format("127.{}.{}.{}", draw_byte(), draw_byte(), draw_byte()));
    // A name in the abstract socket namespace is a lock that is shared by all users and freed on exit.
    sockaddr_un name{AF_UNIX};
    fmt::format_to(&name.sun_path[1], "ridgeline-up-{}", host.name);
    FileDescriptor claim(check_system_call(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0), "socket"));
    if (!try_bind(claim, reinterpret_cast<const sockaddr*>(&name), sizeof(name))) continue;
    hosts_.push_back(host);
    reserved_sockets_.push_back(std::move(claim));
  }
}

std::vector<std::size_t> Placement::list_candidate_hosts(NodeId id) const {
  const auto list_hosts = [&](const auto& predicate) {
    std::vector<std::size_t> indexes;
    for (std::size_t index = 0; index < hosts_.size(); ++index) {
      if (predicate(hosts_[index])) indexes.push_back(index);
    }
    return indexes;
  };
  auto hosts = list_hosts([&](const HostSpec& host) { return host.nodes.contains(id); });
  if (hosts.empty()) hosts = list_hosts([&](const HostSpec& host) { return host.roles.contains(id.role); });
  // Viewers record the outcome, so they stay on the host that must not fail.
  if (hosts.empty() && id.role == Role::kViewer) hosts = {0};
  if (hosts.empty()) hosts = list_hosts([](const HostSpec& host) { return host.roles.empty() && host.nodes.empty(); });
  if (!hosts.empty()) return hosts;
  throw ConfigError(
      fmt::format("no --host runs {}; name it or its role, or give a host without =ROLES", to_string(id)));
}

void Placement::assign_hosts(const Topology& topology) {
  // By candidate hosts, and then by role. Relays and cameras form one group, so that they are divided along one line.
  std::map<std::pair<std::vector<std::size_t>, Role>, std::vector<PlacedProcess*>> groups;
  for (PlacedProcess& process : processes_) {
    const Role role = process.id.role == Role::kCamera ? Role::kRelay : process.id.role;
    groups[{list_candidate_hosts(process.id), role}].push_back(&process);
  }
  for (auto& [key, members] : groups) {
    const auto& [hosts, role] = key;
    if (role == Role::kRelay) {
      assign_sectors(topology, hosts, members);
      continue;
    }
    for (std::size_t index = 0; index < members.size(); ++index) {
      members[index]->host_index =
          hosts[role == Role::kViewer ? index % hosts.size() : index * hosts.size() / members.size()];
    }
  }
}

void Placement::assign_ports() {
  std::vector<std::uint32_t> used_port_counts(hosts_.size());
  const auto take_address = [&](std::size_t host_index) {
    const SocketAddress& first_address = hosts_[host_index].address;
    while (true) {
      const std::uint32_t port = first_address.get_port() + ++used_port_counts[host_index];
      if (port > UINT16_MAX) {
        throw ConfigError(
            fmt::format("the nodes of host {} need more ports than follow {}", host_index, to_string(first_address)));
      }
      if (is_distributed() || is_port_free(first_address.replace_port(port))) return first_address.replace_port(port);
    }
  };
  for (PlacedProcess& process : processes_) {
    if (process.id.role != Role::kViewer) process.address = take_address(process.host_index);
    if (process.id.role != Role::kGateway) continue;
    if (is_distributed()) {
      process.http_address = take_address(process.host_index);
      continue;
    }
    // Stays bound, so that the port is still free when the gateway restarts.
    reserved_sockets_.push_back(bind_socket(*SocketAddress::parse("127.0.0.1:0"), SOCK_STREAM, true));
    process.http_address = get_local_address(reserved_sockets_.back().get());
  }
  for (std::size_t index = 0; index < hosts_.size(); ++index) {
    const SocketAddress& address = hosts_[index].address;
    for (const HostSpec& other : hosts_) {
      const auto offset = static_cast<std::uint32_t>(other.address.get_port() - address.get_port());
      if (&other == &hosts_[index] || offset > used_port_counts[index]) continue;
      if (other.address.format_host() != address.format_host()) continue;
      throw ConfigError(
          fmt::format("the ports of --host {} and {} overlap", to_string(address), to_string(other.address)));
    }
  }
}

std::size_t Placement::get_slot(NodeId id) const {
  const auto position = std::ranges::lower_bound(processes_, id, {}, &PlacedProcess::id);
  RIDGELINE_CHECK(position != processes_.end() && position->id == id);
  return position - processes_.begin();
}

std::vector<NodeId> Placement::list_nodes(std::size_t host_index) const {
  std::vector<NodeId> nodes;
  for (const PlacedProcess& process : processes_) {
    if (process.host_index == host_index && process.id.role != Role::kViewer) nodes.push_back(process.id);
  }
  return nodes;
}

SocketAddress Placement::get_listen_address(const SocketAddress& address) const {
  // A host often resolves its own name to a loopback address that the other hosts cannot reach.
  const bool is_local = std::ranges::all_of(hosts_, [](const HostSpec& host) { return host.address.is_loopback(); });
  return is_local ? address : SocketAddress::parse("0.0.0.0:0")->replace_port(address.get_port());
}

std::vector<std::string> Placement::list_gateway_urls() const {
  std::vector<std::string> urls;
  for (const PlacedProcess& process : processes_) {
    if (process.id.role != Role::kGateway) continue;
    urls.push_back(is_distributed()
                       ? fmt::format("https://{}:{}", hosts_[process.host_index].name, process.http_address.get_port())
                       : "http://" + to_string(process.http_address));
  }
  return urls;
}

}  // namespace ridgeline
