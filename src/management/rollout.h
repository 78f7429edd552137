#pragma once

#include <set>
#include <unordered_map>

#include "management/desired_state.h"
#include "management/fleet_progress.h"
#include "management/operations.h"
#include "management/video_monitor.h"
#include "management/wave_planner.h"

namespace ridgeline {

// Decides what each node must be told, from the desired state and the nodes' answers alone. So it keeps no queue of
// commands: a node that was dark gets what is current, and another gateway can take over at any time.
class Rollout {
 public:
  // Requires state.bundle. `video` must outlive the rollout.
  Rollout(MonotonicTime now, DesiredState state, const VideoMonitor& video);

  // Keeps what is known of the nodes that remain. Requires state.bundle.
  void set_desired_state(DesiredState state);
  void set_gateway_live(MonotonicTime now, GatewayId gateway, bool is_live);
  void handle_notification(NodeId node);

  // Halts, or starts the next wave.
  void update_waves(MonotonicTime now);
  // Returns the request for a node that is due a call, in turn. The caller must report its end.
  std::optional<std::pair<NodeId, SyncRequest>> take_due_call(MonotonicTime now);
  // The node has begun to answer that call.
  void record_contact(NodeId node);
  // `response` is empty if the node has not answered.
  void finish_call(MonotonicTime now, NodeId node, const std::optional<OperationResponse>& response);

  [[nodiscard]] RolloutProgress get_files_progress(MonotonicTime now) const { return get_progress(now, kFiles); }
  [[nodiscard]] RolloutProgress get_release_progress(MonotonicTime now) const { return get_progress(now, kRelease); }

 private:
  // In the order of their waves' priority.
  enum Track : std::uint8_t { kFiles, kRelease, kTrackCount };

  struct Entry {
    std::optional<NodeStatus> status;
    // Of the last answer.
    MonotonicTime status_time = kDistantPast;
    // The node has asked for a call, or its last call has failed.
    bool is_stale = true;
    bool is_in_call = false;
    MonotonicTime call_time = kDistantPast;
    // When the first call began that the node has not answered, or kNever.
    MonotonicTime silence_time = kNever;
    // The serials of the last call, to which a refusal applies.
    std::array<std::uint64_t, kTrackCount> called_serials{};
    // Whether that call can start a trial.
    std::array<bool, kTrackCount> has_sent_change{};
    // The serial of a change that the node has begun to take or has on trial, as far as its answers tell. Otherwise 0.
    std::array<std::uint64_t, kTrackCount> open_serials{};
    // It stays on trial after its soak, as defers_idle_relay() says, and holds up no wave.
    bool is_deferred = false;
    // A neighbor has reverted, because the files cut this node off.
    bool is_held_back = false;
    std::array<std::string, kTrackCount> refusals;
    // From its order to restart until that trial has ended.
    std::optional<Track> wave_track;
    std::uint64_t wave_serial = 0;
    // The node has not answered that order yet. It lapses at the deadline.
    bool is_order_pending = false;
    bool has_sent_order = false;
    // The calls since the last pause between them.
    int step_count = 0;
    MonotonicTime order_deadline = kDistantPast;
  };
  struct TrackState {
    std::uint64_t serial = 0;
    bool is_halted = false;
    std::uint32_t wave_count = 0;
    // Since when a wave could have started, but for nodes that are not ready yet. Otherwise kNever.
    MonotonicTime ready_time = kNever;
    // Those of which a node has restarted with success.
    std::set<ProgramTarget> proven_targets;
    // Those of which a relay has carried video at the end of its soak.
    std::set<ProgramTarget> forwarding_targets;
    bool has_untried_relay = true;
  };
  // How a trial compares with its baseline.
  struct TrialHealth {
    // Everything has worked since the trial began.
    bool has_recovered = true;
    // And still did after its soak.
    bool is_proven = true;
    // It is a relay that has restarted, and carries no video now.
    bool is_idle_relay = false;
    // Why the node must revert, if it must.
    std::string failure;
    // The dropped neighbors that have yet to answer.
    std::vector<std::uint32_t> awaited_indexes;
  };
  // Of one role.
  struct Census {
    std::size_t preparing_count = 0;
    std::size_t ready_count = 0;
    std::size_t started_count = 0;
    // Among the nodes of any one target.
    bool has_too_many_failures = false;
  };

