#include "mesh/relay.h"

#include "mesh/mesh_node.h"
#include "wire/telemetry.h"

namespace ridgeline {
namespace {

// With kMaxReportedLinks, this fixes the telemetry budget at under 3 bytes per second per relay and hop.
constexpr Duration kTelemetryInterval = 30s;
// A link's failure is reported early, so that dispatchers see where a dark camera's route ends.
constexpr Duration kMinTelemetryInterval = 5s;
constexpr std::size_t kMaxReportedLinks = 4;

class Relay final : public MeshNode {
 public:
  Relay(const NodeContext& context, const MeshConfig& config)
      : MeshNode(context, config, nullptr),
        id_(context.id),
        random_(~static_cast<std::uint64_t>(context.boot_id)),
        telemetry_time_(context.boot_time + 2s + draw_duration(kMinTelemetryInterval)) {}

  MonotonicTime poll(MonotonicTime now) override {
    if (now >= telemetry_time_) {
      // The first interval is random, or relays that start together would always report together.
      telemetry_time_ = now + (report_time_ == kDistantPast ? kMinTelemetryInterval + draw_duration(kTelemetryInterval)
                                                            : kTelemetryInterval);
      report_time_ = now;
      reported_failure_count_ = get_link_failure_count();
      send_telemetry(now);
    }
    const MonotonicTime deadline = MeshNode::poll(now);
    if (get_link_failure_count() != reported_failure_count_) {
      telemetry_time_ = std::min(telemetry_time_, std::max(now, report_time_ + kMinTelemetryInterval));
    }
    return std::min(deadline, telemetry_time_);
  }

 private:
  Duration draw_duration(Duration bound) { return Duration{random_.draw_index(bound.count())}; }

  void send_telemetry(MonotonicTime now) {
    const Route* const route = get_routing_table().find_nearest_route();
    if (!route) return;
    RelayTelemetry telemetry{id_, get_utilization(), to_milliseconds(get_queue_delay()), {}};
    double sent_count = 0;
    for (const auto& neighbor : get_neighbors()) sent_count += neighbor->sent_count;
    for (const auto& neighbor : get_neighbors()) {
      const bool is_up = neighbor->sender.is_up();
      if (!is_up && neighbor->sent_count == 0) continue;
      telemetry.links.push_back({neighbor->id, is_up ? neighbor->estimator.get_reception_rate(now) : 0,
                                 neighbor->sent_count / std::max(1.0, sent_count)});
    }
    // A failed link may have carried only one packet, and must not be cut off.
    std::ranges::stable_sort(telemetry.links, std::greater{}, [](const LinkTelemetry& link) {
      return std::pair(link.reception_rate == 0, link.traffic_share);
    });
    telemetry.links.resize(std::min(telemetry.links.size(), kMaxReportedLinks));
    reset_link_counts();
    send_packet(now, {.kind = PacketKind::kTelemetry, .gateway = route->gateway, .endpoint = id_},
                encode_relay_telemetry(telemetry), now + 500ms);
  }

  NodeId id_;
  Random random_;
  MonotonicTime telemetry_time_;
  MonotonicTime report_time_ = kDistantPast;
  std::uint64_t reported_failure_count_ = 0;
};

}  // namespace

std::unique_ptr<Node> make_relay(const NodeContext& context, const MeshConfig& config) {
  return std::make_unique<Relay>(context, config);
}

}  // namespace ridgeline
