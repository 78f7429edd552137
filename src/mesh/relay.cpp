#include "mesh/relay.h"

#include "mesh/mesh_node.h"
#include "wire/telemetry.h"

namespace ridgeline {
namespace {

// With kMaxReportedLinks, this fixes the telemetry budget at under 3 bytes per second per relay and hop.
constexpr Duration kTelemetryInterval = 30s;
constexpr std::size_t kMaxReportedLinks = 4;

class Relay final : public MeshNode {
 public:
  Relay(const NodeContext& context, const MeshConfig& config)
      : MeshNode(context, config, nullptr),
        id_(context.id),
        telemetry_time_(
            context.boot_time + 2s +
            Duration{Random(~static_cast<std::uint64_t>(context.boot_id)).draw_index(kTelemetryInterval.count())}) {}

  MonotonicTime poll(MonotonicTime now) override {
    if (now >= telemetry_time_) {
      telemetry_time_ = now + kTelemetryInterval;
      send_telemetry(now);
    }
    return std::min(MeshNode::poll(now), telemetry_time_);
  }

 private:
  void send_telemetry(MonotonicTime now) {
    const Route* const route = get_routing_table().find_nearest_route();
    if (!route) return;
    RelayTelemetry telemetry{id_, get_utilization(), to_milliseconds(get_queue_delay()), {}};
    double sent_count = 0;
    for (const auto& neighbor : get_neighbors()) sent_count += neighbor->sent_count;
    for (const auto& neighbor : get_neighbors()) {
      if (!neighbor->sender.is_up()) continue;
      telemetry.links.push_back({neighbor->id, neighbor->estimator.get_reception_rate(now),
                                 neighbor->sent_count / std::max(1.0, sent_count)});
    }
    std::ranges::stable_sort(telemetry.links, std::greater{}, &LinkTelemetry::traffic_share);
    telemetry.links.resize(std::min(telemetry.links.size(), kMaxReportedLinks));
    reset_link_counts();
    send_packet(now, {.kind = PacketKind::kTelemetry, .gateway = route->gateway, .endpoint = id_},
                encode_relay_telemetry(telemetry), now + 500ms);
  }

  NodeId id_;
  MonotonicTime telemetry_time_;
};

}  // namespace

std::unique_ptr<Node> make_relay(const NodeContext& context, const MeshConfig& config) {
  return std::make_unique<Relay>(context, config);
}

}  // namespace ridgeline
