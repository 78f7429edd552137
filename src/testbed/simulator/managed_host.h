#pragma once

#include "management/channel_server.h"
#include "management/managed_node.h"
#include "management/node_agent.h"
#include "mesh/mesh_config.h"

namespace ridgeline {

// What a managed relay's or camera's process is in the simulator: the launcher, the agent and the node.
class ManagedHost final : public Node, private FilesHost, private ManagedNode, private Radio {
 public:
  using NodeFactory = std::function<std::unique_ptr<Node>(const NodeContext& context, const MeshConfig& mesh)>;

  // A release in `broken_serials` has no radio.
  ManagedHost(NodeContext context, const NodeConfigText& installed_files, const std::set<std::uint64_t>& broken_serials,
              const NodeFactory& make_node);

  [[nodiscard]] const NodeAgent& get_agent() const { return *agent_; }
  // As of the last poll.
  [[nodiscard]] NodeStatus get_status() const { return agent_->get_status(poll_time_); }
  [[nodiscard]] bool is_restart_due() const { return agent_->is_restart_due(); }

  void handle_frame(MonotonicTime now, MonotonicTime arrival_time, ByteView frame) override {
    if (!is_broken_) node_->handle_frame(now, arrival_time, frame);
  }
  MonotonicTime poll(MonotonicTime now) override { return node_->poll(poll_time_ = now); }
  void stop(MonotonicTime now) override { node_->stop(now); }
  void visit_metrics(const MetricVisitor& visitor) const override;

 private:
  [[nodiscard]] LinkSettings check_files(const NodeConfigText& text) const override;
  [[nodiscard]] bool needs_restart(const NodeConfigText& running, const NodeConfigText& text) const override;
  void replace_management_key(const Key& key) override { channel_server_->set_key(key); }
  // The emulator decides who is a neighbor.
  void reload_files(const NodeConfigText& /*text*/) override {}

  [[nodiscard]] LogResponse read_log(MonotonicTime /*now*/) const override { return {}; }
  std::optional<OperationError> request_restart(const RestartRequest& /*request*/) override {
    return OperationError{"a simulated node restarts only for a change"};
  }
  OperationResponse sync_state(MonotonicTime now, const SyncRequest& request) override {
    return agent_->sync_state(now, request);
  }

  // The radio of a broken release.
  void send(MonotonicTime /*now*/, NodeId /*neighbor*/, ByteView /*frame*/) override {}
  void broadcast(MonotonicTime /*now*/, ByteView /*frame*/) override {}

  bool is_broken_ = false;
  MonotonicTime poll_time_;
  std::optional<NodeAgent> agent_;
  std::optional<ChannelServer> channel_server_;
  std::unique_ptr<Node> node_;
};

}  // namespace ridgeline
