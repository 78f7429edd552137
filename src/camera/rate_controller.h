#pragma once

#include <limits>

#include "camera/coding_plan.h"
#include "core/random.h"
#include "mesh/switches.h"
#include "wire/radio_frame.h"

namespace ridgeline {

// How the mesh treats a block's packets.
struct PacketClass {
  PacketKind kind = PacketKind::kVideo;
  Priority priority = Priority::kNormal;
  Bid bid{};
};

// All of a camera's sending policy. Relays serve the highest bids first, so overload delays only the lowest. A camera
// sheds its main stream when its blocks are too slow, and resumes with a probability that falls with the route's load.
// It sends its substream while the main stream may not be arriving. Backfill takes only spare airtime.
// When its route is short of CPU time, it first sends in longer bursts, and then sheds.
class RateController {
 public:
  struct Conditions {
    // Of the route to the primary gateway.
    Duration price{};
    double load_cost = 0;
    // The part of the routing cost that is from airtime which utilization misses, as on half-duplex radios.
    double hidden_cost = 0;
    Duration cpu_delay{};
    // The primary gateway is reachable and answers.
    bool is_connected = false;
    int watcher_count = 0;
    // A viewer wants the substream even while the main stream arrives.
    bool is_substream_requested = false;
    // The substream's source delivers frames.
    bool has_substream = false;
    // The main stream's mean rate, including repair symbols.
    double bytes_per_second = 0;
    // 0 if unknown.
    Duration gop_duration{};
    // A block of the main stream has not been confirmed in time.
    bool has_overdue_block = false;
    // MainStream::find_break_time() has a value.
    bool has_break = false;
    // LiveSender::get_confirmation_wait() and get_confirmation_timeout() of the main stream.
    Duration confirmation_wait{};
    Duration confirmation_timeout{};
    // LiveSender::get_picture_time() of the main stream.
    MonotonicTime picture_time = kDistantPast;
    // The time since the later of the two streams' picture times.
    Duration freeze_duration{};
  };
  // The last two are for the refresh keyframes of a camera without a substream. With kSendDemoted they have the main
  // stream's priority, below that of all substreams.
  enum class Admission { kShed, kSend, kSendEssential, kSendDemoted };

  RateController(const ProtocolOptions& options, std::uint64_t random_seed);

  // Precedes the calls below in each poll.
  void set_conditions(MonotonicTime now, const Conditions& conditions);

  // Called for each keyframe of the main stream, before admit_main_frame().
  void start_gop(MonotonicTime capture_time);
  // Called for each frame of the main stream that has a route. After kShed, only a keyframe is admitted.
  Admission admit_main_frame(MonotonicTime now, bool is_keyframe);
  // The frames since the last call to admit_main_frame() had no route, so they were not shed.
  void record_outage() { is_shedding_ = is_shedding_deferred_ = false; }
  [[nodiscard]] bool is_shedding() const { return is_shedding_; }
  // Queues rather than the radio explain a missing block.
  [[nodiscard]] bool is_congested() const;
  // The queues are so long that relays may drop what is sent now.
  [[nodiscard]] bool may_expire_video() const;
  [[nodiscard]] PacketClass get_main_class(bool is_essential) const;
  // Without a substream, a long GOP has a head: the video that viewers need so that the next keyframe follows within
  // promise 5's limit. The head outbids the rest of every such GOP, and shedding starts only at its end.
  [[nodiscard]] bool has_gop_head() const;
  [[nodiscard]] bool is_in_gop_head(MonotonicTime capture_time) const;
  [[nodiscard]] PacketClass get_gop_head_class() const;
  // One lost block can freeze the picture beyond promise 5's limit, since viewers must wait for the next keyframe.
  [[nodiscard]] bool has_long_gop() const;
  // Every camera of a gateway resends at once, so this holds only where the next keyframe could come too late.
  [[nodiscard]] bool may_resend_confirmed_blocks() const;
  // Whether to send the blocks that an outage has skipped, if viewers would otherwise wait for `keyframe_wait`.
  [[nodiscard]] bool is_catch_up_needed(Duration keyframe_wait) const;
  // With limited link retries, pauses backfill, which would send the same blocks and their repair symbols again.
  void record_catch_up(MonotonicTime now);
  // The route may still have the queue that such a catch-up has caused.
  [[nodiscard]] bool is_draining_catch_up() const;
  // For both streams.
  [[nodiscard]] BurstPolicy get_burst_policy() const;

  // False if viewers get a picture only from the main stream.
  [[nodiscard]] bool has_substream() const { return is_substream_enabled_ && conditions_.has_substream; }
  // The longest wait for a confirmation before a block counts as overdue.
  [[nodiscard]] Duration get_max_confirmation_timeout() const;
  // Whether to send the substream, given whether viewers can decode the main stream.
  [[nodiscard]] bool is_substream_needed(bool is_main_stream_intact) const;
  [[nodiscard]] PacketClass get_substream_class() const;

