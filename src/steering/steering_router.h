#pragma once

#include <functional>
#include <list>
#include <map>

#include "core/clock_bound.h"
#include "steering/gap_detector.h"
#include "steering/steering_messages.h"

namespace ridgeline {

struct SteeringReply {
  SteeringResult result;
  SteeringState state;
};

// A gateway's side of steering. It seals a command, and retransmits it by radio or through the peer that the camera
// reports to. That peer passes sealed messages on, and keeps nothing about a command.
class SteeringRouter {
 public:
  // A command can start only this long after its submission.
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
  void submit_command(MonotonicTime now, CameraId camera, const SteeringCommand& command, ReplyHandler on_reply);

  void handle_camera_packet(MonotonicTime now, CameraId camera, ByteView payload);
  // Returns false if `message` does not concern steering.
  bool handle_peer_message(MonotonicTime now, GatewayId peer, const Message& message);
  void handle_peer_connected(MonotonicTime now, GatewayId peer);
  // For each live block that this gateway decodes. Requests a keyframe after a gap in a watched main stream.
  void handle_block(MonotonicTime now, const BlockHeader& header, bool is_watched);
  // Returns when to call again.
  MonotonicTime poll(MonotonicTime now);

  // Empty unless `camera` has reported that it is steerable.
  [[nodiscard]] std::optional<SteeringState> find_state(MonotonicTime now, CameraId camera) const;

 private:
  struct Camera {
    // The newest report, and the gateway that received it by radio.
    SealNonce nonce;
    SteeringReport report;
    Bytes sealed_report;
    MonotonicTime arrival_time;
    GatewayId gateway = 0;
    // Converts this gateway's times to the camera's, never too late.
    ClockBound clock;
    MonotonicTime forward_time = kDistantPast;
    GapDetector gap_detector;
  };
  struct Request {
    CameraId camera = 0;
    // A later boot cannot know whether this one applied the command, so it never gets it.
    BootId camera_boot_id{};
    SteeringCommand command;
    MonotonicTime submit_time;
    MonotonicTime send_time;
    ReplyHandler on_reply;
  };

  void handle_report(MonotonicTime now, GatewayId gateway, ForwardedSteering forwarded);
  void handle_result(MonotonicTime now, CameraId camera, BootId boot_id, const SteeringReport& report);
  void send_command(MonotonicTime now, Request& request);

  GatewayId self_;
  std::uint32_t gateway_count_;
  SealNonce nonce_;
  Transport transport_;
  std::map<CameraId, Key> camera_keys_;
  std::map<CameraId, Camera> cameras_;
  std::list<Request> requests_;
};

}  // namespace ridgeline
