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
// A camera node reports at least every 5 s.
constexpr Duration kReportTimeout = 20s;
// A steerable camera's node reports five times within this time of getting an epoch.
constexpr Duration kFirstReportTimeout = 3s;
// Commands have the mesh's highest priority, so a client must not be able to send many.
constexpr std::ptrdiff_t kMaxRequestsPerCamera = 32;
// The camera's next report repeats orders that were lost.
constexpr int kPatrolOrderCopyCount = 2;
constexpr Duration kPatrolOrderLifetime = 4s;

}  // namespace

void SteeringRouter::set_camera_keys(const std::map<CameraId, Key>& camera_keys) {
  camera_keys_ = camera_keys;
  std::erase_if(cameras_, [&](const auto& entry) { return !camera_keys.contains(entry.first); });
}

void SteeringRouter::submit_command(MonotonicTime now, CameraId camera, const SteeringCommand& command,
                                    ReplyHandler on_reply, Duration age) {
  const std::optional<SteeringState> state = find_state(now, camera);
  if (!state) return on_reply({{command.id, SteeringOutcome::kNotSteerable}});
  Camera& entry = cameras_.at(camera);
  const BootId boot_id = entry.nonce.sender_boot_id;
  if (const auto result = entry.command_log.find_result(boot_id, command.id)) return on_reply({*result, *state});
  const std::string holder = entry.get_inherited_holder(now);
  if (!holder.empty() && holder != command.operator_name && command.action != PtzAction::kListPresets) {
    return on_reply({{command.id, SteeringOutcome::kHeld}, *state});
  }
  if (std::ranges::count(requests_, camera, &Request::camera) >= kMaxRequestsPerCamera) {
    return on_reply({{command.id, SteeringOutcome::kFailed, "too many commands are waiting for this camera"}});
  }
  const CommandRecord record{command.id, boot_id};
  if (command.id.sequence != kAnonymousSequence && entry.command_log.add_record(now, record)) {
    send_to_peers({camera, false, {}, encode_peer_record(record)});
  }
  // A command that has expired is sent too, because it may repeat one that was applied.
  requests_.push_back({camera, boot_id, command, now, now - age + kCommandLifetime, now, std::move(on_reply)});
}

void SteeringRouter::set_patrol_orders(MonotonicTime now, std::map<CameraId, PatrolOrders> orders) {
  std::swap(patrol_orders_, orders);
  for (const auto& [camera, entry] : patrol_orders_) {
    const auto previous = orders.find(camera);
    if (previous == orders.end() || previous->second.id != entry.id) send_patrol_orders(now, camera);
  }
}

bool SteeringRouter::has_applied_plan(CameraId camera, const PatrolPlan& plan) const {
  const auto orders = patrol_orders_.find(camera);
  const auto entry = cameras_.find(camera);
  if (orders == patrol_orders_.end()) return plan.stops.empty();
  return orders->second.plan == plan && entry != cameras_.end() &&
         entry->second.report.state.patrol_id == orders->second.id;
}

void SteeringRouter::send_patrol_orders(MonotonicTime now, CameraId id) {
  const auto orders = patrol_orders_.find(id);
  const auto entry = cameras_.find(id);
  if (orders == patrol_orders_.end() || entry == cameras_.end()) return;
  const Camera& camera = entry->second;
  if (!camera.is_steerable() || camera.gateway != self_ || camera.report.state.patrol_id == orders->second.id) return;
  Request request{id, camera.nonce.sender_boot_id, {.patrol = orders->second}, now, now + kPatrolOrderLifetime};
  for (int index = 0; index < kPatrolOrderCopyCount; ++index) send_command(now, request);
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
    const auto send_payload = [&, camera_id = id](MonotonicTime time, Bytes payload) {
      transport_.send_to_peer(peer, encode_forwarded_steering({camera_id, false, now - time, std::move(payload)}));
    };
    if (camera.fixed_epoch > camera.report.epoch) {
      send_payload(now, encode_peer_record(FixedCameraRecord{camera.fixed_epoch}));
    } else if (camera.is_steerable() && camera.gateway == self_) {
      send_payload(camera.arrival_time, camera.sealed_report);
    }
    for (const auto& [time, record] : camera.command_log.list_records(now)) {
      send_payload(time, encode_peer_record(record));
    }
  }
}

void SteeringRouter::send_to_peers(const ForwardedSteering& forwarded) const {
  for (GatewayId peer = 0; peer < gateway_count_; ++peer) {
    if (peer != self_) transport_.send_to_peer(peer, encode_forwarded_steering(forwarded));
  }
}

void SteeringRouter::handle_peer_record(MonotonicTime now, const ForwardedSteering& forwarded) {
  const std::optional<PeerRecord> record = parse_peer_record(forwarded.payload);
  if (!record) return;
  Camera& camera = cameras_[forwarded.camera];
  if (const auto* command = std::get_if<CommandRecord>(&*record)) {
    camera.command_log.add_record(now - forwarded.age, *command);
  } else {
    camera.fixed_epoch = std::max(camera.fixed_epoch, std::get<FixedCameraRecord>(*record).epoch);
  }
}

