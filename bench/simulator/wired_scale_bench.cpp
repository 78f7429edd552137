// Simulates installations of growing size at the region's density, and prints what one gateway exchanges on the wired
// network besides video. Routes are short and bitrates low, so that 20,000 cameras fit in memory.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <cmath>

#include "node_rates.h"
#include "runtime/program.h"

namespace ridgeline {
namespace {

// Adds the messages that a node sends and receives to its metrics, by the role of the other side.
class MeteredNode final : public Node, private WiredNetwork {
 public:
  MeteredNode(NodeContext context, const std::function<std::unique_ptr<Node>(const NodeContext&)>& make_node)
      : network_(*context.network) {
    context.network = this;
    node_ = make_node(context);
  }

  void handle_frame(MonotonicTime now, MonotonicTime arrival_time, ByteView frame) override {
    node_->handle_frame(now, arrival_time, frame);
  }
  void handle_connected(MonotonicTime now, NodeId peer) override { node_->handle_connected(now, peer); }
  void handle_disconnected(MonotonicTime now, NodeId peer) override { node_->handle_disconnected(now, peer); }
  void handle_message(MonotonicTime now, NodeId peer, const Message& message) override {
    count_message(peer, message);
    node_->handle_message(now, peer, message);
  }
  MonotonicTime poll(MonotonicTime now) override { return node_->poll(now); }
  void visit_metrics(const MetricVisitor& visitor) const override {
    node_->visit_metrics(visitor);
    for (const auto& [role, traffic] : traffic_) {
      for (const std::string_view name : {to_string(role), std::string_view("all")}) {
        visitor(fmt::format("{}_messages_total", name), traffic.message_count);
        visitor(fmt::format("{}_header_bytes_total", name), traffic.header_bytes);
      }
    }
  }

 private:
  struct Traffic {
    double message_count = 0;
    double header_bytes = 0;
  };

  void connect(NodeId peer) override { network_.connect(peer); }
  void disconnect(NodeId peer) override { network_.disconnect(peer); }
  void send(NodeId peer, Message message) override {
    count_message(peer, message);
    network_.send(peer, std::move(message));
  }
  [[nodiscard]] std::size_t get_backlog_bytes(NodeId peer) const override { return network_.get_backlog_bytes(peer); }

  void count_message(NodeId peer, const Message& message) {
    Traffic& traffic = traffic_[peer.role];
    ++traffic.message_count;
    traffic.header_bytes += static_cast<double>(message.header.size());
  }

  WiredNetwork& network_;
  std::map<Role, Traffic> traffic_;
  std::unique_ptr<Node> node_;
};

// Per gateway, as in the region: 200 cameras, 1.5 archive nodes and 30 dispatchers.
// duration_s covers one refresh of a directory of 20,000 cameras.
Scenario make_scenario(int gateway_count) {
  constexpr int kSpacingKm = 8;
  int row_count = static_cast<int>(std::sqrt(gateway_count));
  while (gateway_count % row_count != 0) --row_count;
  std::vector<std::string> positions;
  positions.reserve(gateway_count);
  for (int index = 0; index < gateway_count; ++index) {
    positions.push_back(fmt::format("[{}, {}]", index / row_count * kSpacingKm + kSpacingKm / 2,
                                    index % row_count * kSpacingKm + kSpacingKm / 2));
  }
  return parse_scenario(fmt::format(R"(
      warmup_s = 12
      duration_s = 20
      video.bitrate_kbit_s = 32
      video.frame_rate = 4
      viewers.count = {}
      [topology]
      width_km = {}
      height_km = {}
      relay_count = {}
      camera_count = {}
      archive_count = {}
      camera_hops = [2, 3]
      gateway_positions_km = [{}])",
                                    30 * gateway_count, gateway_count / row_count * kSpacingKm, row_count * kSpacingKm,
                                    40 * gateway_count, 200 * gateway_count, std::max(3, 3 * gateway_count / 2),
                                    fmt::join(positions, ", ")));
}

int run_bench(int argument_count, char** arguments) {
  CLI::App app("Prints a gateway's wired messages and header bytes per second, in both directions together.");
  std::vector<int> gateway_counts{10, 100};
  std::size_t thread_count = 1;
  app.add_option("gateway_counts", gateway_counts)->check(CLI::Range(2, 255))->capture_default_str();
  app.add_option("--threads", thread_count)->check(CLI::Range(1, 256));
  CLI11_PARSE(app, argument_count, arguments);

  for (const int gateway_count : gateway_counts) {
    const Scenario scenario = make_scenario(gateway_count);
    const Topology topology = build_topology(scenario);
    std::vector<Cluster::HostSpec> hosts = make_host_specs(scenario, topology);
    for (Cluster::HostSpec& spec : hosts) {
      if (spec.id.role != Role::kGateway) continue;
      spec.make_node = [make_node = spec.make_node](SimulatedHost& host, const NodeContext& context) {
        return std::make_unique<MeteredNode>(context, std::bind_front(make_node, std::ref(host)));
      };
    }
    NodeMetrics metrics;
    measure_rates(scenario, topology, hosts, thread_count, metrics);
    print_heading(fmt::format("{} gateways, {} cameras", gateway_count, topology.camera_count));
    for (const char* name : {"blocks_released_total", "subscriber_blocks_sent_total", "peer_blocks_received_total"})
      print_row(metrics, Role::kGateway, name);
    for (const char* unit : {"messages", "header_bytes"}) {
      for (const char* role : {"gateway", "archive", "viewer", "all"})
        print_row(metrics, Role::kGateway, fmt::format("{}_{}_total", role, unit));
    }
    std::fflush(stdout);
  }
  return 0;
}

}  // namespace
}  // namespace ridgeline

int main(int argument_count, char** arguments) {
  return ridgeline::run_program("wired_scale_bench", [&] { return ridgeline::run_bench(argument_count, arguments); });
}
