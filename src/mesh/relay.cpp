#include "mesh/relay.h"

#include "mesh/mesh_node.h"
#include "power/airtime_budget.h"
#include "power/battery_price.h"
#include "wire/telemetry.h"

namespace ridgeline {
namespace {

// With kMaxReportedLinks, this fixes the telemetry budget at under 3 bytes per second per relay and hop.
constexpr Duration kTelemetryInterval = 30s;
// A link's failure and a bottleneck are reported early, so that dispatchers see where a camera's video stops.
constexpr Duration kMinTelemetryInterval = 5s;
constexpr Duration kBottleneckPrice = 50ms;
constexpr Duration kBatteryPriceInterval = 100ms;
constexpr std::size_t kMaxReportedLinks = 4;

class Relay final : public MeshNode {
 public:
  Relay(const NodeContext& context, const MeshConfig& config)
      : MeshNode(context, config, nullptr),
        id_(context.id),
        get_node_info_(context.get_node_info),
        boot_time_(context.boot_time),
        random_(~static_cast<std::uint64_t>(context.boot_id)),
        telemetry_time_(context.boot_time + 2s + draw_duration(kMinTelemetryInterval)) {}

  MonotonicTime poll(MonotonicTime now) override {
    if (now >= telemetry_time_) {
      // The first interval is random, or relays that start together would always report together.
      telemetry_time_ =
          now + (last_report_.time == kDistantPast ? kMinTelemetryInterval + draw_duration(kTelemetryInterval)
                                                   : kTelemetryInterval);
      send_telemetry(now);
      last_report_ = {now, sum_busy_times(), get_links().get_total_bytes(), get_links().get_link_failure_count(),
                      std::exchange(peak_price_, 0us) > kBottleneckPrice};
    }
    if (now >= battery_price_time_) {
      battery_price_time_ = now + kBatteryPriceInterval;
      const std::optional<BatteryInfo> battery = get_node_info_().battery;
      set_battery_price(compute_battery_price(battery));
      set_virtual_delay(airtime_budget_.update_delay(now, sum_busy_times(), battery));
    }
    const MonotonicTime deadline = MeshNode::poll(now);
    peak_price_ = std::max(peak_price_, get_price());
    if (get_links().get_link_failure_count() != last_report_.link_failure_count || peak_price_ > kBottleneckPrice ||
        last_report_.is_bottleneck) {
      telemetry_time_ = std::min(telemetry_time_, std::max(now, last_report_.time + kMinTelemetryInterval));
    }
    return std::min(deadline, telemetry_time_);
  }

 private:
  // The state at the time of a report.
  struct Report {
    MonotonicTime time = kDistantPast;
    Duration busy_time{};
    std::uint64_t total_bytes = 0;
    std::uint64_t link_failure_count = 0;
    bool is_bottleneck = false;
  };

  Duration draw_duration(Duration bound) { return Duration{random_.draw_index(bound.count())}; }

  [[nodiscard]] Duration sum_busy_times() const {
    Duration busy_time{};
    for (const auto& channel : get_links().get_channels()) busy_time += channel->get_meter().get_busy_time();
    return busy_time;
  }

  void send_telemetry(MonotonicTime now) {
    const Route* const route = get_routing_table().find_nearest_route();
    if (!route) return;
    const double busy_s = to_seconds(std::max(1us, sum_busy_times() - last_report_.busy_time));
    RelayTelemetry telemetry{
        .relay = id_,
        .utilization = busy_s / to_seconds(now - std::max(boot_time_, last_report_.time)),
        .queue_delay_ms = to_milliseconds(peak_price_),
        .rate_mbit_s = static_cast<double>(get_links().get_total_bytes() - last_report_.total_bytes) * 8e-6 / busy_s};
    telemetry.info = get_node_info_();
    double sent_count = 0;
    for (const auto& neighbor : get_links().get_neighbors()) sent_count += neighbor->sent_count;
    for (const auto& neighbor : get_links().get_neighbors()) {
      const bool is_up = neighbor->sender.is_up();
      if (!is_up && neighbor->sent_count == 0) continue;
      telemetry.links.push_back({neighbor->id, is_up ? neighbor->sender.get_estimator().get_reception_rate(now) : 0,
                                 neighbor->sent_count / std::max(1.0, sent_count)});
    }
    // A failed link may have carried only one packet, and must not be cut off.
    std::ranges::stable_sort(telemetry.links, std::greater{}, [](const LinkTelemetry& link) {
      return std::pair(link.reception_rate == 0, link.traffic_share);
    });
    telemetry.links.resize(std::min(telemetry.links.size(), kMaxReportedLinks));
    for (const auto& neighbor : get_links().get_neighbors()) neighbor->sent_count = 0;
    send_packet(now, {.kind = PacketKind::kTelemetry, .gateway = route->gateway, .endpoint = id_},
                encode_relay_telemetry(telemetry));
  }

  NodeId id_;
  std::function<NodeInfo()> get_node_info_;
  MonotonicTime boot_time_;
  Random random_;
  MonotonicTime telemetry_time_;
  MonotonicTime battery_price_time_ = kDistantPast;
  AirtimeBudget airtime_budget_;
  Report last_report_;
  Duration peak_price_{};
};

}  // namespace

std::unique_ptr<Node> make_relay(const NodeContext& context, const MeshConfig& config) {
  return std::make_unique<Relay>(context, config);
}

}  // namespace ridgeline
