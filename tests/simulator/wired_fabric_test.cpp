#include "testbed/simulator/wired_fabric.h"

#include <gtest/gtest.h>

#include "testbed/simulator/step.h"

namespace ridgeline {
namespace {

struct CountingNode final : Node {
  void handle_message(MonotonicTime /*now*/, NodeId peer, const Message& /*message*/) override { ++counts[peer.index]; }
  MonotonicTime poll(MonotonicTime /*now*/) override { return kNever; }

  std::array<int, 4> counts{};
};

TEST(WiredFabric, ConnectionsShareEachDirectionOfALimitedInterfaceFairly) {
  WiredFabric fabric;
  std::vector<WiredEndpoint*> endpoints;
  std::array<CountingNode, 4> nodes;
  for (NodeId id{Role::kArchive, 0}; id.index < nodes.size(); ++id.index) {
    endpoints.push_back(&fabric.add_endpoint(id));
    endpoints.back()->status.is_running = true;
    if (id.index > 0) endpoints[0]->connect(id);
  }
  // 1,000 messages of 1,000 bytes per second.
  endpoints[0]->status.link_rate = {8'000'000};
  const Message message{.header = Bytes(992)};
  for (Duration now{}; now <= 1s; now += kStep) {
    fabric.exchange_messages(now);
    for (std::uint32_t index = 0; index < nodes.size(); ++index) endpoints[index]->dispatch_events(nodes[index], {});
    for (std::uint32_t index = 1; index < nodes.size(); ++index) {
      // The last connection needs less than its share.
      if (index == 3 && now % 10ms != 0ms) continue;
      endpoints[0]->send({Role::kArchive, index}, message);
      endpoints[index]->send({Role::kArchive, 0}, message);
    }
  }
  for (const auto& [index, expected_count] : {std::pair{1, 450}, {2, 450}, {3, 100}}) {
    EXPECT_NEAR(nodes[0].counts[index], expected_count, 2);
    EXPECT_NEAR(nodes[index].counts[0], expected_count, 2);
  }
}

}  // namespace
}  // namespace ridgeline
