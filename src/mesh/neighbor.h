#pragma once

#include <algorithm>
#include <memory>
#include <vector>

#include "mesh/link_receiver.h"
#include "mesh/link_sender.h"
#include "mesh/replay_filter.h"

namespace ridgeline {

// Longer than any detour, and shorter than the distance that an isolated gateway adds.
inline constexpr std::uint32_t kDegradedLinkPenaltyM = 100'000;

struct Neighbor {
  NodeId id;
  // 0 until a beacon or a probe has given the neighbor's position.
  std::uint32_t link_length_m = 0;
  // Only from frames that are known to be recent.
  Advertisement advertisement;
  MonotonicTime advertisement_time;
  // The advertisement came through a common neighbor.
  bool is_advertisement_indirect = false;
  LinkSender sender;
  LinkReceiver receiver;
  Position position;
  // Its LinkTime minus this node's. Empty until it has echoed a recent time of this node.
  std::optional<LinkTime> clock_offset;
  // Of the frame that last set `clock_offset`.
  LinkTime clock_link_time = 0;
  // The offset when it was verified. It keeps one-way delays small, and unlike `clock_offset` it is constant.
  LinkTime base_link_offset = 0;
  // Of the newest ack and the newest advertisement. Older ones are ignored.
  LinkTime ack_link_time = 0;
  LinkTime advertisement_link_time = 0;
  MonotonicTime last_heard_time;
  // The common neighbor that the latest indirect probe went through.
  std::optional<NodeId> last_probe_via;
  // The relay that its latest indirect probe came through, which is known to have links to both nodes.
  std::optional<NodeId> common_neighbor;
  ReplayFilter replay_filter;
  // Data frames sent since the last telemetry report.
  std::uint32_t sent_count = 0;
  // The link has an ack to send, awaits one, or is being tested.
  bool is_active = false;

  [[nodiscard]] const RouteAdvertisement* find_route(GatewayId gateway) const {
    const auto route = std::ranges::find(advertisement.routes, gateway, &RouteAdvertisement::gateway);
    return route == advertisement.routes.end() ? nullptr : &*route;
  }

  // Null unless the link is up and the neighbor reaches `gateway`.
  [[nodiscard]] const RouteAdvertisement* find_usable_route(GatewayId gateway) const {
    const RouteAdvertisement* const route = sender.is_up() && link_length_m > 0 ? find_route(gateway) : nullptr;
    return route && route->distance_m != kInfiniteDistance ? route : nullptr;
  }

  // Adds to the distances that the neighbor offers, so that a degraded link is used only if there is no other way.
  [[nodiscard]] std::uint32_t get_penalty_m() const {
    return sender.get_health().is_degraded() ? kDegradedLinkPenaltyM : 0;
  }
  [[nodiscard]] bool is_responsive() const { return sender.is_up() && !sender.is_silent(); }
};

using NeighborList = std::vector<std::unique_ptr<Neighbor>>;

}  // namespace ridgeline
