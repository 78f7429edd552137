#pragma once

#include <optional>

#include "core/random.h"
#include "mesh/switches.h"
#include "wire/radio_frame.h"

namespace ridgeline {

// How the mesh treats a block's packets.
struct PacketClass {
  PacketKind kind = PacketKind::kVideo;
  Priority priority = Priority::kNormal;
  Bid bid{};
  // Each frame leaves at once and whole, at the cost of a short symbol.
  bool is_low_latency = false;
};

// All of a camera's sending policy. The camera sends its main stream while the route's price is below its bid, and its
// substream while the main stream is not arriving. Repair and backfill take only spare airtime.
class RateController {
 public:
  struct Conditions {
    // Of the route to the primary gateway.
    Duration price{};
    double load_cost = 0;
    // The primary gateway is reachable and answers.
    bool is_connected = false;
    bool is_watched = false;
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
  };
  enum class Admission { kShed, kSend, kSendEssential };

  RateController(const ProtocolOptions& options, std::uint64_t random_seed);

  // Precedes the calls below in each poll.
  void set_conditions(MonotonicTime now, const Conditions& conditions);

  // Called for each frame of the main stream that has a route. After kShed, only a keyframe is admitted.
  Admission admit_main_frame(MonotonicTime now, bool is_keyframe);
  // The frames since the last call to admit_main_frame() had no route, so they were not shed.
  void record_outage() { is_shedding_ = false; }
  [[nodiscard]] bool is_shedding() const { return is_shedding_; }
  // A relay on the route is saturated, so queues rather than the radio explain a missing block.
  [[nodiscard]] bool is_congested() const;
  [[nodiscard]] PacketClass get_main_class(bool is_essential) const;

  // Whether to send the substream, given whether viewers can decode the main stream.
  [[nodiscard]] bool is_substream_needed(bool is_main_stream_intact) const;
  [[nodiscard]] PacketClass get_substream_class() const;

  [[nodiscard]] bool may_repair() const;

  // Returns whether a backfill block may be sent now. If not, call again at get_backfill_deadline().
  bool poll_backfill(MonotonicTime now);
  void record_backfill(MonotonicTime now, std::size_t sent_bytes);
  void record_saved(MonotonicTime now) { save_time_ = now; }
  [[nodiscard]] MonotonicTime get_backfill_deadline() const { return backfill_deadline_; }
  [[nodiscard]] static PacketClass get_backfill_class();

 private:
  // The price above which the camera sheds its main stream.
  [[nodiscard]] Duration compute_bid() const;
  [[nodiscard]] PacketClass make_live_class(Priority priority) const;
  bool take_essential_keyframe(MonotonicTime now);

  bool is_substream_enabled_;
  bool is_repair_enabled_;
  Random random_;
  double bid_scale_;
  double bid_phase_;
  Conditions conditions_;
  MonotonicTime conditions_time_ = kDistantPast;
  // Follows the price up at once, and down slowly.
  double peak_price_s_ = 0;
  bool is_shedding_ = false;
  std::optional<MonotonicTime> essential_keyframe_time_;
  MonotonicTime backfill_deadline_ = kDistantPast;
  MonotonicTime backfill_time_ = kDistantPast;
  MonotonicTime save_time_ = kDistantPast;
};

}  // namespace ridgeline
