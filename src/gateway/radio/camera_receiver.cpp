#include "gateway/radio/camera_receiver.h"

#include "allocation/rate_allocator.h"
#include "core/byte_io.h"
#include "gateway/radio/block_decoder.h"
#include "gateway/radio/camera_session.h"
#include "mesh/mesh_node.h"
#include "mesh/switches.h"

namespace ridgeline {
namespace {

constexpr Duration kSweepInterval = 200ms;
// A camera whose last status is older has fallen silent, or uses another gateway.
constexpr Duration kStatusTimeout = 2s;
// Covers the interval of a standby gateway's statuses, so that it can confirm blocks at once.
constexpr Duration kRouteLifetime = 6s;
constexpr std::size_t kRecentRouteCount = 8;
// Covers the live deadline for both streams.
constexpr std::size_t kMaxWaitingBlockCount = 12;
// A status needs no answer while confirmations flow, one for each block.
constexpr Duration kMaxConfirmationInterval = 600ms;
// A status that has waited longer for a paused gateway no longer describes its camera.
constexpr Duration kMaxStatusWait = 500ms;
constexpr Duration kFreeStatusDelay = 20ms;
constexpr int kOverdueIntervalPerStatusDelay = 8;
constexpr Duration kMaxOverdueInterval = 1200ms;
// At 90% loss, two reports a second then arrive.
constexpr int kLossReportsPerSweep = 4;
constexpr Duration kLossReportDuration = 1s;
// Short against a block's pacing window, and long enough for a fade to be noticed.
constexpr Duration kConfirmationRepeatDelay = 50ms;
// A camera with more unsaved video than this is backfilling.
constexpr Duration kMaxLiveSaveDelay = 3s;
// The fastest feedback's delay adds to every block's age. On a route this long, all ordinary feedback meets fades.
constexpr std::size_t kMinProbedHopCount = 24;
constexpr Duration kClockProbeInterval = 1s;
// A gateway that may have missed epochs, or whose time may be wrong, lets the others answer a new boot first.
constexpr Duration kUnreliableGrantDelay = 2s;

class MeshCameraReceiver final : public CameraReceiver, private BlockDecoder::Listener {
 public:
  MeshCameraReceiver(const NodeContext& context, const MeshConfig& config, CameraReceiver::Listener& listener)
      : context_(context),
        listener_(listener),
        is_repair_enabled_(config.protocol.link_retry_limit != 0),
        mesh_(context, config, [this](MonotonicTime now, const DataFrame& frame) { handle_packet(now, frame); }),
        decoder_(context, *this, /*awaits_late_symbols=*/!is_repair_enabled_),
        allocator_(parse_switches(config.protocol).allocation == Switches::Allocation::kGateway) {}

  void set_mesh_keys(const MeshKeys& keys) override { mesh_.set_mesh_keys(keys); }

  void handle_frame(MonotonicTime now, MonotonicTime arrival_time, ByteView frame) override {
    socket_wait_ = now - arrival_time;
    mesh_.handle_frame(now, arrival_time, frame);
  }

  MonotonicTime poll(MonotonicTime now) override {
    if (now >= sweep_time_) {
      sweep_time_ = now + kSweepInterval;
      allocator_.update_grant(now, measure_last_hop_utilization());
      for (auto& [id, camera] : cameras_) {
        promote_camera(now, id, camera);
        probe_silent_route(now, id, camera);
        release_waiting_blocks(now, camera);
        repeat_loss_reports(now, id, camera);
      }
    }
    return std::min({decoder_.poll(now), repeat_confirmations(now), mesh_.poll(now), sweep_time_});
  }

  void visit_metrics(const MetricVisitor& visitor) const override {
    mesh_.visit_metrics(visitor);
    decoder_.visit_metrics(visitor);
    visitor("packets_rejected_total", static_cast<double>(rejected_count_ + decoder_.get_rejected_count()));
  }

  void set_camera_keys(const std::map<CameraId, Key>& camera_keys) override {
    std::erase_if(cameras_, [&](const auto& entry) { return !camera_keys.contains(entry.first); });
    for (const auto& [id, key] : camera_keys) cameras_[id].key = key;
    needs_early_frames_.clear();
    for (const auto& [id, camera] : cameras_) update_early_frames(id, camera);
    decoder_.set_camera_keys(camera_keys);
  }

