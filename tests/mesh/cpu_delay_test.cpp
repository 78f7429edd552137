#include <gtest/gtest.h>

#include "mesh/test_mesh.h"

namespace ridgeline {
namespace {

class CpuDelayTest : public testing::Test {
 protected:
  CpuDelayTest() { mesh.boot_columns({1, 1}); }

  // Returns the CPU delay of the camera's route after 4 s of video.
  double measure_cpu_delay_ms(Duration first_wake_interval, Duration second_wake_interval) {
    mesh.stations.at(TestMesh::get_relay_id(0)).wake_interval = first_wake_interval;
    mesh.stations.at(TestMesh::get_relay_id(1)).wake_interval = second_wake_interval;
    mesh.run_for(4s, [&] { mesh.send_packet({}, 200); });
    return to_milliseconds(mesh.get_mesh_node(TestMesh::kCamera).get_route_cpu_delay());
  }

  TestMesh mesh;
};

TEST_F(CpuDelayTest, SumsTheRelaysWaitsAndEndsWithTheShortage) {
  EXPECT_EQ(measure_cpu_delay_ms(2ms, 2ms), 0);
  const double one_relay_ms = measure_cpu_delay_ms(32ms, 2ms);
  EXPECT_NEAR(one_relay_ms, 26, 3);
  EXPECT_GT(measure_cpu_delay_ms(32ms, 35ms), one_relay_ms + 4);
  EXPECT_EQ(measure_cpu_delay_ms(2ms, 2ms), 0);
}

TEST_F(CpuDelayTest, ALateWakeUpIsNoLoad) {
  EXPECT_EQ(measure_cpu_delay_ms(11ms, 12ms), 0);
  EXPECT_GT(measure_cpu_delay_ms(19ms, 20ms), 0);
  EXPECT_LT(mesh.get_mesh_node(TestMesh::kCamera).get_routing_table().find_route(0)->congestion_surcharge_m, 60);
}

// Returns the CPU delay after 100 cycles of polls. Each poll follows the previous one by its wait.
Duration measure_cpu_delay(std::initializer_list<Duration> socket_delays) {
  LoadMeter meter;
  MonotonicTime now{100s};
  for (int cycle = 0; cycle < 100; ++cycle) {
    for (const Duration socket_delay : socket_delays) meter.add_sample(now += socket_delay, socket_delay, 0us, 0);
  }
  return meter.get_cpu_delay();
}

TEST(LoadMeterTest, CountsAGrowingBacklogButNoPause) {
  EXPECT_EQ(measure_cpu_delay({1ms, 1ms, 1ms, 80ms}), 0us);
  EXPECT_GT(measure_cpu_delay({1ms, 5ms, 20ms, 80ms}), 40ms);
}

TEST(BeaconSchedulerTest, AFlappingRouteCausesFewerBeaconsAsTheCpuDelayRises) {
  const auto count_beacons = [](Duration cpu_delay) {
    MonotonicTime now{100s};
    BeaconScheduler scheduler(Role::kRelay, now, 1);
    scheduler.set_cpu_delay(cpu_delay);
    RoutingTable::Routes routes(1);
    int count = 0;
    for (std::uint32_t step = 0; step < 1000; ++step, now += 10ms) {
      routes.front().distance_m = 1000 * step;
      scheduler.announce_changes(now, routes);
      if (!scheduler.poll(now, true)) continue;
      scheduler.record_beacon(now, routes);
      ++count;
    }
    return count;
  };
  EXPECT_GT(count_beacons(0ms), 250);
  EXPECT_NEAR(count_beacons(100ms), 14, 3);
}

}  // namespace
}  // namespace ridgeline
