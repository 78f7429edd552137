#include <boost/container/small_vector.hpp>

#include "mesh/mesh_extension.h"
#include "mesh/mesh_node.h"

namespace ridgeline {

class MeshNode::ExtensionPort final : public MeshPort {
 public:
  explicit ExtensionPort(MeshNode& node) : node_(node) {}

  [[nodiscard]] bool has_route() const override { return node_.routing_table_.find_nearest_route() != nullptr; }
  [[nodiscard]] Duration get_packet_wait() const override { return node_.get_price(); }

  [[nodiscard]] std::vector<NeighborSummary> list_neighbors(MonotonicTime now) const override {
    const Route* const route = node_.routing_table_.find_nearest_route();
    std::vector<NeighborSummary> summaries;
    for (const auto& neighbor : node_.links_.get_neighbors()) {
      if (neighbor->id.role == Role::kCamera || !neighbor->sender.is_up()) continue;
      const RouteAdvertisement* const offer = route ? neighbor->find_usable_route(route->gateway) : nullptr;
      summaries.push_back({neighbor->id, neighbor->sender.get_estimate(now).reception_rate,
                           offer != nullptr && offer->distance_m < route->distance_m, neighbor->sender.get_timeout()});
    }
    return summaries;
  }

  [[nodiscard]] bool has_heard(NodeId id, MonotonicTime time) const override {
    const Neighbor* const neighbor = node_.links_.find_neighbor(id);
    return neighbor != nullptr && neighbor->last_heard_time >= time;
  }

  std::optional<Duration> send_to_neighbor(MonotonicTime now, NodeId id, std::span<const Bytes> payloads) override {
    Neighbor* const neighbor = node_.links_.find_neighbor(id);
    if (!neighbor || !neighbor->sender.is_up() || !neighbor->can_send(now) ||
        neighbor->sender.get_unacked_count() + payloads.size() > kAckWindowSize) {
      return std::nullopt;
    }
    boost::container::small_vector<PacketPointer, 32> packets;
    Airtime airtime{};
    for (const Bytes& payload : payloads) {
      packets.push_back(make_packet({.kind = PacketKind::kNeighbor, .endpoint = node_.self_}, payload, now,
                                    node_.links_.compute_digest(payload), node_.self_));
      airtime += neighbor->sender.get_model().compute_airtime(payload.size() + kDataFrameOverheadBytes);
    }
    node_.links_.send_aggregate(now, *neighbor, {packets.data(), packets.size()}, /*is_sole_link=*/false);
    return std::chrono::ceil<Duration>(airtime);
  }

  void send_to_gateway(MonotonicTime now, ByteView payload) override {
    const Route* const route = node_.routing_table_.find_nearest_route();
    if (!route) return;
    node_.send_packet(now, {.kind = PacketKind::kManagementReply, .gateway = route->gateway, .endpoint = node_.self_},
                      payload);
  }

  void start_draining(MonotonicTime now) override {
    if (!std::exchange(node_.is_draining_, true)) node_.beacon_scheduler_.trigger(now);
  }

  void replace_mesh_keys(MonotonicTime now, const MeshKeys& keys) override {
    node_.set_mesh_keys(keys);
    // Its neighbors may hear it only now.
    if (!has_route()) node_.beacon_scheduler_.trigger(now);
  }

 private:
  MeshNode& node_;
};

MonotonicTime MeshNode::poll_extension(MonotonicTime now) {
  if (!extension_) return kNever;
  ExtensionPort port(*this);
  return extension_->poll(now, port);
}

}  // namespace ridgeline
