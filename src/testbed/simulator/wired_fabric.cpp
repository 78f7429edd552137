#include "testbed/simulator/wired_fabric.h"

#include <algorithm>

#include "testbed/simulator/step.h"

namespace ridgeline {
namespace {

constexpr Duration kRedialInterval = 100ms;
constexpr std::size_t kMessageFramingBytes = 8;

std::size_t get_wire_size(const Message& message) {
  return kMessageFramingBytes + message.header.size() + message.body.size();
}

std::size_t count_bytes_per_step(DataRate rate) {
  return std::max<std::int64_t>(1, rate.bits_per_second / 8 / (1s / kStep));
}

bool is_partitioned(const WiredEndpoint& first, NodeId first_id, const WiredEndpoint& second, NodeId second_id) {
  return first.partitioned_peers.contains(second_id) || second.partitioned_peers.contains(first_id);
}

}  // namespace

void WiredEndpoint::mark_pending(const SocketPointer& socket) {
  if (!std::exchange(socket->is_pending, true)) pending_sockets_.push_back(socket);
}

// What the kernel has already accepted is still delivered.
void WiredEndpoint::close_socket(const SocketPointer& socket) {
  socket->is_closed = true;
  for (; socket->outgoing_bytes > kSocketBufferBytes; socket->outgoing.pop_back()) {
    socket->outgoing_bytes -= get_wire_size(socket->outgoing.back());
  }
  mark_pending(socket);
}

void WiredEndpoint::connect(NodeId peer) {
  if (dialed_peers_.insert(peer).second) pending_dials_[peer] = 0us;
}

void WiredEndpoint::disconnect(NodeId peer) {
  dialed_peers_.erase(peer);
  pending_dials_.erase(peer);
  close_socket(peer);
}

void WiredEndpoint::send(NodeId peer, Message message) {
  RIDGELINE_CHECK(message.header.size() <= kMaxMessageHeaderBytes && message.body.size() <= kMaxMessageBodyBytes);
  const SocketPointer* socket = find_announced_socket(peer);
  if (socket == nullptr) return;
  (*socket)->outgoing_bytes += get_wire_size(message);
  (*socket)->outgoing.push_back(std::move(message));
  mark_pending(*socket);
}

std::size_t WiredEndpoint::get_backlog_bytes(NodeId peer) const {
  const SocketPointer* socket = find_announced_socket(peer);
  return socket == nullptr ? 0 : std::max((*socket)->outgoing_bytes, kSocketBufferBytes) - kSocketBufferBytes;
}

void WiredEndpoint::dispatch_events(Node& node, MonotonicTime now) {
  for (; !events_.empty(); events_.pop_front()) {
    const Event& event = events_.front();
    if (event.socket->is_closed) continue;
    const NodeId peer = event.socket->peer;
    if (event.kind == Event::Kind::kMessage) {
      node.handle_message(now, peer, event.message);
      continue;
    }
    // A new connection replaces one whose close has not arrived.
    if (find_announced_socket(peer) != nullptr) report_disconnection(node, now, peer);
    if (event.kind == Event::Kind::kClosed) continue;
    sockets_[peer] = event.socket;
    event.socket->is_announced = true;
    node.handle_connected(now, peer);
  }
}

void WiredEndpoint::reset() {
  for (const Event& event : std::exchange(events_, {})) close_socket(event.socket);
  for (const auto& [peer, socket] : std::exchange(sockets_, {})) close_socket(socket);
  dialed_peers_.clear();
  pending_dials_.clear();
}

const WiredEndpoint::SocketPointer* WiredEndpoint::find_announced_socket(NodeId peer) const {
  const auto entry = sockets_.find(peer);
  return entry != sockets_.end() && entry->second->is_announced ? &entry->second : nullptr;
}

void WiredEndpoint::close_socket(NodeId peer) {
  if (const auto entry = sockets_.extract(peer)) close_socket(entry.mapped());
}

void WiredEndpoint::report_disconnection(Node& node, MonotonicTime now, NodeId peer) {
  close_socket(peer);
  if (dialed_peers_.contains(peer)) pending_dials_[peer] = 0us;
  node.handle_disconnected(now, peer);
}

void WiredFabric::exchange_messages(Duration now) {
  flows_.clear();
  for (auto& [id, endpoint] : endpoints_) {
    const std::optional<DataRate> rate = endpoint.status.link_rate;
    endpoint.send_budget_ = endpoint.receive_budget_ = {rate ? count_bytes_per_step(*rate) : SIZE_MAX};
    std::erase_if(endpoint.pending_sockets_, [](const SocketPointer& socket) {
      socket->is_pending =
          !socket->is_finished && !socket->peer_socket->is_closed && (socket->is_closed || !socket->outgoing.empty());
      return !socket->is_pending;
    });
    for (const SocketPointer& socket : endpoint.pending_sockets_) add_flow(socket);
  }
  for (const Flow& flow : flows_) {
    ++(*flow.sender)->owner->send_budget_.flow_count;
    ++(*flow.sender)->peer_socket->owner->receive_budget_.flow_count;
  }
  // What a small flow leaves of its share goes to the larger ones.
  std::ranges::sort(flows_, {},
                    [](const Flow& flow) { return std::pair(flow.demand_bytes, (*flow.sender)->serial_number); });
  for (const Flow& flow : flows_) transfer_messages(flow, now);
  for (; !delayed_events_.empty() && delayed_events_.front().first <= now; delayed_events_.pop_front()) {
    WiredEndpoint::Event& event = delayed_events_.front().second;
    event.socket->owner->events_.push_back(std::move(event));
  }
  for (auto& [id, endpoint] : endpoints_) {
    if (!endpoint.pending_dials_.empty()) complete_dials(id, endpoint, now);
  }
}

void WiredFabric::complete_dials(NodeId id, WiredEndpoint& dialer, Duration now) {
  const auto can_connect = [](const WiredEndpoint& end) { return end.status.is_running && !end.status.is_isolated; };
  for (auto& [peer, attempt_time] : dialer.pending_dials_) {
    if (now < attempt_time) continue;
    attempt_time = now + kRedialInterval;
    const auto listener = endpoints_.find(peer);
    if (listener == endpoints_.end() || !can_connect(dialer) || !can_connect(listener->second)) continue;
    if (is_partitioned(dialer, id, listener->second, peer)) continue;
    const auto ends = std::make_shared<std::array<WiredEndpoint::Socket, 2>>();
    auto& [first, second] = *ends;
    first = {peer, &dialer, &second, socket_count_++};
    second = {id, &listener->second, &first, socket_count_++};
    for (WiredEndpoint::Socket& socket : *ends) {
      socket.owner->events_.push_back({WiredEndpoint::Event::Kind::kConnected, {ends, &socket}});
    }
    dialer.sockets_[peer] = {ends, &first};
  }
  std::erase_if(dialer.pending_dials_, [&](const auto& dial) { return dialer.sockets_.contains(dial.first); });
}

void WiredFabric::add_flow(const SocketPointer& sender) {
  const NodeId sender_id = sender->peer_socket->peer;
  const WiredEndpoint& endpoint = *sender->peer_socket->owner;
  if (!endpoint.status.is_running || endpoint.status.is_isolated || sender->owner->status.is_isolated) return;
  if (endpoint.status.is_stalled || sender->owner->status.is_stalled) return;
  if (is_partitioned(*sender->owner, sender_id, endpoint, sender->peer)) return;
  if (sender->outgoing.empty()) sender->transferred_bytes = 0;
  const auto peer_rate = endpoint.peer_read_rates.find(sender_id);
  const DataRate rate = peer_rate == endpoint.peer_read_rates.end() ? endpoint.status.read_rate : peer_rate->second;
  flows_.push_back({&sender, std::min(sender->outgoing_bytes - sender->transferred_bytes, count_bytes_per_step(rate))});
}

void WiredFabric::transfer_messages(const Flow& flow, Duration now) {
  using Kind = WiredEndpoint::Event::Kind;
  WiredEndpoint::Socket& sender = **flow.sender;
  const SocketPointer receiver(*flow.sender, sender.peer_socket);
  WiredEndpoint& endpoint = *receiver->owner;
  const std::array budgets{&sender.owner->send_budget_, &endpoint.receive_budget_};
  std::size_t share_bytes = flow.demand_bytes;
  for (auto* budget : budgets) share_bytes = std::min(share_bytes, budget->size_bytes / budget->flow_count--);
  for (auto* budget : budgets) budget->size_bytes -= share_bytes;

  const bool is_delayed = delay_ > Duration{} && is_wired(sender.peer.role) && is_wired(receiver->peer.role);
  const auto deliver_event = [&](WiredEndpoint::Event event) {
    is_delayed ? delayed_events_.push_back({now + delay_, std::move(event)})
               : endpoint.events_.push_back(std::move(event));
  };
  sender.transferred_bytes += share_bytes;
  sender.owner->sent_bytes_ += share_bytes;
  for (; !sender.outgoing.empty(); sender.outgoing.pop_front()) {
    const std::size_t size_bytes = get_wire_size(sender.outgoing.front());
    if (sender.transferred_bytes < size_bytes) return;
    sender.transferred_bytes -= size_bytes;
    sender.outgoing_bytes -= size_bytes;
    deliver_event({Kind::kMessage, receiver, std::move(sender.outgoing.front())});
  }
  sender.is_finished = sender.is_closed;
  if (sender.is_closed) deliver_event({Kind::kClosed, receiver});
}

}  // namespace ridgeline
