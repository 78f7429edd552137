#pragma once

#include "core/node.h"
#include "management/files_updater.h"
#include "management/release_updater.h"

namespace ridgeline {

struct AgentConfig {
  NodeId id;
  BootId boot_id{};
  MonotonicTime boot_time;
  Key provisioning_key{};
  Key signing_public_key{};
  NodeConfigText installed_files;
  ProgramTarget target;
  // The release that launch_release() has started, or 0.
  std::uint64_t running_release_serial = 0;
  std::function<void(std::string_view message)> log_message;
};

// Keeps a relay or camera node at the state that the gateways give it, and within their reach: it reverts a change
// after which no gateway calls, and recovers its keys after a missed change of them.
class NodeAgent final : public MeshExtension {
 public:
  // The references must outlive the agent. The node must start with get_files().
  NodeAgent(AgentConfig config, FileSystem& file_system, FilesHost& host);

  // Call before the first poll(). `radio` must outlive the agent's use.
  void set_radio(Radio& radio) { radio_ = &radio; }
  [[nodiscard]] const NodeConfigText& get_files() const { return files_.get_running_files().text; }
  // See FilesUpdater.
  [[nodiscard]] const NodeConfigText& get_installed_files() const { return files_.get_installed_files(); }
  void set_installed_files(NodeConfigText text) { files_.set_installed_files(std::move(text)); }

  NodeStatus sync_state(MonotonicTime now, const SyncRequest& request);
  [[nodiscard]] NodeStatus get_status(MonotonicTime now) const;
  // The runtime must then stop the node, and start the installed program.
  [[nodiscard]] bool is_restart_due() const { return is_restart_due_; }
  // When the release on trial reverts, or kNever.
  [[nodiscard]] MonotonicTime get_release_revert_time() const { return release_revert_time_; }
  // As of the last poll().
  [[nodiscard]] bool has_route() const { return has_route_; }
  void visit_metrics(const MetricVisitor& visitor) const;

  void handle_unkeyed_frame(MonotonicTime now, ByteView frame) override;
  void handle_neighbor_packet(MonotonicTime now, NodeId sender, ByteView payload) override;
  MonotonicTime poll(MonotonicTime now, MeshPort& port) override;

 private:
  void sync_files(MonotonicTime now, const SyncRequest& request);
  void sync_release(MonotonicTime now, const SyncRequest& request);
  void schedule_restart(MonotonicTime time, const std::string& purpose);
  void restart_revert_timers(MonotonicTime now);
  void revert_expired_trials(MonotonicTime now);
  void revert_files(MonotonicTime now, const std::string& reason, Duration restart_delay);
  void replace_keys(MonotonicTime now, const NodeKeys& keys, MeshPort& port);
  void request_call(MonotonicTime now);
  MonotonicTime notify_gateway(MonotonicTime now, MeshPort& port);

  AgentConfig config_;
  FilesHost& host_;
  Radio* radio_ = nullptr;
  Random random_;
  FilesUpdater files_;
  ReleaseUpdater release_;
  TicketServer ticket_server_;
  TicketClient ticket_client_;
  Key management_key_{};
  // Of the boot, or of a later reload.
  MonotonicTime files_start_time_;
  MonotonicTime files_revert_time_ = kNever;
  MonotonicTime release_revert_time_ = kNever;
  MonotonicTime restart_time_ = kNever;
  bool is_restart_due_ = false;
  bool has_route_ = false;
  // Since when the node has waited for a call, or kNever.
  MonotonicTime call_request_time_ = kNever;
  // Until then, more calls are likely, and other nodes' restarts erase the paths to this one.
  MonotonicTime rollout_end_time_ = kDistantPast;
  MonotonicTime notification_time_ = kNever;
  std::uint64_t notification_count_ = 0;
};

}  // namespace ridgeline
