#pragma once

#include <algorithm>
#include <memory>
#include <vector>

#include "core/prefetch.h"
#include "mesh/link_estimator.h"
#include "mesh/link_sender.h"
#include "mesh/receive_window.h"

namespace ridgeline {

struct Neighbor {
  NodeId id;
  LinkSender sender;
  // 0 until a beacon has given the neighbor's position.
  std::uint32_t link_length_m = 0;
  // Routes avoid the link although it may still be up, because the neighbor has probably failed.
  bool is_avoided = false;
  MonotonicTime last_heard_time;
  Advertisement advertisement;
  MonotonicTime advertisement_time;
  LinkEstimator estimator;
  ReceiveWindow window;
  // Data frames sent since the last telemetry report.
  std::uint32_t sent_count = 0;
  // The link has an ack to send or awaits one.
  bool is_active = false;

  // Loads the fields that choosing a next hop reads, which come first.
  void prefetch_route_state() const {
    prefetch_bytes(this, reinterpret_cast<const char*>(&estimator) - reinterpret_cast<const char*>(this));
  }

  [[nodiscard]] const RouteAdvertisement* find_route(GatewayId gateway) const {
    const auto route = std::ranges::find(advertisement.routes, gateway, &RouteAdvertisement::gateway);
    return route == advertisement.routes.end() ? nullptr : &*route;
  }

  // Null unless the link is up and not avoided, and the neighbor reaches `gateway`.
  [[nodiscard]] const RouteAdvertisement* find_usable_route(GatewayId gateway) const {
    const RouteAdvertisement* const route =
        sender.is_up() && !is_avoided && link_length_m > 0 ? find_route(gateway) : nullptr;
    return route && route->distance_m != kInfiniteDistance ? route : nullptr;
  }
};

using NeighborList = std::vector<std::unique_ptr<Neighbor>>;

}  // namespace ridgeline
