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

// What the kernel has already accepted is still delivered.
void WiredEndpoint::Socket::close() {
  is_closed = true;
  for (; outgoing_bytes > kSocketBufferBytes; outgoing.pop_back()) outgoing_bytes -= get_wire_size(outgoing.back());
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
  Socket* socket = find_announced_socket(peer);
  if (socket == nullptr) return;
  socket->outgoing_bytes += get_wire_size(message);
  socket->outgoing.push_back(std::move(message));
}

std::size_t WiredEndpoint::get_backlog_bytes(NodeId peer) const {
  const Socket* socket = find_announced_socket(peer);
  return socket == nullptr ? 0 : std::max(socket->outgoing_bytes, kSocketBufferBytes) - kSocketBufferBytes;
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
  for (const Event& event : std::exchange(events_, {})) event.socket->close();
  for (const auto& [peer, socket] : std::exchange(sockets_, {})) socket->close();
  dialed_peers_.clear();
  pending_dials_.clear();
}

WiredEndpoint::Socket* WiredEndpoint::find_announced_socket(NodeId peer) const {
  const auto entry = sockets_.find(peer);
  return entry != sockets_.end() && entry->second->is_announced ? entry->second.get() : nullptr;
}

void WiredEndpoint::close_socket(NodeId peer) {
  if (const auto entry = sockets_.extract(peer)) entry.mapped()->close();
}

void WiredEndpoint::report_disconnection(Node& node, MonotonicTime now, NodeId peer) {
  close_socket(peer);
  if (dialed_peers_.contains(peer)) pending_dials_[peer] = 0us;
  node.handle_disconnected(now, peer);
}

void WiredFabric::exchange_messages(Duration now) {
  std::erase_if(connections_, [](const auto& connection) {
    const auto& [first, second] = connection;
    return (first->is_closed && second->is_closed) || first->is_finished || second->is_finished;
  });
  for (auto& [id, endpoint] : endpoints_) {
    const std::optional<DataRate> rate = endpoint.status.link_rate;
    endpoint.send_budget_ = endpoint.receive_budget_ = {rate ? count_bytes_per_step(*rate) : SIZE_MAX};
  }
  flows_.clear();
  for (const auto& [first, second] : connections_) {
    if (first->owner->status.is_isolated || second->owner->status.is_isolated) continue;
    if (is_partitioned(*first->owner, second->peer, *second->owner, first->peer)) continue;
    add_flow(*first, second);
    add_flow(*second, first);
  }
  // What a small flow leaves of its share goes to the larger ones.
  std::ranges::stable_sort(flows_, {}, &Flow::demand_bytes);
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
  const auto open_socket = [](WiredEndpoint& owner, NodeId peer) {
    auto socket = std::make_shared<WiredEndpoint::Socket>(WiredEndpoint::Socket{.peer = peer, .owner = &owner});
    owner.events_.push_back({WiredEndpoint::Event::Kind::kConnected, socket});
    return socket;
  };
  for (auto& [peer, attempt_time] : dialer.pending_dials_) {
    if (now < attempt_time) continue;
    attempt_time = now + kRedialInterval;
    const auto listener = endpoints_.find(peer);
    if (listener == endpoints_.end() || !can_connect(dialer) || !can_connect(listener->second)) continue;
    if (is_partitioned(dialer, id, listener->second, peer)) continue;
    dialer.sockets_[peer] = open_socket(dialer, peer);
    connections_.emplace_back(dialer.sockets_[peer], open_socket(listener->second, id));
  }
  std::erase_if(dialer.pending_dials_, [&](const auto& dial) { return dialer.sockets_.contains(dial.first); });
}

void WiredFabric::add_flow(WiredEndpoint::Socket& sender, const SocketPointer& receiver) {
  if (sender.outgoing.empty() && !sender.is_closed) return;
  WiredEndpoint& endpoint = *receiver->owner;
  if (receiver->is_closed || !endpoint.status.is_running) return;
  if (sender.outgoing.empty()) sender.transferred_bytes = 0;
  const auto peer_rate = endpoint.peer_read_rates.find(receiver->peer);
  const DataRate rate = peer_rate == endpoint.peer_read_rates.end() ? endpoint.status.read_rate : peer_rate->second;
  flows_.push_back(
      {&sender, &receiver, std::min(sender.outgoing_bytes - sender.transferred_bytes, count_bytes_per_step(rate))});
  ++sender.owner->send_budget_.flow_count;
  ++endpoint.receive_budget_.flow_count;
}

void WiredFabric::transfer_messages(const Flow& flow, Duration now) {
  using Kind = WiredEndpoint::Event::Kind;
  WiredEndpoint::Socket& sender = *flow.sender;
  const SocketPointer& receiver = *flow.receiver;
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