  void set_watcher_count(MonotonicTime now, CameraId id, int watcher_count) override {
    Camera* const camera = find_camera(id);
    if (!camera) return;
    if (std::exchange(camera->watcher_count, watcher_count) == 0) promote_camera(now, id, *camera);
    update_early_frames(id, *camera);
  }

  void set_substream_requested(MonotonicTime now, CameraId id, bool is_requested) override {
    Camera* const camera = find_camera(id);
    if (!camera || std::exchange(camera->is_substream_requested, is_requested) == is_requested) return;
    update_early_frames(id, *camera);
    if (is_requested && now - camera->status_time < kStatusTimeout) send_feedback(now, id, *camera);
  }

  void set_pinned(CameraId id, bool is_pinned) override {
    if (Camera* const camera = find_camera(id)) camera->is_pinned = is_pinned;
  }

  void send_steering_command(MonotonicTime now, CameraId id, ByteView payload) override {
    Camera* const camera = find_camera(id);
    if (camera && now - camera->status_time < kRouteLifetime && payload.size() <= kMaxRoutedPayloadBytes) {
      send_to_camera(now, id, take_next_route(*camera), payload);
    }
  }

  void send_management_request(MonotonicTime now, NodeId node, ByteView payload) override {
    if (payload.size() > kMaxRoutedPayloadBytes) return;
    mesh_.send_packet(now, {.kind = PacketKind::kManagementRequest, .gateway = context_.id.index, .endpoint = node},
                      payload);
  }

  void mark_saved(CameraId id, BlockId block) override {
    if (Camera* const camera = find_camera(id)) camera->session.mark_saved(block);
  }

  void set_archive_answer(MonotonicTime now, CameraId id, const ArchiveAnswer& answer) override {
    Camera* const camera = find_camera(id);
    if (camera && camera->session.set_archive_answer(answer)) send_feedback(now, id, *camera);
  }

  void observe_epoch(CameraId id, std::uint32_t epoch) override {
    if (Camera* const camera = find_camera(id)) camera->session.observe_epoch(epoch);
  }

  void observe_viewer_epoch(MonotonicTime now, CameraId id, std::uint32_t epoch) override {
    if (Camera* const camera = find_camera(id)) camera->session.observe_viewer_epoch(epoch, compute_grant_utc(now));
  }

  void set_epoch_floor(std::uint32_t epoch) override {
    min_grant_utc_ = kEpochOrigin + std::chrono::seconds{epoch} + 1s;
  }
  void set_clock_confirmed(bool is_confirmed) override { is_clock_confirmed_ = is_confirmed; }
  void set_cameras_without_quorum(const std::set<CameraId>& cameras) override { cameras_without_quorum_ = cameras; }
  void enable_epoch_grants() override { are_grants_enabled_ = true; }
  void retract_gateway(MonotonicTime /*now*/, GatewayId gateway) override { mesh_.retract_gateway(gateway); }
  void set_isolation(MonotonicTime /*now*/, Isolation isolation) override {
    isolation_ = isolation;
    mesh_.set_isolation(isolation);
  }
  void set_uplink_capacity(MonotonicTime /*now*/, std::optional<DataRate> capacity) override {
    allocator_.set_wired_capacity(capacity);
  }

  void set_turned_away_cameras(const std::set<CameraId>& cameras) override { turned_away_cameras_ = cameras; }

  [[nodiscard]] bool is_radio_working(MonotonicTime now) const override { return mesh_.is_radio_working(now); }

