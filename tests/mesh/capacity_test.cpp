// A relay that is slower than its traffic, and is not told so.
#include <gtest/gtest.h>

#include "mesh/test_mesh.h"
#include "wire/telemetry.h"

namespace ridgeline {
namespace {

constexpr NodeId kRelay = TestMesh::get_relay_id(0);
constexpr DataRate kTrueRate{8'000'000};
// Packets of 1,300 bytes, with their headers.
constexpr double kPacketsPerSecond = 8e6 / 8 / 1353;

class SlowRadioTest : public testing::TestWithParam<std::optional<DataRate>>, protected TestMesh {
 protected:
  SlowRadioTest() {
    boot_columns({1}, {.max_rate = GetParam()});
    stations.at(kRelay).radio->set_rate(kTrueRate);
  }

  // Offers 1.35 times the relay's capacity. Returns the longest queue in its radio.
  Duration overload_relay(Duration duration) {
    Duration max_backlog{};
    stations.at(kGateway).deliveries.clear();
    run_for(duration, [&] {
      const bool is_watched = now.time_since_epoch() % 4ms == 0us;
      send_packet({.priority = is_watched ? Priority::kWatched : Priority::kNormal, .bid = Bid{is_watched ? 150 : 25}});
      max_backlog = std::max(max_backlog, stations.at(kRelay).radio->compute_backlog(now));
    });
    return max_backlog;
  }
};

TEST_P(SlowRadioTest, FillsTheRadioWithoutQueueingInItAndServesWatchedVideoFirst) {
  overload_relay(2s);
  EXPECT_LT(overload_relay(4s), 25ms);
  const std::vector<Delivery> deliveries = list_deliveries(PacketKind::kVideo);
  EXPECT_GT(static_cast<double>(deliveries.size()), 0.85 * 4 * kPacketsPerSecond);
  EXPECT_NEAR(static_cast<double>(std::ranges::count(
                  deliveries, Priority::kWatched, [](const Delivery& delivery) { return delivery.header.priority; })),
              1000, 10);
  EXPECT_LT(get_metric(kRelay, "frames_retried_total"), 50);
}

// After a slowdown, the acks that would show it wait behind whatever the node has sent meanwhile.
TEST_P(SlowRadioTest, SendsFewFramesWhileAcksAreLate) {
  overload_relay(3s);
  const double forwarded_count = get_metric(kRelay, "frames_forwarded_total");
  stations.at(kGateway).wake_interval = 1h;
  overload_relay(80ms);
  EXPECT_LT(get_metric(kRelay, "frames_forwarded_total") - forwarded_count, 30);
}

TEST_P(SlowRadioTest, ThePriceFollowsTheQueueUpAndDown) {
  overload_relay(3s);
  const Route& route = *get_mesh_node(kCamera).get_routing_table().find_route(0);
  EXPECT_GT(route.price, 200ms);
  run_for(2s);
  EXPECT_LT(route.price, 30ms);
}

TEST_P(SlowRadioTest, TelemetryGivesTheMeasuredRateAndDelay) {
  overload_relay(13s);
  const std::vector<Delivery> reports = list_deliveries(PacketKind::kTelemetry);
  ASSERT_GE(reports.size(), 2U);
  const RelayTelemetry telemetry = decode_relay_telemetry(kRelay, reports.back().payload).value();
  EXPECT_NEAR(telemetry.rate_mbit_s, 8, 0.8);
  EXPECT_GT(telemetry.utilization, 0.9);
  EXPECT_GT(telemetry.queue_delay_ms, 200);
}

INSTANTIATE_TEST_SUITE_P(ConfiguredRate, SlowRadioTest,
                         testing::Values(std::nullopt, DataRate{60'000'000}, DataRate{600'000'000}));

TEST(RateLimitTest, TheConfiguredRateIsAnUpperLimit) {
  TestMesh mesh;
  mesh.boot_columns({1}, {.max_rate = kTrueRate});
  mesh.run_for(2s, [&] { mesh.send_packet({.bid = Bid::max()}); });
  EXPECT_NEAR(static_cast<double>(mesh.list_deliveries(PacketKind::kVideo).size()), 0.95 * 2 * kPacketsPerSecond,
              0.05 * 2 * kPacketsPerSecond);
}

TEST(SlowProcessorTest, ARelayThatWakesRarelyGetsFewDuplicatesAndKeepsUp) {
  TestMesh mesh;
  mesh.boot_columns({1});
  mesh.stations.at(kRelay).wake_interval = 20ms;
  mesh.run_for(4s, [&] { mesh.send_packet({.priority = Priority::kWatched, .bid = Bid::max()}); });
  EXPECT_GT(mesh.list_deliveries(PacketKind::kVideo).size(), 3800U);
  EXPECT_LT(mesh.get_metric(kRelay, "frames_duplicate_total"), 200);
}

TEST(SlowProcessorTest, ARelayThatWakesLateKeepsItsRadioBusy) {
  TestMesh mesh;
  mesh.boot_columns({1});
  MeshConfig config = mesh.stations.at(kRelay).config;
  config.max_rate = DataRate{4 * kTrueRate.bits_per_second};
  mesh.boot_node(kRelay, config);
  mesh.run_for(2s);
  mesh.stations.at(kRelay).wake_interval = 8ms;
  mesh.run_for(2s, [&] {
    for (int count = 0; count < 3; ++count) mesh.send_packet({});
  });
  EXPECT_GT(static_cast<double>(mesh.list_deliveries(PacketKind::kVideo).size()), 0.93 * 2 * 4 * kPacketsPerSecond);
}

}  // namespace
}  // namespace ridgeline
