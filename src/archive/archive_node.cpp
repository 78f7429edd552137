#include "archive/archive_node.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "archive/archive_server.h"
#include "archive/store_forwarder.h"
#include "archive/table_store.h"
#include "wire/peer_tunnel.h"

namespace ridgeline {
namespace archive {
namespace {

constexpr Duration kReopenDelay = 1s;
constexpr Duration kDiskPollInterval = 10ms;
constexpr Duration kMaxPeriod = 100 * 365 * 24h;

void validate_config(NodeId id, const ArchiveConfig& config) {
  const auto check_range = [](std::string_view name, auto value, auto minimum, auto maximum) {
    if (value >= minimum && value <= maximum) return;
    throw ConfigError(fmt::format("{} must be in [{}, {}], got {}", name, minimum, maximum, value));
  };
  constexpr std::uint64_t kMaxBytes = std::uint64_t{1} << 60;
  check_range("archive_count", config.archive_count, 1U, kMaxArchiveCount);
  check_range("the archive node's index", id.index, 0U, config.archive_count - 1);
  if (config.placement.retired_nodes.contains(id.index)) throw ConfigError(to_string(id) + " is retired");
  check_range("retention in seconds", to_seconds(config.retention), to_seconds(kMinRetention), to_seconds(kMaxPeriod));
  check_range("scrub_period in seconds", to_seconds(config.scrub_period), 0.1, to_seconds(kMaxPeriod));
  check_range("commit_interval in milliseconds", to_milliseconds(config.commit_interval), 0.0, 500.0);
  check_range("segment_bytes", config.segment_bytes, kMinSegmentBytes, kMaxBytes);
  if (config.quota_bytes != 0) check_range("a nonzero quota_bytes", config.quota_bytes, kMinQuotaBytes, kMaxBytes);
}

// Tracks the connections, and opens the storage: at boot, and after a failed attempt, index corruption or a remount.
class ArchiveNode final : public Node {
 public:
  ArchiveNode(const NodeContext& context, const ArchiveConfig& config)
      : environment_{context, config, DataFiles(context),
                     ArchiveLinks(context, config.archive_count, config.placement)},
        last_poll_time_(context.boot_time) {
    environment_.files.poll(context.boot_time);
    open_server(context.boot_time);
  }

  void handle_connected(MonotonicTime now, NodeId peer) override {
    if (environment_.links.is_peer(peer)) {
      environment_.links.handle_connected(now, peer.index);
    } else if (peer.role == Role::kGateway && !environment_.config.retired_nodes.contains(peer)) {
      environment_.gateways.insert(peer);
    } else {
      environment_.context.network->disconnect(peer);
      return;
    }
    use_server(now, [&] { server_->handle_connected(now, peer); });
  }

  void handle_disconnected(MonotonicTime now, NodeId peer) override {
    if (environment_.links.is_peer(peer)) environment_.links.handle_disconnected(now, peer.index);
    environment_.gateways.erase(peer);
    if (server_) server_->handle_disconnected(peer);
  }

  void handle_message(MonotonicTime now, NodeId peer, const Message& message) override {
    if (forward_tunnel_message(*environment_.context.network, peer, message)) return;
    if (environment_.gateways.contains(peer) && table_.handle_message(peer, message)) return;
    if (handle_forwarded_block(now, message)) return;
    const std::optional<ArchiveMessage> parsed = parse_message(message);
    const bool is_archive = environment_.links.is_peer(peer) && environment_.links.get_link(peer.index).is_connected;
    if (!parsed || !(is_archive || environment_.gateways.contains(peer))) {
      ++environment_.counters.malformed_messages;
      return;
    }
    if (is_archive) environment_.links.handle_message(now, peer.index, *parsed);
    use_server(now, [&] { server_->handle_message(now, peer, *parsed); });
  }

  MonotonicTime poll(MonotonicTime now) override {
    last_poll_time_ = now;
    environment_.files.poll(now);
    if (const std::uint64_t generation = environment_.context.file_system->get_mount_generation();
        generation != std::exchange(mount_generation_, generation)) {
      spdlog::warn("{}: the data directory has been unmounted", to_string(environment_.context.id));
      server_.reset();
      environment_.files.restart_disks();
    }
    if (!server_ && now >= reopen_time_) open_server(now);
    MonotonicTime deadline = environment_.links.poll(now);
    use_server(now, [&] { deadline = std::min(deadline, server_->poll(now)); });
    return server_ ? std::min(deadline, table_.save_changes(now)) : std::min(deadline, reopen_time_);
  }

