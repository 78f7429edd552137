#include "management/rollout.h"

#include <elf.h>

#include <algorithm>
#include <map>

#include "core/random.h"
#include "management/channel_packets.h"

namespace ridgeline {
namespace {

// A node that has not answered for this long carries no route, and holds up no wave.
constexpr Duration kLivenessTimeout = 6s;
// Exceeds a relay's telemetry interval, within which the mesh learns a new path to it.
constexpr Duration kUnreachableTimeout = 35s;
// A node's time to drain, to restart twice and to find its routes, on top of the revert timeout.
constexpr Duration kRevertMargin = 20s;
// A node remembers few calls, and anybody with the mesh key can replay its notification.
constexpr Duration kMinPollInterval = 1s;
// Further steps in quick succession probably have no effect, and wait for kMinPollInterval.
constexpr int kMaxImmediateStepCount = 4;
constexpr Duration kUnreachablePollInterval = 2 * kCallTimeout;
// By then a restart has begun, and the call waits for the next boot.
constexpr Duration kRestartPollInterval = 3s;
constexpr Duration kRolloutPollInterval = 30s;
constexpr Duration kIdlePollInterval = 600s;
// A node with a crippling setting can still answer the first calls after its start, before traffic reaches it.
constexpr Duration kMinFilesSoak = 10s;
constexpr Duration kMaxFilesSoak = 60s;
constexpr int kPollsPerRevertTimeout = 4;
// A wave starts once nine in ten nodes are ready, or after this long.
constexpr std::size_t kReadyPerPreparingCount = 9;
constexpr Duration kMaxPreparationWait = 60s;
// A rollout halts when more than one in this many of a target's nodes has failed. So one canary suffices.
constexpr std::size_t kStartsPerFailure = 20;
// By then, the packets from before a change have left the mesh, and a stall shows.
constexpr Duration kChangeEffectDelay = 2s;
// Promise 5's time for a new route, and a proof.
constexpr Duration kDisturbanceDuration = 5s + VideoMonitor::kProofDuration;
// A trial fails once video has been missing for the revert timeout, within these limits. The lower one covers a
// camera's connection and a long GOP, and the upper one limits the outage.
constexpr Duration kMinVideoTimeout = 15s;
constexpr Duration kMaxVideoTimeout = 60s;
// Exceeds the time in which the mesh learns a new path to a dropped neighbor.
constexpr Duration kDroppedNeighborTimeout = kCallTimeout + 5s;
constexpr const char* kStoppedReason = "its rollout has stopped";

// Empty without a `cause`.
std::string describe_missing_video(const ExpectedVideo& video, std::optional<GapCause> cause) {
  if (!cause) return {};
  return "the video of " + to_string(NodeId{Role::kCamera, video.camera}) +
         " has stopped: " + std::string(to_string(*cause));
}

// Debian's name, as in the directories that packaging/build_node_packages.sh writes.
std::string describe_machine(std::uint16_t machine) {
  switch (machine) {
    case EM_X86_64:
      return "amd64";
    case EM_AARCH64:
      return "arm64";
    case EM_ARM:
      return "armhf";
    default:
      return "ELF machine " + std::to_string(machine);
  }
}

}  // namespace

Rollout::Rollout(MonotonicTime now, DesiredState state, const VideoMonitor& video)
    : video_(video), disturbance_time_(now) {
  set_desired_state(std::move(state));
}

void Rollout::set_desired_state(DesiredState state) {
  std::vector<Entry> entries;
  std::unordered_map<NodeId, std::uint32_t> indexes;
  for (const BundleNode& node : state.bundle->nodes) {
    const auto known = indexes_.find(node.id);
    indexes[node.id] = entries.size();
    entries.push_back(known == indexes_.end() ? Entry{} : std::move(entries_[known->second]));
  }
  entries_ = std::move(entries);
  indexes_ = std::move(indexes);
  state_ = std::move(state);
  for (const Track track : {kFiles, kRelease}) {
    const std::uint64_t release_serial = state_.release ? state_.release->manifest.serial : 0;
    const std::uint64_t serial = track == kFiles ? state_.bundle->serial : release_serial;
    if (tracks_[track].serial == serial) continue;
    tracks_[track] = {serial};
    is_rolling_out_ |= track == kRelease && serial != 0;
    for (Entry& entry : entries_) {
      entry.refusals[track].clear();
      entry.is_held_back &= track != kFiles;
      entry.is_stale |= !entry.status;
      if (entry.wave_track == track) entry.order_deadline = kDistantPast;
    }
  }
}

void Rollout::set_gateway_live(MonotonicTime now, GatewayId gateway, bool is_live) {
  if (is_live ? live_gateways_.insert(gateway).second : live_gateways_.erase(gateway) > 0) disturbance_time_ = now;
}

void Rollout::handle_notification(NodeId node) {
  const auto index = indexes_.find(node);
  if (index == indexes_.end()) return;
  Entry& entry = entries_[index->second];
  entry.is_stale = true;
  // Ends the wait between the calls of an unreachable node.
  if (entry.silence_time != kNever) entry.call_time = kDistantPast;
}

ProgramTarget Rollout::get_target(std::uint32_t index, Track track) const {
  const std::optional<NodeStatus>& status = entries_[index].status;
  return {state_.bundle->nodes[index].id.role, track == kRelease && status ? status->machine : std::uint16_t{0}};
}

bool Rollout::lacks_program(const Entry& entry) const {
  return entry.status && entry.status->image_serial == tracks_[kRelease].serial && !entry.status->has_program;
}

bool Rollout::is_running(std::uint32_t index, Track track) const {
  const std::optional<NodeStatus>& status = entries_[index].status;
  // A node runs what it has reverted until its restart.
  if (!status || get_slot(*status, track).running_serial == get_slot(*status, track).reverted_serial) return false;
  // Installed files come without the neighbors' tickets.
  return track == kFiles
             ? status->files.running_serial != 0 && status->files_digest == state_.bundle->nodes[index].files_digest
             : status->release.running_serial == tracks_[kRelease].serial;
}

bool Rollout::is_ready(std::uint32_t index, Track track) const {
  const Entry& entry = entries_[index];
  return entry.status && !entry.wave_track && entry.refusals[track].empty() && !is_running(index, track) &&
         !(track == kFiles && entry.is_held_back) &&
         get_slot(*entry.status, track).staged_serial == tracks_[track].serial;
}

bool Rollout::is_live(MonotonicTime now, std::uint32_t index) const {
  const NodeId id = state_.bundle->nodes[index].id;
  return id.role == Role::kGateway ? live_gateways_.contains(id.index)
                                   : entries_[index].silence_time > now - kLivenessTimeout;
}

bool Rollout::is_lost(MonotonicTime now, const Entry& entry) const {
  return entry.silence_time <= now - state_.bundle->settings.revert_timeout - kRevertMargin;
}

UpdateState Rollout::get_state(MonotonicTime now, std::uint32_t index, Track track) const {
  const Entry& entry = entries_[index];
  if (!entry.refusals[track].empty()) return entry.status ? UpdateState::kRefused : UpdateState::kUnmanaged;
  if (entry.open_serials[track] == tracks_[track].serial)
    return is_lost(now, entry) ? UpdateState::kLost : UpdateState::kUpdating;
  if (entry.wave_track == track) return is_lost(now, entry) ? UpdateState::kUnreachable : UpdateState::kUpdating;
  const bool is_on_trial = entry.status && get_slot(*entry.status, track).is_on_trial;
  if (is_running(index, track) && !is_on_trial) return UpdateState::kCurrent;
  if (entry.status && get_slot(*entry.status, track).reverted_serial == tracks_[track].serial)
    return UpdateState::kReverted;
  if (track == kFiles && entry.is_held_back) return UpdateState::kSkipped;
  // Files that reload are not part of any wave, so a halt does not hold them back.
  if (tracks_[track].is_halted && (track == kRelease || is_ready(index, track))) return UpdateState::kSkipped;
  if (entry.silence_time <= now - kUnreachableTimeout) return UpdateState::kUnreachable;
  return track == kRelease && lacks_program(entry) ? UpdateState::kSkipped : UpdateState::kUpdating;
}

std::string Rollout::describe_state(std::uint32_t index, Track track, UpdateState state) const {
  const Entry& entry = entries_[index];
  if (state == UpdateState::kReverted) return get_slot(*entry.status, track).revert_reason;
  if (state != UpdateState::kSkipped || track != kRelease || !lacks_program(entry)) return entry.refusals[track];
  const auto [role, machine] = get_target(index, track);
  return "the release has no ridgeline-" + std::string(to_string(role)) + " for " + describe_machine(machine);
}

RolloutProgress Rollout::get_progress(MonotonicTime now, Track track) const {
  RolloutProgress progress{tracks_[track].serial, tracks_[track].is_halted, tracks_[track].wave_count};
  for (std::uint32_t index = 0; progress.serial != 0 && index < entries_.size(); ++index) {
    const NodeId id = state_.bundle->nodes[index].id;
    if (id.role == Role::kGateway) continue;
    const UpdateState state = get_state(now, index, track);
    if (state == UpdateState::kCurrent) {
      ++progress.current_count;
    } else {
      progress.nodes.push_back({id, state, describe_state(index, track, state)});
    }
  }
  return progress;
}

Rollout::Census Rollout::take_census(MonotonicTime now, Track track, Role role) const {
  struct TrialCounts {
    std::size_t started_count = 0;
    std::size_t failed_count = 0;
  };
  std::map<ProgramTarget, TrialCounts> trials;
  Census census;
  for (std::uint32_t index = 0; index < entries_.size(); ++index) {
    if (state_.bundle->nodes[index].id.role != role) continue;
    const Entry& entry = entries_[index];
    const UpdateState state = get_state(now, index, track);
    const bool is_in_wave = entry.wave_track == track;
    if (state == UpdateState::kReverted ||
        (entry.wave_serial == tracks_[track].serial && state == UpdateState::kLost)) {
      ++trials[get_target(index, track)].failed_count;
    } else if (is_in_wave || (state == UpdateState::kCurrent &&
                              get_slot(*entry.status, track).running_serial == tracks_[track].serial)) {
      ++census.started_count;
      ++trials[get_target(index, track)].started_count;
    } else if (state == UpdateState::kUpdating && is_live(now, index)) {
      ++(is_ready(index, track) ? census.ready_count : census.preparing_count);
    }
  }
  for (const auto& [target, counts] : trials)
    census.has_too_many_failures |= counts.failed_count * kStartsPerFailure > counts.started_count;
  return census;
}

Duration Rollout::get_soak(Track track) const {
  const Duration soak = state_.bundle->settings.soak;
  return track == kFiles ? std::clamp(soak, kMinFilesSoak, kMaxFilesSoak) : soak;
}

std::vector<ExpectedVideo> Rollout::filter_expected_video(std::vector<ExpectedVideo> cameras) const {
  std::erase_if(cameras, [&](const ExpectedVideo& video) {
    return std::ranges::any_of(video_.get_observation(video.camera).route,
                               [&](NodeId relay) { return !indexes_.contains(relay); });
  });
  cameras.resize(std::min(cameras.size(), kMaxExpectedCameraCount));
  return cameras;
}

MonotonicTime Rollout::find_last_restart_time(CameraId camera) const {
  const auto get_restart_time = [&](NodeId node) {
    const auto index = indexes_.find(node);
    const Entry* const entry = index == indexes_.end() ? nullptr : &entries_[index->second];
    if (entry == nullptr || !entry->wave_track || !entry->status) return kDistantPast;
    return entry->status_time - (entry->status->is_restarting ? 0s : entry->status->uptime);
  };
  MonotonicTime time = get_restart_time({Role::kCamera, camera});
  for (const NodeId relay : video_.get_observation(camera).route) time = std::max(time, get_restart_time(relay));
  return time;
}

Rollout::TrialHealth Rollout::check_trial(MonotonicTime now, std::uint32_t index, Track track) const {
  const ManagementSettings& settings = state_.bundle->settings;
  TrialHealth health;
  const NodeId node = state_.bundle->nodes[index].id;
  const SlotStatus& slot = get_slot(*entries_[index].status, track);
  const MonotonicTime start_time = entries_[index].status_time - slot.trial_age;
  const MonotonicTime soak_end_time = start_time + (slot.baseline.has_restart ? get_soak(track) : 0s);
  health.is_proven = entries_[index].status->uptime + (now - entries_[index].status_time) >= get_soak(track);
  if (settings.accepts_outage && track == kFiles) return health;
  const MonotonicTime observation_time = std::max(start_time, disturbance_time_);
  // New keys alone cut nobody off for good, and a revocation must not revert.
  bool can_stop_video = slot.baseline.has_restart;
  for (const NodeId neighbor : slot.baseline.dropped_neighbors) {
    const auto entry = indexes_.find(neighbor);
    if (entry == indexes_.end()) continue;
    can_stop_video = true;
    if (neighbor.role == Role::kGateway || entries_[entry->second].status_time >= start_time + kChangeEffectDelay)
      continue;
    health.has_recovered = health.is_proven = false;
    health.awaited_indexes.push_back(entry->second);
    if (now - observation_time >= kDroppedNeighborTimeout)
      health.failure = "its former neighbor " + to_string(neighbor) + " no longer answers";
  }
  if (!can_stop_video) return health;
  // Cameras that have moved to this node since count too.
  std::vector<ExpectedVideo> cameras = filter_expected_video(video_.list_proven_video(node, start_time));
  std::ranges::copy(slot.baseline.cameras, std::back_inserter(cameras));
  const MonotonicTime recovery_time = start_time + kChangeEffectDelay + VideoMonitor::kProofDuration;
  health.is_idle_relay = node.role == Role::kRelay && slot.baseline.has_restart && !video_.is_carrying_video(node);
  for (const ExpectedVideo& video : cameras) {
    if (!indexes_.contains({Role::kCamera, video.camera})) continue;
    const MonotonicTime proof_time = video_.get_proof_time(node, video);
    health.has_recovered &= proof_time >= recovery_time;
    health.is_proven &= video_.is_proven_since(node, video, std::max(recovery_time, soak_end_time));
    const MonotonicTime timeout_start = now - std::clamp(settings.revert_timeout, kMinVideoTimeout, kMaxVideoTimeout);
    // On a long chain, one relay's restart delays the orders of the next, and each interrupts the video again.
    if (std::max({observation_time, proof_time, video_.get_wake_time(video.camera)}) <= timeout_start &&
        health.failure.empty() && find_last_restart_time(video.camera) <= timeout_start)
      health.failure = describe_missing_video(video, video_.find_cause(video));
  }
  return health;
}

void Rollout::follow_dropped_neighbors(MonotonicTime now, std::uint32_t index) {
  const std::optional<NodeStatus>& status = entries_[index].status;
  if (!status || !status->files.is_on_trial || status->files.baseline.dropped_neighbors.empty()) return;
  const TrialHealth health = check_trial(now, index, kFiles);
  for (const std::uint32_t neighbor : health.awaited_indexes) {
    entries_[neighbor].is_stale = true;
    entries_[neighbor].is_held_back |= !health.failure.empty() && is_running(index, kFiles) && is_live(now, index);
  }
}

bool Rollout::record_proofs(MonotonicTime now, Track track) {
  TrackState& state = tracks_[track];
  bool has_unproven_relay = false;
  for (std::uint32_t index = 0; index < entries_.size(); ++index) {
    Entry& entry = entries_[index];
    const Role role = state_.bundle->nodes[index].id.role;
    const SlotStatus* const slot = is_running(index, track) ? &get_slot(*entry.status, track) : nullptr;
    const bool has_trial = slot != nullptr && slot->is_on_trial && slot->baseline.has_restart;
    if ((!has_trial && entry.wave_track != track) || is_lost(now, entry)) continue;
    const TrialHealth health = has_trial ? check_trial(now, index, track) : TrialHealth{.is_proven = false};
    if (health.is_proven) state.proven_targets.insert(get_target(index, track));
    if (role == Role::kRelay && health.is_proven && !health.is_idle_relay)
      state.forwarding_targets.insert(get_target(index, track));
    entry.is_deferred = health.is_proven && health.is_idle_relay && defers_idle_relay(index, track);
    has_unproven_relay |= role == Role::kRelay && !health.is_proven;
  }
  return has_unproven_relay;
}

void Rollout::update_waves(MonotonicTime now) {
  // A wave's routes are planned without another wave's restarts, but its soak holds up only its own track.
  bool is_node_away = now - disturbance_time_ < kDisturbanceDuration;
  std::array<bool, kTrackCount> is_soaking{};
  const std::array has_unproven_relay{record_proofs(now, kFiles), record_proofs(now, kRelease)};
  is_rolling_out_ = false;
  for (std::uint32_t index = 0; index < entries_.size(); ++index) {
    Entry& entry = entries_[index];
    // The order has not arrived, or the node's answer will show that it has.
    if (entry.is_order_pending && now >= entry.order_deadline) {
      entry.is_order_pending = false;
      entry.wave_track.reset();
    }
    follow_dropped_neighbors(now, index);
    if (!entry.wave_track || is_lost(now, entry)) continue;
    is_rolling_out_ = true;
    const Track track = *entry.wave_track;
    // The next wave's baseline needs this wave's cameras.
    is_node_away = is_node_away || !is_running(index, track) || !is_live(now, index) ||
                   (get_slot(*entry.status, track).is_on_trial && !check_trial(now, index, track).has_recovered);
    // Once canaries have proven the files, their next wave waits only until this one is back.
    is_soaking[track] |= !entry.is_deferred &&
                         (track == kRelease || !tracks_[kFiles].proven_targets.contains(get_target(index, kFiles)));
  }
  for (const Track track : {kFiles, kRelease}) {
    TrackState& state = tracks_[track];
    if (state.serial == 0) continue;
    const Census relays = take_census(now, track, Role::kRelay);
    const Census cameras = take_census(now, track, Role::kCamera);
    state.is_halted |= relays.has_too_many_failures || cameras.has_too_many_failures;
    state.has_untried_relay = state.is_halted || has_unproven_relay[track] || relays.ready_count > 0 ||
                              (track == kRelease && relays.preparing_count > 0);
    if (state.is_halted) continue;
    is_rolling_out_ |= relays.ready_count + cameras.ready_count > 0 ||
                       (track == kRelease && relays.preparing_count + cameras.preparing_count > 0);
    if (!is_node_away && !is_soaking[track]) is_node_away = start_wave(now, track, relays, cameras);
  }
}

bool Rollout::start_wave(MonotonicTime now, Track track, const Census& relays, const Census& cameras) {
  TrackState& state = tracks_[track];
  const std::size_t ready_count = relays.ready_count + cameras.ready_count;
  state.ready_time = ready_count == 0 ? kNever : std::min(state.ready_time, now);
  if (ready_count == 0) return false;
  // A change that is repeated at once must wait for the video that its revert restores, or its baseline would lack
  // that.
  if (state.wave_count == 0 && revert_time_ > now - kMinVideoTimeout - VideoMonitor::kProofDuration) return false;
  // A relay's failure costs no picture, so cameras wait for the relays' canaries.
  const bool is_first_wave = std::ranges::count(state.proven_targets, Role::kRelay, &ProgramTarget::role) == 0 &&
                             relays.ready_count + relays.preparing_count > 0;
  const bool is_overdue = now - state.ready_time >= kMaxPreparationWait;
  // Canaries run while the others still fetch the image. A node that has not answered yet may be dark.
  const bool is_prepared =
      is_first_wave && track == kRelease
          ? relays.ready_count * kReadyPerPreparingCount >= relays.preparing_count && relays.ready_count > 0
          : ready_count + relays.started_count + cameras.started_count >=
                kReadyPerPreparingCount * (relays.preparing_count + cameras.preparing_count);
  if (!is_prepared && !is_overdue) return false;

  std::vector<WaveMember> members;
  for (std::uint32_t index = 0; index < entries_.size(); ++index) {
    const ProgramTarget target = get_target(index, track);
    const bool is_known = entries_[index].status || target.role != Role::kRelay;
    const bool must_wait = target.role == Role::kCamera && is_first_wave && relays.ready_count > 0;
    members.push_back({is_known && is_live(now, index), is_ready(index, track) && !must_wait,
                       state.proven_targets.contains(target), target.machine});
  }
  for (const std::uint32_t index : plan_wave(*state_.bundle, members, mix_seed(state.serial, ++state.wave_count))) {
    Entry& entry = entries_[index];
    entry.wave_track = track;
    entry.wave_serial = state.serial;
    entry.is_order_pending = true;
    entry.order_deadline = now + kLivenessTimeout;
  }
  state.ready_time = kNever;
  return true;
}

std::vector<NeighborTicket> Rollout::list_region_tickets(MonotonicTime now, std::uint32_t index) const {
  const std::vector<BundleNode>& nodes = state_.bundle->nodes;
  std::vector<std::uint32_t> region{index};
  std::vector<NeighborTicket> tickets;
  bool has_second_hop = false;
  for (std::size_t position = 0; position < region.size(); ++position) {
    if (nodes[region[position]].id.role != Role::kRelay) continue;
    for (const std::uint32_t next : nodes[region[position]].neighbors) {
      if (tickets.size() == kMaxRegionTicketCount || nodes[next].ticket.empty() || is_live(now, next) ||
          is_running(next, kFiles) || std::ranges::count(region, next) > 0) {
        continue;
      }
      region.push_back(next);
      tickets.push_back({nodes[next].id, nodes[next].ticket});
      has_second_hop |= position > 0;
    }
  }
  // The node has its neighbors' tickets anyway.
  return has_second_hop ? tickets : std::vector<NeighborTicket>();
}

bool Rollout::add_files_steps(MonotonicTime now, std::uint32_t index, SyncRequest& request) const {
  const Entry& entry = entries_[index];
  const SlotStatus& files = entry.status->files;
  const std::uint64_t serial = tracks_[kFiles].serial;
  if (!entry.refusals[kFiles].empty()) return false;
  if (files.is_on_trial) {
    const TrialHealth health = check_trial(now, index, kFiles);
    const bool is_outdated = !is_running(index, kFiles);
    const bool is_deferred = health.is_idle_relay && (defers_idle_relay(index, kFiles) || is_outdated);
    if (health.is_proven && !is_deferred) {
      request.confirmed_files_serial = files.running_serial;
    } else if (!health.failure.empty()) {
      request.files_revert = {files.running_serial, health.failure};
    } else if (is_deferred && (tracks_[kFiles].is_halted || is_outdated)) {
      request.files_revert = {files.running_serial, kStoppedReason};
    } else {
      return false;
    }
  } else if (entry.wave_track == kFiles && entry.is_order_pending) {
    request.activated_files_serial = entry.wave_serial;
  } else if (!is_running(index, kFiles) && files.staged_serial != serial && files.reverted_serial != serial &&
             !entry.is_held_back) {
    request.files = state_.bundle->nodes[index].files;
    request.tickets = list_neighbor_tickets(*state_.bundle, state_.bundle->nodes[index]);
    request.region_tickets = list_region_tickets(now, index);
  } else {
    return false;
  }
  return true;
}

bool Rollout::add_release_steps(MonotonicTime now, std::uint32_t index, SyncRequest& request) const {
  const Entry& entry = entries_[index];
  const NodeStatus& status = *entry.status;
  const TrackState& state = tracks_[kRelease];
  if (status.release.is_on_trial && (state.is_halted || !is_running(index, kRelease))) {
    request.release_revert = {status.release.running_serial, kStoppedReason};
    return true;
  }
  const TrialHealth health = status.release.is_on_trial ? check_trial(now, index, kRelease) : TrialHealth{};
  if (!health.failure.empty()) {
    request.release_revert = {status.release.running_serial, health.failure};
    return true;
  }
  if (state.serial == 0 || state.is_halted || !entry.refusals[kRelease].empty()) return false;
  // A node that runs the release still passes it on.
  if (status.image_serial != state.serial) request.manifest = state_.release->signed_manifest;
  if (entry.wave_track == kRelease && entry.is_order_pending) request.activated_release_serial = entry.wave_serial;
  if (status.release.is_on_trial && health.is_proven && !(health.is_idle_relay && defers_idle_relay(index, kRelease)))
    request.confirmed_release_serial = state.serial;
  return request.manifest || request.activated_release_serial != 0 || request.confirmed_release_serial != 0;
}

Duration Rollout::get_poll_interval(const Entry& entry) const {
  if (entry.is_stale) return kMinPollInterval;
  if (!entry.status) return kIdlePollInterval;
  if (entry.status->is_restarting) return kRestartPollInterval;
  const Duration interval = is_rolling_out_ ? kRolloutPollInterval : kIdlePollInterval;
  if (!entry.status->files.is_on_trial && !entry.status->release.is_on_trial) return interval;
  return std::min(interval, state_.bundle->settings.revert_timeout / kPollsPerRevertTimeout);
}

std::optional<SyncRequest> Rollout::make_request(MonotonicTime now, std::uint32_t index) const {
  const Entry& entry = entries_[index];
  const Duration wait = now - entry.call_time;
  if (entry.is_in_call || state_.bundle->nodes[index].id.role == Role::kGateway) return std::nullopt;
  if (entry.silence_time <= now - kUnreachableTimeout && !entry.wave_track && wait < kUnreachablePollInterval)
    return std::nullopt;
  const ManagementSettings& settings = state_.bundle->settings;
  SyncRequest request{.revert_timeout = settings.revert_timeout,
                      .is_rolling_out = is_rolling_out_,
                      .files_soak = get_soak(kFiles),
                      .release_soak = get_soak(kRelease)};
  // A node that has not answered lately may have another state, and its path may carry little.
  if (!entry.status || entry.silence_time != kNever || entry.status->is_restarting ||
      (entry.step_count >= kMaxImmediateStepCount && wait < kMinPollInterval)) {
    return wait >= get_poll_interval(entry) ? std::optional(request) : std::nullopt;
  }
  const bool has_files_step = add_files_steps(now, index, request);
  const bool has_step = add_release_steps(now, index, request) || has_files_step;
  return has_step || wait >= get_poll_interval(entry) ? std::optional(std::move(request)) : std::nullopt;
}

std::optional<std::pair<NodeId, SyncRequest>> Rollout::take_due_call(MonotonicTime now) {
  for (std::size_t count = 0; count < entries_.size(); ++count) {
    const std::uint32_t index = next_index_ = (next_index_ + 1) % entries_.size();
    std::optional<SyncRequest> request = make_request(now, index);
    if (!request) continue;
    Entry& entry = entries_[index];
    entry.is_stale = false;
    entry.is_in_call = true;
    entry.has_sent_order = request->activated_files_serial != 0 || request->activated_release_serial != 0;
    entry.has_sent_change = {request->files || request->activated_files_serial != 0,
                             request->activated_release_serial != 0};
    if (entry.has_sent_change[kFiles] || entry.has_sent_change[kRelease])
      request->expected_video = filter_expected_video(video_.list_baseline_video(state_.bundle->nodes[index].id, now));
    entry.step_count = now - entry.call_time > 2 * kMinPollInterval ? 1 : entry.step_count + 1;
    entry.call_time = now;
    entry.silence_time = std::min(entry.silence_time, now);
    entry.called_serials = {tracks_[kFiles].serial, tracks_[kRelease].serial};
    return std::pair(state_.bundle->nodes[index].id, *std::move(request));
  }
  return std::nullopt;
}

void Rollout::record_contact(NodeId node) {
  const auto index = indexes_.find(node);
  if (index == indexes_.end()) return;
  Entry& entry = entries_[index->second];
  for (const Track track : {kFiles, kRelease}) {
    if (entry.has_sent_change[track]) entry.open_serials[track] = entry.called_serials[track];
  }
}

void Rollout::finish_call(MonotonicTime now, NodeId node, const std::optional<OperationResponse>& response) {
  const auto index = indexes_.find(node);
  if (index == indexes_.end()) return;
  Entry& entry = entries_[index->second];
  entry.is_in_call = false;
  entry.is_stale |= !response;
  if (!response) return;
  entry.silence_time = kNever;
  const auto* const status = std::get_if<NodeStatus>(&*response);
  const auto* const error = std::get_if<OperationError>(&*response);
  if (status == nullptr) {
    entry = {.status_time = now, .is_stale = false, .call_time = entry.call_time};
    entry.refusals.fill(error != nullptr ? error->message : "the node's response has an unknown format");
    return;
  }
  if (!entry.status) entry.refusals = {};
  for (const Track track : {kFiles, kRelease}) {
    const std::uint64_t serial = get_slot(*status, track).reverted_serial;
    if (serial != 0 && entry.status && serial != get_slot(*entry.status, track).reverted_serial) revert_time_ = now;
  }
  entry.status = *status;
  entry.status_time = now;
  entry.is_order_pending &= !entry.has_sent_order;
  for (const Track track : {kFiles, kRelease}) {
    const SlotStatus& slot = get_slot(*status, track);
    if (!slot.refusal.empty() && entry.called_serials[track] == tracks_[track].serial)
      entry.refusals[track] = slot.refusal;
    const bool is_open = slot.is_on_trial || (status->is_restarting && entry.wave_track == track);
    entry.open_serials[track] = is_open ? entry.called_serials[track] : 0;
    // Any node that runs a release has restarted into it.
    if (is_running(index->second, track) && !slot.is_on_trial && (track == kRelease || entry.wave_track == track))
      tracks_[track].proven_targets.insert(get_target(index->second, track));
  }
  if (status->release.is_on_trial) {
    entry.wave_track = kRelease;
    entry.wave_serial = status->release.running_serial;
    entry.is_order_pending = false;
  } else if (status->is_restarting && !entry.wave_track) {
    entry.wave_track = status->files.staged_serial == 0 && !is_running(index->second, kFiles) ? kFiles : kRelease;
  } else if (!status->is_restarting && !status->files.is_on_trial && !entry.is_order_pending) {
    entry.wave_track.reset();
  }
}

}  // namespace ridgeline
