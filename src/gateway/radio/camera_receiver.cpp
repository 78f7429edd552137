#include "gateway/radio/camera_receiver.h"

#include <fmt/core.h>

#include "gateway/radio/block_assembler.h"
#include "gateway/radio/camera_session.h"
#include "mesh/mesh_node.h"

namespace ridgeline {
namespace {

constexpr Duration kSweepInterval = 200ms;
// A route recorded longer ago is not used for unrequested feedback.
constexpr Duration kRouteLifetime = 2s;

class MeshCameraReceiver final : public CameraReceiver {
 public:
  MeshCameraReceiver(const NodeContext& context, const MeshConfig& config, Listener& listener)
      : context_(context),
        listener_(listener),
        mesh_(context, config, [this](MonotonicTime now, const DataFrame& frame) { handle_packet(now, frame); }) {}

  void handle_frame(MonotonicTime now, ByteView frame) override { mesh_.handle_frame(now, frame); }

  MonotonicTime poll(MonotonicTime now) override {
    if (now >= sweep_time_) {
      sweep_time_ = now + kSweepInterval;
      for (auto& [id, camera] : cameras_) sweep_camera(now, id, camera);
    }
    return std::min(mesh_.poll(now), sweep_time_);
  }

  void visit_metrics(const MetricVisitor& visitor) const override {
    mesh_.visit_metrics(visitor);
    visitor("packets_rejected_total", static_cast<double>(rejected_count_));
    visitor("symbols_duplicate_total", static_cast<double>(duplicate_count_));
    for (std::size_t hop_count = 0; hop_count < symbols_by_hop_count_.size(); ++hop_count) {
      if (symbols_by_hop_count_[hop_count] == 0) continue;
      visitor(fmt::format("symbols_delivered_hops_{}_total", hop_count),
              static_cast<double>(symbols_by_hop_count_[hop_count]));
    }
  }

  void set_camera_keys(const std::map<CameraId, Key>& camera_keys) override {
    std::erase_if(cameras_, [&](const auto& entry) { return !camera_keys.contains(entry.first); });
    for (const auto& [id, key] : camera_keys) cameras_[id].key = key;
  }

  void set_watched(MonotonicTime now, CameraId id, bool is_watched) override {
    Camera* const camera = find_camera(id);
    if (camera && std::exchange(camera->is_watched, is_watched) != is_watched) promote_camera(now, id, *camera);
  }

  void mark_saved(CameraId id, BlockId block) override {
    if (Camera* const camera = find_camera(id)) camera->session.mark_saved(block);
  }

  void observe_epoch(CameraId id, std::uint32_t epoch) override {
    if (Camera* const camera = find_camera(id)) camera->session.observe_epoch(epoch);
  }

  void enable_epoch_grants() override { are_grants_enabled_ = true; }
  void retract_gateway(MonotonicTime /*now*/, GatewayId gateway) override { mesh_.retract_gateway(gateway); }
  void set_last_resort(MonotonicTime /*now*/, bool is_last_resort) override { mesh_.set_last_resort(is_last_resort); }
  [[nodiscard]] bool is_radio_working(MonotonicTime now) const override { return mesh_.is_radio_working(now); }

 private:
  struct Camera {
    Key key{};
    CameraSession session;
    BlockAssembler assembler;
    bool is_watched = false;
    // From the last status.
    bool knows_it_is_watched = false;
    std::vector<NodeId> route;
    MonotonicTime status_time = kDistantPast;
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
    } else if (camera && header.kind <= PacketKind::kBackfill) {
      is_valid = handle_symbol(now, *camera, frame);
    }
    rejected_count_ += is_valid ? 0 : 1;
  }

