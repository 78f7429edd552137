#include "gateway/http/viewer_peers.h"

#include "client/websocket/message_socket.h"

namespace ridgeline {
namespace {

// The gateway bounds a viewer's video by age. This bounds the replies to a client that asks and never reads.
constexpr std::size_t kMaxBacklogBytes = std::size_t{256} << 20;

// For the shortest messages, the queue entry and the allocations outweigh the bytes.
std::size_t estimate_memory_bytes(const Message& message) { return get_size_bytes(message) + 2 * sizeof(Message); }

}  // namespace

void ViewerPeers::disconnect(NodeId peer) {
  const auto entry = peers_.extract(peer);
  if (!entry) return;
  if (entry.mapped().is_evicted) *entry.mapped().is_evicted = true;
  entry.mapped().sender.push(std::nullopt);
}

void ViewerPeers::send(NodeId peer, Message message) {
  const auto entry = peers_.find(peer);
  if (entry == peers_.end()) return;
  if (entry->second.backlog_bytes->fetch_add(estimate_memory_bytes(message)) > kMaxBacklogBytes) {
    disconnect(peer);
    asio::post(loop_.get_io_context(), [this, peer] { report_disconnected(peer); });
    return;
  }
  entry->second.sender.push(std::move(message));
}

std::size_t ViewerPeers::get_backlog_bytes(NodeId peer) const {
  const auto entry = peers_.find(peer);
  return entry == peers_.end() ? 0 : entry->second.backlog_bytes->load();
}

void ViewerPeers::report_disconnected(NodeId peer) {
  loop_.get_node().handle_disconnected(loop_.get_now(), peer);
  loop_.request_poll();
}

ViewerLink::ViewerLink(ViewerPeers& peers, const asio::any_io_executor& executor,
                       std::shared_ptr<std::atomic<bool>> is_evicted)
    : peers_(peers), id_{Role::kViewer, peers.next_index_++}, mailbox_(executor) {
  const ViewerPeers::Peer peer{mailbox_.get_sender(), backlog_bytes_, std::move(is_evicted)};
  asio::post(peers.loop_.get_io_context(), [&peers, id = id_, peer] {
    peers.peers_.emplace(id, peer);
    peers.loop_.get_node().handle_connected(peers.loop_.get_now(), id);
    peers.loop_.request_poll();
  });
}

// NOLINTNEXTLINE(bugprone-exception-escape): posting fails only when memory is exhausted.
ViewerLink::~ViewerLink() {
  asio::post(peers_.loop_.get_io_context(), [&peers = peers_, id = id_] {
    if (peers.peers_.erase(id) > 0) peers.report_disconnected(id);
  });
}

void ViewerLink::mark_sent(const Message& message) { *backlog_bytes_ -= estimate_memory_bytes(message); }

void ViewerLink::post_to_gateway(Message message) {
  asio::post(peers_.loop_.get_io_context(), [&peers = peers_, id = id_, posted = std::move(message)] {
    if (!peers.peers_.contains(id)) return;
    peers.loop_.get_node().handle_message(peers.loop_.get_now(), id, posted);
    peers.loop_.request_poll();
  });
}

Task<> ViewerLink::wait_for_gateway() {
  const auto do_nothing = [] { return true; };
  co_await call_on(peers_.loop_.get_io_context().get_executor(), do_nothing);
}

}  // namespace ridgeline
