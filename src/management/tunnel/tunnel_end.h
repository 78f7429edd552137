#pragma once

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <map>
#include <thread>

#include "management/operations.h"

namespace ridgeline {

// The TCP connections at one end of a tunnel. A thread of its own moves their bytes between the exchanges.
class TunnelEnd {
 public:
  static constexpr std::size_t kMaxConnectionCount = 32;

  // The node's end, which connects to `host` for each new connection of the other end.
  TunnelEnd(std::string host, std::string port);
  // The operator's end, which listens on IPv4 loopback. With 0, the kernel chooses the port. Throws
  // boost::system::system_error.
  explicit TunnelEnd(std::uint16_t listen_port);
  TunnelEnd(const TunnelEnd&) = delete;
  TunnelEnd& operator=(const TunnelEnd&) = delete;
  ~TunnelEnd();

  [[nodiscard]] std::uint16_t get_listen_port() const { return listen_port_; }
  // These two wait for the thread, which never blocks.
  void write_chunks(const std::vector<TunnelChunk>& chunks);
  // What the connections have received, in equal shares of `max_bytes`.
  std::vector<TunnelChunk> take_chunks(std::size_t max_bytes);
  // The other end has lost them.
  void close_connections();

 private:
  class Connection;

  template <typename Function>
  auto call_thread(Function function);
  void accept_connections();

  boost::asio::io_context io_context_{1};
  boost::asio::executor_work_guard<boost::asio::io_context::executor_type> work_guard_{io_context_.get_executor()};
  std::string host_;
  std::string port_;
  boost::asio::ip::tcp::acceptor acceptor_{io_context_};
  std::uint16_t listen_port_ = 0;
  std::map<std::uint32_t, std::shared_ptr<Connection>> connections_;
  // IDs rise, so a late chunk of a closed connection opens none.
  std::uint32_t last_id_ = 0;
  std::thread thread_;
};

}  // namespace ridgeline
