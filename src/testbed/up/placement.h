// Which host runs each process of a scenario, and on which ports. Every host computes the same placement.
#pragma once

#include <set>

#include "runtime/file_descriptor.h"
#include "runtime/socket_address.h"
#include "testbed/model/topology.h"
#include "testbed/node/viewer_spec.h"

namespace ridgeline {

struct HostSpec {
  // As given: a host name or an IP address.
  std::string name;
  // The supervisor's. The host's nodes use the ports after it.
  SocketAddress address;
  // If both are empty, the host shares the nodes that no host asks for.
  std::set<Role> roles;
  std::set<NodeId> nodes;
};

// Parses ADDRESS[:PORT][=ROLES] and resolves the address. Throws ConfigError.
HostSpec parse_host_spec(const std::string& text);

struct PlacedProcess {
  NodeId id;
  // For Role::kViewer.
  ViewerSpec viewer;
  std::size_t host_index = 0;
  // For a relay or camera: the share of its host's load that lies at lower bearings, in [0, 1).
  std::optional<double> sector_offset;
  // For UDP and for the wired network.
  SocketAddress address;
  // For a gateway.
  SocketAddress http_address;
};

class Placement {
 public:
  // With no `hosts`, claims a loopback address and HTTP ports that no other run uses. Throws ConfigError.
  Placement(const Scenario& scenario, const Topology& topology, std::vector<HostSpec> hosts, bool has_viewers);

  [[nodiscard]] const std::vector<HostSpec>& get_hosts() const { return hosts_; }
  [[nodiscard]] bool is_distributed() const { return reserved_sockets_.empty(); }
  // Sorted by ID. A process's index here is its slot in the control block.
  [[nodiscard]] const std::vector<PlacedProcess>& get_processes() const { return processes_; }
  // Requires a process that exists.
  [[nodiscard]] std::size_t get_slot(NodeId id) const;
  [[nodiscard]] const PlacedProcess& get_process(NodeId id) const { return processes_[get_slot(id)]; }
  [[nodiscard]] std::vector<NodeId> list_nodes(std::size_t host_index) const;

  // What a process binds in order to be reached at `address`.
  [[nodiscard]] SocketAddress get_listen_address(const SocketAddress& address) const;
  [[nodiscard]] std::vector<std::string> list_gateway_urls() const;

 private:
  void add_viewers(const Scenario& scenario, const Topology& topology);
  void claim_loopback_address();
  [[nodiscard]] std::vector<std::size_t> list_candidate_hosts(NodeId id) const;
  void assign_hosts(const Topology& topology);
  void assign_ports();

  std::vector<HostSpec> hosts_;
  std::vector<PlacedProcess> processes_;
  std::vector<FileDescriptor> reserved_sockets_;
};

}  // namespace ridgeline
