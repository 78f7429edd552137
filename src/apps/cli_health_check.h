// What `apply` asks the gateways, to find out whether its changes have broken something.
#pragma once

#include <filesystem>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "client/websocket/endpoints.h"
#include "core/ids.h"

namespace ridgeline {

// What worked before a change. Empty if no gateway answered, as before the first installation.
struct InstallationHealth {
  // Those that are live or in reserve mode, with their site IDs.
  std::map<CameraId, std::string> working_cameras;
  std::set<NodeId> up_nodes;
};

// Takes about 2 s, so that a camera which has just failed does not count as working.
InstallationHealth fetch_installation_health(const std::filesystem::path& endpoints_path);

// Waits until health.working_cameras work again, for a minute or until none is waking from the reserve mode. Returns
// the others, each with its stall's cause. Omits a camera that the gateways no longer list.
std::vector<std::string> wait_for_cameras(const std::filesystem::path& endpoints_path,
                                          const InstallationHealth& health);

// Asks the gateways whether a gateway or an archive node is up.
class WiredNodeProbe {
 public:
  WiredNodeProbe(const std::filesystem::path& endpoints_path, NodeId node);

  bool is_up();
  // Waits until it has been up for long enough that cameras and viewers can use it again. Returns false after a minute.
  bool wait_until_stable();

 private:
  Endpoints endpoints_;
  NodeId node_;
  // Of the gateway that gave the last verdict.
  std::size_t gateway_index_ = 0;
};

}  // namespace ridgeline
