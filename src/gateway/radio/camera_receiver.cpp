#include "gateway/radio/camera_receiver.h"

#include "core/byte_io.h"
#include "gateway/radio/block_decoder.h"
#include "gateway/radio/camera_session.h"
#include "gateway/radio/lateness_detector.h"
#include "mesh/mesh_node.h"

namespace ridgeline {
namespace {

constexpr Duration kSweepInterval = 200ms;
// A route recorded longer ago is not used for unrequested feedback.
constexpr Duration kRouteLifetime = 2s;
// A gateway that may have missed epochs, or whose wall clock has been reset, lets the others answer a new boot first.
constexpr Duration kUnreliableGrantDelay = 2s;

class MeshCameraReceiver final : public CameraReceiver, private BlockDecoder::Listener {
 public:
  MeshCameraReceiver(const NodeContext& context, const MeshConfig& config, CameraReceiver::Listener& listener)
      : context_(context),
        listener_(listener),
        mesh_(context, config, [this](MonotonicTime now, const DataFrame& frame) { handle_packet(now, frame); }),
        decoder_(context, *this) {}

  void handle_frame(MonotonicTime now, MonotonicTime arrival_time, ByteView frame) override {
    mesh_.handle_frame(now, arrival_time, frame);
  }

  MonotonicTime poll(MonotonicTime now) override {
    if (now >= sweep_time_) {
      sweep_time_ = now + kSweepInterval;
      for (auto& [id, camera] : cameras_) {
        promote_camera(now, id, camera);
        probe_silent_route(now, id, camera);
      }
    }
    return std::min({decoder_.poll(now), mesh_.poll(now), sweep_time_});
  }

  void visit_metrics(const MetricVisitor& visitor) const override {
    mesh_.visit_metrics(visitor);
    decoder_.visit_metrics(visitor);
    visitor("packets_rejected_total", static_cast<double>(rejected_count_ + decoder_.get_rejected_count()));
  }

  void set_camera_keys(const std::map<CameraId, Key>& camera_keys) override {
    std::erase_if(cameras_, [&](const auto& entry) { return !camera_keys.contains(entry.first); });
    for (const auto& [id, key] : camera_keys) cameras_[id].key = key;
    decoder_.set_camera_keys(camera_keys);
  }

  void set_watched(MonotonicTime now, CameraId id, bool is_watched) override {
    Camera* const camera = find_camera(id);
    if (camera && std::exchange(camera->is_watched, is_watched) != is_watched) promote_camera(now, id, *camera);
  }

  void set_pinned(CameraId id, bool is_pinned) override {
    if (Camera* const camera = find_camera(id)) camera->is_pinned = is_pinned;
  }

  void mark_saved(CameraId id, BlockId block) override {
    if (Camera* const camera = find_camera(id)) camera->session.mark_saved(block);
  }

  void observe_epoch(CameraId id, std::uint32_t epoch) override {
    if (Camera* const camera = find_camera(id)) camera->session.observe_epoch(epoch);
  }

  void enable_epoch_grants() override { are_grants_enabled_ = true; }
  void retract_gateway(MonotonicTime /*now*/, GatewayId gateway) override { mesh_.retract_gateway(gateway); }
  void set_isolation(MonotonicTime /*now*/, Isolation isolation) override {
    isolation_ = isolation;
    mesh_.set_isolation(isolation);
  }
  [[nodiscard]] bool is_radio_working(MonotonicTime now) const override { return mesh_.is_radio_working(now); }

 private:
  struct Camera {
    Key key{};
    CameraSession session;
    LatenessDetector lateness_detector;
    bool is_watched = false;
    std::optional<bool> is_pinned;
    std::uint16_t delivered_sequence = 0;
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

  void handle_packet(MonotonicTime now, const DataFrame& frame) {
    const PacketHeader& header = frame.header;
    Camera* const camera = header.endpoint.role == Role::kCamera ? find_camera(header.endpoint.index) : nullptr;
    bool is_valid = false;
    if (header.kind == PacketKind::kTelemetry) {
      const std::optional<RelayTelemetry> telemetry = decode_relay_telemetry(header.endpoint, frame.payload);
      is_valid = telemetry.has_value();
      if (is_valid) listener_.handle_relay_telemetry(now, *telemetry);
    } else if (camera && header.kind == PacketKind::kStatus) {
      is_valid = handle_status(now, *camera, frame);
    } else if (camera && header.kind <= PacketKind::kDropNotice) {
      decoder_.add_symbol(now, frame);
      if (header.kind == PacketKind::kVideo) warn_if_late(now, header.endpoint.index, *camera, frame.time_to_due);
      is_valid = true;
    }
    rejected_count_ += is_valid ? 0 : 1;
  }

