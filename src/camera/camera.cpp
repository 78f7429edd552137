#include "camera/camera.h"

#include "camera/main_stream.h"
#include "camera/steering_store.h"
#include "camera/substream.h"
#include "steering/steering_controller.h"

namespace ridgeline {
namespace {

// A late source can pause before each frame, which must not cause a status each time.
constexpr Duration kMinPauseSpacing = 1s;

class Camera final : public Node {
 public:
  Camera(const NodeContext& context, const CameraConfig& config, std::unique_ptr<VideoSource> source,
         std::unique_ptr<VideoSource> substream_source, const PtzCamera& ptz)
      : uplink_(context, config.mesh, config.camera_key,
                [this](MonotonicTime now, const DataFrame& frame) { handle_packet(now, frame); }),
        store_(context, config, uplink_),
        steering_(make_steering(context, config, ptz)),
        main_stream_(context, attach_source(std::move(source)), uplink_, store_),
        get_node_info_(context.get_node_info),
        poll_time_(context.boot_time) {
    if (steering_) steering_store_.emplace(context, *steering_);
    if (substream_source) substream_.emplace(context, attach_source(std::move(substream_source)), uplink_, store_);
  }

  void handle_frame(MonotonicTime now, MonotonicTime arrival_time, ByteView frame) override {
    uplink_.mesh.handle_frame(now, arrival_time, frame);
  }

  MonotonicTime poll(MonotonicTime now) override {
    uplink_.gateway_client.select_primary(now, std::min(now - poll_time_, kBlockDuration));
    poll_time_ = now;
    if (uplink_.gateway_client.get_route().distance_m == kInfiniteDistance) {
      uplink_.redundancy.record_outage();
      outage_time_ = now;
    }
    uplink_.rate_controller.set_conditions(now, measure_conditions(now));
    MonotonicTime deadline = main_stream_.poll(now);
    if (substream_) {
      const std::optional<MonotonicTime> break_time = main_stream_.find_break_time(now);
      const bool is_needed = uplink_.rate_controller.is_substream_needed(!break_time);
      deadline = std::min(deadline,
                          substream_->poll(now, is_needed ? break_time.value_or(now) : std::optional<MonotonicTime>()));
    }
    report_source_pause(now);
    deadline = std::min({deadline, store_.poll(now), uplink_.gateway_client.send_statuses(now, make_status(now))});
    if (steering_) deadline = std::min({deadline, poll_steering(now), steering_store_->poll(now)});
    return std::min(deadline, uplink_.mesh.poll(now));
  }

  [[nodiscard]] Duration get_route_cpu_delay() const override { return uplink_.mesh.get_route_cpu_delay(); }
  void set_mesh_keys(const MeshKeys& keys) override { uplink_.mesh.set_mesh_keys(keys); }

  void stop(MonotonicTime now) override {
    main_stream_.capture.poll(now);
    main_stream_.capture.close_block(now);
    store_.stop(now);
    if (steering_store_) steering_store_->flush(now);
  }

  void visit_metrics(const MetricVisitor& visitor) const override {
    uplink_.mesh.visit_metrics(visitor);
    const auto visit = [&](std::string_view name, std::uint64_t count) { visitor(name, static_cast<double>(count)); };
    const std::uint64_t substream_bytes = substream_ ? substream_->sender.get_sent_bytes() : 0;
    visit("symbol_bytes_sent_total", main_stream_.sender.get_sent_bytes() + substream_bytes);
    visit("substream_bytes_sent_total", substream_bytes);
    visit("backfill_bytes_sent_total", store_.get_backfill_bytes());
    visit("video_bytes_captured_total", main_stream_.get_captured_bytes());
    const Spool::Losses& losses = store_.get_spool().get_losses();
    visit("spool_discarded_blocks_total", losses.discarded_count);
    visit("spool_failed_writes_total", losses.failed_write_count);
    visit("spool_failed_syncs_total", losses.failed_sync_count);
    visit("unsaved_bytes", store_.get_spool().get_size_bytes());
    visit("watched", uplink_.gateway_client.is_watched(poll_time_) ? 1 : 0);
    visitor("route_price_seconds", to_seconds(uplink_.gateway_client.get_route().price));
  }

 private:
  std::unique_ptr<SteeringController> make_steering(const NodeContext& context, const CameraConfig& config,
                                                    const PtzCamera& ptz) {
    if (!ptz.device) return nullptr;
    const auto send_report = [this, self = context.id](MonotonicTime now, GatewayId gateway, ByteView payload) {
      uplink_.mesh.send_packet(now, {.kind = PacketKind::kSteeringReport, .gateway = gateway, .endpoint = self},
                               payload);
    };
    return std::make_unique<SteeringController>(SteeringCipher{config.camera_key, context.id.index}, context.boot_id,
                                                ptz, send_report);
  }

  std::unique_ptr<VideoSource> attach_source(std::unique_ptr<VideoSource> source) {
    return steering_ ? steering_->attach_source(std::move(source)) : std::move(source);
  }

  // The gateway must name the cause of a stall by the next block's deadline, which a periodic status can miss.
  void report_source_pause(MonotonicTime now) {
    if (!main_stream_.capture.find_latency_cause(now)) return;
    if (now - std::exchange(source_pause_time_, now) > kMinPauseSpacing) uplink_.gateway_client.request_status();
  }

