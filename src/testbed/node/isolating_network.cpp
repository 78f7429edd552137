#include "testbed/node/isolating_network.h"

namespace ridgeline {

bool IsolatingNetwork::admit_activity(NodeId peer) {
  if (is_isolated_) peers_to_reset_.insert(peer);
  return !is_isolated_;
}

void IsolatingNetwork::connect(NodeId peer) {
  dialed_peers_.insert(peer);
  if (admit_activity(peer)) transport_.connect(peer);
}

void IsolatingNetwork::disconnect(NodeId peer) {
  dialed_peers_.erase(peer);
  connected_peers_.erase(peer);
  if (admit_activity(peer)) transport_.disconnect(peer);
}

void IsolatingNetwork::send(NodeId peer, Message message) {
  if (!admit_activity(peer)) return;
  sent_bytes_.fetch_add(message.header.size() + message.body.size(), std::memory_order_relaxed);
  transport_.send(peer, std::move(message));
}

bool IsolatingNetwork::admit_connected(NodeId peer) {
  return admit_activity(peer) && connected_peers_.insert(peer).second;
}

bool IsolatingNetwork::admit_disconnected(NodeId peer) {
  return admit_activity(peer) && connected_peers_.erase(peer) > 0;
}

void IsolatingNetwork::set_isolated(MonotonicTime now, bool is_isolated, Node& node) {
  is_isolated_ = is_isolated;
  if (is_isolated) return;
  const std::set<NodeId> peers = std::exchange(peers_to_reset_, {});
  for (const NodeId peer : peers) {
    transport_.disconnect(peer);
    if (dialed_peers_.contains(peer)) transport_.connect(peer);
  }
  for (const NodeId peer : peers) {
    if (connected_peers_.erase(peer) > 0) node.handle_disconnected(now, peer);
  }
}

}  // namespace ridgeline
