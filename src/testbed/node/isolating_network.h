#pragma once

#include <atomic>
#include <set>

#include "core/node.h"

namespace ridgeline {

// Stands between a node and its wired transport, and drops everything in both directions while the node is isolated.
// Neither side learns of a closed connection meanwhile. A connection that lost anything is reset when the isolation
// ends, so that no message follows a dropped one.
class IsolatingNetwork final : public WiredNetwork {
 public:
  // Both arguments must outlive this object. Adds the size of each message that passes to `sent_bytes`.
  IsolatingNetwork(WiredNetwork& transport, std::atomic<std::uint64_t>& sent_bytes)
      : transport_(transport), sent_bytes_(sent_bytes) {}

  void connect(NodeId peer) override;
  void disconnect(NodeId peer) override;
  void send(NodeId peer, Message message) override;
  [[nodiscard]] std::size_t get_backlog_bytes(NodeId peer) const override { return transport_.get_backlog_bytes(peer); }

  // Takes effect for the node's later calls. Call it outside the handlers of the node and of the transport.
  void set_isolated(MonotonicTime now, bool is_isolated, Node& node);
  // Each returns whether the transport's event may be passed to the node.
  bool admit_connected(NodeId peer);
  bool admit_disconnected(NodeId peer);
  bool admit_message(NodeId peer) { return admit_activity(peer); }

 private:
  bool admit_activity(NodeId peer);

  WiredNetwork& transport_;
  std::atomic<std::uint64_t>& sent_bytes_;
  bool is_isolated_ = false;
  // As the node sees them.
  std::set<NodeId> dialed_peers_;
  std::set<NodeId> connected_peers_;
  std::set<NodeId> peers_to_reset_;
};

}  // namespace ridgeline