 private:
  struct WaitingBlock {
    Block block;
    MonotonicTime arrival_time;
  };
  struct Camera {
    Key key{};
    CameraSession session;
    int watcher_count = 0;
    bool is_substream_requested = false;
    std::optional<bool> is_pinned;
    // The newest block that has lost an early frame because its age was unknown.
    PerStream<BlockId> withheld_blocks;
    // Live blocks that have arrived before the handshake that bounds their age, oldest first.
    std::vector<WaitingBlock> waiting_blocks;
    MonotonicTime confirmation_time = kDistantPast;
    MonotonicTime probe_time = kDistantPast;
    // When a block was last reported as overdue, and when one last had heavy loss.
    MonotonicTime overdue_time = kDistantPast;
    MonotonicTime heavy_loss_time = kDistantPast;
    // The smoothed wait of the statuses in the mesh.
    Duration status_delay{};
    // A packet to the camera waits out every fade on its route, so the copies of a command take different ones.
    std::deque<std::vector<NodeId>> recent_routes;
    std::size_t route_index = 0;
    // From the last status.
    bool knows_it_is_watched = false;
    bool is_status_expected = false;
    std::vector<NodeId> route;
    MonotonicTime status_time = kDistantPast;
    // The last boot that has requested an epoch, and when it first did.
    BootId requesting_boot{};
    MonotonicTime request_time = kDistantPast;
  };

  Camera* find_camera(CameraId id) {
    const auto match = cameras_.find(id);
    return match == cameras_.end() ? nullptr : &match->second;
  }

  // The mean over the relays that have a link to this gateway, or 0 without one.
  [[nodiscard]] double measure_last_hop_utilization() const {
    double sum = 0;
    int relay_count = 0;
    for (const auto& neighbor : mesh_.get_links().get_neighbors()) {
      if (neighbor->id.role != Role::kRelay || !neighbor->sender.is_up()) continue;
      sum += neighbor->advertisement.utilization;
      ++relay_count;
    }
    return sum / std::max(1, relay_count);
  }

  void update_early_frames(CameraId id, const Camera& camera) {
    if (id >= needs_early_frames_.size()) needs_early_frames_.resize(id + 1);
    needs_early_frames_[id] = camera.watcher_count > 0 || camera.is_substream_requested;
  }

  void handle_packet(MonotonicTime now, const DataFrame& frame) {
    const PacketHeader& header = frame.header;
    const bool is_symbol = header.kind == PacketKind::kVideo || header.kind == PacketKind::kBackfill;
    if (is_symbol && header.endpoint.role == Role::kCamera && header.endpoint.index < needs_early_frames_.size()) {
      if (header.kind == PacketKind::kVideo) {
        allocator_.record_live_bytes(frame.payload.size());
      } else {
        allocator_.record_backfill_bytes(frame.payload.size());
      }
      return decoder_.add_symbol(now, frame, needs_early_frames_[header.endpoint.index]);
    }
    Camera* const camera = header.endpoint.role == Role::kCamera ? find_camera(header.endpoint.index) : nullptr;
    bool is_valid = false;
    if (header.kind == PacketKind::kTelemetry) {
      const std::optional<RelayTelemetry> telemetry = decode_relay_telemetry(header.endpoint, frame.payload);
      is_valid = telemetry.has_value();
      if (is_valid) listener_.handle_relay_telemetry(now, *telemetry);
    } else if (header.kind == PacketKind::kManagementReply) {
      listener_.handle_management_reply(now, header.endpoint, frame.payload);
      is_valid = true;
    } else if (camera && header.kind == PacketKind::kSteeringReport) {
      listener_.handle_steering_report(now, header.endpoint.index, frame.payload);
      is_valid = true;
    } else if (camera && header.kind == PacketKind::kStatus) {
      is_valid = handle_status(now, *camera, frame);
    }
    rejected_count_ += is_valid ? 0 : 1;
  }

  void handle_event(MonotonicTime now, const EarlyFrame& frame) override {
    const BlockHeader& header = frame.header;
    Camera* const camera = find_camera(header.camera);
    if (!camera || header.id <= camera->withheld_blocks[header.stream]) return;
    if (const auto capture_time = camera->session.compute_capture_time(header)) {
      listener_.handle_early_frame(now, frame, *capture_time);
    } else {
      camera->withheld_blocks[header.stream] = header.id;
    }
  }

