#pragma once

#include <algorithm>
#include <memory>
#include <vector>

#include "mesh/channel_scheduler.h"
#include "mesh/link_receiver.h"
#include "mesh/link_sender.h"
#include "mesh/replay_filter.h"

namespace ridgeline {

// Longer than any detour, and shorter than the distance that an isolated gateway adds.
inline constexpr std::uint32_t kDegradedLinkPenaltyM = 100'000;

struct Neighbor {
  // `radio_channel` and `node` must outlive it.
  Neighbor(NodeId neighbor_id, ChannelScheduler& radio_channel, LinkSender::NodeState& node)
      : id(neighbor_id), sender(radio_channel, node), channel(&radio_channel) {}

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
  // That of the radio that reaches it.
  ChannelScheduler* channel;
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
  // The common neighbor that this node's latest probe named.
  std::optional<NodeId> last_probe_via;
  // The relay that its latest probe named, through which copies of acks return to it.
  std::optional<NodeId> common_neighbor;
  ReplayFilter replay_filter;
  // The last frame airtime that this node has reported to it.
  Airtime incoming_airtime{};
  // When the link last got a train of probes.
  MonotonicTime train_time = kDistantPast;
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
  [[nodiscard]] bool can_send(MonotonicTime now) const { return sender.can_send(now); }
  [[nodiscard]] bool is_responsive() const { return sender.is_up() && !sender.is_silent(); }
};

using NeighborList = std::vector<std::unique_ptr<Neighbor>>;

}  // namespace ridgeline