  MonotonicTime poll_steering(MonotonicTime now) {
    const std::optional<GapCause> source_cause = main_stream_.capture.find_pause_cause(now);
    return steering_->poll(
        now,
        {.primary = uplink_.gateway_client.get_primary(),
         .epoch = store_.get_epoch(),
         .is_congested = uplink_.rate_controller.is_congested(),
         .is_shedding = uplink_.rate_controller.is_shedding(),
         .is_source_waiting = source_cause == GapCause::kSourceDamaged || source_cause == GapCause::kWaitingForKeyframe,
         .is_watched = uplink_.gateway_client.is_watched(now),
         .has_late_block = uplink_.gateway_client.is_connected() &&
                           now - main_stream_.sender.find_break_time(now).value_or(now) > kMaxCatchUpAge});
  }

  void handle_packet(MonotonicTime now, const DataFrame& frame) {
    if (frame.header.kind != PacketKind::kFeedback) return;
    const GatewayId gateway = frame.header.gateway;
    const auto feedback = uplink_.gateway_client.open_feedback(now, gateway, frame.payload, frame.age);
    if (!feedback && steering_) steering_->handle_packet(now, gateway, frame.payload);
    if (!feedback) return;
    is_pinned_ = feedback->is_pinned.value_or(is_pinned_);
    store_.handle_feedback(now, gateway, *feedback);
    main_stream_.sender.handle_feedback(now, gateway, *feedback);
    if (substream_) substream_->sender.handle_feedback(now, gateway, *feedback);
    for (const ReceptionReport& report : feedback->reports) uplink_.redundancy.handle_report(report);
  }

  [[nodiscard]] bool has_substream(MonotonicTime now) const {
    return substream_ && !substream_->capture.find_pause_cause(now);
  }

  [[nodiscard]] RateController::Conditions measure_conditions(MonotonicTime now) const {
    const GatewayClient& client = uplink_.gateway_client;
    const MonotonicTime picture_time = main_stream_.sender.get_picture_time();
    return {.price = client.get_route().price,
            .load_cost = client.get_route().load_cost,
            .hidden_cost = client.get_route().routing_cost - client.get_route().load_cost,
            .cpu_delay = client.get_route().cpu_delay,
            .is_connected = client.is_connected(),
            .watcher_count = client.get_watcher_count(now),
            .is_substream_requested = client.is_substream_requested(now),
            .has_substream = has_substream(now),
            .bytes_per_second = main_stream_.get_bytes_per_second() * main_stream_.sender.get_send_ratio(),
            .gop_duration = main_stream_.capture.get_builder().get_gop_duration(),
            .has_overdue_block = main_stream_.sender.has_overdue_block(now),
            .has_break = main_stream_.find_break_time(now).has_value(),
            // The wait for a route shows no overload, although the node's own queue then raises the price.
            .confirmation_wait = std::min(main_stream_.sender.get_confirmation_wait(now), now - outage_time_),
            .confirmation_timeout = main_stream_.sender.get_confirmation_timeout(),
            .picture_time = picture_time,
            .freeze_duration =
                now - std::max(picture_time, substream_ ? substream_->sender.get_picture_time() : kDistantPast)};
  }

  [[nodiscard]] StatusMessage make_status(MonotonicTime now) const {
    const Spool& spool = store_.get_spool();
    const BlockBuilder& builder = main_stream_.capture.get_builder();
    return {.has_epoch = store_.get_epoch() != 0,
            .next_block = {spool.get_epoch(), main_stream_.get_sequence()},
            .pause_cause = main_stream_.find_pause_cause(now),
            .symbol_loss = uplink_.redundancy.get_symbol_loss(),
            .gop_duration = builder.get_gop_duration(),
            .unsaved_bytes = spool.get_size_bytes(),
            .is_pinned = is_pinned_,
            .lost_block_count = store_.count_lost_blocks(),
            .has_substream = has_substream(now),
            .frame_interval = builder.get_frame_interval(),
            .info = get_node_info_(),
            .archive_query = store_.get_archive_query(),
            .is_age_unverified = main_stream_.capture.is_age_unverified() ||
                                 (has_substream(now) && substream_->capture.is_age_unverified())};
  }

  Uplink uplink_;
  FootageStore store_;
  // Null for a fixed camera.
  std::unique_ptr<SteeringController> steering_;
  std::optional<SteeringStore> steering_store_;
  MainStream main_stream_;
  std::optional<Substream> substream_;
  std::function<NodeInfo()> get_node_info_;
  MonotonicTime poll_time_;
  // When the primary gateway was last unreachable.
  MonotonicTime outage_time_ = kDistantPast;
  // When the main source was last found paused.
  MonotonicTime source_pause_time_ = kDistantPast;
  // Held for the gateways, which learn it back after they have all restarted.
  bool is_pinned_ = false;
};

}  // namespace

std::unique_ptr<Node> make_camera(const NodeContext& context, const CameraConfig& config,
                                  std::unique_ptr<VideoSource> source, std::unique_ptr<VideoSource> substream_source,
                                  const PtzCamera& ptz) {
  return std::make_unique<Camera>(context, config, std::move(source), std::move(substream_source), ptz);
}

}  // namespace ridgeline
