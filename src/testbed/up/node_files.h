#pragma once

#include "testbed/up/run_plan.h"

namespace ridgeline {

// The directory of this host's nodes. Each node has a subdirectory with its configuration, its keys and its data.
class NodeFiles {
 public:
  // Writes every local node's configuration. The data and the history of an earlier start are kept if it had the same
  // `run_id`, and deleted otherwise. `plan` must outlive this object. Throws ConfigError or std::system_error.
  NodeFiles(const RunPlan& plan, std::uint64_t run_id);
  NodeFiles(const NodeFiles&) = delete;
  NodeFiles& operator=(const NodeFiles&) = delete;

  [[nodiscard]] bool is_resumed() const { return is_resumed_; }
  // The program and its arguments.
  [[nodiscard]] std::vector<std::string> make_command(std::size_t slot) const;

  // These require that the node is stopped or dead. A snapshot takes no time in proportion to the stored footage.
  void take_snapshot(NodeId id, std::size_t event_index);
  void restore_snapshot(NodeId id, std::size_t event_index);
  void wipe_data(NodeId id) const;
  // Requires that every node is dead.
  void remove_all() const;

 private:
  [[nodiscard]] std::filesystem::path get_node_directory(NodeId id) const;
  [[nodiscard]] std::filesystem::path get_snapshot_directory(NodeId id, std::size_t event_index) const;
  void write_node_files(const PlacedProcess& process) const;

  const RunPlan& plan_;
  std::filesystem::path directory_;
  FileDescriptor lock_;
  bool is_resumed_ = false;
  // The size of each file of a snapshot when it was taken.
  std::map<std::filesystem::path, std::uintmax_t> snapshot_sizes_;
};

}  // namespace ridgeline