  void handle_event(MonotonicTime now, const BlockAssembler::DecodedBlock& decoded) override {
    const BlockHeader& header = decoded.block.header;
    Camera* const camera = find_camera(header.camera);
    if (!camera) return;
    camera->session.observe_epoch(header.id.epoch);
    const bool is_main = header.stream == StreamKind::kMain;
    const auto capture_time = decoded.is_live ? camera->session.compute_capture_time(header) : std::nullopt;
    if (decoded.is_live && !capture_time && camera->waiting_blocks.size() < kMaxWaitingBlockCount) {
      camera->waiting_blocks.push_back({decoded.block, now});
    } else if (decoded.is_live && is_main) {
      context_.observer->on_decoded(header.camera, header.id);
    }
    if (decoded.has_provisional_date) {
      if (capture_time) listener_.handle_provisional_block(now, decoded.block, *capture_time);
    } else if (capture_time || is_main) {
      listener_.handle_block(now, decoded.block, capture_time);
    }
    if (capture_time) confirm_block(now, *camera, header, *capture_time);
  }

  void confirm_block(MonotonicTime now, Camera& camera, const BlockHeader& header, MonotonicTime capture_time) {
    // A camera whose blocks arrive too late must react as if they were lost.
    if (now - capture_time > kMaxReleaseAge) return;
    camera.session.confirm_block(header);
    if (now - camera.status_time >= kRouteLifetime) return;
    camera.confirmation_time = now;
    send_feedback(now, header.camera, camera);
    if (!is_repair_enabled_) confirmation_repeats_.emplace_back(now + kConfirmationRepeatDelay, header.camera);
  }

  // Without link retries many confirmations are lost, and the camera then sends all of the block's repair symbols.
  MonotonicTime repeat_confirmations(MonotonicTime now) {
    for (; !confirmation_repeats_.empty(); confirmation_repeats_.pop_front()) {
      const auto [time, id] = confirmation_repeats_.front();
      if (now < time) return time;
      if (Camera* const camera = find_camera(id)) send_feedback(now, id, *camera);
    }
    return kNever;
  }

  // After this gateway's restart, video overtakes the handshake. Discarding it would cost viewers the rest of its GOP.
  void release_waiting_blocks(MonotonicTime now, Camera& camera) {
    std::erase_if(camera.waiting_blocks, [&](const WaitingBlock& waiting) {
      const BlockHeader& header = waiting.block.header;
      const auto capture_time = camera.session.compute_capture_time(header);
      if (!capture_time && now - waiting.arrival_time < kLiveDeadline) return false;
      if (header.stream == StreamKind::kMain) context_.observer->on_decoded(header.camera, header.id);
      if (!capture_time) return true;
      listener_.handle_provisional_block(now, waiting.block, *capture_time);
      confirm_block(now, camera, header, *capture_time);
      return true;
    });
  }

  void handle_event(MonotonicTime /*now*/, const BlockAssembler::Summary& summary) override {
    context_.observer->on_received(summary.camera, summary.block, summary.report.received_count);
    if (Camera* const camera = find_camera(summary.camera)) camera->session.add_report(summary.report);
  }

  void handle_event(MonotonicTime now, const BlockAssembler::OverdueReport& report) override {
    Camera* const camera = find_camera(report.camera);
    if (!is_repair_enabled_ || !camera || now - camera->status_time >= kRouteLifetime) return;
    // Where even statuses wait, the symbols are only late, and neither reports nor repairs can pass them.
    const Duration min_interval = kOverdueIntervalPerStatusDelay * (camera->status_delay - kFreeStatusDelay);
    if (now - camera->overdue_time < std::min(min_interval, kMaxOverdueInterval)) return;
    camera->overdue_time = now;
    send_feedback(now, report.camera, *camera, report.blocks);
  }

  void handle_event(MonotonicTime now, const BlockAssembler::HeavyLossReport& loss) override {
    Camera* const camera = find_camera(loss.camera);
    if (is_repair_enabled_ || !camera || camera->recent_routes.empty()) return;
    camera->session.add_report(loss.report);
    camera->heavy_loss_time = now;
  }

  // The way back loses as much, and without link retries the camera would not learn of the loss for many seconds.
  void repeat_loss_reports(MonotonicTime now, CameraId id, Camera& camera) {
    if (now - camera.heavy_loss_time > kLossReportDuration) return;
    for (int count = 0; count < kLossReportsPerSweep; ++count) {
      send_to_camera(now, id, take_next_route(camera), make_sealed_feedback(now, id, camera, {}));
    }
  }