  void stop(MonotonicTime /*now*/) override { server_.reset(); }

  void visit_metrics(const MetricVisitor& visitor) const override {
    const auto visit = [&](std::string_view name, auto value) { visitor(name, static_cast<double>(value)); };
    const Pong status = server_ ? server_->get_status(last_poll_time_) : Pong{};
    visit("archive_writable", status.is_writable);
    visit("archive_reconciled", status.is_reconciled);
    visit("archive_retention_shortened", status.is_retention_shortened);
    visit("archive_used_bytes", status.used_bytes);
    visit("archive_oldest_footage_age_seconds", to_seconds(status.oldest_footage_age));
    const ArchiveServer::Counters& counters = environment_.counters;
    visit("archive_commits_total", counters.commits);
    visit("archive_blocks_committed_total", counters.committed_blocks);
    visit("archive_blocks_duplicate_total", counters.duplicate_blocks);
    visit("archive_blocks_conflicting_total", counters.conflicting_blocks);
    visit("archive_blocks_rejected_total", counters.rejected_blocks);
    visit("archive_messages_malformed_total", counters.malformed_messages);
    visit("archive_io_errors_total", counters.io_errors + environment_.files.get_read_error_count());
    visit("archive_index_resets_total", counters.index_resets);
    if (server_) server_->visit_metrics(last_poll_time_, visitor);
  }

 private:
  // Returns false if `message` is not a ForwardRequest.
  bool handle_forwarded_block(MonotonicTime now, const Message& message) {
    const std::optional<ForwardingMessage> parsed = parse_forwarding_message(message);
    const auto* request = parsed ? std::get_if<ForwardRequest>(&*parsed) : nullptr;
    if (request == nullptr) return false;
    const NodeContext& context = environment_.context;
    const NodeId origin{Role::kGateway, request->origin};
    // An origin that is not connected gets no ack, and sends the block again.
    if (accept_forwarded_block(now, environment_.links, *context.network, context.id.index, *request) &&
        environment_.gateways.contains(origin)) {
      handle_message(now, origin, encode_message(request->store));
    }
    return true;
  }

  void open_server(MonotonicTime now) {
    if (!environment_.files.get_disks().is_ready()) {
      reopen_time_ = now + kDiskPollInterval;
      return;
    }
    try {
      environment_.files.load_directory();
      server_.emplace(now, environment_, is_index_corrupt_);
    } catch (const CorruptIndexError& error) {
      handle_corrupt_index(now, error);
      return;
    } catch (const std::system_error& error) {
      environment_.report_error(now, error);
      reopen_time_ = now + kReopenDelay;
      return;
    }
    is_index_corrupt_ = false;
    table_.load_file();
    // Requests that arrived without a server were dropped.
    for (const NodeId gateway : std::set(environment_.gateways)) environment_.reset_connection(now, gateway);
    for (ArchiveId node = 0; node < environment_.config.archive_count; ++node) {
      if (environment_.links.get_link(node).is_connected) environment_.reset_connection(now, to_node_id(node));
    }
  }

  template <typename Operation>
  void use_server(MonotonicTime now, const Operation& operation) {
    try {
      if (server_) operation();
    } catch (const CorruptIndexError& error) {
      server_.reset();
      handle_corrupt_index(now, error);
    } catch (const StaleIndexError& error) {
      server_.reset();
      environment_.report_error(now, error);
      reopen_time_ = now;
    }
  }

  void handle_corrupt_index(MonotonicTime now, const CorruptIndexError& error) {
    environment_.report_error(now, error);
    if (environment_.files.is_disk_offline()) {
      reopen_time_ = now + kReopenDelay;
      return;
    }
    ++environment_.counters.index_resets;
    reopen_time_ = std::exchange(is_index_corrupt_, true) ? now + kReopenDelay : now;
  }

  ArchiveServer::Environment environment_;
  std::optional<ArchiveServer> server_;
  TableStore table_{environment_.context};
  std::uint64_t mount_generation_ = 0;
  bool is_index_corrupt_ = false;
  MonotonicTime reopen_time_;
  MonotonicTime last_poll_time_;
};

}  // namespace
}  // namespace archive

std::unique_ptr<Node> make_archive_node(const NodeContext& context, const ArchiveConfig& config) {
  archive::validate_config(context.id, config);
  return std::make_unique<archive::ArchiveNode>(context, config);
}

}  // namespace ridgeline
