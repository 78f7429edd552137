#include "steering/steering_router.h"

#include <algorithm>

namespace ridgeline {
namespace {

// Shorter than most round trips: a command is small, and waiting to detect its loss would double its delay.
constexpr Duration kRetransmitInterval = 50ms;
// These take different routes, and the fastest counts; see journal/steering.md.
constexpr int kInitialCopyCount = 8;
// An expired command is sent only to fetch its result.
constexpr Duration kResultQueryInterval = 250ms;
// Refreshes the peers' clock bounds, which loosen by 6 ms in this time.
constexpr Duration kForwardInterval = 30s;
// Commands have the mesh's highest priority, so a client must not be able to send many.
constexpr std::ptrdiff_t kMaxRequestsPerCamera = 32;

}  // namespace

void SteeringRouter::set_camera_keys(const std::map<CameraId, Key>& camera_keys) {
  camera_keys_ = camera_keys;
  std::erase_if(cameras_, [&](const auto& entry) { return !camera_keys.contains(entry.first); });
}

void SteeringRouter::submit_command(MonotonicTime now, CameraId camera, const SteeringCommand& command,
                                    ReplyHandler on_reply) {
  const auto match = cameras_.find(camera);
  if (match == cameras_.end()) return on_reply({{command.id, SteeringOutcome::kNotSteerable}});
  if (std::ranges::count(requests_, camera, &Request::camera) >= kMaxRequestsPerCamera) {
    return on_reply({{command.id, SteeringOutcome::kFailed, "too many commands are waiting for this camera"}});
  }
  requests_.push_back({camera, match->second.nonce.sender_boot_id, command, now, now, std::move(on_reply)});
}

void SteeringRouter::handle_camera_packet(MonotonicTime now, CameraId camera, ByteView payload) {
  handle_report(now, self_, {.camera = camera, .payload = {payload.begin(), payload.end()}});
}

bool SteeringRouter::handle_peer_message(MonotonicTime now, GatewayId peer, const Message& message) {
  std::optional<ForwardedSteering> forwarded = parse_forwarded_steering(message);
  if (!forwarded) return false;
  if (forwarded->is_command) {
    transport_.send_to_camera(now, forwarded->camera, forwarded->payload);
  } else {
    handle_report(now, peer, *std::move(forwarded));
  }
  return true;
}

void SteeringRouter::handle_peer_connected(MonotonicTime now, GatewayId peer) {
  for (const auto& [id, camera] : cameras_) {
    if (camera.gateway != self_) continue;
    transport_.send_to_peer(peer,
                            encode_forwarded_steering({id, false, now - camera.arrival_time, camera.sealed_report}));
  }
}

void SteeringRouter::handle_report(MonotonicTime now, GatewayId gateway, ForwardedSteering forwarded) {
  const auto key = camera_keys_.find(forwarded.camera);
  if (key == camera_keys_.end()) return;
  const auto opened = SteeringCipher{key->second, key->first}.open_report(forwarded.payload);
  if (!opened) return;
  const auto& [nonce, report] = *opened;

  Camera& camera = cameras_[forwarded.camera];
  const bool is_same_boot = nonce.sender_boot_id == camera.nonce.sender_boot_id;
  const bool is_newest = is_same_boot ? nonce.counter > camera.nonce.counter : report.epoch >= camera.report.epoch;
  const bool has_change = !is_same_boot || gateway != camera.gateway || report.state != camera.report.state;
  const bool is_forward_due = is_newest && (has_change || now - camera.forward_time >= kForwardInterval);
  if (gateway == self_ && (report.result || is_forward_due)) {
    camera.forward_time = now;
    for (GatewayId peer = 0; peer < gateway_count_; ++peer) {
      if (peer != self_) transport_.send_to_peer(peer, encode_forwarded_steering(forwarded));
    }
  }
  if (is_newest) {
    if (!is_same_boot) camera.clock = {};
    camera.nonce = nonce;
    camera.report = report;
    camera.sealed_report = std::move(forwarded.payload);
    camera.arrival_time = now - forwarded.age;
    camera.gateway = gateway;
    camera.clock.add_sample(report.camera_time, camera.arrival_time);
  }
  if (report.result) handle_result(now, key->first, nonce.sender_boot_id, report);
}

void SteeringRouter::handle_result(MonotonicTime now, CameraId camera, BootId boot_id, const SteeringReport& report) {
  std::erase_if(requests_, [&](const Request& request) {
    if (request.camera != camera || request.camera_boot_id != boot_id || request.command.id != report.result->id) {
      return false;
    }
    // A tighter clock bound gives a later copy a later expiry_time, so that copy may still be applied.
    const bool may_start =
        now < request.submit_time + kCommandLifetime || report.camera_time < request.command.expiry_time;
    if (report.result->outcome == SteeringOutcome::kExpired && may_start) return false;
    request.on_reply({*report.result, report.state});
    return true;
  });
}

void SteeringRouter::handle_block(MonotonicTime now, const BlockHeader& header, bool is_watched) {
  const auto match = cameras_.find(header.camera);
  if (match == cameras_.end() || header.stream != StreamKind::kMain) return;
  if (!match->second.gap_detector.add_block(header) || !is_watched) return;
  // It needs no retransmission, because the next block repeats it.
  Request request{header.camera, header.boot_id, {.action = PtzAction::kRequestKeyframe}, now};
  send_command(now, request);
}

MonotonicTime SteeringRouter::poll(MonotonicTime now) {
  std::erase_if(requests_, [&](const Request& request) {
    if (now < request.submit_time + kResultTimeout && cameras_.contains(request.camera)) return false;
    request.on_reply({{request.command.id, SteeringOutcome::kUnconfirmed}});
    return true;
  });
  MonotonicTime deadline = kNever;
  for (Request& request : requests_) {
    const int copy_count = request.send_time == request.submit_time ? kInitialCopyCount : int{now >= request.send_time};
    for (int index = 0; index < copy_count; ++index) send_command(now, request);
    deadline = std::min(deadline, request.send_time);
  }
  return deadline;
}

void SteeringRouter::send_command(MonotonicTime now, Request& request) {
  const MonotonicTime expiry_time = request.submit_time + kCommandLifetime;
  request.send_time = now + (now < expiry_time ? kRetransmitInterval : kResultQueryInterval);
  const Camera& camera = cameras_.at(request.camera);
  if (camera.nonce.sender_boot_id != request.camera_boot_id) return;
  request.command.expiry_time = *camera.clock.compute_earliest_local_time(expiry_time);
  ++nonce_.counter;
  const SteeringCipher cipher{camera_keys_.at(request.camera), request.camera};
  const Bytes payload = cipher.seal_command(nonce_, request.camera_boot_id, request.command);
  if (camera.gateway == self_) return transport_.send_to_camera(now, request.camera, payload);
  transport_.send_to_peer(camera.gateway, encode_forwarded_steering({request.camera, true, {}, payload}));
}

std::optional<SteeringState> SteeringRouter::find_state(MonotonicTime now, CameraId camera) const {
  const auto match = cameras_.find(camera);
  if (match == cameras_.end()) return std::nullopt;
  SteeringState state = match->second.report.state;
  if (match->second.clock.compute_earliest_local_time(now) >= match->second.report.lease_end_time) state.holder.clear();
  return state;
}

}  // namespace ridgeline
