// A node measures the rate of each link, and what keeps its radio busy.
#include <gtest/gtest.h>

#include "mesh/link_surveyor.h"
#include "mesh/test_mesh.h"
#include "mesh/test_neighbors.h"

namespace ridgeline {
namespace {

constexpr MonotonicTime kNow{100s};

// Adds `frame_count` full frames that arrive `spacing` apart from `start_time` on.
void add_aggregate(AirtimeEstimator& estimator, MonotonicTime start_time, int frame_count, Duration spacing) {
  for (int index = 0; index < frame_count; ++index)
    estimator.add_data_frame({start_time + index * spacing, kMaxFrameBytes, index > 0});
}

TEST(AirtimeEstimatorTest, IgnoresTheGapsBetweenAggregatesAndOneThatWasHeldUp) {
  AirtimeEstimator estimator;
  for (MonotonicTime time = kNow; time < kNow + 1s; time += 50ms) {
    add_aggregate(estimator, time, 5, 100us);
    add_aggregate(estimator, time + 400us, 30, 0us);
  }
  EXPECT_EQ(estimator.get_frame_airtime(), 100us);
}

TEST(AirtimeEstimatorTest, IgnoresOneStallAndFollowsANewRate) {
  AirtimeEstimator estimator;
  add_aggregate(estimator, kNow, 64, 100us);
  add_aggregate(estimator, kNow + 10ms, 2, 20ms);
  EXPECT_EQ(estimator.get_frame_airtime(), 100us);
  add_aggregate(estimator, kNow + 100ms, 13, 1750us);
  EXPECT_EQ(estimator.get_frame_airtime(), 1750us);
}

TEST(AirtimeEstimatorTest, LeavesTheRateUnlimitedIfEachAggregateHasOneTimestamp) {
  AirtimeEstimator estimator;
  for (MonotonicTime time = kNow; time < kNow + 1s; time += 50ms) add_aggregate(estimator, time, 20, 0us);
  EXPECT_EQ(estimator.get_frame_airtime(), 10us);
}

// A relay receives and then sends 2 ms of frames every 10 ms. Returns its utilization.
double measure_utilization(bool is_half_duplex) {
  ChannelMeter meter;
  for (MonotonicTime now = kNow; now < kNow + 3s; now += 10ms) {
    meter.record_reception(now, 2ms, /*starts_aggregate=*/true);
    meter.add_delay_sample(meter.record_transmission(now, {}, 2ms), is_half_duplex ? 2200us : 0us, {});
    meter.update_utilization(now);
  }
  return meter.get_utilization();
}

TEST(ChannelMeterTest, CountsReceptionOnlyIfItDelaysTransmissions) {
  EXPECT_NEAR(measure_utilization(/*is_half_duplex=*/false), 0.2, 0.01);
  EXPECT_NEAR(measure_utilization(/*is_half_duplex=*/true), 0.4, 0.02);
}

TEST(ChannelMeterTest, LossesDuringASuddenSlowdownAreNoSignOfRetries) {
  ChannelMeter meter;
  meter.update_utilization(kNow + 100ms);
  meter.add_delay_sample({kNow, kNow}, 40ms, 190us);
  meter.record_slowdown();
  meter.add_delay_sample({kNow, kNow}, 80ms, 9500us);
  // A later frame still waits behind the earlier ones.
  meter.add_delay_sample({kNow + 101ms, kNow + 110ms}, 80ms, 9500us);
  EXPECT_EQ(meter.get_retry_weight(), 0);
}

TEST(ChannelMeterTest, CountsRetriesIfLostFramesDelayLaterOnes) {
  ChannelMeter meter;
  for (int count = 1; count <= 100; ++count)
    meter.add_delay_sample({kNow, kNow}, count % 10 == 0 ? 7ms : 0ms, count % 10 == 0 ? 1ms : 0ms);
  EXPECT_GT(meter.get_retry_weight(), 0.9);
}

// Good and bad periods take turns, and only the ack after a fade reports its nine batches.
TEST(LinkModelTest, AFadeCountsWithAllOfItsBatches) {
  LinkModel model;
  for (int count = 1; count <= 1000; ++count) {
    const int batch_count = count % 10 == 0 ? 10 : 1;
    model.add_data(kNow + count * 1ms, 4, 4 * batch_count, batch_count);
  }
  EXPECT_NEAR(model.get_estimate(kNow + 1s).reception_rate, 10.0 / 19, 0.02);
  EXPECT_LT(model.get_steadiness(), 0.25);
}

// Measures three links at `airtimes`, and then the first at each of `later_airtimes`. Returns the last link's estimate.
Airtime estimate_idle_link(std::array<Airtime, 3> airtimes, std::initializer_list<Airtime> later_airtimes) {
  TestNeighbors node;
  LinkSurveyor surveyor;
  for (std::uint32_t index = 0; index < airtimes.size(); ++index)
    node.add_neighbor({Role::kRelay, index}, 2000).sender.get_model().record_airtime_report(kNow, airtimes[index]);
  for (const Airtime airtime : later_airtimes)
    surveyor.record_report(kNow + 1s, *node.neighbors.front(), airtime, node.neighbors);
  return node.neighbors.back()->sender.get_model().get_frame_airtime();
}

TEST(LinkSurveyorTest, AssumesTheSlowdownOfOneLinkForAllOnlyIfTheyHadOneRate) {
  EXPECT_EQ(estimate_idle_link({200us, 210us, 190us}, {800us}), 800us);
  EXPECT_EQ(estimate_idle_link({200us, 210us, 190us}, {400us, 800us}), 800us);
  EXPECT_EQ(estimate_idle_link({200us, 210us, 190us}, {400us}), 190us);
  EXPECT_EQ(estimate_idle_link({200us, 300us, 190us}, {800us}), 190us);
  EXPECT_EQ(estimate_idle_link({800us, 210us, 190us}, {810us}), 190us);
}

TEST(LinkModelTest, MeasuresALinkWithoutDataAndFollowsItsRate) {
  constexpr NodeId kRelay = TestMesh::get_relay_id(0);
  constexpr NodeId kIdleRelay = TestMesh::get_relay_id(1);
  TestMesh mesh;
  FakeRadio& radio = mesh.link_radios[{kRelay, kIdleRelay}];
  radio.set_rate(DataRate{500'000});
  mesh.boot_columns({2});
  const auto measure_mbit_s = [&] {
    const Neighbor& neighbor = *mesh.get_mesh_node(kRelay).get_links().find_neighbor(kIdleRelay);
    return kMaxFrameAirtimeBytes * 8e3 /
           static_cast<double>(neighbor.sender.get_estimate(mesh.now).frame_airtime.count());
  };
  EXPECT_NEAR(measure_mbit_s(), 0.5, 0.1);

  radio.set_rate(DataRate{200'000});
  mesh.cut_links = {{TestMesh::kCamera, kIdleRelay}};
  mesh.run_for(12s, [&] {
    if (mesh.now.time_since_epoch() % 100ms == 0us) mesh.send_packet({});
  });
  EXPECT_NEAR(measure_mbit_s(), 0.2, 0.02);
}

}  // namespace
}  // namespace ridgeline
