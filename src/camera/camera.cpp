#include "camera/camera.h"

#include "camera/admission_controller.h"
#include "camera/backfill_scheduler.h"
#include "camera/block_builder.h"
#include "camera/circuit_breaker.h"
#include "camera/gateway_client.h"
#include "camera/outgoing_block.h"
#include "camera/redundancy_controller.h"
#include "camera/spool.h"
#include "camera/utc_anchor.h"

namespace ridgeline {
namespace {

constexpr Duration kSourceSilenceTimeout = 1s;
// Above this price a relay on the route is saturated, so queues rather than the radio explain a missing block.
constexpr double kCongestedPrice = 10;
// A smaller rise of the target duration waits for the next block.
constexpr double kMinExtensionRatio = 1.25;
constexpr Duration kMaxBacklogBlockDuration = 1s;
constexpr Duration kSaveTimeout = BackfillScheduler::kSaveTimeout;
// A longer time between two boots is taken for a wall clock that has been set.
constexpr Duration kMaxDowntime = 30 * 24h;

// Provisional time dates pending blocks relative to each other, across reboots. It is the node's wall clock, of which
// only differences matter. If that clock has not kept running, the boot continues where the last pending block ends.
Duration compute_provisional_offset(const NodeContext& context, std::optional<UtcTime> pending_end_time) {
  UtcTime time = context.wall_clock->get_utc(context.boot_time);
  if (pending_end_time && (time < *pending_end_time || time > *pending_end_time + kMaxDowntime))
    time = *pending_end_time;
  return time.time_since_epoch() - context.boot_time.time_since_epoch();
}

class Camera final : public Node {
 public:
  Camera(const NodeContext& context, const CameraConfig& config, std::unique_ptr<VideoSource> source)
      : context_(context),
        block_scope_{config.camera_key, context.id.index, SealPurpose::kBlock},
        is_backfill_enabled_(config.mesh.protocol.link_retry_limit != 0),
        source_(std::move(source)),
        mesh_(context, config.mesh, [this](MonotonicTime now, const DataFrame& frame) { handle_packet(now, frame); }),
        gateway_client_(context, config.camera_key, config.mesh.protocol, mesh_),
        redundancy_(config.mesh.protocol),
        admission_(mix_seed(static_cast<std::uint64_t>(context.boot_id), 2)),
        spool_(*context.file_system, config.spool_quota_bytes,
               std::bind_front(&Observer::on_captured, context.observer)),
        provisional_offset_(compute_provisional_offset(context, spool_.find_pending_end_time())),
        next_block_{0, spool_.get_first_sequence()},
        frame_time_(context.boot_time) {}

  void handle_frame(MonotonicTime now, MonotonicTime arrival_time, ByteView frame) override {
    mesh_.handle_frame(now, arrival_time, frame);
  }

  MonotonicTime poll(MonotonicTime now) override {
    while (const std::optional<CapturedFrame> frame = source_->read_frame(now)) add_frame(now, *frame);
    if (now >= builder_.get_timeout()) close_block(now);
    spool_.flush(now);
    const MonotonicTime deadline =
        std::min({send_live_symbols(now), send_backfill(now), gateway_client_.send_statuses(now, make_status(now)),
                  source_->get_next_read_time(now), builder_.get_timeout()});
    return std::min(deadline, mesh_.poll(now));
  }

  void visit_metrics(const MetricVisitor& visitor) const override {
    mesh_.visit_metrics(visitor);
    visitor("symbol_bytes_sent_total", static_cast<double>(live_bytes_));
    visitor("backfill_bytes_sent_total", static_cast<double>(backfill_bytes_));
    visitor("video_bytes_captured_total", static_cast<double>(captured_bytes_));
    visitor("spool_discarded_blocks_total", static_cast<double>(spool_.get_discarded_count()));
    visitor("unsaved_bytes", static_cast<double>(spool_.get_size_bytes()));
    visitor("route_price", gateway_client_.get_price());
    visitor("watched", gateway_client_.is_watched(frame_time_) ? 1 : 0);
  }