  [[nodiscard]] bool is_repair_enabled() const { return is_repair_enabled_; }
  // A small repair can save a whole GOP, so it is allowed on a congested route too.
  [[nodiscard]] bool may_repair(bool is_small) const;

  // Returns whether a backfill block may be sent now. If not, call again at get_backfill_deadline().
  // `has_pending_attempt` tells that an earlier block has neither been saved nor timed out.
  bool poll_backfill(MonotonicTime now, bool has_pending_attempt = false);
  void set_backfill_rate_limit(double bytes_per_second) { backfill_rate_limit_ = bytes_per_second; }
  // In bytes per second, on an idle route.
  [[nodiscard]] double get_max_backfill_rate() const { return compute_backfill_rate(0); }
  // Spreads a block that is much larger than the video's, since its last packets would otherwise expire in a queue.
  [[nodiscard]] Duration compute_backfill_window(std::size_t size_bytes) const;
  void record_backfill(MonotonicTime start_time, std::size_t sent_bytes);
  void record_saved(MonotonicTime now) { save_time_ = now; }
  [[nodiscard]] MonotonicTime get_backfill_deadline() const { return backfill_deadline_; }
  [[nodiscard]] static PacketClass get_backfill_class();

 private:
  [[nodiscard]] bool is_watched() const { return conditions_.watcher_count > 0; }
  // The route has been fully loaded for several seconds, unlike one in a fade.
  [[nodiscard]] bool is_saturated() const;
  // In [0, 1], among the watched cameras or among the others. Higher is served first.
  [[nodiscard]] double compute_rank() const;
  // `probation_share`, from 0 to 1, lowers the bid of an unwatched camera.
  [[nodiscard]] Duration compute_bid(double probation_share) const;
  // The route's load beyond what this camera tolerates. Each unit makes resuming e times less likely.
  [[nodiscard]] double compute_pressure() const;
  // For a route without reliable feedback.
  [[nodiscard]] bool has_lasting_overload() const;
  [[nodiscard]] double compute_min_pressure() const;
  bool draw_cpu_shedding(bool is_keyframe);
  [[nodiscard]] PacketClass make_live_class(Priority priority) const;
  std::optional<Admission> admit_refresh_keyframe(MonotonicTime now);
  [[nodiscard]] bool has_spare_capacity() const;
  // In bytes per second. Each unit of `pressure` makes it e times lower.
  [[nodiscard]] double compute_backfill_rate(double pressure) const;
  // Pauses backfill from `start_time`, for as much of the debt as the current rate is valid for.
  void repay_backfill_debt(MonotonicTime start_time);

  bool is_substream_enabled_;
  bool is_repair_enabled_;
  Random random_;
  bool has_reliable_feedback_;
  double rank_phase_;
  Conditions conditions_;
  MonotonicTime conditions_time_ = kDistantPast;
  bool is_shedding_ = false;
  // Shedding starts at the end of the GOP's head.
  bool is_shedding_deferred_ = false;
  MonotonicTime gop_start_time_ = kNever;
  MonotonicTime gop_head_end_time_ = kDistantPast;
  MonotonicTime catch_up_time_ = kDistantPast;
  // When a frame last started shedding or could have ended it.
  MonotonicTime shed_decision_time_ = kDistantPast;
  // Of the recent time.
  double shed_share_ = 0;
  double busy_share_ = 0;
  double mean_load_cost_ = 0;
  // When a block was last overdue.
  MonotonicTime overdue_time_ = kDistantPast;
  // When the main stream last broke or had an overdue block, after which players may change to the substream.
  MonotonicTime interruption_time_ = kDistantPast;
  // When the route's radios were last idle, when it last had load or a queue, and when it last was not congested.
  MonotonicTime idle_time_ = kDistantPast;
  MonotonicTime busy_time_ = kDistantPast;
  MonotonicTime low_price_time_ = kDistantPast;
  MonotonicTime refresh_keyframe_time_ = kDistantPast;
  MonotonicTime essential_keyframe_time_ = kDistantPast;
  // Of the first essential keyframe since the last confirmed picture.
  MonotonicTime first_attempt_time_ = kNever;
  double backfill_rate_limit_ = std::numeric_limits<double>::infinity();
  MonotonicTime backfill_deadline_ = kDistantPast;
  MonotonicTime backfill_time_ = kDistantPast;
  // Sent, and not yet paused for.
  double backfill_debt_bytes_ = 0;
  MonotonicTime save_time_ = kDistantPast;
};

}  // namespace ridgeline
