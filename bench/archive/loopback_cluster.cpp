#include "archive/loopback_cluster.h"

#include <fmt/format.h>

#include <boost/asio/packaged_task.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <thread>

#include "runtime/posix_file_system.h"
#include "runtime/threaded_disk_queue.h"

namespace ridgeline::archive {

// Runs an archive node, and times its polls.
class LoopbackCluster::Host final : public Node {
 public:
  Host(const std::filesystem::path& directory, ArchiveConfig config, const TcpNetworkConfig& network_config)
      : file_system_(make_posix_file_system(directory)), network_(loop_, network_config) {
    address = network_.get_listen_address();
    config.index_path = directory / "index.sqlite";
    node_ = make_archive_node({.id = network_config.id,
                               .boot_id = draw_boot_id(),
                               .boot_time = clock_.get_now(),
                               .network = &network_,
                               .file_system = file_system_.get(),
                               .observer = &observer_,
                               .disk_queue = &disk_queue_},
                              config);
    loop_.start(*this);
    thread_ = std::jthread([this] { io_context_.run(); });
  }
  ~Host() override { io_context_.stop(); }

  void handle_connected(MonotonicTime now, NodeId peer) override { node_->handle_connected(now, peer); }
  void handle_disconnected(MonotonicTime now, NodeId peer) override { node_->handle_disconnected(now, peer); }
  void handle_message(MonotonicTime now, NodeId peer, const Message& message) override {
    node_->handle_message(now, peer, message);
  }
  MonotonicTime poll(MonotonicTime now) override {
    const MonotonicTime deadline = node_->poll(now);
    longest_poll = std::max(longest_poll.load(), clock_.get_now() - now);
    return deadline;
  }

  double read_metric(std::string_view name) {
    std::packaged_task<double()> task([&] {
      double result = 0;
      node_->visit_metrics([&](std::string_view metric, double value) { result = metric == name ? value : result; });
      return result;
    });
    return boost::asio::post(io_context_, std::move(task)).get();
  }

  SocketAddress address;
  std::atomic<Duration> longest_poll;

 private:
  ProcessClock clock_;
  Observer observer_;
  boost::asio::io_context io_context_;
  EventLoop loop_{io_context_, clock_};
  std::unique_ptr<FileSystem> file_system_;
  TcpNetwork network_;
  ThreadedDiskQueue disk_queue_{loop_, kDataDirectoryReadThreadCount};
  std::unique_ptr<Node> node_;
  std::jthread thread_;
};

LoopbackCluster::LoopbackCluster(std::filesystem::path directory, ArchiveConfig config)
    : directory_(std::move(directory)), config_(std::move(config)), hosts_(config_.archive_count) {
  // A node dials those with a higher index, so it starts after their ports are known.
  for (std::uint32_t node = config_.archive_count; node-- > 0;) start_node(node);
  const NodeId id{Role::kGateway, 0};
  network_.emplace(loop_, TcpNetworkConfig{.id = id, .peers = addresses_});
  client_ = make_archive_client({.id = id, .boot_time = get_now(), .network = &*network_, .observer = &observer_},
                                {.archive_count = config_.archive_count}, *this);
  loop_.start(*client_);
}

LoopbackCluster::~LoopbackCluster() { io_context_.stop(); }

void LoopbackCluster::start_node(std::uint32_t node) {
  const NodeId id{Role::kArchive, node};
  hosts_[node] = std::make_unique<Host>(
      directory_ / std::to_string(node), config_,
      TcpNetworkConfig{.id = id, .listen_address = SocketAddress::parse("127.0.0.1:0"), .peers = addresses_});
  addresses_[id] = hosts_[node]->address;
}

void LoopbackCluster::wipe_node(std::uint32_t node) {
  hosts_[node].reset();
  // Deleting the files would stall the client.
  std::filesystem::rename(directory_ / std::to_string(node), directory_ / "wiped");
  start_node(node);
  network_->set_peers(addresses_);
  run_until([&] { return !client_->get_health(get_now())[node].is_reconciled; });
}

void LoopbackCluster::run_until(const std::function<bool()>& is_done) {
  while (!is_done()) io_context_.run_one_for(1ms);
}

void LoopbackCluster::run_until_reconciled(const std::function<void()>& step) {
  run_until([&] {
    step();
    return std::ranges::all_of(client_->get_health(get_now()), &ArchiveHealth::is_reconciled);
  });
}

Duration LoopbackCluster::get_longest_poll() const {
  Duration longest{};
  for (const auto& host : hosts_) longest = std::max(longest, host->longest_poll.load());
  return longest;
}

double LoopbackCluster::read_metric(std::uint32_t node, std::string_view name) {
  return hosts_[node]->read_metric(name);
}

void LoopbackCluster::handle_saved(MonotonicTime /*now*/, CameraId camera, BlockId block, int /*copy_count*/) {
  saved_callback(camera, block);
}

void print_latencies(std::string_view name, std::vector<Duration> latencies) {
  if (latencies.empty()) return;
  std::ranges::sort(latencies);
  fmt::print("{}: p50 {:.1f} ms, p99 {:.1f} ms, max {:.1f} ms ({} samples)\n", name,
             to_milliseconds(latencies[latencies.size() / 2]), to_milliseconds(latencies[latencies.size() * 99 / 100]),
             to_milliseconds(latencies.back()), latencies.size());
}

}  // namespace ridgeline::archive
