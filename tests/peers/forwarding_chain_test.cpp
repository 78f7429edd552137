#include "peers/forwarding_chain.h"

#include <gtest/gtest.h>

#include "peers/video_probe.h"

namespace ridgeline {
namespace {

// 12 hops of 5% loss each lose 46%.
constexpr const char* kChain = R"(
duration_s = 60
warmup_s = 0
topology = {layout = "chain", hop_count = 12, camera_count = 1}
radio = {loss = [0.05, 0.05], burst_ms = [20, 20], drift_period_s = 0, hop_delay_ms = 5, duplication_rate = 0}
)";
constexpr int kDatagramCount = 10'000;

int count_delivered_datagrams(int retry_limit, ForwardingChain::Direction direction) {
  const Bytes datagram(1250, 7);
  int delivered_count = 0;
  ForwardingChain chain(parse_scenario(kChain), retry_limit, [&](auto arrival_direction, ByteView received) {
    EXPECT_EQ(arrival_direction, direction);
    EXPECT_TRUE(std::ranges::equal(received, datagram));
    ++delivered_count;
  });
  for (int index = 0; index < kDatagramCount; ++index) chain.send(index * 10ms, direction, datagram);
  chain.advance(1000s);
  return delivered_count;
}

TEST(ForwardingChainTest, RawLinksLoseTheProductOfTheirLosses) {
  for (const auto direction : {ForwardingChain::kToGateway, ForwardingChain::kToCamera}) {
    EXPECT_NEAR(count_delivered_datagrams(0, direction), 0.54 * kDatagramCount, 0.03 * kDatagramCount);
  }
}

TEST(ForwardingChainTest, LinkRetriesDeliverEachDatagramOnceUpToTheirLimit) {
  EXPECT_EQ(count_delivered_datagrams(100, ForwardingChain::kToGateway), kDatagramCount);
  EXPECT_LT(count_delivered_datagrams(2, ForwardingChain::kToGateway), 0.95 * kDatagramCount);
}

TEST(VideoProbeTest, AFrameCountsOnlyWhenAllOfItArrivesUnchanged) {
  const Scenario scenario = parse_scenario(kChain, "scenario.toml", {"duration_s=1"});
  VideoProbe probe(scenario);
  bool is_first_datagram = true;
  for (Duration time{}; time < 2s; time += 1ms) {
    while (std::optional<Bytes> datagram = probe.take_datagram(time)) {
      if (std::exchange(is_first_datagram, false)) datagram->back() ^= 1;
      probe.handle_datagram(time + 100ms, *datagram);
      probe.handle_datagram(time + 500ms, *datagram);
    }
  }
  const nlohmann::json latencies_ms = probe.make_report().at("frame_latencies_ms");
  ASSERT_EQ(latencies_ms.size(), 30);
  EXPECT_TRUE(latencies_ms.front().is_null());
  EXPECT_NEAR(latencies_ms.back().get<double>(), 101, 2);
}

}  // namespace
}  // namespace ridgeline
