#include "capacity/concurrent_flow.h"

#include <gmock/gmock.h>

#include "capacity/link_airtime.h"

namespace ridgeline {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr FlowNode kSink{.is_sink = true};

// Each node's radio is the resource with its index.
FlowLink make_link(std::uint32_t sender, std::uint32_t receiver, double rate_mbit_s, bool is_half_duplex = false) {
  FlowLink link{sender, receiver, rate_mbit_s, {{sender, 1 / rate_mbit_s}}};
  if (is_half_duplex) link.uses.push_back({receiver, 1 / rate_mbit_s});
  return link;
}

ConcurrentFlow solve(std::vector<FlowNode> nodes, std::vector<FlowLink> links) {
  const auto resource_count = static_cast<std::uint32_t>(nodes.size());
  return solve_concurrent_flow({std::move(nodes), std::move(links), resource_count});
}

TEST(ConcurrentFlow, AHalfDuplexRelayDividesItsAirtimeBetweenTwoRates) {
  const ConcurrentFlow flow = solve({{2}, {}, kSink}, {make_link(0, 1, 30, true), make_link(1, 2, 60)});
  EXPECT_NEAR(flow.total_mbit_s, 20, 1e-6);
  EXPECT_NEAR(flow.demand_multiple, 10, 1e-6);
}

TEST(ConcurrentFlow, UsesALongerBranchBesideAFullOne) {
  const ConcurrentFlow flow =
      solve({{1}, {}, {}, {}, kSink},
            {make_link(0, 1, 100), make_link(1, 4, 10), make_link(0, 2, 100), make_link(2, 3, 7), make_link(3, 4, 9)});
  EXPECT_NEAR(flow.total_mbit_s, 17, 1e-6);
  EXPECT_THAT(flow.limiting_senders, ElementsAre(1, 2));
}

TEST(ConcurrentFlow, TheWorstSourceLimitsAll) {
  const ConcurrentFlow flow = solve({{1}, {3}, kSink}, {make_link(0, 2, 50), make_link(1, 2, 6)});
  EXPECT_NEAR(flow.total_mbit_s, 8, 1e-6);
  EXPECT_THAT(flow.limited_sources, ElementsAre(1));
  EXPECT_THAT(flow.limiting_senders, ElementsAre(1));
}

TEST(ConcurrentFlow, IgnoresSourcesWithoutAPath) {
  const std::vector<FlowLink> links{make_link(0, 3, 5), make_link(1, 2, 5), make_link(2, 1, 5), make_link(0, 2, 5)};
  EXPECT_NEAR(solve({{1}, {4}, {}, kSink}, links).demand_multiple, 5, 1e-6);
  const ConcurrentFlow flow = solve({{}, {4}, {}, kSink}, links);
  EXPECT_EQ(flow.total_mbit_s, 0);
  EXPECT_THAT(flow.limited_sources, IsEmpty());
}

TEST(LinkAirtime, ALosslessLinkPaysForHeadersAndChannelAccess) {
  const LinkProperties link{.rate_mbit_s = 11.416};
  // A frame of 1,427 bytes then takes 1 ms, and carries 10.88 kbit of video.
  EXPECT_NEAR(make_flow_link({}, link).max_mbit_s, 10.88, 1e-9);
  EXPECT_NEAR(make_flow_link({.access_overhead = 8ms}, link).max_mbit_s, 10.88 / 1.25, 1e-9);
  // An aggregate of 4 ms has five frames of 0.8 ms and a little.
  const LinkProperties faster_link{.rate_mbit_s = 14};
  EXPECT_NEAR(make_flow_link({.access_overhead = 1ms, .has_mac_scheduler = true}, faster_link).max_mbit_s,
              10.88 / (11.416 / 14 + 0.2), 1e-9);
}

TEST(LinkAirtime, FadesLimitOneLinkButCostTheSenderNoAirtime) {
  const FlowLink link = make_flow_link({}, {.receiver_radio = 1, .rate_mbit_s = 11.416, .mean_loss = 0.4});
  EXPECT_NEAR(link.max_mbit_s, 10.88 * 0.591, 0.01);
  EXPECT_NEAR(1 / link.uses[0].seconds_per_mbit, 10.88 * 0.867, 0.01);
  EXPECT_NEAR(1 / link.uses[1].seconds_per_mbit, 10.88, 1e-9);
}

}  // namespace
}  // namespace ridgeline
