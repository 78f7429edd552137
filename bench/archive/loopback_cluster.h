#pragma once

#include <filesystem>

#include "archive/archive_client.h"
#include "archive/archive_node.h"
#include "runtime/tcp/tcp_network.h"

namespace ridgeline::archive {

// Archive nodes on a thread each, and an ArchiveClient on the calling thread.
class LoopbackCluster final : private ArchiveClient::Listener {
 public:
  LoopbackCluster(std::filesystem::path directory, ArchiveConfig config);
  ~LoopbackCluster() override;

  // Runs the client until `is_done` returns true, which is asked after every event and every millisecond.
  void run_until(const std::function<bool()>& is_done);
  void run_until_reconciled(const std::function<void()>& step = [] {});
  // Makes the client act on the calls made since the last poll.
  void request_poll() { loop_.request_poll(); }
  void wipe_node(std::uint32_t node);

  [[nodiscard]] MonotonicTime get_now() const { return clock_.get_now(); }
  ArchiveClient& get_client() { return *client_; }
  // The longest poll() of any running node.
  [[nodiscard]] Duration get_longest_poll() const;
  // Waits for the node's thread.
  double read_metric(std::uint32_t node, std::string_view name);

  std::function<void(CameraId camera, BlockId block)> saved_callback;

 private:
  class Host;

  void handle_saved(MonotonicTime now, CameraId camera, BlockId block, int copy_count) override;
  void handle_stored_epoch(MonotonicTime /*now*/, CameraId /*camera*/, std::uint32_t /*epoch*/) override {}
  void start_node(std::uint32_t node);

  std::filesystem::path directory_;
  ArchiveConfig config_;
  ProcessClock clock_;
  Observer observer_;
  AddressBook addresses_;
  std::vector<std::unique_ptr<Host>> hosts_;
  boost::asio::io_context io_context_;
  EventLoop loop_{io_context_, clock_};
  std::optional<TcpNetwork> network_;
  std::unique_ptr<ArchiveClient> client_;
};

// Prints the median, the 99th percentile and the maximum.
void print_latencies(std::string_view name, std::vector<Duration> latencies);

}  // namespace ridgeline::archive
