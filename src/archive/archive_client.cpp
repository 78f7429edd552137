#include "archive/archive_client.h"

#include <set>

#include "archive/camera_clock_exchange.h"
#include "archive/client_request.h"
#include "archive/replicator.h"
#include "archive/store_forwarder.h"
#include "core/random.h"

namespace ridgeline {
namespace archive {
namespace {

constexpr std::size_t kMaxActiveRequests = 32;
// A shorter one is jitter.
constexpr Duration kMinPingDelay = 15ms;

class Client final : public ArchiveClient {
 public:
  Client(const NodeContext& context, const ArchiveClientConfig& config, Listener& listener)
      : listener_(listener),
        network_(*context.network),
        random_(mix_seed(static_cast<std::uint64_t>(context.boot_id), context.id.index)),
        links_(context, config.archive_count, config.placement),
        replicator_(context, links_, config.max_queue_bytes, listener),
        camera_clocks_(*context.network) {}

  void handle_connected(MonotonicTime now, NodeId peer) override {
    if (is_wired(peer.role)) replicator_.remove_carrier(now, peer);
    if (!links_.is_peer(peer)) return;
    camera_clocks_.remove_node(peer.index);
    links_.handle_connected(now, peer.index);
  }

  void handle_disconnected(MonotonicTime now, NodeId peer) override {
    if (is_wired(peer.role)) replicator_.remove_carrier(now, peer);
    if (links_.is_peer(peer)) links_.handle_disconnected(now, peer.index);
  }

  bool handle_forwarding_message(MonotonicTime now, const Message& message) override {
    std::optional<ForwardingMessage> parsed = parse_forwarding_message(message);
    if (!parsed) return false;
    if (auto* request = std::get_if<ForwardRequest>(&*parsed)) {
      carry_block(now, std::move(*request));
    } else {
      replicator_.handle_failure(now, std::get<ForwardFailure>(*parsed));
    }
    return true;
  }

  void handle_message(MonotonicTime now, NodeId peer, const Message& message) override {
    if (handle_forwarding_message(now, message)) return;
    const std::optional<ArchiveMessage> parsed = parse_message(message);
    if (!parsed || !links_.is_peer(peer) || !links_.get_link(peer.index).is_connected) {
      ++malformed_message_count_;
      return;
    }
    links_.handle_message(now, peer.index, *parsed);
    if (const auto* reply = std::get_if<StoreReply>(&*parsed)) {
      replicator_.handle_reply(now, peer.index, *reply);
    } else if (const auto* report = std::get_if<EpochReport>(&*parsed)) {
      nodes_with_epochs_.insert(peer.index);
      for (const auto& [camera, epoch] : report->epochs) listener_.handle_stored_epoch(now, camera, epoch);
    } else if (const auto* pong = std::get_if<Pong>(&*parsed)) {
      camera_clocks_.handle_pong(now, peer.index, *pong);
    } else if (const auto* clocks = std::get_if<CameraClockReport>(&*parsed)) {
      camera_clocks_.handle_report(now, peer.index, *clocks);
    } else {
      route_reply(peer.index, *parsed);
    }
  }

  MonotonicTime poll(MonotonicTime now) override {
    // Requests time out only through the links, whose heartbeat therefore suffices as their timer.
    const MonotonicTime links_deadline =
        links_.poll(now, [&](ArchiveId node) { return replicator_.get_queue_delay(now, node); });
    advance_requests(now);
    const RequestId last_advanced_request = last_request_;
    const MonotonicTime replicator_deadline = replicator_.poll(now);
    return last_request_ != last_advanced_request ? now : std::min(links_deadline, replicator_deadline);
  }

  void visit_metrics(const MetricVisitor& visitor) const override {
    replicator_.visit_metrics(visitor);
    visitor("archive_messages_malformed_total", static_cast<double>(malformed_message_count_));
    visitor("archive_heartbeats_total", static_cast<double>(links_.get_ping_count()));
    visitor("archive_requests_pending", static_cast<double>(requests_.size()));
    visitor("archive_nodes_reachable",
            static_cast<double>(std::ranges::count(get_health({}), true, &ArchiveHealth::is_reachable)));
  }

  void store_block(MonotonicTime now, const Block& block) override { replicator_.add_block(now, block); }

  void set_store_rate_limit(MonotonicTime now, std::optional<DataRate> limit) override {
    replicator_.set_rate_limit(now, limit);
  }

  void record_camera_block(MonotonicTime now, CameraId camera) override {
    replicator_.record_camera_block(now, camera);
  }

  RequestId read_page(MonotonicTime /*now*/, const ReadQuery& query, PageCallback callback) override {
    const RequestId id = ++last_request_;
    requests_[id] = make_page_request(links_, id, query, std::move(callback));
    return id;
  }

  RequestId query_timeline(MonotonicTime /*now*/, CameraId camera, UtcTime start_utc, UtcTime end_utc,
                           TimelineCallback callback) override {
    const RequestId id = ++last_request_;
    requests_[id] = make_timeline_request(links_, id, camera, {start_utc, end_utc}, std::move(callback));
    return id;
  }

