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

struct FleetNode {
  NodeId id;
  // Empty while a node that was never heard has had too little time to report.
  std::optional<bool> is_up;
  // The last that it reported.
  NodeInfo info;
};

// Such as "0.5.0" and "3fa1". Empty if the value is unknown.
std::string format_version(Version version);
std::string format_key_id(std::uint16_t key_id);

// Decides which nodes are down, and describes each node's changes for the log. Thread-safe.
class FleetMonitor {
 public:
  static constexpr Duration kReadingInterval = 1s;

  struct Change {
    bool is_up = false;
    // Such as "C3 (camera:2) is down: no_route".
    std::string description;
  };

  std::vector<Change> add_reading(MonotonicTime now, const DirectoryIndex& directory, const FleetReading& reading);
  [[nodiscard]] std::vector<FleetNode> get_nodes() const;

 private:
  struct NodeState {
    // When it was last seen up, or first seen.
    MonotonicTime up_time;
    std::optional<bool> is_up;
    NodeInfo info;
  };

  mutable std::mutex mutex_;
  std::map<NodeId, NodeState> states_;
  std::vector<FleetNode> nodes_;
};

}  // namespace ridgeline
