#pragma once

#include <boost/asio/post.hpp>
#include <boost/asio/signal_set.hpp>
#include <boost/asio/thread_pool.hpp>

#include "apps/node/node_process.h"
#include "runtime/tcp/tcp_network.h"

namespace ridgeline {

// The event loop and the TCP network of a gateway or an archive node.
class WiredRuntime {
 public:
  explicit WiredRuntime(NodeProcess& process, std::size_t socket_thread_count = 1)
      : process_(process),
        loop_(io_context_, process.get_platform().get_clock()),
        network_(loop_, make_network_config(process.get_config(), socket_thread_count)) {}

  EventLoop& get_loop() { return loop_; }
  WiredNetwork& get_network() { return network_; }

  void start_node(Node& node, NodeProcess::ReloadHandler on_reload = {}) {
    loop_.start(process_.get_platform().wrap_node(node));
    wait_for_signal(node, [this, on_reload = std::move(on_reload)](const NodeConfig& config) {
      if (on_reload) on_reload(config);
      network_.set_peers(config.wired.peers);
      loop_.request_poll();
    });
  }
  // From now on, SIGTERM and SIGINT wait for run_loop(), and stop `node` before they end the process.
  void stop_on_signal(const std::unique_ptr<Node>& node) {
    stop_signals_.add(SIGTERM);
    stop_signals_.add(SIGINT);
    stop_signals_.async_wait([this, &node](boost::system::error_code error, int signal_number) {
      if (!error) process_.stop_process(*node, signal_number);
    });
  }
  // Runs until the process is killed.
  void run_loop() { io_context_.run(); }

 private:
  static TcpNetworkConfig make_network_config(const NodeConfig& config, std::size_t thread_count) {
    const WiredConfig& wired = config.wired;
    return {config.id, wired.key, wired.listen_address, wired.peers, wired.always_encrypts, thread_count};
  }

  void wait_for_signal(Node& node, const NodeProcess::ReloadHandler& on_reload) {
    signals_.async_wait([this, &node, on_reload](boost::system::error_code error, int signal_number) {
      if (error) return;
      if (signal_number == SIGHUP) {
        reload_config(node, on_reload);
      } else {
        process_.log_metrics(node);
      }
      wait_for_signal(node, on_reload);
    });
  }

  // A gateway's file lists every site. Parsing it on the protocol thread would stall all streams.
  void reload_config(Node& node, const NodeProcess::ReloadHandler& on_reload) {
    boost::asio::post(reload_thread_, [this, &node, on_reload] {
      std::optional<NodeConfig> config = process_.read_new_config();
      if (!config) return;
      boost::asio::post(io_context_, [this, &node, on_reload, config = *std::move(config)] {
        process_.apply_config(node, config, on_reload);
      });
    });
  }

  NodeProcess& process_;
  boost::asio::io_context io_context_{1};
  boost::asio::signal_set signals_{io_context_, SIGHUP, SIGUSR1};
  boost::asio::signal_set stop_signals_{io_context_};
  EventLoop loop_;
  TcpNetwork network_;
  boost::asio::thread_pool reload_thread_{1};
};

}  // namespace ridgeline