  bool handle_symbol(MonotonicTime now, Camera& camera, const DataFrame& frame) {
    const std::optional<Symbol> symbol = decode_symbol(frame.payload);
    if (!symbol) return false;
    BlockAssembler::Result result = camera.assembler.add_symbol(now, *symbol, frame.header.is_congested);
    if (result.outcome == BlockAssembler::Outcome::kRejected) return false;
    ++(result.outcome == BlockAssembler::Outcome::kDuplicate ? duplicate_count_
                                                             : symbols_by_hop_count_[frame.header.hop_count]);
    if (!result.sealed_block) return true;

    const CameraId id = frame.header.endpoint.index;
    const auto opened = open_message({camera.key, id, SealPurpose::kBlock}, std::move(*result.sealed_block));
    const std::optional<Block> block = opened ? decode_block(opened->plaintext) : std::nullopt;
    if (!block || block->header.camera != id || block->header.id != symbol->block) return false;

    camera.session.observe_epoch(block->header.id.epoch);
    const bool is_live = symbol->attempt == 0;
    if (is_live) {
      camera.assembler.mark_verified(block->header.id);
      context_.observer->on_decoded(id, block->header.id);
    }
    listener_.handle_block(now, *block, is_live ? camera.session.compute_capture_time(block->header) : std::nullopt);
    return true;
  }

  bool handle_status(MonotonicTime now, Camera& camera, const DataFrame& frame) {
    const CameraId id = frame.header.endpoint.index;
    const auto opened =
        open_message({camera.key, id, SealPurpose::kStatus}, Bytes(frame.payload.begin(), frame.payload.end()));
    const std::optional<StatusMessage> status = opened ? decode_status(opened->plaintext.view()) : std::nullopt;
    if (!status) return false;
    if ((!status->has_epoch && !are_grants_enabled_) ||
        !camera.session.accept_status(opened->nonce, *status, context_.boot_id, context_.wall_clock->get_utc(now))) {
      return true;
    }
    camera.knows_it_is_watched = status->is_watched;
    camera.route = frame.header.route;
    camera.status_time = now;
    send_feedback(now, id, camera);
    if (status->is_primary && camera.session.is_current_boot()) {
      listener_.handle_camera_status(now, {id, status->next_block, status->pause_cause, camera.route,
                                           status->symbol_loss, status->gop_duration, status->unsaved_bytes});
    }
    return true;
  }

  void send_feedback(MonotonicTime now, CameraId id, Camera& camera) {
    FeedbackMessage feedback = camera.session.make_feedback();
    feedback.gateway_time = now;
    feedback.gateway_utc = context_.wall_clock->get_utc(now);
    feedback.is_watched = camera.is_watched;
    const SealScope scope{camera.key, id, SealPurpose::kFeedback, camera.session.get_boot_id()};
    mesh_.send_packet(now,
                      {.kind = PacketKind::kFeedback,
                       .gateway = context_.id.index,
                       .endpoint = {Role::kCamera, id},
                       .route = camera.route},
                      seal_message(scope, {context_.boot_id, ++feedback_counter_}, encode_feedback(feedback)),
                      now + 200ms);
  }

  // Tells a newly watched camera without waiting for its next status.
  void promote_camera(MonotonicTime now, CameraId id, Camera& camera) {
    if (camera.is_watched && !camera.knows_it_is_watched && now - camera.status_time < kRouteLifetime) {
      send_feedback(now, id, camera);
    }
  }

  void sweep_camera(MonotonicTime now, CameraId id, Camera& camera) {
    for (const BlockAssembler::Summary& summary : camera.assembler.remove_expired(now)) {
      context_.observer->on_received(id, summary.block, summary.report.received_count);
      camera.session.add_report(summary.report);
    }
    promote_camera(now, id, camera);
  }

  NodeContext context_;
  Listener& listener_;
  MeshNode mesh_;
  std::map<CameraId, Camera> cameras_;
  bool are_grants_enabled_ = false;
  std::uint64_t feedback_counter_ = 0;
  MonotonicTime sweep_time_ = kDistantPast;
  std::uint64_t rejected_count_ = 0;
  std::uint64_t duplicate_count_ = 0;
  std::array<std::uint64_t, kMaxHopCount + 1> symbols_by_hop_count_{};
};

}  // namespace

std::unique_ptr<CameraReceiver> make_camera_receiver(const NodeContext& context, const MeshConfig& config,
                                                     CameraReceiver::Listener& listener) {
  return std::make_unique<MeshCameraReceiver>(context, config, listener);
}

}  // namespace ridgeline
