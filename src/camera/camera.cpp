#include "camera/camera.h"

#include "camera/main_stream.h"
#include "camera/steering_store.h"
#include "camera/substream.h"
#include "camera/substream_trigger.h"
#include "mesh/standing_queue.h"
#include "steering/steering_controller.h"

namespace ridgeline {
namespace {

// A late source can pause before each frame, which must not cause a status each time.
constexpr Duration kMinPauseSpacing = 1s;
// Without link retries, lost feedback explains a missing confirmation for this long.
constexpr Duration kMaxFeedbackGap = 1s;
// A typical share of the main stream's bytes, for the refresh keyframes of a camera without a substream.
constexpr double kKeyframeShare = 0.25;

class Camera final : public Node {
 public:
  Camera(const NodeContext& context, const CameraConfig& config, std::unique_ptr<VideoSource> source,
         std::unique_ptr<VideoSource> substream_source, const PtzCamera& ptz)
      : uplink_(context, config.mesh, config.camera_key,
                [this](MonotonicTime now, const DataFrame& frame) { handle_packet(now, frame); }),
        store_(context, config, uplink_),
        steering_(make_steering(context, config, ptz)),
        reserve_(config.power.power_switch ? std::make_unique<ReserveController>(context, config.reserve, config.power)
                                           : nullptr),
        main_stream_(context, attach_source(StreamKind::kMain, std::move(source)), uplink_, store_),
        get_node_info_(context.get_node_info),
        is_substream_enabled_(parse_switches(config.mesh.protocol).has_substream),
        has_reliable_feedback_(config.mesh.protocol.link_retry_limit < 0),
        poll_time_(context.boot_time) {
    if (steering_) steering_store_.emplace(context, *steering_);
    if (substream_source)
      substream_.emplace(context, attach_source(StreamKind::kSubstream, std::move(substream_source)), uplink_, store_);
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
    update_allocation(now);
    MonotonicTime deadline = main_stream_.poll(now);
    if (substream_) deadline = std::min(deadline, substream_->poll(now, find_substream_start_time(now)));
    if (reserve_) deadline = std::min(deadline, poll_reserve(now));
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
    if (reserve_) reserve_->stop(now);
  }

  void visit_metrics(const MetricVisitor& visitor) const override {
    uplink_.mesh.visit_metrics(visitor);
    const auto visit = [&](std::string_view name, std::uint64_t count) { visitor(name, static_cast<double>(count)); };
    const std::uint64_t substream_bytes = substream_ ? substream_->sender.get_sent_bytes() : 0;
    visit("symbol_bytes_sent_total", main_stream_.sender.get_sent_bytes() + substream_bytes);
    visit("substream_bytes_sent_total", substream_bytes);
    visit("backfill_bytes_sent_total", store_.get_backfill().get_sent_bytes());
    visit("video_bytes_captured_total", main_stream_.get_captured_bytes());
    const Spool::Losses& losses = store_.get_spool().get_losses();
    visit("spool_discarded_blocks_total", losses.discarded_count);
    visit("spool_failed_writes_total", losses.failed_write_count);
    visit("spool_failed_syncs_total", losses.failed_sync_count);
    visit("unsaved_bytes", store_.get_spool().get_size_bytes());
    visit("watched", uplink_.gateway_client.is_watched(poll_time_) ? 1 : 0);
    visitor("allocated_main_ratio", uplink_.allocation.get().main_share);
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

  std::unique_ptr<VideoSource> attach_source(StreamKind stream, std::unique_ptr<VideoSource> source) {
    if (steering_) source = steering_->attach_source(std::move(source));
    return reserve_ ? reserve_->attach_source(stream, std::move(source)) : std::move(source);
  }

  MonotonicTime poll_reserve(MonotonicTime now) {
    const MonotonicTime deadline = reserve_->poll(
        now, {.is_needed = uplink_.gateway_client.is_watched(now) || (steering_ && steering_->is_in_use(now)),
              .has_video =
                  main_stream_.capture.get_gop_start_time() != kNever && !main_stream_.capture.find_pause_cause(now),
              .is_turning = steering_ && steering_->is_turning(now)});
    const std::optional<GapCause> cause = reserve_->find_pause_cause();
    if (std::exchange(reserve_cause_, cause) != cause) uplink_.gateway_client.request_status();
    return deadline;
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
         .is_congested = uplink_.scheduler.is_congested() || uplink_.allocation.get().main_share < 1,
         .is_shedding = uplink_.scheduler.is_shedding(),
         .is_source_waiting = source_cause == GapCause::kSourceDamaged || source_cause == GapCause::kWaitingForKeyframe,
         .is_watched = uplink_.gateway_client.is_watched(now),
         .gop_start_time = main_stream_.capture.get_gop_start_time(),
         .utc = store_.get_utc(now),
         .power = reserve_ ? reserve_->get_source_power() : SourcePower::kOn});
  }

  void handle_packet(MonotonicTime now, const DataFrame& frame) {
    if (frame.header.kind != PacketKind::kFeedback) return;
    const GatewayId gateway = frame.header.gateway;
    const auto feedback = uplink_.gateway_client.open_feedback(now, gateway, frame.payload, frame.age);
    if (!feedback && steering_) steering_->handle_packet(now, gateway, frame.payload);
    if (!feedback) return;
    is_pinned_ = feedback->is_pinned.value_or(is_pinned_);
    if (gateway == uplink_.gateway_client.get_primary()) uplink_.allocation.set_grant(now, feedback->grant);
    store_.handle_feedback(now, gateway, *feedback);
    main_stream_.sender.handle_feedback(now, gateway, *feedback);
    if (substream_) substream_->sender.handle_feedback(now, gateway, *feedback);
    for (const ReceptionReport& report : feedback->reports) uplink_.redundancy.handle_report(report);
  }