  static const std::vector<NodeId>& take_next_route(Camera& camera) {
    return camera.recent_routes[camera.route_index++ % camera.recent_routes.size()];
  }

  [[nodiscard]] bool is_clock_reliable(MonotonicTime now) const {
    return is_clock_confirmed_ && context_.wall_clock->get_utc(now) >= kEpochOrigin;
  }

  // Behind the floor, the result still varies with the time. Otherwise gateways that share the floor, or one that
  // restarts, would grant one epoch to two boots.
  [[nodiscard]] UtcTime compute_grant_utc(MonotonicTime now) const {
    const UtcTime utc = context_.wall_clock->get_utc(now);
    if (!min_grant_utc_ || utc >= *min_grant_utc_) return utc;
    return *min_grant_utc_ + (utc - std::chrono::floor<std::chrono::hours>(utc));
  }

  bool may_grant_epoch(MonotonicTime now, Camera& camera, BootId boot) const {
    if (std::exchange(camera.requesting_boot, boot) != boot) camera.request_time = now;
    const bool is_reliable = isolation_ < Isolation::kMinority && is_clock_reliable(now);
    return are_grants_enabled_ && (is_reliable || now - camera.request_time >= kUnreliableGrantDelay);
  }

  bool handle_status(MonotonicTime now, Camera& camera, const DataFrame& frame) {
    const CameraId id = frame.header.endpoint.index;
    const auto opened = open_message({camera.key, id, SealPurpose::kStatus}, frame.payload);
    const std::optional<StatusMessage> status = opened ? decode_status(opened->plaintext) : std::nullopt;
    if (!status) return false;
    if ((!status->has_epoch && !may_grant_epoch(now, camera, opened->nonce.sender_boot_id)) ||
        !camera.session.accept_status(opened->nonce, *status, context_.boot_id, compute_grant_utc(now))) {
      return true;
    }
    if (const auto& echo = status->echo; echo && echo->gateway_boot_id == context_.boot_id)
      listener_.handle_camera_clock(now, id, opened->nonce.sender_boot_id, echo->camera_time, echo->gateway_time);
    camera.knows_it_is_watched = status->is_watched;
    camera.is_status_expected = status->is_primary;
    camera.route = frame.header.route;
    camera.recent_routes.push_back(camera.route);
    if (camera.recent_routes.size() > kRecentRouteCount) camera.recent_routes.pop_front();
    camera.status_time = now;
    camera.status_delay += (frame.age - camera.status_delay) / 4;
    update_demand(now, id, camera, *status);
    release_waiting_blocks(now, camera);
    if (status->is_pinned && !camera.is_pinned.has_value()) listener_.handle_recalled_pin(now, id);
    if (now - camera.confirmation_time > kMaxConfirmationInterval || !camera.session.is_current_boot()) {
      send_feedback(now, id, camera);
    }
    if (status->is_primary && camera.session.is_current_boot() && socket_wait_ < kMaxStatusWait) {
      listener_.handle_camera_status(
          now, {id, status->next_block, status->pause_cause, camera.route, status->symbol_loss, status->gop_duration,
                status->unsaved_bytes, status->lost_block_count, status->has_substream, status->frame_interval,
                status->info, status->is_age_unverified, status->reserve});
      if (const auto query = camera.session.find_unanswered_query()) listener_.handle_archive_query(now, id, *query);
    }
    return true;
  }

  void update_demand(MonotonicTime now, CameraId id, const Camera& camera, const StatusMessage& status) {
    if (!status.is_primary) return allocator_.remove_camera(id);
    const RateDemand& demand = status.demand;
    const bool has_backlog =
        static_cast<double>(status.unsaved_bytes) > to_seconds(kMaxLiveSaveDelay) * demand.main_bytes_per_second;
    allocator_.set_camera(now, id, {demand, std::min(camera.watcher_count, kMaxWatcherCount), has_backlog});
  }

