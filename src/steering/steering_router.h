#pragma once

#include <functional>
#include <list>
#include <map>

#include "core/clock_bound.h"
#include "steering/command_log.h"
#include "steering/gap_detector.h"
#include "steering/steering_messages.h"

namespace ridgeline {

struct SteeringReply {
  SteeringResult result;
  SteeringState state;
};

// A gateway's side of steering. It seals a command, and retransmits it by radio or through the peer that the camera
// reports to. That peer passes sealed messages on, and every gateway logs the command for a restart of the node.
class SteeringRouter {
 public:
  // A command can start only this long after its client has sent it.
  static constexpr Duration kCommandLifetime = 1s;
  static constexpr Duration kResultTimeout = 4s;

  using ReplyHandler = std::function<void(SteeringReply reply)>;
  struct Transport {
    std::function<void(MonotonicTime now, CameraId camera, ByteView payload)> send_to_camera;
    std::function<void(GatewayId peer, Message message)> send_to_peer;
  };

  SteeringRouter(GatewayId self, BootId boot_id, std::uint32_t gateway_count, Transport transport)
      : self_(self), gateway_count_(gateway_count), nonce_{boot_id}, transport_(std::move(transport)) {}

  void set_camera_keys(const std::map<CameraId, Key>& camera_keys);
  // Calls `on_reply` once, perhaps before it returns. Ignores command.expiry_time. poll() must follow.
  // `age` is the time since the client sent the command.
  void submit_command(MonotonicTime now, CameraId camera, const SteeringCommand& command, ReplyHandler on_reply,
                      Duration age = {});
  // Each is sent by the gateway that its camera reports to, until a report confirms it. Other cameras keep theirs.
  void set_patrol_orders(MonotonicTime now, std::map<CameraId, PatrolOrders> orders);
  [[nodiscard]] bool has_applied_plan(CameraId camera, const PatrolPlan& plan) const;

  void handle_camera_packet(MonotonicTime now, CameraId camera, ByteView payload);
  // Returns false if `message` does not concern steering.
  bool handle_peer_message(MonotonicTime now, GatewayId peer, const Message& message);
  void handle_peer_connected(MonotonicTime now, GatewayId peer);
  // For each live block that this gateway decodes. Requests a keyframe after a gap or a late block in a watched main
  // stream.
  void handle_block(MonotonicTime now, const BlockHeader& header, MonotonicTime capture_time, bool is_watched);
  // Returns when to call again.
  MonotonicTime poll(MonotonicTime now);

  // Empty unless `camera` has reported that it is steerable, and has not restarted as a fixed one.
  [[nodiscard]] std::optional<SteeringState> find_state(MonotonicTime now, CameraId camera) const;

 private:
  struct Camera {
    [[nodiscard]] bool is_steerable() const { return !sealed_report.empty() && report.epoch >= fixed_epoch; }
    // Who holds the lease that a previous boot granted, or empty.
    [[nodiscard]] std::string get_inherited_holder(MonotonicTime now) const {
      return now < inherited_lease_end_time ? inherited_holder : "";
    }

    // The newest report, and the gateway that received it by radio.
    SealNonce nonce;
    SteeringReport report;
    Bytes sealed_report;
    MonotonicTime arrival_time;
    GatewayId gateway = 0;
    // Converts this gateway's times to the camera's, never too late.
    ClockBound clock;
    std::string inherited_holder;
    MonotonicTime inherited_lease_end_time = kDistantPast;
    CommandLog command_log;
    // Since when blocks of a later boot than the report's have arrived.
    std::optional<MonotonicTime> unreported_boot_time;
    std::uint32_t fixed_epoch = 0;
    GapDetector gap_detector;
  };
  struct Request {
    CameraId camera = 0;
    // A later boot cannot know whether this one applied the command, so it never gets it.
    BootId camera_boot_id{};
    SteeringCommand command;
    MonotonicTime submit_time;
    MonotonicTime expiry_time;
    MonotonicTime send_time;
    ReplyHandler on_reply;
  };

  void handle_report(MonotonicTime now, GatewayId gateway, ForwardedSteering forwarded);
  void handle_peer_record(MonotonicTime now, const ForwardedSteering& forwarded);
  void detect_fixed_camera(MonotonicTime now, const BlockHeader& header, Camera& camera);
  void send_to_peers(const ForwardedSteering& forwarded) const;
  void handle_result(MonotonicTime now, CameraId camera, BootId boot_id, const SteeringReport& report);
  void send_command(MonotonicTime now, Request& request);
  void send_patrol_orders(MonotonicTime now, CameraId id);

  GatewayId self_;
  std::uint32_t gateway_count_;
  SealNonce nonce_;
  Transport transport_;
  std::map<CameraId, Key> camera_keys_;
  std::map<CameraId, Camera> cameras_;
  std::map<CameraId, PatrolOrders> patrol_orders_;
  std::list<Request> requests_;
};

}  // namespace ridgeline
