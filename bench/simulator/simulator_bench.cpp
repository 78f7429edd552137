// The test bed's own cost per frame, with no protocol above it.
#include <benchmark/benchmark.h>

#include "support/temporary_directory.h"
#include "testbed/simulator/cluster.h"

namespace ridgeline {
namespace {

constexpr std::size_t kFrameBytes = 1250;
// With the valley's 2,402 radios, this makes 1.2 million frames a second.
constexpr int kBatchFrameCount = 4;
constexpr Duration kBatchInterval = 8ms;

class DiscardingSink final : public RadioEmulator::Sink {
  void deliver_frame(const RadioEmulator::Delivery& /*delivery*/) override {}
};

// Sends batches to its neighbors in turn.
class Sender final : public Node {
 public:
  Sender(Radio& radio, std::vector<LinkSpec> links) : radio_(radio), links_(std::move(links)) {}

  MonotonicTime poll(MonotonicTime now) override {
    if (now < deadline_) return deadline_;
    const NodeId neighbor = links_[batch_count_++ % links_.size()].neighbor;
    for (int index = 0; index < kBatchFrameCount; ++index) radio_.send(now, neighbor, frame_);
    return deadline_ = now + kBatchInterval - 10us;
  }

 private:
  Radio& radio_;
  std::vector<LinkSpec> links_;
  Bytes frame_ = Bytes(kFrameBytes);
  std::size_t batch_count_ = 0;
  MonotonicTime deadline_;
};

void measure_emulator(benchmark::State& state) {
  const Scenario scenario = parse_scenario("");
  DiscardingSink sink;
  RadioEmulator radio(make_radio_spec(scenario, build_topology(scenario), {Role::kRelay, 1000}), BootId{1}, sink);
  const Bytes frame(kFrameBytes);
  for (int batch = 0; state.KeepRunningBatch(kBatchFrameCount); ++batch) {
    const std::span receiver = radio.get_neighbors().subspan(batch % radio.get_neighbors().size(), 1);
    for (int index = 0; index < kBatchFrameCount; ++index) radio.transmit(batch * kBatchInterval, receiver, frame);
  }
  state.SetItemsProcessed(state.iterations());
}
BENCHMARK(measure_emulator);

// An iteration is kBatchInterval of virtual time. The argument is the thread count.
void measure_valley_radio(benchmark::State& state) {
  const Scenario scenario = parse_scenario("");
  const Topology topology = build_topology(scenario);
  const auto make_sender = [&](SimulatedHost& /*host*/, const NodeContext& context) {
    return std::make_unique<Sender>(*context.radio, make_radio_spec(scenario, topology, context.id).links);
  };
  std::vector<Cluster::HostSpec> hosts;
  hosts.reserve(topology.sites.size());
  for (const Site& site : topology.sites)
    hosts.push_back({site.id, make_sender, site.id.index * kStep % kBatchInterval});
  const TemporaryDirectory directory;
  Cluster cluster(scenario, topology, hosts, directory.get_path(), state.range(0));
  cluster.run_until(100ms);
  while (state.KeepRunning()) cluster.run_until(cluster.get_time() + kBatchInterval);
  state.SetItemsProcessed(state.iterations() * std::ssize(hosts) * kBatchFrameCount);
}
BENCHMARK(measure_valley_radio)->Arg(1)->Arg(2)->Arg(8)->UseRealTime()->Unit(benchmark::kMicrosecond);

}  // namespace
}  // namespace ridgeline

BENCHMARK_MAIN();
