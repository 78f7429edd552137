#pragma once

#include "config/node_config.h"
#include "management/managed_node.h"

namespace ridgeline {

// Reaches the camera of `config`, and no other host. Null if its source is no RTSP URL and it has no onvif_url.
std::unique_ptr<IpCamera> make_ip_camera(const NodeConfig& config);

}  // namespace ridgeline