void SteeringRouter::handle_report(MonotonicTime now, GatewayId gateway, ForwardedSteering forwarded) {
  const auto key = camera_keys_.find(forwarded.camera);
  if (key == camera_keys_.end()) return;
  const auto opened = SteeringCipher{key->second, key->first}.open_report(forwarded.payload);
  // A record is not sealed, so only a peer may send one.
  if (!opened && gateway != self_) handle_peer_record(now, forwarded);
  if (!opened) return;
  const auto& [nonce, report] = *opened;

  Camera& camera = cameras_[forwarded.camera];
  const bool is_same_boot = nonce.sender_boot_id == camera.nonce.sender_boot_id;
  const bool is_newest = is_same_boot ? nonce.counter > camera.nonce.counter : report.epoch >= camera.report.epoch;
  if (gateway == self_ && (report.result || is_newest)) send_to_peers(forwarded);
  if (is_newest) {
    if (!is_same_boot) {
      if (!camera.report.state.holder.empty()) {
        camera.inherited_holder = camera.report.state.holder;
        camera.inherited_lease_end_time =
            camera.arrival_time + (camera.report.lease_end_time - camera.report.camera_time);
      }
      camera.clock = {};
    }
    // Once this boot has granted or restored a lease, the node decides again.
    if (report.lease_end_time > kDistantPast) camera.inherited_holder.clear();
    camera.unreported_boot_time.reset();
    camera.nonce = nonce;
    camera.report = report;
    camera.sealed_report = std::move(forwarded.payload);
    camera.arrival_time = now - forwarded.age;
    camera.gateway = gateway;
    camera.clock.add_sample(report.camera_time, camera.arrival_time);
    send_patrol_orders(now, key->first);
  }
  if (!report.result) return;
  camera.command_log.add_result(nonce.sender_boot_id, *report.result);
  handle_result(now, key->first, nonce.sender_boot_id, report);
}

void SteeringRouter::handle_result(MonotonicTime now, CameraId camera, BootId boot_id, const SteeringReport& report) {
  std::erase_if(requests_, [&](const Request& request) {
    if (request.camera != camera || request.camera_boot_id != boot_id || request.command.id != report.result->id) {
      return false;
    }
    // A tighter clock bound gives a later copy a later expiry_time, so that copy may still be applied.
    const bool may_start = now < request.expiry_time || report.camera_time < request.command.expiry_time;
    if (report.result->outcome == SteeringOutcome::kExpired && may_start) return false;
    request.on_reply({*report.result, report.state});
    return true;
  });
}

void SteeringRouter::handle_block(MonotonicTime now, const BlockHeader& header, MonotonicTime capture_time,
                                  bool is_watched) {
  const auto match = cameras_.find(header.camera);
  if (match == cameras_.end() || !match->second.is_steerable() || header.stream != StreamKind::kMain) return;
  detect_fixed_camera(now, header, match->second);
  if (!match->second.gap_detector.add_block(now, header, capture_time) || !is_watched) return;
  // It needs no retransmission, because the next block repeats it.
  Request request{header.camera, header.boot_id, {.action = PtzAction::kRequestKeyframe}, now, now + kCommandLifetime};
  send_command(now, request);
}

void SteeringRouter::detect_fixed_camera(MonotonicTime now, const BlockHeader& header, Camera& camera) {
  if (header.boot_id == camera.nonce.sender_boot_id || header.id.epoch <= camera.report.epoch) return;
  camera.unreported_boot_time = camera.unreported_boot_time.value_or(now);
  if (now - *camera.unreported_boot_time < kFirstReportTimeout) return;
  camera.fixed_epoch = header.id.epoch;
  send_to_peers({header.camera, false, {}, encode_peer_record(FixedCameraRecord{camera.fixed_epoch})});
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
  request.send_time = now + (now < request.expiry_time ? kRetransmitInterval : kResultQueryInterval);
  const Camera& camera = cameras_.at(request.camera);
  if (!camera.is_steerable() || camera.nonce.sender_boot_id != request.camera_boot_id) return;
  request.command.expiry_time = *camera.clock.compute_earliest_local_time(request.expiry_time);
  ++nonce_.counter;
  const SteeringCipher cipher{camera_keys_.at(request.camera), request.camera};
  const Bytes payload = cipher.seal_command(nonce_, request.camera_boot_id, request.command);
  if (camera.gateway == self_) return transport_.send_to_camera(now, request.camera, payload);
  transport_.send_to_peer(camera.gateway, encode_forwarded_steering({request.camera, true, {}, payload}));
}

std::optional<SteeringState> SteeringRouter::find_state(MonotonicTime now, CameraId camera) const {
  const auto match = cameras_.find(camera);
  if (match == cameras_.end() || !match->second.is_steerable()) return std::nullopt;
  const Camera& entry = match->second;
  SteeringState state = entry.report.state;
  if (entry.clock.compute_earliest_local_time(now) >= entry.report.lease_end_time) {
    state.holder = entry.get_inherited_holder(now);
  }
  if (now - entry.arrival_time > kReportTimeout) {
    state.pose.reset();
    state.error = "the camera node has stopped reporting";
  }
  return state;
}

}  // namespace ridgeline
