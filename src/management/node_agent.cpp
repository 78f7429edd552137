#include "management/node_agent.h"

#include "management/channel_packets.h"

namespace ridgeline {
namespace {

// Lets the rest of a wave get its orders, and a relay's traffic move to other routes.
constexpr Duration kDrainDuration = 2500ms;
// Limits what a gateway can set.
constexpr Duration kMinRevertTimeout = 1s;
constexpr Duration kMaxRevertTimeout = 24h;
// An unanswered notification is repeated after half the time for which the node has waited.
constexpr Duration kMinNotificationInterval = 1s;
constexpr Duration kMaxNotificationInterval = 120s;
constexpr Duration kPathRenewalInterval = 2s;
// Exceeds the interval of the gateway's calls during a rollout.
constexpr Duration kPathRenewalDuration = 45s;
constexpr std::size_t kMaxRefusalBytes = 1000;

std::string describe_timeout(const TrialSlots::State& slots) {
  return "no gateway called for " + std::to_string(slots.revert_timeout / 1s) + " s";
}

template <typename Step>
std::string catch_refusal(const Step& step) try {
  step();
  return {};
} catch (const std::exception& error) {
  return std::string(std::string_view(error.what()).substr(0, kMaxRefusalBytes));
}

TrialTerms read_trial_terms(const SyncRequest& request) {
  TrialTerms terms{std::clamp(request.revert_timeout, kMinRevertTimeout, kMaxRevertTimeout), {request.expected_video}};
  terms.baseline.cameras.resize(std::min(terms.baseline.cameras.size(), kMaxExpectedCameraCount));
  return terms;
}

}  // namespace

NodeAgent::NodeAgent(AgentConfig config, FileSystem& file_system, FilesHost& host)
    : config_(std::move(config)),
      host_(host),
      random_(mix_seed(static_cast<std::uint64_t>(config_.boot_id), 11)),
      files_(config_.id, config_.signing_public_key, config_.provisioning_key, file_system, host,
             std::move(config_.installed_files)),
      release_(config_.signing_public_key, file_system, config_.target, config_.running_release_serial, random_()),
      ticket_client_(config_.id, config_.provisioning_key, config_.boot_time),
      files_start_time_(config_.boot_time) {
  restart_revert_timers(config_.boot_time);
}

NodeStatus NodeAgent::get_status(MonotonicTime now) const {
  const ReleaseManifest* const manifest = release_.find_manifest();
  NodeStatus status{.uptime = now - config_.boot_time,
                    .is_restarting = restart_time_ != kNever,
                    .files = files_.get_status(),
                    .files_digest = files_.get_running_files().digest,
                    .release = release_.get_status(),
                    .image_serial = manifest ? manifest->serial : 0,
                    .has_program = release_.has_program(),
                    .machine = config_.target.machine};
  status.files.trial_age = now - files_start_time_;
  status.release.trial_age = status.uptime;
  return status;
}

NodeStatus NodeAgent::sync_state(MonotonicTime now, const SyncRequest& request) {
  // A confirmation must not outlast the restart that tests it.
  if (restart_time_ != kNever) return get_status(now);
  std::string files_refusal = catch_refusal([&] { sync_files(now, request); });
  if (request.files) {
    ticket_server_.set_tickets(files_.get_tickets());
    ticket_server_.set_region_tickets(request.region_tickets);
    ticket_server_.schedule_recent_answers(now);
  }
  std::string release_refusal = catch_refusal([&] { sync_release(now, request); });
  restart_revert_timers(now);
  release_.record_contact();
  call_request_time_ = kNever;
  if (request.is_rolling_out) {
    if (rollout_end_time_ < now) notification_time_ = now + Duration{random_.draw_index(kPathRenewalInterval / 1us)};
    rollout_end_time_ = now + kPathRenewalDuration;
  }
  NodeStatus status = get_status(now);
  status.files.refusal = std::move(files_refusal);
  status.release.refusal = std::move(release_refusal);
  return status;
}

void NodeAgent::sync_files(MonotonicTime now, const SyncRequest& request) {
  if (now - config_.boot_time >= request.files_soak) files_.confirm_files(request.confirmed_files_serial);
  const std::uint64_t serial = files_.get_running_files().serial;
  if (request.files_revert.serial == serial && files_.get_status().is_on_trial)
    return revert_files(now, request.files_revert.reason, kDrainDuration);
  if (request.files) files_.stage_files(*request.files, request.tickets, read_trial_terms(request));
  if (files_.get_running_files().serial != serial) files_start_time_ = now;
  if (files_.activate_files(request.activated_files_serial, read_trial_terms(request)))
    schedule_restart(now + kDrainDuration, "to try the files " + std::to_string(request.activated_files_serial));
}

void NodeAgent::sync_release(MonotonicTime now, const SyncRequest& request) {
  if (now - config_.boot_time >= request.release_soak) release_.confirm_release(request.confirmed_release_serial);
  const RevertOrder& revert = request.release_revert;
  if (revert.serial == config_.running_release_serial && release_.revert_release(revert.reason))
    return schedule_restart(now + kDrainDuration, "to revert the release: " + release_.get_slots().revert_reason);
  if (request.manifest) release_.fetch_release(*request.manifest);
  // A broken release would revert those files too, and they get no second trial. The node joins a later wave.
  if (files_.get_status().is_on_trial) return;
  if (release_.activate_release(request.activated_release_serial, read_trial_terms(request)))
    schedule_restart(now + kDrainDuration, "to try the release " + std::to_string(request.activated_release_serial));
}

void NodeAgent::schedule_restart(MonotonicTime time, const std::string& purpose) {
  config_.log_message("restarting " + purpose);
  restart_time_ = std::min(restart_time_, time);
}

// A call takes a round trip, so it shows that the node reaches a gateway in both directions.
void NodeAgent::restart_revert_timers(MonotonicTime now) {
  files_revert_time_ = files_.get_status().is_on_trial ? now + files_.get_slots().revert_timeout : kNever;
  release_revert_time_ = release_.get_status().is_on_trial ? now + release_.get_slots().revert_timeout : kNever;
}

void NodeAgent::revert_expired_trials(MonotonicTime now) {
  if (now >= release_revert_time_) {
    release_revert_time_ = kNever;
    const std::string reason = describe_timeout(release_.get_slots());
    if (release_.revert_release(reason)) schedule_restart(now, "to revert the release: " + reason);
  }
  if (now < files_revert_time_) return;
  files_revert_time_ = kNever;
  if (!files_.get_status().is_on_trial) return;
  revert_files(now, describe_timeout(files_.get_slots()), 0s);
  request_call(now);
}

void NodeAgent::revert_files(MonotonicTime now, const std::string& reason, Duration restart_delay) {
  const bool needs_restart = files_.revert_files(reason);
  config_.log_message("reverting the files: " + files_.get_slots().revert_reason);
  if (needs_restart) schedule_restart(now + restart_delay, "with the previous files");
}

void NodeAgent::replace_keys(MonotonicTime now, const NodeKeys& keys, MeshPort& port) {
  port.replace_mesh_keys(now, keys.mesh);
  if (std::exchange(management_key_, keys.management_key) == keys.management_key) return;
  host_.replace_management_key(management_key_);
  request_call(now);
}

void NodeAgent::request_call(MonotonicTime now) { call_request_time_ = notification_time_ = now; }

void NodeAgent::handle_unkeyed_frame(MonotonicTime now, ByteView frame) {
  ticket_server_.answer_request(now, frame, *radio_);
  if (ticket_client_.handle_frame(now, frame)) config_.log_message("a neighbor has passed on a newer mesh key");
}

void NodeAgent::handle_neighbor_packet(MonotonicTime now, NodeId sender, ByteView payload) {
  if (release_.handle_packet(now, sender, payload)) request_call(now);
}

MonotonicTime NodeAgent::poll(MonotonicTime now, MeshPort& port) {
  revert_expired_trials(now);
  if (files_.take_change()) {
    const FilesUpdater::Files& files = files_.get_running_files();
    replace_keys(now, files.links.keys, port);
    ticket_server_.set_tickets(files_.get_tickets());
    ticket_server_.schedule_recent_answers(now);
    ticket_client_.set_own_keys(now, files.serial, files.links.keys);
    if (files.serial == 0) request_call(now);
  }
  files_.record_heard_neighbors(now, port);
  if (restart_time_ != kNever) port.start_draining(now);
  is_restart_due_ = now >= restart_time_;
  // Its state may have changed without the gateways' knowledge, or theirs without its own.
  if (!std::exchange(has_route_, port.has_route()) && has_route_) request_call(now);
  if (const std::optional<Introduction> introduction = ticket_client_.take_introduction())
    host_.add_neighbor(*introduction);
  if (has_route_) ticket_server_.offer_tickets(now, port, *radio_);
  if (const std::vector<NeighborTicket> tickets = ticket_client_.take_region_tickets(); !tickets.empty()) {
    ticket_server_.set_region_tickets(tickets);
    ticket_server_.schedule_recent_answers(now);
  }
  const MonotonicTime answer_deadline = ticket_server_.poll(now, *radio_);
  const MonotonicTime ticket_deadline = ticket_client_.poll(now, has_route_, *radio_);
  if (const std::optional<NodeKeys> keys = ticket_client_.take_new_keys()) replace_keys(now, *keys, port);
  const MonotonicTime release_deadline = release_.poll(now, port);
  return std::min({answer_deadline, ticket_deadline, release_deadline, notify_gateway(now, port), files_revert_time_,
                   release_revert_time_, is_restart_due_ ? kNever : restart_time_});
}

MonotonicTime NodeAgent::notify_gateway(MonotonicTime now, MeshPort& port) {
  const bool is_on_trial = std::min(files_revert_time_, release_revert_time_) != kNever;
  const bool renews_paths = is_on_trial || now < rollout_end_time_;
  if (!has_route_ || (call_request_time_ == kNever && !renews_paths)) return kNever;
  if (notification_time_ == kNever) notification_time_ = now + kPathRenewalInterval;
  if (now < notification_time_) return notification_time_;
  ++notification_count_;
  Duration interval = kPathRenewalInterval;
  if (call_request_time_ == kNever) {
    // Duplicate filters need different payloads.
    port.send_to_gateway(now, Bytes{kNoCallingGateway, static_cast<std::uint8_t>(notification_count_)});
  } else {
    port.send_to_gateway(now, seal_notification(management_key_, {config_.boot_id, notification_count_}));
    interval = std::clamp((now - call_request_time_) / 2, kMinNotificationInterval,
                          renews_paths ? kPathRenewalInterval : kMaxNotificationInterval);
  }
  notification_time_ = now + from_seconds(to_seconds(interval) * random_.draw_uniform(0.75, 1.25));
  return notification_time_;
}

void NodeAgent::visit_metrics(const MetricVisitor& visitor) const {
  visitor("release_bytes_received_total", static_cast<double>(release_.get_received_bytes()));
}

}  // namespace ridgeline