 private:
  void handle_packet(MonotonicTime now, const DataFrame& frame) {
    if (frame.header.kind != PacketKind::kFeedback) return;
    const auto feedback = gateway_client_.open_feedback(now, frame.header.gateway, frame.payload);
    if (!feedback) return;
    utc_anchor_.add_sample(now, frame.header.gateway, feedback->gateway_utc);
    if (feedback->granted_epoch != 0 && (next_block_.epoch == 0 || feedback->has_clock_bound))
      adopt_epoch(now, *feedback);
    if (feedback->is_video_late) held_price_ = LinkRetryPlanner::raise_price_for_late_video(held_price_);
    is_pinned_ = feedback->is_pinned.value_or(is_pinned_);
    if (frame.header.gateway == gateway_client_.get_primary()) {
      circuit_breaker_.record_feedback(now, feedback->delivered_sequence);
    }
    for (const ReceptionReport& report : feedback->reports) redundancy_.handle_report(report);
    for (const SavedRange& range : feedback->saved_ranges) {
      if (spool_.remove_saved(range)) backfill_.record_saved(now);
    }
  }

  void adopt_epoch(MonotonicTime now, const FeedbackMessage& feedback) {
    const std::uint32_t epoch = feedback.granted_epoch;
    if (epoch <= next_block_.epoch) return;
    if (next_block_.epoch == 0) {
      // A boot that this disk does not recall may have archived the same blocks, or later ones.
      if (feedback.is_disk_outdated) spool_.discard_pending_blocks_of_earlier_boots();
      spool_.assign_epoch(epoch, utc_anchor_.convert(now) - get_provisional_time(now));
    } else {
      spool_.store_epoch(epoch);
    }
    next_block_.epoch = epoch;
    gateway_client_.request_status();
  }

  [[nodiscard]] StatusMessage make_status(MonotonicTime now) const {
    StatusMessage status{.has_epoch = next_block_.epoch != 0,
                         .next_block = {spool_.get_epoch(), next_block_.sequence},
                         .symbol_loss = redundancy_.get_symbol_loss(),
                         .gop_duration = builder_.get_gop_duration(),
                         .unsaved_bytes = spool_.get_size_bytes(),
                         .is_pinned = is_pinned_};
    if (admission_.is_shedding() || gateway_client_.get_price() > kCongestedPrice)
      status.pause_cause = GapCause::kCongestion;
    if (now - frame_time_ > kSourceSilenceTimeout) status.pause_cause = source_->get_pause_cause();
    return status;
  }

  void add_frame(MonotonicTime now, const CapturedFrame& frame) {
    if (builder_.must_close_before(frame)) close_block(now);
    if (frame.follows_damage) {
      // The unused sequence number makes viewers and the archive show the gap.
      ++next_block_.sequence;
      record_skipped_block(GapCause::kSourceDamaged);
    }
    frame_time_ = frame.capture_time + frame.duration;
    const bool opens_block = !builder_.is_open();
    if (opens_block) plan_block(now);
    if (open_block_) extend_block();
    // After a stall, frames that cannot arrive in time are left to backfill, which is paced. The others share a block,
    // because blocks that are sent together overtake each other.
    const Duration age = now - frame.capture_time;
    if (opens_block) is_block_expired_ = is_backfill_enabled_ && age >= kLiveDeadline;
    const Duration backlog = is_block_expired_ ? 0s : std::min(age, kMaxBacklogBlockDuration);
    const ByteView record = builder_.add_frame(now, frame, std::max(plan_.block_duration, backlog));
    if (opens_block && !is_block_expired_) start_sending(now, frame);
    if (open_block_) open_block_->append(record, builder_.estimate_final_size());
    if (builder_.is_full()) close_block(now);
  }

  void plan_block(MonotonicTime now) {
    gateway_client_.select_primary(now, plan_.block_duration);
    held_price_ = LinkRetryPlanner::hold_price(held_price_, gateway_client_.get_price(), plan_.block_duration);
    plan_ = redundancy_.make_plan(bytes_per_second_, held_price_);
    // Keeps this block from overtaking a large one that is still queued here.
    if (plan_.pacing_window == 0us) plan_.block_duration += std::min<Duration>(mesh_.get_queue_delay(), 500ms);
  }

