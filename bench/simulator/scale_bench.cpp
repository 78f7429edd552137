// Simulates a scenario up to the end of its measured interval, and prints the load on single nodes, which must not
// grow with the map. docs/results.md has the results.
#include <malloc.h>

#include <CLI/CLI.hpp>

#include "node_rates.h"
#include "runtime/program.h"

namespace {
thread_local std::size_t freed_bytes = 0;
}

// Not inlined, since GCC would then report the pair as mismatched.
[[gnu::noinline]] void* operator new(std::size_t size_bytes) {
  if (void* const address = std::malloc(size_bytes)) return address;
  throw std::bad_alloc();
}
[[gnu::noinline]] void operator delete(void* address) noexcept {
  freed_bytes += malloc_usable_size(address);
  std::free(address);
}
void operator delete(void* address, std::size_t /*size_bytes*/) noexcept { operator delete(address); }

namespace ridgeline {
namespace {

// Records the heap memory that a radio node owns when it is destroyed.
class MeasuredNode final : public Node {
 public:
  MeasuredNode(std::unique_ptr<Node> node, double& heap_kib) : node_(std::move(node)), heap_kib_(heap_kib) {}
  ~MeasuredNode() override {
    freed_bytes = 0;
    node_.reset();
    heap_kib_ = static_cast<double>(freed_bytes) / 1024;
  }

  void handle_frame(MonotonicTime now, MonotonicTime arrival_time, ByteView frame) override {
    node_->handle_frame(now, arrival_time, frame);
  }
  MonotonicTime poll(MonotonicTime now) override { return node_->poll(now); }
  void visit_metrics(const MetricVisitor& visitor) const override { node_->visit_metrics(visitor); }

 private:
  std::unique_ptr<Node> node_;
  double& heap_kib_;
};

using NodeMetrics = std::map<NodeId, MetricMap>;

// Returns each node's counters as rates over the measured interval, and each relay's "heap_kib" at its end.
NodeMetrics measure_nodes(const Scenario& scenario, std::size_t thread_count) {
  const Topology topology = build_topology(scenario);
  NodeMetrics rates;
  std::vector<Cluster::HostSpec> hosts = make_host_specs(scenario, topology);
  for (Cluster::HostSpec& spec : hosts) {
    if (spec.id.role != Role::kRelay) continue;
    spec.make_node = [make_node = spec.make_node, &heap_kib = rates[spec.id]["heap_kib"]](SimulatedHost& host,
                                                                                          const NodeContext& context) {
      return std::make_unique<MeasuredNode>(make_node(host, context), heap_kib);
    };
  }
  measure_rates(scenario, topology, hosts, thread_count, rates);
  return rates;
}

int run_bench(int argument_count, char** arguments) {
  CLI::App app("Prints the load on single nodes. Counters are per second.");
  std::string path;
  std::vector<std::string> overrides;
  std::size_t thread_count = 1;
  app.add_option("scenario", path)->required();
  app.add_option("--set", overrides, "KEY=VALUE, as for `ridgeline simulate`");
  app.add_option("--threads", thread_count)->check(CLI::Range(1, 256));
  CLI11_PARSE(app, argument_count, arguments);

  const NodeMetrics metrics = measure_nodes(load_scenario(path, overrides), thread_count);
  print_heading(path);
  for (const char* name : {"heap_kib", "control_airtime_bytes_total", "data_airtime_bytes_total", "beacons_sent_total",
                           "mesh_polls_total"}) {
    print_row(metrics, Role::kRelay, name);
  }
  for (const char* name : {"blocks_released_total", "peer_blocks_received_total", "subscriber_bytes_sent_total"}) {
    print_row(metrics, Role::kGateway, name);
  }
  print_row(metrics, Role::kArchive, "archive_blocks_committed_total");
  return 0;
}

}  // namespace
}  // namespace ridgeline

int main(int argument_count, char** arguments) {
  return ridgeline::run_program("scale_bench", [&] { return ridgeline::run_bench(argument_count, arguments); });
}