  void handle_block(MonotonicTime now, const Block& block, bool is_live) override {
    Camera* const camera = find_camera(block.header.camera);
    if (!camera) return;
    camera->session.observe_epoch(block.header.id.epoch);
    if (is_live) context_.observer->on_decoded(block.header.camera, block.header.id);
    const auto capture_time = is_live ? camera->session.compute_capture_time(block.header) : std::nullopt;
    if (capture_time && now - *capture_time <= kMaxReleaseAge) {
      camera->delivered_sequence = static_cast<std::uint16_t>(block.header.id.sequence);
    }
    listener_.handle_block(now, block, capture_time);
  }

  void handle_summary(CameraId id, const BlockAssembler::Summary& summary) override {
    context_.observer->on_received(id, summary.block, summary.report.received_count);
    if (Camera* const camera = find_camera(id)) camera->session.add_report(summary.report);
  }

  bool may_grant_epoch(MonotonicTime now, Camera& camera, BootId boot) const {
    if (std::exchange(camera.requesting_boot, boot) != boot) camera.request_time = now;
    const bool is_reliable = isolation_ == Isolation::kNone && context_.wall_clock->get_utc(now) >= kEpochOrigin;
    return are_grants_enabled_ && (is_reliable || now - camera.request_time >= kUnreliableGrantDelay);
  }

  bool handle_status(MonotonicTime now, Camera& camera, const DataFrame& frame) {
    const CameraId id = frame.header.endpoint.index;
    const auto opened =
        open_message({camera.key, id, SealPurpose::kStatus}, Bytes(frame.payload.begin(), frame.payload.end()));
    const std::optional<StatusMessage> status = opened ? decode_status(opened->plaintext.view()) : std::nullopt;
    if (!status) return false;
    if ((!status->has_epoch && !may_grant_epoch(now, camera, opened->nonce.sender_boot_id)) ||
        !camera.session.accept_status(opened->nonce, *status, context_.boot_id, context_.wall_clock->get_utc(now))) {
      return true;
    }
    camera.knows_it_is_watched = status->is_watched;
    camera.is_status_expected = status->is_primary;
    camera.route = frame.header.route;
    camera.status_time = now;
    if (status->is_pinned && !camera.is_pinned.has_value()) listener_.handle_recalled_pin(now, id);
    send_feedback(now, id, camera);
    if (status->is_primary && camera.session.is_current_boot()) {
      listener_.handle_camera_status(now, {id, status->next_block, status->pause_cause, camera.route,
                                           status->symbol_loss, status->gop_duration, status->unsaved_bytes});
    }
    return true;
  }

  void send_feedback(MonotonicTime now, CameraId id, Camera& camera, bool is_video_late = false) {
    FeedbackMessage feedback = camera.session.make_feedback();
    feedback.gateway_time = now;
    feedback.gateway_utc = context_.wall_clock->get_utc(now);
    feedback.is_watched = camera.is_watched;
    feedback.is_pinned = camera.is_pinned;
    feedback.delivered_sequence = camera.delivered_sequence;
    feedback.is_video_late = is_video_late;
    const SealScope scope{camera.key, id, SealPurpose::kFeedback, camera.session.get_boot_id()};
    send_to_camera(now, id, camera,
                   seal_message(scope, {context_.boot_id, ++feedback_counter_}, encode_feedback(feedback)));
  }

  void send_to_camera(MonotonicTime now, CameraId id, const Camera& camera, ByteView payload) {
    mesh_.send_packet(now,
                      {.kind = PacketKind::kFeedback,
                       .gateway = context_.id.index,
                       .endpoint = {Role::kCamera, id},
                       .route = camera.route},
                      payload, now + 200ms);
  }

  // A relay notices a dead link only by sending on it, and then reports it. So one packet follows a silent camera's
  // last route. The camera ignores its payload, which only makes it unique for duplicate filters.
  void probe_silent_route(MonotonicTime now, CameraId id, Camera& camera) {
    if (now - camera.status_time < kRouteLifetime || !std::exchange(camera.is_status_expected, false)) return;
    Bytes payload;
    ByteWriter(payload).write(++feedback_counter_);
    send_to_camera(now, id, camera, payload);
  }

  // Tells a newly watched camera without waiting for its next status.
  void promote_camera(MonotonicTime now, CameraId id, Camera& camera) {
    if (camera.is_watched && !camera.knows_it_is_watched && now - camera.status_time < kRouteLifetime) {
      send_feedback(now, id, camera);
    }
  }

  void warn_if_late(MonotonicTime now, CameraId id, Camera& camera, Duration time_to_due) {
    if (camera.lateness_detector.add_symbol(now, time_to_due) && now - camera.status_time < kRouteLifetime) {
      send_feedback(now, id, camera, /*is_video_late=*/true);
    }
  }

  NodeContext context_;
  CameraReceiver::Listener& listener_;
  MeshNode mesh_;
  BlockDecoder decoder_;
  std::map<CameraId, Camera> cameras_;
  bool are_grants_enabled_ = false;
  Isolation isolation_ = Isolation::kNone;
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
