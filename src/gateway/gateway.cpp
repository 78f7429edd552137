#include "gateway/gateway.h"

#include <algorithm>
#include <set>

#include "gateway/connection_table.h"
#include "gateway/null_receiver.h"
#include "gateway/peer_router.h"
#include "gateway/radio/camera_session.h"
#include "management/fleet_controller.h"
#include "management/gateway_extension.h"

namespace ridgeline {
namespace {

constexpr Duration kViewerTickInterval = 100ms;
constexpr Duration kBusyLinkDelay = 100ms;
constexpr Duration kStarvedSubscriberDelay = 1s;
constexpr Duration kBudgetFlushInterval = 5ms;
// Live video starts after this long even if a peer or an archive node has not reported its epochs.
constexpr Duration kEpochTimeout = 1s;
// One camera that reports an epoch further ahead of the time must not raise those of all others.
constexpr Duration kMaxEpochFloorLead = 1h;

NodeContext replace_network(NodeContext context, WiredNetwork& network) {
  context.network = &network;
  return context;
}

MeshConfig add_extension(MeshConfig config, MeshExtension& extension) {
  config.extension = &extension;
  return config;
}

NodeContext replace_wall_clock(NodeContext context, const WallClock& clock) {
  context.wall_clock = &clock;
  return context;
}

}  // namespace

class Gateway::Implementation final : private PeerRouter::Listener,
                                      private CameraReceiver::Listener,
                                      private ArchiveClient::Listener {
 public:
  Implementation(const NodeContext& context, const GatewayConfig& config, const CameraReceiverFactory& make_receiver)
      : router(context, config.gateway_count, *this),
        clock(*context.wall_clock, config.gateway_count + config.archive_count - config.retired_nodes.size(),
              config.gateway_count - std::ranges::count(config.retired_nodes, Role::kGateway, &NodeId::role)),
        mesh_extension(context.id, context.radio),
        receiver(config.has_radio ? make_receiver(replace_wall_clock(context, clock),
                                                  add_extension(config.mesh, mesh_extension), *this)
                                  : std::make_unique<NullReceiver>()),
        archive(make_archive_client(replace_network(context, router),
                                    {.archive_count = config.archive_count, .placement = config.placement}, *this)),
        monitor(context, config.mesh.position, config.has_radio, config.gateway_count, config.archive_count,
                config.retired_nodes, *receiver),
        uplink(context),
        budget(context),
        delays(context, /*can_be_relieved=*/!config.has_radio),
        directory(context.id.index, monitor),
        hub(context, config.gateway_count, directory, monitor, *receiver),
        connections(context.id.index, {router, *receiver, *archive, monitor, directory, hub, clock, uplink, budget}),
        steering(context.id.index, context.boot_id, config.gateway_count,
                 {std::bind_front(&CameraReceiver::send_steering_command, receiver.get()),
                  [this](GatewayId peer, Message message) {
                    router.send({Role::kGateway, peer}, std::move(message));
                  }}),
        control_channel(context.id.index, context.boot_id, config.gateway_count, config.management_secret,
                        {std::bind_front(&CameraReceiver::send_management_request, receiver.get()),
                         [this](GatewayId peer, Message message) {
                           router.send({Role::kGateway, peer}, std::move(message));
                         }}),
        fleet(context.id.index, control_channel,
              {[this](GatewayId peer, Message message) {
                 router.send({Role::kGateway, peer}, std::move(message));
               },
               std::bind_front(&Implementation::observe_cameras, this),
               [this](const MeshKeys& keys, const std::vector<NeighborTicket>& tickets) {
                 receiver->set_mesh_keys(keys);
                 mesh_extension.set_tickets(tickets);
               }}),
        context_(context),
        placement_(config.archive_count, config.placement),
        gateway_count_(config.gateway_count) {}

  MonotonicTime poll(MonotonicTime now) {
    if (!std::exchange(has_dialed_, true)) dial_peers();
    if (!is_ready) enable_epoch_grants_if_due(now);
    if (monitor.poll(now)) connections.send_viewer_heartbeats(now);
    if (now >= next_viewer_tick_time_) {
      next_viewer_tick_time_ = now + kViewerTickInterval;
      connections.send_viewer_heartbeats(now);
      connections.expire_connections(now);
    }
    if (now >= next_peer_tick_time_) {
      delays.poll(now, std::exchange(next_peer_tick_time_, now + PeerMonitor::kInterval), connections.list_delays(now),
                  monitor.find_typical_delay());
      monitor.set_own_delay(delays.get_own_delay(), delays.get_mean_delay());
      connections.send_peer_heartbeats(now, /*is_urgent=*/monitor.take_urgent_change());
      router.send_probes(now);
      const std::vector<ArchiveHealth> archives = archive->get_health(now);
      const std::set<archive::ArchiveId> writable_nodes = list_writable_nodes(archives);
      update_clock(now, archives, /*can_save=*/std::ssize(writable_nodes) >= placement_.get_quorum_size());
      // Cameras take the time of a gateway that has a quorum as final.
      update_quorums(clock.is_disputed() ? std::set<archive::ArchiveId>{} : writable_nodes);
      // A viewer gateway's remedy is to report its delay. The copies that it carries then take another way.
      if (monitor.has_radio()) update_uplink(now);
      hub.poll(now);
    }
    budget.refill_tokens(now);
    if (budget.is_limiting()) connections.flush_queues(now);
    connections.send_acks(now);
    const MonotonicTime command_deadline = std::min({steering.poll(now), fleet.poll(now), control_channel.poll(now)});
    const MonotonicTime receiver_deadline = receiver->poll(now);
    if (directory.has_new_camera()) connections.send_peer_heartbeats(now, /*is_urgent=*/true);
    // The receiver may store blocks, so the archive client comes after it.
    return std::min({command_deadline, receiver_deadline, archive->poll(now), next_peer_tick_time_,
                     next_viewer_tick_time_, budget.is_limiting() ? now + kBudgetFlushInterval : kNever});
  }

  void visit_metrics(const MetricVisitor& visitor) const {
    receiver->visit_metrics(visitor);
    archive->visit_metrics(visitor);
    connections.visit_metrics(visitor);
    router.visit_metrics(visitor);
    monitor.visit_metrics(visitor);
    budget.visit_metrics(visitor);
    delays.visit_metrics(visitor);
    visitor("uplink_camera_moves_total", static_cast<double>(turned_away_count_));
    visitor("uplink_turned_away_cameras", static_cast<double>(turned_away_cameras_.size()));
    hub.visit_metrics(visitor);
    clock.visit_metrics(visitor);
  }

  void set_pinned(MonotonicTime now, CameraId camera, bool is_pinned) {
    directory.set_pinned(camera, is_pinned, clock.get_utc(now));
    hub.update_watched(now, camera);
    // The peers must know of the pin before the operator is told, in case this gateway fails.
    connections.send_peer_heartbeats(now, /*is_urgent=*/true);
  }

  PeerRouter router;
  MajorityClock clock;
  GatewayExtension mesh_extension;
  std::unique_ptr<CameraReceiver> receiver;
  std::unique_ptr<ArchiveClient> archive;
  PeerMonitor monitor;
  UplinkMonitor uplink;
  ViewerBudget budget;
  DelayMonitor delays;
  Directory directory;
  StreamHub hub;
  ConnectionTable connections;
  SteeringRouter steering;
  ChannelClient control_channel;
  FleetController fleet;
  std::set<CameraId> cameras;
  // As the receiver was last told. Empty if it must be told again.
  std::optional<std::set<archive::ArchiveId>> writable_archives;
  PeerExtension* peer_extension = nullptr;
  std::uint32_t restored_epoch_floor = 0;
  bool is_ready = false;

 private:
  void handle_connected(MonotonicTime now, NodeId node) override {
    archive->handle_connected(now, node);
    if (node.role == Role::kArchive) {
      if (peer_extension != nullptr) peer_extension->handle_archive_connected(node);
      return;
    }
    connections.open_connection(now, node);
    if (monitor.is_peer(node)) steering.handle_peer_connected(now, node.index);
    if (peer_extension != nullptr && monitor.is_peer(node)) peer_extension->handle_peer_connected(node);
  }

  void handle_disconnected(MonotonicTime now, NodeId node) override {
    archive->handle_disconnected(now, node);
    if (node.role != Role::kArchive) connections.close_connection(now, node);
  }

  void handle_message(MonotonicTime now, NodeId node, const Message& message) override {
    if (peer_extension != nullptr && monitor.is_peer(node) && peer_extension->handle_peer_message(node, message))
      return;
    if (monitor.is_peer(node) && steering.handle_peer_message(now, node.index, message)) return;
    if (monitor.is_peer(node) && control_channel.handle_peer_message(now, node.index, message)) return;
    if (monitor.is_peer(node) && fleet.handle_peer_message(now, node.index, message)) return;
    if (monitor.is_peer(node) && archive->handle_forwarding_message(now, message)) return;
    if (node.role != Role::kArchive) return connections.handle_message(now, node, message);
    monitor.record_input(now, node);
    if (peer_extension != nullptr && peer_extension->handle_archive_message(node, message)) return;
    archive->handle_message(now, node, message);
  }

  void handle_refusal(MonotonicTime now) override { monitor.record_refusal(now); }

  [[nodiscard]] bool is_member(GatewayId gateway) const override { return monitor.is_peer({Role::kGateway, gateway}); }

  [[nodiscard]] bool is_suspect(GatewayId gateway) const override { return monitor.is_suspect(gateway); }

  [[nodiscard]] bool has_slow_end(GatewayId gateway) const override {
    return delays.get_own_delay() != OwnDelay{} || monitor.get_health(gateway).own_delay != OwnDelay{};
  }

  [[nodiscard]] bool have_radios(GatewayId gateway) const override {
    return monitor.has_radio() && monitor.get_health(gateway).has_radio;
  }

  void handle_block(MonotonicTime now, const Block& block, std::optional<MonotonicTime> capture_time) override {
    if (capture_time) release_block(now, block, *capture_time);
    if (block.header.stream != StreamKind::kMain) return;
    live_bytes_ += capture_time ? block.media.size() : 0;
    carriable_bytes_ += capture_time && hub.has_carrier(block.header.camera) ? block.media.size() : 0;
    const std::optional<StatusReport>& report = directory.get_record(block.header.camera).status;
    uplink.record_store(now, block, /*is_live=*/capture_time.has_value(), report ? report->status.route.size() : 0);
    archive->store_block(now, block);
  }

  void handle_provisional_block(MonotonicTime now, const Block& block, MonotonicTime capture_time) override {
    release_block(now, block, capture_time);
  }

  void release_block(MonotonicTime now, const Block& block, MonotonicTime capture_time) {
    monitor.detect_pause(now);
    directory.record_media(now, block.header);
    archive->record_camera_block(now, block.header.camera);
    hub.handle_local_block(now, block, capture_time);
    steering.handle_block(now, block.header, capture_time, hub.has_demand(block.header.camera));
  }

  void handle_archive_query(MonotonicTime now, CameraId camera, BlockId query) override {
    if (querying_cameras_.insert(camera).second) {
      find_first_block(now, query, {.camera = camera, .first_block = query, .page_bytes = 1});
    }
  }

  // An incomplete page gives no answer, and the camera asks again.
  void find_first_block(MonotonicTime now, BlockId query, const ReadQuery& read) {
    archive->read_page(now, read, [this, query, camera = read.camera](MonotonicTime reply_time, const ReadPage& page) {
      if (page.is_complete && page.blocks.empty() && page.next) return find_first_block(reply_time, query, *page.next);
      querying_cameras_.erase(camera);
      if (!page.is_complete) return;
      receiver->set_archive_answer(
          reply_time, camera, {query, page.blocks.empty() ? std::nullopt : std::optional(page.blocks.front().header)});
    });
  }

  void handle_early_frame(MonotonicTime now, const EarlyFrame& frame, MonotonicTime capture_time) override {
    directory.record_media(now, frame.header);
    hub.handle_local_frame(now, frame, capture_time);
  }

  void handle_camera_status(MonotonicTime now, const CameraStatus& status) override {
    monitor.detect_pause(now);
    directory.record_status(now, status);
  }

  void handle_camera_clock(MonotonicTime now, CameraId camera, BootId boot_id, MonotonicTime camera_time,
                           MonotonicTime gateway_time) override {
    archive->add_camera_clock(now, {camera, static_cast<std::uint64_t>(boot_id), camera_time, gateway_time});
  }

  void handle_recalled_pin(MonotonicTime now, CameraId camera) override {
    directory.restore_pin(camera);
    hub.update_watched(now, camera);
  }

  void handle_steering_report(MonotonicTime now, CameraId camera, ByteView payload) override {
    steering.handle_camera_packet(now, camera, payload);
  }

  void handle_management_reply(MonotonicTime now, NodeId node, ByteView payload) override {
    control_channel.handle_node_packet(now, node, payload);
  }

  void handle_relay_telemetry(MonotonicTime now, const RelayTelemetry& telemetry) override {
    directory.record_relay(now, telemetry);
  }

  void handle_saved(MonotonicTime now, CameraId camera, BlockId block, int /*copy_count*/) override {
    context_.observer->on_saved(camera, block);
    receiver->mark_saved(camera, block);
    uplink.record_saved(now, camera, block);
  }

  void handle_stored_epoch(MonotonicTime /*now*/, CameraId camera, std::uint32_t epoch) override {
    receiver->observe_epoch(camera, epoch);
  }

  std::optional<GatewayId> prepare_carrier(MonotonicTime now, const BlockHeader& header, Duration age) override {
    return hub.prepare_carrier(now, header, age);
  }

  [[nodiscard]] std::optional<SharedBytes> find_live_media(const BlockHeader& header) const override {
    return hub.find_live_media(header);
  }

  // The remedies for a slow wired link, from the cheapest: viewers move, live video yields to saving, cameras move.
  void update_uplink(MonotonicTime now) {
    if (now >= next_offload_time_) {
      next_offload_time_ = now + ViewerOffload::kInterval;
      hub.update_offload(now, monitor.is_interrupted(now) ? 0us : delays.get_viewer_link_delay(),
                         budget.get_link_rate());
      budget.set_relief_end_time(
          std::max(hub.get_offload().get_relief_end_time(), uplink.get_camera_offload().get_relief_end_time()));
    }
    const StoreTraffic traffic = archive->get_store_traffic(now);
    const Duration archive_delay = delays.discount_lost_time(traffic.queue_delay);
    const Duration subscriber_delay = delays.get_subscriber_link_delay();
    budget.poll(now, {monitor.is_interrupted(now) ? 0us : archive_delay, subscriber_delay,
                      live_bytes_ + traffic.carried_bytes, traffic.delivered_bytes, connections.get_acked_bytes(),
                      carriable_bytes_, monitor.is_interrupted(now), connections.get_feed_bytes()});
    archive->set_store_rate_limit(now, budget.get_archive_limit(now));
    uplink.set_feed_timely(budget.is_feed_timely());
    uplink.set_link_busy(std::max(archive_delay, subscriber_delay) >= kBusyLinkDelay && !budget.is_making_room() &&
                         !budget.is_draining_backlog(now));
    // Without viewer gateways, a watched camera crosses the link at least twice, and saving alone may keep up.
    const std::optional<double> copy_count = hub.get_offload().get_min_copy_count();
    const bool is_shared = archive_delay >= kBusyLinkDelay && subscriber_delay >= kStarvedSubscriberDelay;
    uplink.set_watchable_rate(copy_count && is_shared ? std::optional(budget.get_mean_link_rate() / *copy_count)
                                                      : std::nullopt);
    uplink.poll(now, traffic.delivered_bytes, monitor.list_working_peers(now), monitor.is_interrupted(now));
    receiver->set_uplink_capacity(now, uplink.get_camera_offload().get_capacity());
    if (const std::set<CameraId>& turned_away = uplink.get_camera_offload().get_turned_away_cameras();
        turned_away != turned_away_cameras_) {
      turned_away_count_ += std::max(turned_away.size(), turned_away_cameras_.size()) - turned_away_cameras_.size();
      turned_away_cameras_ = turned_away;
      receiver->set_turned_away_cameras(turned_away);
    }
    monitor.set_uplink_too_slow(uplink.is_too_slow());
    monitor.set_peer_count_without_quorum(uplink.count_peers_without_quorum(now));
  }

  void update_clock(MonotonicTime now, const std::vector<ArchiveHealth>& archives, bool can_save) {
    for (const ArchiveHealth& health : archives) {
      if (health.utc) clock.add_vote(health.node, now, *health.utc, health.utc_uncertainty);
    }
    clock.count_votes(now, can_save);
    receiver->set_clock_confirmed(clock.is_current());
  }

  static std::set<archive::ArchiveId> list_writable_nodes(const std::vector<ArchiveHealth>& archives) {
    std::set<archive::ArchiveId> nodes;
    for (const ArchiveHealth& health : archives) {
      if (health.is_reachable && health.is_writable) nodes.insert(health.node.index);
    }
    return nodes;
  }

  void update_quorums(const std::set<archive::ArchiveId>& nodes) {
    if (std::exchange(writable_archives, nodes) == nodes) return;
    const auto is_writable = [&](archive::ArchiveId node) { return nodes.contains(node); };
    std::set<CameraId> cameras_without_quorum;
    for (const CameraId camera : cameras) {
      if (std::ranges::count_if(placement_.list_replicas(camera), is_writable) < placement_.get_quorum_size()) {
        cameras_without_quorum.insert(camera);
      }
    }
    uplink.set_quorum(cameras_without_quorum.empty());
    receiver->set_cameras_without_quorum(cameras_without_quorum);
  }

  [[nodiscard]] std::vector<CameraObservation> observe_cameras(MonotonicTime now) const {
    std::vector<CameraObservation> observations;
    observations.reserve(cameras.size());
    for (const CameraId camera : cameras) {
      CameraSnapshot snapshot = directory.get_camera(now, camera);
      observations.push_back({camera, snapshot.stall_cause, snapshot.reduced_quality_cause, std::move(snapshot.route),
                              snapshot.run_start_block, snapshot.has_substream});
    }
    return observations;
  }

  void dial_peers() {
    for (GatewayId peer = context_.id.index + 1; peer < gateway_count_; ++peer) {
      if (monitor.is_peer({Role::kGateway, peer})) router.connect({Role::kGateway, peer});
    }
  }

  void enable_epoch_grants_if_due(MonotonicTime now) {
    is_ready =
        (archive->has_learned_epochs() && monitor.has_heard_all_peers()) || now - context_.boot_time >= kEpochTimeout;
    if (is_ready) receiver->enable_epoch_grants();
  }

  NodeContext context_;
  archive::Placement placement_;
  std::uint32_t gateway_count_;
  // Those whose archive query is in progress.
  std::set<CameraId> querying_cameras_;
  // Of the live blocks that were stored.
  std::uint64_t live_bytes_ = 0;
  std::uint64_t carriable_bytes_ = 0;
  // As the receiver was last told.
  std::set<CameraId> turned_away_cameras_;
  std::uint64_t turned_away_count_ = 0;
  bool has_dialed_ = false;
  MonotonicTime next_peer_tick_time_ = kDistantPast;
  MonotonicTime next_viewer_tick_time_ = kDistantPast;
  MonotonicTime next_offload_time_ = kDistantPast;
};

Gateway::Gateway(const NodeContext& context, const GatewayConfig& config, const CameraReceiverFactory& make_receiver)
    : implementation_(std::make_unique<Implementation>(context, config, make_receiver)) {
  set_camera_keys(context.boot_time, config.camera_keys);
}

Gateway::~Gateway() = default;

void Gateway::handle_frame(MonotonicTime now, MonotonicTime arrival_time, ByteView frame) {
  implementation_->receiver->handle_frame(now, arrival_time, frame);
}

void Gateway::handle_connected(MonotonicTime now, NodeId peer) { implementation_->router.handle_connected(now, peer); }

void Gateway::handle_disconnected(MonotonicTime now, NodeId peer) {
  implementation_->router.handle_disconnected(now, peer);
}

void Gateway::handle_message(MonotonicTime now, NodeId peer, const Message& message) {
  implementation_->router.handle_message(now, peer, message);
}

MonotonicTime Gateway::poll(MonotonicTime now) { return implementation_->poll(now); }

void Gateway::set_mesh_keys(const MeshKeys& keys) { implementation_->receiver->set_mesh_keys(keys); }

void Gateway::visit_metrics(const MetricVisitor& visitor) const { implementation_->visit_metrics(visitor); }

void Gateway::set_camera_keys(MonotonicTime now, const std::map<CameraId, Key>& camera_keys) {
  implementation_->receiver->set_camera_keys(camera_keys);
  implementation_->steering.set_camera_keys(camera_keys);
  implementation_->cameras.clear();
  implementation_->writable_archives.reset();
  for (const auto& [camera, key] : camera_keys) {
    implementation_->cameras.insert(camera);
    implementation_->connections.add_camera(now, camera);
    implementation_->hub.update_watched(now, camera);
  }
}

void Gateway::set_desired_state(MonotonicTime now, const DesiredState& state) {
  implementation_->mesh_extension.set_desired_state(state);
  implementation_->fleet.set_desired_state(now, state);
}

FleetProgress Gateway::get_fleet_progress(MonotonicTime now) const { return implementation_->fleet.get_progress(now); }

bool Gateway::set_pinned(MonotonicTime now, CameraId camera, bool is_pinned) {
  if (!implementation_->cameras.contains(camera)) return false;
  implementation_->set_pinned(now, camera, is_pinned);
  return true;
}

void Gateway::add_shared_viewers(MonotonicTime now, CameraId camera, int count) {
  implementation_->hub.add_shared_viewers(now, camera, count);
}

void Gateway::set_incident_cameras(MonotonicTime now, std::set<CameraId> cameras) {
  implementation_->hub.set_incident_cameras(now, std::move(cameras));
}

std::uint64_t Gateway::get_pin_version(CameraId camera) const {
  return implementation_->directory.get_pin_version(camera);
}

std::vector<PinReport> Gateway::list_pins() const { return implementation_->directory.list_pins(); }

void Gateway::restore_pin(MonotonicTime now, const PinReport& pin) {
  implementation_->directory.merge_pin(pin);
  implementation_->hub.update_watched(now, pin.camera);
}

std::uint32_t Gateway::get_epoch_floor(MonotonicTime now) const {
  // In whole hours, so that such a camera does not change the result every second.
  const UtcTime limit = std::chrono::ceil<std::chrono::hours>(implementation_->clock.get_utc(now)) + kMaxEpochFloorLead;
  // Grants exceed a restored floor even if that is ahead of the time.
  const UtcTime restored_limit =
      kEpochOrigin + std::chrono::seconds{implementation_->restored_epoch_floor} + 2 * kMaxEpochFloorLead;
  return std::min(implementation_->directory.get_highest_epoch(), convert_to_epoch(std::max(limit, restored_limit)));
}

void Gateway::restore_epoch_floor(std::uint32_t epoch) {
  implementation_->restored_epoch_floor = epoch;
  implementation_->receiver->set_epoch_floor(epoch);
}

void Gateway::set_peer_extension(PeerExtension& extension) { implementation_->peer_extension = &extension; }

void Gateway::send_to_peer(NodeId peer, Message message) { implementation_->router.send(peer, std::move(message)); }

ArchiveClient& Gateway::get_archive() { return *implementation_->archive; }

SteeringRouter& Gateway::get_steering() { return implementation_->steering; }

ChannelClient& Gateway::get_control_channel() { return implementation_->control_channel; }

std::vector<CameraSnapshot> Gateway::get_cameras(MonotonicTime now) const {
  std::vector<CameraSnapshot> snapshots;
  snapshots.reserve(implementation_->cameras.size());
  for (const CameraId camera : implementation_->cameras) snapshots.push_back(*get_camera(now, camera));
  return snapshots;
}

std::set<CameraId> Gateway::list_camera_ids() const { return implementation_->cameras; }

std::optional<CameraSnapshot> Gateway::get_camera(MonotonicTime now, CameraId camera) const {
  if (!implementation_->cameras.contains(camera)) return std::nullopt;
  CameraSnapshot snapshot = implementation_->directory.get_camera(now, camera);
  snapshot.viewer_count = implementation_->hub.count_viewers(camera);
  snapshot.is_watched = snapshot.is_watched || snapshot.is_pinned || implementation_->hub.has_demand(camera) ||
                        implementation_->hub.has_incident(camera);
  snapshot.steering = implementation_->steering.find_state(now, camera);
  return snapshot;
}

std::vector<RelaySnapshot> Gateway::get_relays(MonotonicTime now) const {
  return implementation_->directory.get_relays(now);
}

std::optional<UtcTime> Gateway::find_confirmed_utc(MonotonicTime now) const {
  const MajorityClock& clock = implementation_->clock;
  return clock.is_confirmed() ? std::optional(clock.get_utc(now)) : std::nullopt;
}

HealthSnapshot Gateway::get_health(MonotonicTime now) const {
  const bool has_radio = implementation_->monitor.has_radio();
  HealthSnapshot health{.is_ready = implementation_->is_ready,
                        .is_radio_working = !has_radio || implementation_->receiver->is_radio_working(now),
                        .is_isolated = implementation_->monitor.get_viewer_heartbeat().is_isolated,
                        .peers = implementation_->monitor.get_peers(),
                        .viewer_connection_count = implementation_->connections.count_viewers()};
  health.has_radio = has_radio;
  health.self = implementation_->monitor.get_self();
  for (const ArchiveHealth& archive : implementation_->archive->get_health(now)) {
    health.archives.push_back({archive.node, archive.is_reachable, archive, archive.info});
  }
  return health;
}

}  // namespace ridgeline