  void send_feedback(MonotonicTime now, CameraId id, Camera& camera, std::vector<OverdueBlock> overdue_blocks = {}) {
    const bool is_probe = camera.route.size() >= kMinProbedHopCount && now - camera.probe_time >= kClockProbeInterval;
    if (is_probe) camera.probe_time = now;
    send_to_camera(now, id, camera.route, make_sealed_feedback(now, id, camera, std::move(overdue_blocks)),
                   is_probe ? Priority::kEssential : Priority::kNormal);
  }

  Bytes make_sealed_feedback(MonotonicTime now, CameraId id, Camera& camera, std::vector<OverdueBlock> overdue_blocks) {
    FeedbackMessage feedback = camera.session.make_feedback();
    feedback.gateway_time = now;
    feedback.gateway_utc = context_.wall_clock->get_utc(now);
    feedback.is_utc_confirmed = is_clock_reliable(now);
    feedback.lacks_archive_quorum = cameras_without_quorum_.contains(id);
    feedback.is_turned_away = turned_away_cameras_.contains(id);
    if (feedback.is_utc_confirmed || !feedback.lacks_archive_quorum) camera.session.finalize_epoch();
    feedback.watcher_count = static_cast<std::uint8_t>(std::min(camera.watcher_count, kMaxWatcherCount));
    feedback.is_substream_requested = camera.is_substream_requested;
    feedback.grant = allocator_.get_grant();
    feedback.is_pinned = camera.is_pinned;
    feedback.overdue_blocks = std::move(overdue_blocks);
    const SealScope scope{camera.key, id, SealPurpose::kFeedback, camera.session.get_boot_id()};
    return seal_message(scope, {context_.boot_id, ++feedback_counter_}, encode_feedback(feedback));
  }

  void send_to_camera(MonotonicTime now, CameraId id, const std::vector<NodeId>& route, ByteView payload,
                      Priority priority = Priority::kNormal) {
    mesh_.send_packet(now,
                      {.kind = PacketKind::kFeedback,
                       .priority = priority,
                       .gateway = context_.id.index,
                       .endpoint = {Role::kCamera, id},
                       .route = route},
                      payload);
  }

  // A relay notices a dead link only by sending on it, and then reports it. So one packet follows a silent camera's
  // last route. The camera ignores its payload, which only makes it unique for duplicate filters.
  void probe_silent_route(MonotonicTime now, CameraId id, Camera& camera) {
    if (now - camera.status_time < kStatusTimeout || !std::exchange(camera.is_status_expected, false)) return;
    Bytes payload;
    ByteWriter(payload).write(++feedback_counter_);
    send_to_camera(now, id, camera.route, payload);
  }

  // Tells a newly watched camera without waiting for its next status.
  void promote_camera(MonotonicTime now, CameraId id, Camera& camera) {
    if (camera.watcher_count > 0 && !camera.knows_it_is_watched && now - camera.status_time < kStatusTimeout) {
      send_feedback(now, id, camera);
    }
  }

  NodeContext context_;
  CameraReceiver::Listener& listener_;
  bool is_repair_enabled_;
  MeshNode mesh_;
  BlockDecoder decoder_;
  RateAllocator allocator_;
  std::map<CameraId, Camera> cameras_;
  // By camera ID, since a search of `cameras_` for every symbol would miss the CPU cache.
  std::vector<bool> needs_early_frames_;
  // In time order.
  std::deque<std::pair<MonotonicTime, CameraId>> confirmation_repeats_;
  bool are_grants_enabled_ = false;
  std::optional<UtcTime> min_grant_utc_;
  bool is_clock_confirmed_ = true;
  std::set<CameraId> cameras_without_quorum_;
  std::set<CameraId> turned_away_cameras_;
  Isolation isolation_ = Isolation::kNone;
  // Of the frame that is being handled.
  Duration socket_wait_{};
  std::uint64_t feedback_counter_ = 0;
  MonotonicTime sweep_time_ = kDistantPast;
  std::uint64_t rejected_count_ = 0;
};

}  // namespace

std::unique_ptr<CameraReceiver> make_camera_receiver(const NodeContext& context, const MeshConfig& config,
                                                     CameraReceiver::Listener& listener) {
  return std::make_unique<MeshCameraReceiver>(context, config, listener);
}

}  // namespace ridgeline
