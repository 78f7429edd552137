#pragma once

#include "allocation/camera_allocation.h"
#include "camera/coding_plan.h"
#include "core/random.h"
#include "mesh/switches.h"

namespace ridgeline {

// How the mesh treats a block's packets.
struct PacketClass {
  PacketKind kind = PacketKind::kVideo;
  Priority priority = Priority::kNormal;
  Bid bid{};
};

// What a live block is worth.
struct SendJob {
  // How long viewers would have no picture without it. 0 if the substream would stand in.
  Duration freeze{};
  // Set for a refresh keyframe, which replaces a stale picture of this age.
  std::optional<Duration> stale_picture_age;
  // It belongs to the camera's floor, and so precedes all main video in the mesh.
  bool is_essential = false;

  [[nodiscard]] bool is_refresh() const { return stale_picture_age.has_value(); }
  // Promise 5 depends on it.
  [[nodiscard]] bool prevents_long_freeze() const { return freeze > kMaxFreeze; }
};

// Spends a camera's allocated share on the video that gives viewers the most picture time. Where another picture can
// stand in, those are whole GOPs, which the cameras of a bottleneck send in turns. Otherwise it is the start of every
// GOP. Relays serve the highest bids first, which protects the most valuable jobs until the allocations have adapted.
class SendScheduler {
 public:
  struct Conditions {
    // Allocation::main_share.
    double main_share = 1;
    // Of the route to the primary gateway: its standing queue, all of its waits, and those for the CPU.
    Duration queue_delay{};
    Duration price{};
    Duration cpu_delay{};
    Duration base_round_trip{};
    // The primary gateway is reachable and answers.
    bool is_connected = false;
    int watcher_count = 0;
    // The substream is enabled, and its source delivers frames.
    bool has_substream = false;
    // 0 if unknown.
    Duration gop_duration{};
    // LiveSender::get_confirmation_wait(), get_confirmation_delay() and get_picture_time() of the main stream.
    Duration confirmation_wait{};
    Duration confirmation_delay{};
    MonotonicTime picture_time = kDistantPast;
    MonotonicTime substream_picture_time = kDistantPast;
  };

  SendScheduler(const ProtocolOptions& options, std::uint64_t random_seed);

  // Precedes the calls below in each poll.
  void set_conditions(MonotonicTime now, const Conditions& conditions);

  // Called for each keyframe of the main stream, before admit_main_frame().
  void start_gop(MonotonicTime capture_time);
  // Called for each frame of the main stream that has a route. Returns the job of a block that starts with the frame,
  // or nothing to shed it. After that, only a keyframe is admitted.
  std::optional<SendJob> admit_main_frame(MonotonicTime now, MonotonicTime capture_time, bool is_keyframe);
  // For a block of the current GOP.
  [[nodiscard]] SendJob make_main_job(MonotonicTime capture_time) const;
  // The frames since the last call to admit_main_frame() had no route, so they were not shed.
  void record_outage() { is_shedding_ = false; }
  [[nodiscard]] bool is_shedding() const { return is_shedding_; }

  [[nodiscard]] PacketClass classify_job(const SendJob& job) const;
  // For both streams.
  [[nodiscard]] BurstPolicy get_burst_policy() const;
  // Queues rather than the radio explain a missing block.
  [[nodiscard]] bool is_congested() const;
  // The queues are so long that relays may drop what is sent now.
  [[nodiscard]] bool may_expire_video() const;
  // A small repair can save a whole GOP, so it is allowed on a congested route too.
  [[nodiscard]] bool may_repair(const SendJob& job, bool is_small) const;

  // False if viewers get a picture only from the main stream.
  [[nodiscard]] bool has_substream() const { return conditions_.has_substream; }
  // One lost block can freeze the picture beyond promise 5's limit, since viewers must wait for the next keyframe.
  [[nodiscard]] bool has_long_gop() const;
  // Every camera of a gateway resends at once, so this holds only where the next keyframe could come too late.
  [[nodiscard]] bool may_resend_confirmed_blocks() const;
  void record_catch_up(MonotonicTime now);
  // With limited link retries, the route may still have the queue that a catch-up has caused.
  [[nodiscard]] bool is_draining_catch_up() const;

 private:
  [[nodiscard]] bool is_watched() const { return conditions_.watcher_count > 0; }
  [[nodiscard]] bool takes_turns() const;
  // Not even the substream or the last keyframe has arrived, and more video would only delay the next picture.
  [[nodiscard]] bool lacks_floor(MonotonicTime now) const;
  // The allocated share below which the frame is not sent.
  [[nodiscard]] double compute_required_share(MonotonicTime capture_time) const;
  std::optional<SendJob> admit_refresh_keyframe(MonotonicTime now, MonotonicTime capture_time);

  bool is_repair_enabled_;
  bool has_reliable_feedback_;
  Conditions conditions_;
  MonotonicTime conditions_time_ = kDistantPast;
  // Follows a falling share more slowly in a long GOP, since a brief shortage would cost all the rest of that.
  double mean_share_ = 1;
  // In GOPs, below 1. Each keyframe adds the allocated share, and a turn costs 1. A random start spreads the turns.
  double credit_;
  // The share that the current GOP needed for its turn.
  double turn_share_ = 0;
  bool is_shedding_ = false;
  MonotonicTime gop_start_time_ = kNever;
  // That of the previous GOP, or 0.
  Duration expected_gop_duration_{};
  MonotonicTime catch_up_time_ = kDistantPast;
  MonotonicTime uncongested_time_ = kDistantPast;
  MonotonicTime refresh_keyframe_time_ = kDistantPast;
  MonotonicTime essential_keyframe_time_ = kDistantPast;
  // Of the first refresh keyframe since the last confirmed picture.
  MonotonicTime first_attempt_time_ = kNever;
};

}  // namespace ridgeline
