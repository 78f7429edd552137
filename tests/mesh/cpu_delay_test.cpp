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
    return to_milliseconds(mesh.get_mesh_node(TestMesh::kCamera).get_routing_table().find_nearest_route()->cpu_delay);
  }

  TestMesh mesh;
};

TEST_F(CpuDelayTest, SumsTheRelaysWaitsAndEndsWithTheShortage) {
  EXPECT_EQ(measure_cpu_delay_ms(2ms, 2ms), 0);
  const double one_relay_ms = measure_cpu_delay_ms(20ms, 2ms);
  EXPECT_NEAR(one_relay_ms, 14, 3);
  EXPECT_GT(measure_cpu_delay_ms(20ms, 23ms), one_relay_ms + 4);
  EXPECT_EQ(measure_cpu_delay_ms(2ms, 2ms), 0);
}

}  // namespace
}  // namespace ridgeline