  // When the route's delay jumps, the block that is filling is the first that could overtake another.
  void extend_block() {
    if (plan_.pacing_window > 0us) return;
    held_price_ = LinkRetryPlanner::hold_price(held_price_, gateway_client_.get_price(), 0us);
    const CodingPlan plan = redundancy_.make_plan(bytes_per_second_, held_price_);
    if (plan.pacing_window > 0us || plan.block_duration <= kMinExtensionRatio * plan_.block_duration) return;
    plan_.block_duration = plan.block_duration;
    builder_.extend_block(plan.block_duration);
    open_block_->reschedule(builder_.get_planned_close_time(), get_due_time());
  }

  // When the next block will close, if it is as long as the open one.
  [[nodiscard]] MonotonicTime get_due_time() const { return builder_.get_planned_close_time() + plan_.block_duration; }

  void start_sending(MonotonicTime now, const CapturedFrame& first_frame) {
    if (next_block_.epoch == 0 || !gateway_client_.get_primary()) return;
    const bool is_keyframe = first_frame.frame.is_keyframe;
    const double estimated_bytes = static_cast<double>(builder_.estimate_final_size()) * plan_.send_ratio;
    const std::optional<AdmissionController::Admission> admission = admission_.admit(
        now,
        {
            .is_keyframe = is_keyframe,
            .is_watched = gateway_client_.is_watched(now),
            .price = gateway_client_.get_price(),
            .estimated_bytes = estimated_bytes,
            .gop_duration = builder_.get_gop_duration(),
            .send_duration = mesh_.get_queue_delay() + mesh_.compute_airtime(static_cast<std::size_t>(estimated_bytes)),
            .is_route_failing = gateway_client_.get_price() > kCongestedPrice && circuit_breaker_.is_open(),
        });
    if (!admission) return;
    if (admission_.is_shedding()) builder_.end_block();
    open_block_.emplace(OutgoingBlock::Parameters{.id = next_block_,
                                                  .is_keyframe = is_keyframe,
                                                  .plan = plan_,
                                                  .packet_header = make_packet_header(PacketKind::kVideo, *admission),
                                                  .start_time = first_frame.capture_time,
                                                  .due_time = get_due_time(),
                                                  .close_time = builder_.get_planned_close_time()},
                        first_frame.frame.data.size(), block_scope_, make_nonce());
  }

  void close_block(MonotonicTime now) {
    Block block = builder_.close();
    block.header.camera = context_.id.index;
    block.header.id = open_block_ ? open_block_->get_parameters().id : next_block_;
    block.header.boot_id = context_.boot_id;
    block.header.skipped_count = skipped_count_;
    block.header.skipped_cause = skipped_cause_;
    ++next_block_.sequence;
    captured_bytes_ += block.media.size();
    const double duration_s = to_seconds(block.header.duration);
    bytes_per_second_ += (static_cast<double>(block.media.size()) - bytes_per_second_ * duration_s) / (8 + duration_s);

    if (block.header.id.epoch == 0) return hold_without_epoch(now, block);
    publish_block(block, open_block_ ? now + plan_.pacing_window + kSaveTimeout : now);
    if (open_block_) {
      skipped_count_ = 0;
      open_block_->close(block.header);
      circuit_breaker_.record_sent(block.header);
      closed_blocks_.push_back(*std::exchange(open_block_, std::nullopt));
    } else if (is_block_expired_) {
      record_skipped_block(GapCause::kCameraSilent);
    } else if (admission_.is_shedding()) {
      record_skipped_block(GapCause::kCongestion);
      context_.observer->on_sent(
          block.header.id, static_cast<int>(count_source_symbols(block.media.size(), plan_.symbol_size)), 0, true);
    } else {
      record_skipped_block(GapCause::kNoRoute);
    }
  }

  void hold_without_epoch(MonotonicTime now, Block& block) {
    block.header.capture_utc = get_provisional_time(block.header.capture_time);
    context_.observer->on_captured_without_epoch(block);
    record_skipped_block(GapCause::kNoRoute);
    if (is_backfill_enabled_) spool_.add(block, now + kSaveTimeout);
  }

  [[nodiscard]] UtcTime get_provisional_time(MonotonicTime time) const {
    return UtcTime{time.time_since_epoch() + provisional_offset_};
  }

  void publish_block(Block& block, MonotonicTime backfill_time) {
    block.header.capture_utc = utc_anchor_.convert(block.header.capture_time);
    context_.observer->on_captured(block);
    if (is_backfill_enabled_) spool_.add(block, backfill_time);
  }

