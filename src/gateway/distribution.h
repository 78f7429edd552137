// Which viewer gateway gets a camera's video from its source, and which passes it on within a site.
#pragma once

#include <optional>
#include <span>

#include "core/ids.h"
#include "core/units.h"

namespace ridgeline {

// A gateway without a radio, which is running.
struct ViewerGateway {
  GatewayId id = 0;
  Position position;
  // It is isolated, or does not hear the camera's source.
  bool is_cut_off = false;
  // As in OwnDelay.
  int relief_level = 0;
  // In [0, 1]: how much work it gets, compared with a gateway that is not slow.
  double work_share = 1;
};

// Sets each `work_share` by the relief levels. Two thirds of the gateways, in all and of each site, keep a full share,
// so that a general overload does not move everything to a few.
void assign_work_shares(std::span<ViewerGateway> gateways);
[[nodiscard]] bool is_same_site(Position first, Position second);

// The gateway from which `self` fetches `camera`: the first of its own site or, if it is that one, the first of all,
// which is the nearest to `source_position`. Empty if `self` must ask the source. All gateways rank `gateways` alike
// and only ask one that precedes them, so the requests form a tree, in which video enters each site once.
std::optional<GatewayId> choose_distributor(GatewayId self, Position own_position, CameraId camera,
                                            Position source_position, std::span<const ViewerGateway> gateways);

}  // namespace ridgeline