  [[nodiscard]] static const SlotStatus& get_slot(const NodeStatus& status, Track track) {
    return track == kFiles ? status.files : status.release;
  }
  // The nodes of one target take the same change: one program, or their role's files.
  [[nodiscard]] ProgramTarget get_target(std::uint32_t index, Track track) const;
  [[nodiscard]] bool lacks_program(const Entry& entry) const;
  [[nodiscard]] std::string describe_state(std::uint32_t index, Track track, UpdateState state) const;
  // Confirmed or on trial.
  [[nodiscard]] bool is_running(std::uint32_t index, Track track) const;
  [[nodiscard]] bool is_ready(std::uint32_t index, Track track) const;
  [[nodiscard]] bool is_live(MonotonicTime now, std::uint32_t index) const;
  // It has taken a change, and has not answered even after it should have reverted.
  [[nodiscard]] bool is_lost(MonotonicTime now, const Entry& entry) const;
  [[nodiscard]] UpdateState get_state(MonotonicTime now, std::uint32_t index, Track track) const;
  [[nodiscard]] RolloutProgress get_progress(MonotonicTime now, Track track) const;
  [[nodiscard]] Census take_census(MonotonicTime now, Track track, Role role) const;
  [[nodiscard]] Duration get_soak(Track track) const;
  // The last time that a wave restarted `camera` or a relay of its route, as far as their answers tell.
  [[nodiscard]] MonotonicTime find_last_restart_time(CameraId camera) const;
  // Requires a status with a trial on `track`.
  [[nodiscard]] TrialHealth check_trial(MonotonicTime now, std::uint32_t index, Track track) const;
  // Without the cameras that a removal cuts off.
  [[nodiscard]] std::vector<ExpectedVideo> filter_expected_video(std::vector<ExpectedVideo> cameras) const;
  // Of the nearest unreachable nodes behind this one that lack their files.
  [[nodiscard]] std::vector<NeighborTicket> list_region_tickets(MonotonicTime now, std::uint32_t index) const;
  // Makes the neighbors that a trial has dropped answer a call, or holds their own files back if it has failed.
  void follow_dropped_neighbors(MonotonicTime now, std::uint32_t index);
  // An idle relay stays on trial while another may yet show that the change stops video: once confirmed, it cannot
  // revert.
  [[nodiscard]] bool defers_idle_relay(std::uint32_t index, Track track) const {
    return tracks_[track].has_untried_relay && !tracks_[track].forwarding_targets.contains(get_target(index, track));
  }
  // Returns whether a relay that restarts for `track` has yet to prove itself.
  bool record_proofs(MonotonicTime now, Track track);
  // Returns false if no wave is due.
  bool start_wave(MonotonicTime now, Track track, const Census& relays, const Census& cameras);
  // Both return whether they have added a step.
  bool add_files_steps(MonotonicTime now, std::uint32_t index, SyncRequest& request) const;
  bool add_release_steps(MonotonicTime now, std::uint32_t index, SyncRequest& request) const;
  [[nodiscard]] Duration get_poll_interval(const Entry& entry) const;
  [[nodiscard]] std::optional<SyncRequest> make_request(MonotonicTime now, std::uint32_t index) const;

  DesiredState state_;
  const VideoMonitor& video_;
  // When this gateway began to lead, or another one came or went. The cameras then need time to show their video.
  MonotonicTime disturbance_time_;
  // When a node last reported a new revert.
  MonotonicTime revert_time_ = kDistantPast;
  // Indexed like the bundle's nodes.
  std::vector<Entry> entries_;
  std::unordered_map<NodeId, std::uint32_t> indexes_;
  std::set<GatewayId> live_gateways_;
  std::array<TrackState, kTrackCount> tracks_;
  // Some node has yet to restart, or is on trial after a restart.
  bool is_rolling_out_ = false;
  std::uint32_t next_index_ = 0;
};

}  // namespace ridgeline
