#include "gateway/directory.h"

#include <algorithm>

namespace ridgeline {
namespace {

// Of all cameras and of all relays, so that no gateway receives more than this from all its peers together.
constexpr Duration kCameraRefreshSpacing = 1ms;
constexpr Duration kRelayRefreshSpacing = 2ms;
constexpr Duration kMinRefreshInterval = 250ms;
// A camera between two gateways may alternate between them, and then costs no change of subscriptions.
constexpr Duration kSourceTimeout = 30s;
constexpr Duration kSubstreamTimeout = 1500ms;
// Leaves time to recover a block that was only overtaken.
constexpr Duration kMaxBreakDuration = 1500ms;

DirectoryUpdate& get_open_update(std::vector<DirectoryUpdate>& updates) {
  return updates.back().count_reports() < kMaxReportsPerUpdate ? updates.back() : updates.emplace_back();
}

// Whether the early frames of `header`'s block start with a keyframe or continue `last_block`.
bool is_frame_decodable(const BlockHeader& header, BlockId last_block) {
  return header.is_keyframe ? header.id > last_block : header.id == last_block.get_successor();
}

void add_reserve_status(Duration status_age, ReserveStatus reserve, CameraSnapshot& snapshot) {
  if (!is_reserve_cause(snapshot.stall_cause) && !is_reserve_cause(snapshot.reduced_quality_cause))
    reserve.duration.reset();
  if (reserve.duration) *reserve.duration += status_age;
  if (reserve.still) reserve.still->age += status_age;
  if (reserve.still && reserve.still->age < snapshot.last_picture_age.value_or(Duration::max())) {
    snapshot.last_picture_utc = reserve.still->capture_utc;
    snapshot.last_picture_age = reserve.still->age;
  }
  snapshot.reserve = reserve;
}

}  // namespace

void Directory::Camera::remember_cause(std::optional<GapCause> stall_cause) {
  // A route that has just recovered looks like radio loss or congestion until its first block arrives, and a source
  // that has just reconnected waits for a keyframe. None of these caused the gap.
  if (!stall_cause || stall_cause == GapCause::kRadioLoss || stall_cause == GapCause::kWaitingForKeyframe) return;
  if (stall_cause == GapCause::kCongestion && gap_cause == GapCause::kNoRoute && record.picture) return;
  gap_cause = stall_cause;
}

Directory::LocalSource& Directory::record_input(MonotonicTime now, CameraId camera) {
  const auto [entry, is_new] = local_sources_.try_emplace(camera);
  has_new_camera_ = has_new_camera_ || is_new;
  entry->second.input_time = now;
  return entry->second;
}

void Directory::record_media(MonotonicTime now, const BlockHeader& header) {
  record_input(now, header.camera);
  Camera& camera = cameras_[header.camera];
  // A camera that moves here continues the blocks that a peer has decoded.
  if (const std::optional<PictureReport>& picture = camera.record.picture;
      header.stream == StreamKind::kMain && picture && picture->gateway != self_ && !camera.was_undecodable_at_peer) {
    camera.chains.main.add_block(picture->arrival_time, picture->block, /*is_keyframe=*/true);
  }
}

void Directory::record_forwarded_media(MonotonicTime now, const BlockHeader& header, MonotonicTime capture_time,
                                       bool is_complete) {
  Camera& camera = cameras_[header.camera];
  DecodableChain& chain = camera.chains[header.stream];
  // A late block gives no live picture, but a viewer decodes the later blocks with it.
  const bool is_late = now - capture_time > kMaxReleaseAge;
  if (header.stream == StreamKind::kSubstream && !is_late && is_frame_decodable(header, chain.get_last_block()))
    camera.substream_time = now;
  if (is_complete) chain.add_block(is_late ? kDistantPast : now, header.id, header.is_keyframe);
}

void Directory::record_status(MonotonicTime now, const CameraStatus& status) {
  record_input(now, status.camera);
  merge_status(cameras_[status.camera], {self_, now, status});
}

void Directory::merge_status(Camera& camera, const StatusReport& report) {
  camera.record.merge_status(report);
  highest_epoch_ = std::max(highest_epoch_, report.status.next_block.epoch);
}

void Directory::record_relay(MonotonicTime now, const RelayTelemetry& telemetry) {
  Relay& relay = relays_[telemetry.relay];
  relay.report = {now, telemetry};
  if (now - relay.publish_time < kRelayRefreshSpacing * std::ssize(relays_)) return;
  relay.publish_time = now;
  get_open_update(pending_).relays.push_back(relay.report);
}

void Directory::record_picture(const PictureReport& picture) {
  Camera& camera = cameras_[picture.camera];
  if (!camera.record.picture || picture.block > camera.record.picture->block) camera.gap_cause.reset();
  camera.record.merge_picture(picture);
}

void Directory::record_frame(const BlockHeader& header, MonotonicTime timeout_time) {
  Camera& camera = cameras_[header.camera];
  const std::optional<PictureReport>& picture = camera.record.picture;
  if (picture && is_frame_decodable(header, picture->block)) {
    camera.frame_timeout_time = std::max(camera.frame_timeout_time, timeout_time);
  }
}

void Directory::check_forwarding(MonotonicTime now, CameraId id, bool is_subscribed) {
  const auto entry = cameras_.find(id);
  if (entry == cameras_.end()) return;
  Camera& camera = entry->second;
  const SourceState* verdict = is_subscribed ? find_remote_verdict(camera) : nullptr;
  // A slow link also interrupts the peer's reports.
  if (is_subscribed && verdict == nullptr && camera.record.find_gateway() != self_) return;
  const bool is_withheld = verdict != nullptr && !verdict->stall_cause && verdict->chain_state == ChainState::kWhole &&
                           camera.record.picture &&
                           camera.record.picture->block > camera.chains.main.get_last_live_block();
  camera.withheld_since = is_withheld ? std::min(camera.withheld_since, now) : kNever;
}

// The time orders this change after earlier ones that this gateway has missed, during a restart or a partition.
void Directory::set_pinned(CameraId camera, bool is_pinned, UtcTime utc) {
  std::uint64_t& version = cameras_[camera].pin_version;
  const auto utc_us = static_cast<std::uint64_t>(std::max(utc.time_since_epoch(), Duration::zero()).count());
  version = 2 * std::max(version / 2 + 1, utc_us) + (is_pinned ? 1 : 0);
  get_open_update(pending_).pins.push_back({camera, version});
}

void Directory::merge_pin(const PinReport& pin) {
  std::uint64_t& version = cameras_[pin.camera].pin_version;
  version = std::max(version, pin.version);
}

void Directory::restore_pin(CameraId camera) {
  merge_pin({camera, 1});
  get_open_update(pending_).pins.push_back({camera, get_pin_version(camera)});
}

void Directory::merge_update(GatewayId peer, const DirectoryUpdate& update, Duration clock_offset, Listener& listener) {
  for (CameraReport report : update.cameras) {
    Camera& camera = cameras_[report.camera];
    if (report.picture) {
      report.picture->camera = report.camera;
      report.picture->arrival_time += clock_offset;
      report.picture->capture_time += clock_offset;
      record_picture(*report.picture);
    }
    if (report.status) {
      report.status->arrival_time += clock_offset;
      merge_status(camera, *report.status);
    }
    const bool has_changed = report.source ? camera.peer_sources.insert_or_assign(peer, *report.source).second
                                           : camera.peer_sources.erase(peer) > 0;
    if (report.source && report.source->is_primary) {
      camera.is_watched = report.has_demand;
      if (!report.source->stall_cause)
        camera.was_undecodable_at_peer = report.source->chain_state != ChainState::kWhole;
    } else if (report.source) {
      camera.chains.main.add_block(kDistantPast, report.source->last_block, /*is_keyframe=*/true);
      if (report.picture && report.picture->gateway == peer && report.source->last_block != BlockId{})
        camera.was_undecodable_at_peer = report.source->last_block < report.picture->block;
    }
    if (const SourceState* verdict = find_remote_verdict(camera)) {
      camera.remember_cause(verdict->stall_cause);
      // This outlasts the verdict, which ends if its gateway fails.
      camera.record.unreachable_block =
          verdict->stall_cause == GapCause::kNoRoute ? std::optional(verdict->last_block) : std::nullopt;
    }
    if (has_changed) listener.handle_source_change(report.camera);
  }
  for (RelayReport report : update.relays) {
    report.arrival_time += clock_offset;
    RelayReport& known = relays_.try_emplace(report.telemetry.relay, Relay{report}).first->second.report;
    if (report.arrival_time >= known.arrival_time) known = report;
  }
  for (const PinReport& pin : update.pins) merge_pin(pin);
}

void Directory::remove_source(GatewayId peer) {
  for (auto& [id, camera] : cameras_) camera.peer_sources.erase(peer);
}

SourceState Directory::compute_state(MonotonicTime now, const Camera& camera, const LocalSource& source) const {
  const CameraRecord& record = camera.record;
  SourceState state{.is_primary = record.find_gateway() == self_,
                    .has_substream_video = now - camera.substream_time < kSubstreamTimeout};
  if (!state.is_primary) {
    // The new primary gateway may not subscribe here, and needs the blocks that this one completes after the move.
    if (now - source.input_time < kLiveDeadline) state.last_block = camera.chains.main.get_last_block();
    return state;
  }
  state.stall_cause =
      record.correct_start_cause(now, record.find_stall_cause(now, monitor_), camera.chains.main.get_advance_time());
  if (!record.picture) return state;
  state.last_block = record.picture->block;
  if (state.stall_cause) return state;
  state.last_block = std::max(BlockId{state.last_block.epoch}, camera.chains.main.get_run_start_block());
  if (camera.chains.main.has_gap()) state.chain_state = ChainState::kWaiting;
  if (is_undecodable(now, record.picture->camera)) state.chain_state = ChainState::kBroken;
  return state;
}

std::vector<DirectoryUpdate> Directory::take_updates(MonotonicTime now, const Listener& listener) {
  const Duration refresh_interval = std::max(kMinRefreshInterval, kCameraRefreshSpacing * std::ssize(cameras_));
  for (auto entry = local_sources_.begin(); entry != local_sources_.end();) {
    auto& [id, source] = *entry;
    Camera& camera = cameras_[id];
    std::optional<SourceState> state = compute_state(now, camera, source);
    state->is_popular = listener.is_popular(id);
    state->server = listener.find_local_server(id);
    camera.remember_cause(state->stall_cause);
    const bool is_refresh_due = state->is_primary && now - source.report_time >= refresh_interval;
    if (!state->is_primary && now - source.input_time > kSourceTimeout) state.reset();
    if (std::exchange(source.reported_state, state) != state || is_refresh_due) {
      source.report_time = now;
      get_open_update(pending_).cameras.push_back(
          {id, state, camera.record.picture, camera.record.status, listener.has_demand(id)});
    }
    entry = state ? std::next(entry) : local_sources_.erase(entry);
  }
  has_new_camera_ = false;
  return std::exchange(pending_, std::vector<DirectoryUpdate>(1));
}

std::vector<DirectoryUpdate> Directory::make_initial_updates(const Listener& listener) const {
  std::vector<DirectoryUpdate> updates(1);
  for (const auto& [id, camera] : cameras_) {
    const auto local = local_sources_.find(id);
    const std::optional<SourceState> state =
        local == local_sources_.end() ? std::nullopt : local->second.reported_state;
    // A restarted gateway needs every camera's epoch, also if no source remembers it.
    if (state || (camera.peer_sources.empty() && camera.record.find_gateway())) {
      get_open_update(updates).cameras.push_back(
          {id, state, camera.record.picture, camera.record.status, listener.has_demand(id)});
    }
    if (camera.pin_version > 0) get_open_update(updates).pins.push_back({id, camera.pin_version});
  }
  return updates;
}

std::vector<GatewayId> Directory::list_peer_sources(CameraId camera) const {
  std::vector<GatewayId> peers;
  for (const auto& [peer, state] : find_camera(camera).peer_sources) peers.push_back(peer);
  return peers;
}

bool Directory::is_popular(CameraId camera) const {
  return std::ranges::any_of(find_camera(camera).peer_sources,
                             [](const auto& entry) { return entry.second.is_popular; });
}

std::optional<GatewayId> Directory::find_remote_server(CameraId camera) const {
  const SourceState* verdict = find_remote_verdict(find_camera(camera));
  return verdict != nullptr ? verdict->server : std::nullopt;
}

const SourceState* Directory::find_remote_verdict(const Camera& camera) const {
  const std::optional<GatewayId> gateway = camera.record.find_gateway();
  const SourceState* verdict = nullptr;
  for (const auto& [peer, state] : camera.peer_sources) {
    if (state.is_primary && !monitor_.has_failed(peer) && (verdict == nullptr || peer == gateway)) verdict = &state;
  }
  if (verdict == nullptr || gateway == self_) return nullptr;
  // A later block has ended that stall.
  const bool is_outdated =
      verdict->stall_cause && camera.record.picture && camera.record.picture->block > verdict->last_block;
  return is_outdated ? nullptr : verdict;
}

std::optional<GapCause> Directory::find_stall_cause(MonotonicTime now, CameraId id) const {
  const Camera& camera = find_camera(id);
  const SourceState* verdict = find_remote_verdict(camera);
  if (verdict != nullptr) return verdict->stall_cause;
  return camera.record.correct_start_cause(now, camera.record.find_stall_cause(now, monitor_),
                                           camera.chains.main.get_advance_time());
}

GapCause Directory::find_gap_cause(MonotonicTime now, const BlockHeader& next_header) const {
  const Camera& camera = find_camera(next_header.camera);
  const std::optional<PictureReport>& picture = camera.record.picture;
  const GapCause cause = camera.gap_cause.value_or(camera.record.find_loss_cause(now, monitor_));
  // A gap's cause is sent in StreamBlock too, and blocks are missing whatever made the source late or silent.
  if (cause > GapCause::kWaitingForKeyframe) return GapCause::kCameraSilent;
  if (cause != GapCause::kRadioLoss || !picture) return cause;
  // The camera node restarted too quickly for a stall.
  if (next_header.id.epoch > picture->block.epoch) return GapCause::kNoRoute;
  // The main stream may have resumed long before the substream's first keyframe.
  const BlockId last_block = camera.chains.substream.get_last_block();
  if (next_header.stream == StreamKind::kSubstream && last_block != BlockId{} &&
      next_header.id.epoch > last_block.epoch)
    return GapCause::kNoRoute;
  // A camera can leave a failed gateway before that gateway's peers know of the failure.
  return picture->gateway != self_ ? GapCause::kGatewayFailover : cause;
}

std::vector<PinReport> Directory::list_pins() const {
  std::vector<PinReport> pins;
  for (const auto& [id, camera] : cameras_) {
    if (camera.pin_version > 0) pins.push_back({id, camera.pin_version});
  }
  return pins;
}

std::optional<bool> Directory::find_pin(CameraId camera) const {
  const std::uint64_t version = find_camera(camera).pin_version;
  return version == 0 ? std::nullopt : std::optional(version % 2 == 1);
}

bool Directory::is_undecodable(MonotonicTime now, CameraId id) const {
  const Camera& camera = find_camera(id);
  if (const SourceState* verdict = find_remote_verdict(camera)) return verdict->chain_state == ChainState::kBroken;
  return is_local_source(id) && camera.chains.main.get_break_duration(now) > kMaxBreakDuration;
}

std::optional<GapCause> Directory::find_withheld_cause(MonotonicTime now, CameraId id) const {
  const Camera& camera = find_camera(id);
  const MonotonicTime advance_time = camera.chains.main.get_advance_time();
  if (now < camera.frame_timeout_time || std::max(camera.withheld_since, advance_time) >= now - kMaxBreakDuration)
    return std::nullopt;
  // After a restart, the peer may have a keyframe that preceded this gateway's subscription.
  return camera.record.correct_start_cause(now, GapCause::kCongestion, advance_time);
}

bool Directory::has_substream_video(MonotonicTime now, CameraId camera) const {
  return now - find_camera(camera).substream_time < kSubstreamTimeout ||
         std::ranges::any_of(find_camera(camera).peer_sources, [&](const auto& entry) {
           return entry.second.has_substream_video && !monitor_.has_failed(entry.first);
         });
}

CameraSnapshot Directory::get_camera(MonotonicTime now, CameraId id) const {
  const Camera& camera = find_camera(id);
  CameraSnapshot snapshot{.camera = id,
                          .stall_cause = find_stall_cause(now, id),
                          .gateway = camera.record.find_gateway(),
                          .is_watched = camera.is_watched && camera.record.find_gateway() != self_,
                          .is_pinned = find_pin(id).value_or(false)};
  if (const std::optional<PictureReport>& picture = camera.record.picture) {
    snapshot.last_picture_utc = picture->capture_utc;
    snapshot.last_picture_age = now - picture->capture_time;
  } else if (!snapshot.stall_cause) {
    snapshot.stall_cause = GapCause::kNoRoute;
  }
  if (const SourceState* verdict = find_remote_verdict(camera)) {
    if (!verdict->stall_cause) snapshot.run_start_block = verdict->last_block;
  } else if (snapshot.gateway == self_) {
    snapshot.run_start_block = camera.chains.main.get_run_start_block();
  }
  // Viewers of early frames have video, although the block is overdue for viewers of whole blocks.
  if (now < camera.frame_timeout_time) snapshot.stall_cause.reset();
  if (!snapshot.stall_cause && is_undecodable(now, id)) {
    snapshot.stall_cause = camera.record.correct_start_cause(now, camera.record.find_loss_cause(now, monitor_),
                                                             camera.chains.main.get_advance_time());
  }
  const std::optional<GapCause> withheld_cause = snapshot.stall_cause ? std::nullopt : find_withheld_cause(now, id);
  if (withheld_cause) snapshot.stall_cause = withheld_cause;
  if (withheld_cause ? now - camera.substream_time < kSubstreamTimeout : has_substream_video(now, id))
    snapshot.reduced_quality_cause = std::exchange(snapshot.stall_cause, std::nullopt);
  if (camera.record.status) {
    const CameraStatus& status = camera.record.status->status;
    snapshot.route = status.route;
    snapshot.symbol_loss = status.symbol_loss;
    snapshot.gop_duration = status.gop_duration;
    snapshot.unsaved_bytes = status.unsaved_bytes;
    snapshot.lost_block_count = status.lost_block_count;
    snapshot.has_substream = status.has_substream;
    snapshot.is_age_unverified = status.is_age_unverified;
    snapshot.info = status.info;
    add_reserve_status(now - camera.record.status->arrival_time, status.reserve, snapshot);
  }
  return snapshot;
}

std::vector<RelaySnapshot> Directory::get_relays(MonotonicTime now) const {
  std::vector<RelaySnapshot> snapshots;
  snapshots.reserve(relays_.size());
  for (const auto& [id, relay] : relays_)
    snapshots.push_back({relay.report.telemetry, now - relay.report.arrival_time});
  return snapshots;
}

const Directory::Camera& Directory::find_camera(CameraId camera) const {
  static const Camera kUnknownCamera;
  const auto entry = cameras_.find(camera);
  return entry == cameras_.end() ? kUnknownCamera : entry->second;
}

}  // namespace ridgeline
