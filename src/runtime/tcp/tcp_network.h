#pragma once

#include <deque>
#include <map>
#include <set>
#include <thread>

#include "runtime/event_loop.h"
#include "runtime/tcp/message_connection.h"

namespace ridgeline {

struct TcpNetworkConfig {
  NodeId id;
  Key wired_key{};
  // Empty for a node that only dials.
  std::optional<SocketAddress> listen_address;
  AddressBook peers;
  // Encrypts on loopback too. Off because it costs a copy and the cipher, and the traffic does not leave the host; turn
  // it on when a loopback address is the entrance of an unencrypted tunnel. See journal/runtime.md.
  bool always_encrypts = false;
  // At least 1. Each connection stays on one thread, which encrypts about 7 Gbit/s.
  std::size_t thread_count = 1;
};

// The WiredNetwork of gateways and archive nodes, for the node that `loop` drives. Threads of its own do the
// system calls and TLS, which would take a quarter of a gateway's protocol thread (journal/runtime.md).
class TcpNetwork final : public WiredNetwork, private MessageConnection::Listener {
 public:
  // Throws std::system_error if config.listen_address cannot be bound. Stop the io_context before destroying it.
  TcpNetwork(EventLoop& loop, TcpNetworkConfig config);
  ~TcpNetwork() override;

  void connect(NodeId peer) override;
  void disconnect(NodeId peer) override;
  void send(NodeId peer, Message message) override;
  [[nodiscard]] std::size_t get_backlog_bytes(NodeId peer) const override;

  // Dials a peer again if its address has changed. Other connections stay.
  void set_peers(AddressBook peers);
  SocketAddress get_listen_address() { return get_local_address(acceptor_.native_handle()); }

 private:
  using ConnectionPointer = std::shared_ptr<MessageConnection>;

  // The destructor waits for the handlers of its closed connections.
  struct SocketThread {
    SocketThread();

    boost::asio::io_context context{1};
    std::jthread thread;
    boost::asio::executor_work_guard<boost::asio::io_context::executor_type> work{context.get_executor()};
  };

  void handle_open(MessageConnection& connection) override;
  void handle_message(MessageConnection& connection, const Message& message) override;
  void handle_failure(MessageConnection& connection) override;

  void listen_for_connections(const SocketAddress& address);
  void accept_connections();
  void dial_peer(NodeId peer);
  // Dials every peer that needs it, now and then periodically.
  void redial_peers();
  MessageConnection& add_pending_connection(boost::asio::ip::tcp::socket socket,
                                            boost::asio::io_context& socket_context);
  boost::asio::io_context& get_socket_context(std::size_t index) {
    return socket_threads_[index % socket_threads_.size()].context;
  }

  EventLoop& loop_;
  TcpNetworkConfig config_;
  WiredCredentials credentials_;
  std::deque<SocketThread> socket_threads_;
  std::size_t accepted_count_ = 0;
  boost::asio::ip::tcp::acceptor acceptor_;
  boost::asio::steady_timer accept_timer_;
  boost::asio::steady_timer redial_timer_;
  MonotonicTime next_refusal_log_time_ = kDistantPast;
  std::set<NodeId> dialed_peers_;
  // Before the end of their handshake, oldest first.
  std::deque<ConnectionPointer> pending_connections_;
  std::map<NodeId, ConnectionPointer> open_connections_;
};

}  // namespace ridgeline