  [[nodiscard]] bool has_substream(MonotonicTime now) const {
    return substream_ && !substream_->capture.find_pause_cause(now);
  }

  [[nodiscard]] double measure_main_bytes_per_second() const {
    if (main_stream_.capture.find_pause_cause(poll_time_)) return 0;
    return main_stream_.capture.get_bytes_per_second() * main_stream_.sender.get_send_ratio();
  }

  void update_allocation(MonotonicTime now) {
    const GatewayClient& client = uplink_.gateway_client;
    const RouteAdvertisement route = client.get_route();
    const auto to_delay = [](float level) { return from_seconds(level * to_seconds(kDelayPerShortageLevel)); };
    const LiveSender& sender = main_stream_.sender;
    // The wait for a route shows no overload.
    const Duration confirmation_wait = std::min(sender.get_confirmation_wait(now), now - outage_time_);
    uplink_.allocation.update(
        now, {.live_delay = to_delay(route.shortage.live),
              .backfill_delay = to_delay(route.shortage.backfill),
              .cpu_delay = route.cpu_delay,
              .total_delay = route.price,
              .base_round_trip = route.base_round_trip,
              .own_delay = sender.get_confirmation_delay() - route.base_round_trip,
              .own_wait = confirmation_wait - route.base_round_trip - (has_reliable_feedback_ ? 0us : kMaxFeedbackGap),
              .watcher_count = client.get_watcher_count(now),
              .main_bytes_per_second = measure_main_bytes_per_second(),
              .is_paced = !has_reliable_feedback_,
              .is_backfilling = store_.get_backfill().is_sending()});
    uplink_.scheduler.set_conditions(
        now, {.main_share = uplink_.allocation.get().main_share,
              .queue_delay = to_delay(route.shortage.live),
              .price = route.price,
              .cpu_delay = route.cpu_delay,
              .base_round_trip = route.base_round_trip,
              .is_connected = client.is_connected(),
              .watcher_count = client.get_watcher_count(now),
              .has_substream = is_substream_enabled_ && has_substream(now),
              .gop_duration = main_stream_.capture.get_builder().get_gop_duration(),
              .confirmation_wait = confirmation_wait,
              .confirmation_delay = sender.get_confirmation_delay(),
              .picture_time = sender.get_picture_time(),
              .substream_picture_time = substream_ ? substream_->sender.get_picture_time() : kDistantPast});
  }

  // Empty if the substream is not needed.
  std::optional<MonotonicTime> find_substream_start_time(MonotonicTime now) {
    const std::optional<MonotonicTime> break_time = main_stream_.find_break_time(now);
    const bool is_needed =
        substream_trigger_.update(now, {.has_break = break_time.has_value(),
                                        .has_overdue_block = main_stream_.sender.has_overdue_block(now),
                                        .is_requested = uplink_.gateway_client.is_substream_requested(now),
                                        .gop_duration = main_stream_.capture.get_builder().get_gop_duration(),
                                        .gop_start_time = main_stream_.capture.get_gop_start_time()});
    return is_substream_enabled_ && is_needed ? std::optional(break_time.value_or(now)) : std::nullopt;
  }

  [[nodiscard]] RateDemand measure_demand() const {
    const double arrival_share = 1 - uplink_.redundancy.get_symbol_loss();
    const double main_bytes_per_second = arrival_share * measure_main_bytes_per_second();
    return {.main_bytes_per_second = main_bytes_per_second,
            .floor_bytes_per_second =
                substream_ && uplink_.scheduler.has_substream()
                    ? arrival_share * substream_->capture.get_bytes_per_second() * substream_->sender.get_send_ratio()
                    : kKeyframeShare * main_bytes_per_second,
            .queue_delay = uplink_.allocation.get_queue_delay()};
  }

  [[nodiscard]] StatusMessage make_status(MonotonicTime now) const {
    const Spool& spool = store_.get_spool();
    const BlockBuilder& builder = main_stream_.capture.get_builder();
    return {.has_epoch = store_.get_epoch() != 0,
            .next_block = {spool.get_epoch(), main_stream_.get_sequence()},
            .pause_cause = reserve_cause_ ? reserve_cause_ : main_stream_.find_pause_cause(now),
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
                                 (has_substream(now) && substream_->capture.is_age_unverified()),
            .demand = measure_demand(),
            .reserve = reserve_ ? reserve_->make_status(now, main_stream_.get_still_utc()) : ReserveStatus{}};
  }

  Uplink uplink_;
  FootageStore store_;
  // Null for a fixed camera.
  std::unique_ptr<SteeringController> steering_;
  std::optional<SteeringStore> steering_store_;
  // Null without a switch for the camera's power.
  std::unique_ptr<ReserveController> reserve_;
  std::optional<GapCause> reserve_cause_;
  MainStream main_stream_;
  std::optional<Substream> substream_;
  std::function<NodeInfo()> get_node_info_;
  SubstreamTrigger substream_trigger_;
  bool is_substream_enabled_;
  bool has_reliable_feedback_;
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
