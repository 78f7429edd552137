#include "runtime/tcp/tcp_network.h"

#include <spdlog/spdlog.h>

namespace ridgeline {
namespace {

using boost::asio::ip::tcp;
using boost::system::error_code;

constexpr Duration kRetryInterval = 200ms;
constexpr Duration kRefusalLogInterval = 10s;
constexpr std::size_t kMaxPendingConnectionCount = 256;

}  // namespace

TcpNetwork::SocketThread::SocketThread() {
  thread = std::jthread([this] {
    ::pthread_setname_np(::pthread_self(), "wired");
    context.run();
  });
}

TcpNetwork::TcpNetwork(EventLoop& loop, TcpNetworkConfig config)
    : loop_(loop),
      config_(std::move(config)),
      credentials_(config_.id, config_.wired_key),
      socket_threads_(config_.thread_count),
      acceptor_(loop.get_io_context()),
      accept_timer_(loop.get_io_context()),
      redial_timer_(loop.get_io_context()) {
  if (config_.listen_address) listen_for_connections(*config_.listen_address);
  redial_peers();
}

TcpNetwork::~TcpNetwork() {
  for (const ConnectionPointer& connection : pending_connections_) connection->close();
  for (const auto& [peer, connection] : open_connections_) connection->close();
}

void TcpNetwork::listen_for_connections(const SocketAddress& address) try {
  acceptor_ = tcp::acceptor(loop_.get_io_context(), to_tcp_endpoint(address));
  acceptor_.non_blocking(true);
  accept_connections();
} catch (const boost::system::system_error& error) {
  throw std::system_error(error.code(), "cannot listen on TCP address " + to_string(address));
}

void TcpNetwork::connect(NodeId peer) {
  if (dialed_peers_.insert(peer).second) dial_peer(peer);
}

void TcpNetwork::disconnect(NodeId peer) {
  dialed_peers_.erase(peer);
  if (const auto entry = open_connections_.extract(peer)) entry.mapped()->close();
  std::erase_if(pending_connections_, [&](const ConnectionPointer& connection) {
    if (connection->get_peer() == peer) connection->close();
    return connection->get_peer() == peer;
  });
}

void TcpNetwork::set_peers(AddressBook peers) {
  std::swap(peers, config_.peers);
  for (const auto& [peer, old_address] : peers) {
    const auto address = config_.peers.find(peer);
    if (address == config_.peers.end() || address->second == old_address || !dialed_peers_.contains(peer)) continue;
    const bool was_open = open_connections_.contains(peer);
    disconnect(peer);
    connect(peer);
    if (was_open) loop_.get_node().handle_disconnected(loop_.get_now(), peer);
  }
}

void TcpNetwork::send(NodeId peer, Message message) {
  const auto entry = open_connections_.find(peer);
  if (entry != open_connections_.end()) entry->second->send(std::move(message));
}

std::size_t TcpNetwork::get_backlog_bytes(NodeId peer) const {
  const auto entry = open_connections_.find(peer);
  return entry == open_connections_.end() ? 0 : entry->second->get_backlog_bytes();
}

MessageConnection& TcpNetwork::add_pending_connection(tcp::socket socket, boost::asio::io_context& socket_context) {
  if (pending_connections_.size() == kMaxPendingConnectionCount) {
    pending_connections_.front()->close();
    pending_connections_.pop_front();
  }
  MessageConnection::Listener& listener = *this;
  return *pending_connections_.emplace_back(std::make_shared<MessageConnection>(
      std::move(socket), socket_context, credentials_, config_.always_encrypts, loop_.get_io_context(), listener));
}

void TcpNetwork::accept_connections() {
  // A pending async_accept() would hold a socket of a SocketThread, which it may outlive.
  acceptor_.async_wait(tcp::acceptor::wait_read, [this](error_code error) {
    if (error == boost::asio::error::operation_aborted) return;
    boost::asio::io_context& socket_context = get_socket_context(accepted_count_);
    tcp::socket socket(socket_context);
    acceptor_.accept(socket, error);
    if (!error) {
      ++accepted_count_;
      add_pending_connection(std::move(socket), socket_context).accept();
    }
    if (!error || error == boost::asio::error::would_block) return accept_connections();
    // An error such as EMFILE would repeat immediately.
    accept_timer_.expires_after(kRetryInterval);
    accept_timer_.async_wait([this](error_code timer_error) {
      if (!timer_error) accept_connections();
    });
  });
}

void TcpNetwork::dial_peer(NodeId peer) {
  const auto address = config_.peers.find(peer);
  if (address == config_.peers.end() || open_connections_.contains(peer)) return;
  const auto is_for_peer = [&](const ConnectionPointer& connection) { return connection->get_peer() == peer; };
  if (std::ranges::any_of(pending_connections_, is_for_peer)) return;
  boost::asio::io_context& socket_context = get_socket_context(peer.index);
  add_pending_connection(tcp::socket(socket_context), socket_context).dial(peer, address->second);
}

void TcpNetwork::redial_peers() {
  for (const NodeId peer : dialed_peers_) dial_peer(peer);
  redial_timer_.expires_after(kRetryInterval);
  redial_timer_.async_wait([this](error_code error) {
    if (!error) redial_peers();
  });
}

void TcpNetwork::handle_open(MessageConnection& connection) {
  const NodeId peer = *connection.get_peer();
  // The peer dialed again, so it has given up the old connection.
  if (const auto entry = open_connections_.extract(peer)) {
    entry.mapped()->close();
    loop_.get_node().handle_disconnected(loop_.get_now(), peer);
  }
  loop_.request_poll();
  // The node may have called disconnect() just now.
  if (std::erase(pending_connections_, connection.shared_from_this()) == 0) return;
  open_connections_[peer] = connection.shared_from_this();
  loop_.get_node().handle_connected(loop_.get_now(), peer);
}

void TcpNetwork::handle_message(MessageConnection& connection, const Message& message) {
  loop_.get_node().handle_message(loop_.get_now(), *connection.get_peer(), message);
  loop_.request_poll();
}

void TcpNetwork::handle_failure(MessageConnection& connection) {
  if (connection.get_refused_peer() && loop_.get_now() >= next_refusal_log_time_) {
    next_refusal_log_time_ = loop_.get_now() + kRefusalLogInterval;
    spdlog::error("{}: the handshake with {} failed: its wired_key differs, or another node has its address",
                  to_string(config_.id), to_string(*connection.get_refused_peer()));
  }
  if (std::erase(pending_connections_, connection.shared_from_this()) > 0) return;
  const NodeId peer = *connection.get_peer();
  open_connections_.erase(peer);
  loop_.get_node().handle_disconnected(loop_.get_now(), peer);
  loop_.request_poll();
}

}  // namespace ridgeline