  void record_skipped_block(GapCause cause) {
    skipped_count_ += skipped_count_ < 0xFFFF ? 1 : 0;
    skipped_cause_ = cause;
  }

  MonotonicTime send_live_symbols(MonotonicTime now) {
    MonotonicTime deadline = kNever;
    std::erase_if(closed_blocks_, [&](OutgoingBlock& block) {
      live_bytes_ += block.send_symbols(now, mesh_);
      if (!block.is_finished()) {
        deadline = std::min(deadline, block.get_deadline());
        return false;
      }
      const OutgoingBlock::Parameters& parameters = block.get_parameters();
      redundancy_.record_sent(parameters.id, block.get_sent_count(), parameters.plan);
      context_.observer->on_sent(parameters.id, static_cast<int>(block.count_source_symbols()), block.get_sent_count(),
                                 false);
      return true;
    });
    if (!open_block_) return deadline;
    live_bytes_ += open_block_->send_symbols(now, mesh_);
    return std::min(deadline, open_block_->get_deadline());
  }

  MonotonicTime send_backfill(MonotonicTime now) {
    if (spool_.get_size_bytes() == 0) return kNever;
    if (!backfill_.poll(now, gateway_client_.get_price(), gateway_client_.is_connected()))
      return backfill_.get_deadline();
    const std::optional<Block> block = spool_.take_due_block(now, now + kSaveTimeout + 1s);
    if (!block) return backfill_.get_deadline();

    CodingPlan plan = plan_;
    plan.pacing_window = 0us;
    backfill_attempt_ = backfill_attempt_ % kMaxAttempt + 1;
    OutgoingBlock outgoing({block->header.id, backfill_attempt_, false, plan,
                            make_packet_header(PacketKind::kBackfill, {}), now, now + 1s},
                           block->media.size(), block_scope_, make_nonce());
    outgoing.append(block->media.view(), block->media.size());
    outgoing.close(block->header);
    const std::size_t sent_bytes = outgoing.send_symbols(now, mesh_);
    backfill_bytes_ += sent_bytes;
    backfill_.record_sent(now, sent_bytes, gateway_client_.get_price(), bytes_per_second_);
    return backfill_.get_deadline();
  }

  [[nodiscard]] PacketHeader make_packet_header(PacketKind kind, AdmissionController::Admission admission) const {
    return {.kind = kind,
            .priority = admission.priority,
            .bid = admission.bid,
            .gateway = *gateway_client_.get_primary(),
            .endpoint = context_.id};
  }

  SealNonce make_nonce() { return {context_.boot_id, seal_counter_++}; }

  NodeContext context_;
  SealScope block_scope_;
  bool is_backfill_enabled_;
  std::unique_ptr<VideoSource> source_;
  MeshNode mesh_;
  GatewayClient gateway_client_;
  RedundancyController redundancy_;
  AdmissionController admission_;
  CircuitBreaker circuit_breaker_;
  Spool spool_;
  Duration provisional_offset_;
  UtcAnchor utc_anchor_;
  // Held for the gateways, which learn it back after they have all restarted.
  bool is_pinned_ = false;

  BlockBuilder builder_;
  CodingPlan plan_;
  double held_price_ = 0;
  // The block that is filling, if it is being sent.
  std::optional<OutgoingBlock> open_block_;
  bool is_block_expired_ = false;
  std::vector<OutgoingBlock> closed_blocks_;
  BlockId next_block_;
  std::uint64_t seal_counter_ = 0;
  std::uint16_t skipped_count_ = 0;
  GapCause skipped_cause_ = GapCause::kNoRoute;
  MonotonicTime frame_time_;
  double bytes_per_second_ = 1.5e6 / 8;

  BackfillScheduler backfill_;
  std::uint8_t backfill_attempt_ = 0;

  std::uint64_t live_bytes_ = 0;
  std::uint64_t backfill_bytes_ = 0;
  std::uint64_t captured_bytes_ = 0;
};

}  // namespace

std::unique_ptr<Node> make_camera(const NodeContext& context, const CameraConfig& config,
                                  std::unique_ptr<VideoSource> source,
                                  std::unique_ptr<VideoSource> /*substream_source*/) {
  return std::make_unique<Camera>(context, config, std::move(source));
}

}  // namespace ridgeline
