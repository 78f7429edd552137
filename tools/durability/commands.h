#pragma once

#include <filesystem>
#include <optional>

#include "archive/archive_client.h"
#include "runtime/tcp/tcp_network.h"

namespace ridgeline::archive {

struct DurabilityOptions {
  std::vector<SocketAddress> archive_addresses;
  std::filesystem::path ledger_path;
  std::uint32_t camera_count = 16;
  int duration_s = 60;
  // The checker then dials no other node.
  std::optional<ArchiveId> only_node;
};

// A gateway's side of the archive, for nodes whose wired key is all zeros.
class ArchiveSession final : private ArchiveClient::Listener {
 public:
  ArchiveSession(GatewayId gateway, const DurabilityOptions& options)
      : network_(loop_, make_network_config({Role::kGateway, gateway}, options)),
        client_(make_archive_client({.id = {Role::kGateway, gateway}, .boot_time = get_now(), .network = &network_},
                                    {.archive_count = static_cast<std::uint32_t>(options.archive_addresses.size())},
                                    *this)) {
    loop_.start(*client_);
  }
  ~ArchiveSession() override { io_context_.stop(); }

  [[nodiscard]] MonotonicTime get_now() const { return clock_.get_now(); }
  ArchiveClient& get_client() { return *client_; }
  // Returns false at `deadline`.
  bool run_until(const std::function<bool()>& condition, MonotonicTime deadline) {
    loop_.request_poll();
    while (!condition() && get_now() < deadline) io_context_.run_one_for(1ms);
    return condition();
  }

  std::function<void(BlockKey)> saved_callback;

 private:
  static TcpNetworkConfig make_network_config(NodeId id, const DurabilityOptions& options) {
    TcpNetworkConfig config{.id = id};
    for (ArchiveId node = 0; node < options.archive_addresses.size(); ++node) {
      if (node == options.only_node.value_or(node))
        config.peers.emplace(NodeId{Role::kArchive, node}, options.archive_addresses[node]);
    }
    return config;
  }
  void handle_saved(MonotonicTime /*now*/, CameraId camera, BlockId block, int /*copy_count*/) override {
    saved_callback({camera, block.to_number()});
  }
  void handle_stored_epoch(MonotonicTime /*now*/, CameraId /*camera*/, std::uint32_t /*epoch*/) override {}

  ProcessClock clock_;
  boost::asio::io_context io_context_;
  EventLoop loop_{io_context_, clock_};
  TcpNetwork network_;
  std::unique_ptr<ArchiveClient> client_;
};

// Stores blocks for `duration_s`, appends the saved ones to the ledger, and prints the nodes' states as they change.
void record_blocks(const DurabilityOptions& options);
// Waits up to `duration_s` for the nodes to reconcile. Returns whether every block of the ledger is then read intact.
bool check_blocks(const DurabilityOptions& options);

}  // namespace ridgeline::archive
