#pragma once

#include "media/video_source.h"
#include "steering/patrol.h"
#include "steering/ptz_driver.h"

namespace ridgeline {

// A camera node's side of steering. It alone grants the lease and detects duplicates, so both hold whichever gateways
// the commands cross, and even if those cannot reach each other.
class SteeringController {
 public:
  // An operator's lease ends this long after their last command.
  static constexpr Duration kLeaseDuration = 30s;
  // A requested keyframe follows neither another one nor congestion by less than this.
  static constexpr Duration kMinKeyframeInterval = 5s;

  using PacketSender = std::function<void(MonotonicTime now, GatewayId gateway, ByteView payload)>;
  struct Conditions {
    std::optional<GatewayId> primary;
    // 0 before the handshake.
    std::uint32_t epoch = 0;
    bool is_congested = false;
    // The node sends nothing of the main stream until its next keyframe, because of congestion that may have ended.
    bool is_shedding = false;
    // The main stream's source drops frames until its next keyframe.
    bool is_source_waiting = false;
    bool is_watched = false;
    MonotonicTime gop_start_time = kDistantPast;
    // The date that the node gives its footage now.
    UtcTime utc;
    SourcePower power = SourcePower::kOn;
  };

  SteeringController(const SteeringCipher& cipher, BootId boot_id, PtzCamera camera, PacketSender send_packet);
  SteeringController(const SteeringController&) = delete;
  SteeringController& operator=(const SteeringController&) = delete;

  // Returns `source` with the pose in its frames. The result must not outlive this object.
  std::unique_ptr<VideoSource> attach_source(std::unique_ptr<VideoSource> source);
  // Ignores a `payload` that is not an authentic command for this boot. poll() must follow.
  void handle_packet(MonotonicTime now, GatewayId gateway, ByteView payload);
  // Returns when to call again.
  MonotonicTime poll(MonotonicTime now, const Conditions& conditions);

  // Whether an operator has sent a command within kLeaseDuration, or the patrol is on an incident.
  [[nodiscard]] bool is_in_use(MonotonicTime now) const;
  // Also true while the position is unknown.
  [[nodiscard]] bool is_turning(MonotonicTime now) const;

  // Call before any command. `utc` is the node's own wall clock at `now`.
  void restore_history(MonotonicTime now, UtcTime utc, const SteeringHistory& history);
  // Whether it has changed since take_history().
  [[nodiscard]] bool has_new_history() const { return has_new_history_; }
  SteeringHistory take_history(MonotonicTime now, UtcTime utc);
  [[nodiscard]] PositionVerifier& get_position_verifier() { return driver_.get_verifier(); }
  [[nodiscard]] Patrol& get_patrol() { return patrol_; }

 private:
  // A client's last accepted command.
  struct Client {
    std::uint64_t sequence = 0;
    MonotonicTime arrival_time;
    GatewayId gateway = 0;
    // Empty until the device has answered.
    std::optional<SteeringResult> result;
  };

  void request_keyframe(MonotonicTime now);
  // Returns when to call again.
  MonotonicTime poll_patrol(MonotonicTime now);
  void accept_command(MonotonicTime now, GatewayId gateway, const SteeringCommand& command);
  void handle_result(MonotonicTime now, const SteeringResult& result);
  // Returns false if the table is full of clients that may still retransmit.
  bool reserve_client_entry(MonotonicTime now);
  [[nodiscard]] SteeringState get_state(MonotonicTime now) const;
  void send_report(MonotonicTime now, GatewayId gateway, const std::optional<SteeringResult>& result);

  SteeringCipher cipher_;
  SealNonce nonce_;
  PacketSender send_packet_;
  PtzDriver driver_;
  Patrol patrol_;
  // The driver has yet to answer the patrol's last aim.
  bool is_patrol_aim_pending_ = false;
  bool needs_stop_keyframe_ = false;
  Conditions conditions_;
  bool has_video_ = false;
  bool has_new_history_ = false;
  std::map<std::uint64_t, Client> clients_;
  std::string holder_;
  MonotonicTime command_time_ = kDistantPast;
  MonotonicTime lease_end_time_ = kDistantPast;
  MonotonicTime next_keyframe_time_ = kDistantPast;
  // When a gateway last asked for a keyframe that has not been requested since.
  MonotonicTime gap_report_time_ = kDistantPast;
  SteeringState reported_state_;
  MonotonicTime report_time_ = kDistantPast;
  Duration report_interval_{};
};

}  // namespace ridgeline
