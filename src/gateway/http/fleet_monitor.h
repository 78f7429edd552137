#pragma once

#include <mutex>

#include "gateway/http/directory_index.h"
#include "gateway/snapshots.h"

namespace ridgeline {

struct FleetReading {
  HealthSnapshot health;
  std::vector<CameraSnapshot> cameras;
  std::vector<RelaySnapshot> relays;
};

// Decides which relays are down, and describes each node's changes for the log. Thread-safe.
class FleetMonitor {
 public:
  static constexpr Duration kReadingInterval = 1s;

  struct Change {
    bool is_up = false;
    // Such as "C3 (camera:2) is down: no_route".
    std::string description;
  };

  std::vector<Change> add_reading(MonotonicTime now, const DirectoryIndex& directory, const FleetReading& reading);
  // Whether each relay is up. Omits those that have had too little time to report yet.
  [[nodiscard]] std::map<NodeId, bool> get_relay_states() const;

 private:
  struct NodeState {
    // When it was last seen up, or first seen.
    MonotonicTime up_time;
    bool is_reported_down = false;
  };

  mutable std::mutex mutex_;
  std::map<NodeId, NodeState> states_;
  std::map<NodeId, bool> relay_states_;
};

}  // namespace ridgeline