  RequestId add_hold(MonotonicTime /*now*/, Hold hold, HoldCallback callback) override {
    RIDGELINE_CHECK(!find_hold_error(hold));
    if (hold.id == 0) hold.id = random_();
    return start_hold_request(HoldRecord{.hold = std::move(hold)}, std::move(callback));
  }

  RequestId release_hold(MonotonicTime /*now*/, std::uint64_t hold_id, HoldCallback callback) override {
    return start_hold_request(HoldRecord{.hold = {.id = hold_id}, .is_released = true}, std::move(callback));
  }

  RequestId list_holds(MonotonicTime /*now*/, HoldCallback callback) override {
    return start_hold_request(std::nullopt, std::move(callback));
  }

  void cancel_request(RequestId request) override { requests_.erase(request); }

  void add_camera_clock(MonotonicTime now, const CameraClockSample& sample) override {
    camera_clocks_.get_table().add_sample(now, sample);
  }

  std::optional<MonotonicTime> find_capture_time(const BlockHeader& header) override {
    return camera_clocks_.get_table().find_capture_time(header);
  }

  [[nodiscard]] bool has_learned_epochs() const override {
    return nodes_with_epochs_.size() == links_.get_placement().get_nodes().size();
  }

  [[nodiscard]] StoreTraffic get_store_traffic(MonotonicTime now) const override {
    std::vector<Duration> delays;
    for (const ArchiveId node : links_.get_placement().get_nodes()) {
      const ArchiveLinks::Link& link = links_.get_link(node);
      if (link.is_responsive() && link.pong->is_writable && link.busy_interval_count > 0)
        delays.push_back(link.outbound_path.get_queue_delay(now));
    }
    std::ranges::sort(delays);
    // Pings do not wait for a disk, and one slow node does not move their median. A block's age is the steadier
    // measure.
    const Duration ping_delay = delays.empty() ? Duration::zero() : delays[(delays.size() - 1) / 2];
    return {ping_delay < kMinPingDelay ? ping_delay : replicator_.find_delivery_delay(now).value_or(ping_delay),
            replicator_.get_acked_bytes() + carried_bytes_, carried_bytes_};
  }

  [[nodiscard]] std::vector<ArchiveHealth> get_health(MonotonicTime now) const override {
    std::vector<ArchiveHealth> health;
    for (const ArchiveId node : links_.get_placement().get_nodes()) {
      const ArchiveLinks::Link& link = links_.get_link(node);
      const Pong pong = link.pong.value_or(Pong{});
      health.push_back({to_node_id(node), link.is_responsive(), pong.is_writable, pong.is_reconciled,
                        pong.is_retention_shortened, pong.used_bytes, pong.oldest_footage_age});
      health.back().info = pong.info;
      health.back().disks = link.disks;
      if (link.is_responsive() && pong.utc) health.back().utc = *pong.utc + (now - link.pong_time);
      health.back().utc_uncertainty = link.pong_time - pong.ping_time;
    }
    return health;
  }

 private:
  void carry_block(MonotonicTime now, ForwardRequest request) {
    Block& block = request.store.block;
    std::optional<SharedBytes> media = listener_.find_live_media(block.header);
    if (!media) {
      return network_.send({Role::kGateway, request.origin},
                           encode_forwarding_message(ForwardFailure{get_key(block.header), request.targets}));
    }
    carried_bytes_ += media->size();
    block.media = std::move(*media);
    forward_block(now, links_, network_, std::move(request));
  }

  RequestId start_hold_request(std::optional<HoldRecord> change, HoldCallback callback) {
    const RequestId id = ++last_request_;
    requests_[id] = make_hold_request(links_, id, std::move(change), std::move(callback));
    return id;
  }

  void route_reply(ArchiveId node, const ArchiveMessage& message) {
    std::visit(
        [&](const auto& fields) {
          if constexpr (requires { fields.exchange; }) {
            const auto request = requests_.find(fields.exchange >> kRoundBits);
            if (request != requests_.end()) request->second->handle_reply(node, message);
          }
        },
        message);
  }

  // A callback may add and cancel requests, so the loop holds no iterator across it.
  void advance_requests(MonotonicTime now) {
    std::size_t active_count = 0;
    for (auto next = requests_.begin(); next != requests_.end() && active_count < kMaxActiveRequests;) {
      const RequestId id = next->first;
      if (next->second->advance(now)) {
        requests_.extract(next).mapped()->deliver_result(now);
      } else {
        ++active_count;
      }
      next = requests_.upper_bound(id);
    }
  }

  Listener& listener_;
  WiredNetwork& network_;
  Random random_;
  ArchiveLinks links_;
  Replicator replicator_;
  CameraClockExchange camera_clocks_;
  std::set<ArchiveId> nodes_with_epochs_;
  std::map<RequestId, std::unique_ptr<ClientRequest>> requests_;
  RequestId last_request_ = 0;
  std::uint64_t malformed_message_count_ = 0;
  std::uint64_t carried_bytes_ = 0;
};

}  // namespace
}  // namespace archive

std::unique_ptr<ArchiveClient> make_archive_client(const NodeContext& context, const ArchiveClientConfig& config,
                                                   ArchiveClient::Listener& listener) {
  return std::make_unique<archive::Client>(context, config, listener);
}

}  // namespace ridgeline
