#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "media/synthetic_camera.h"
#include "testbed/model/topology.h"

namespace ridgeline {

// The combined effect on one node of every fault in force. Overlapping faults are undone independently.
struct NodeFaults {
  // By kill, power_loss, wipe, rollback or an empty battery.
  bool is_down = false;
  bool is_paused = false;
  bool is_radio_isolated = false;
  bool is_wired_isolated = false;
  bool has_one_way_links = false;
  bool is_disk_full = false;
  bool is_fsync_failing = false;
  // One bit per hard disk.
  std::uint64_t failed_disk_mask = 0;
  // A camera to which every viewer also subscribes.
  bool is_focused = false;
  double rate_factor = 1;
  // The test bed time at which the last throttle in force ends.
  Duration throttle_end_time{};
  // CPU time per wake-up, and per radio frame received or sent.
  Duration wakeup_cost{};
  Duration frame_cost{};
  StealSettings steal;
  std::optional<DataRate> wired_rate;
  SourceConditions source;
  Duration clock_offset{};

  // Whether this node, which is `sender` or `receiver`, drops a frame on that link.
  [[nodiscard]] bool blocks_frame(NodeId sender, NodeId receiver) const {
    return is_radio_isolated || (has_one_way_links && is_cut_direction(sender, receiver));
  }
  // True for one direction of half of all pairs.
  static bool is_cut_direction(NodeId sender, NodeId receiver);
};

struct FaultStep {
  // kSnapshot precedes a rollback: copy the nodes' data directories now. It is not a history event.
  enum class Phase : std::uint8_t { kSnapshot, kApply, kUndo };
  Phase phase = Phase::kApply;
  // Indexes Scenario::events.
  std::size_t event_index = 0;
  Action action = Action::kKill;
  // Empty for weather, which the emulators apply by themselves.
  std::vector<NodeId> nodes;
};

// Resolves the targets of a scenario's events and tracks their effects. At each step, a runtime brings the step's
// nodes in line with get_faults(), and does what a wipe, rollback, power loss or bit rot does to their disks.
class FaultSchedule {
 public:
  // Returns the frames_forwarded_total metric of a relay's current boot.
  using ForwardedCounter = std::function<double(NodeId relay)>;

  // Both arguments must outlive the schedule. Throws ConfigError if a target does not exist.
  FaultSchedule(const Scenario& scenario, const Topology& topology);

  // The test bed time at which take_due_step() must next be called, or Duration::max().
  [[nodiscard]] Duration get_next_time() const;
  // Call until it returns nothing. It calls `get_forwarded` only for targets that rank relays by load.
  std::optional<FaultStep> take_due_step(Duration now, const ForwardedCounter& get_forwarded);

  // For the nodes of a host that `up` has lost, and those that a rollout has stopped. They count as down in
  // compute_reachability(), and only there.
  void set_lost(const std::vector<NodeId>& nodes, bool is_lost);
  void set_battery_empty(NodeId id, bool is_empty);

  [[nodiscard]] NodeFaults get_faults(NodeId id) const;
  // By CameraId: whether the camera runs and has a path of two-way links, over running relays, to a running gateway
  // that has its wired side.
  [[nodiscard]] std::vector<bool> compute_reachability() const;

 private:
  struct Entry {
    std::size_t event_index;
    // Empty for the sample of the relays' counters that precedes a target ranked by load.
    std::optional<FaultStep::Phase> phase;
  };
  struct EventState {
    std::vector<double> forwarded_sample;
    std::vector<NodeId> nodes;
    bool is_active = false;
  };

  [[nodiscard]] std::vector<NodeId> resolve_target(std::size_t event_index,
                                                   const ForwardedCounter& get_forwarded) const;

  const Scenario& scenario_;
  const Topology& topology_;
  std::multimap<Duration, Entry> entries_;
  std::vector<EventState> states_;
  std::set<NodeId> lost_nodes_;
  std::set<NodeId> empty_battery_nodes_;
};

}  // namespace ridgeline
