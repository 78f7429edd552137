#include <gtest/gtest.h>

#include "mesh/test_mesh.h"

namespace ridgeline {
namespace {

class KeyRotationTest : public testing::Test, protected TestMesh {};

TEST_F(KeyRotationTest, RejectsNoFrameWhilePacketsAreQueued) {
  constexpr Key kOldKey{1};
  constexpr Key kNewKey{2};
  boot_columns({1, 2}, {.mesh_key = kOldKey});
  std::size_t sent_count = 0;
  for (const MeshKeys& keys : {MeshKeys{kOldKey, kNewKey}, MeshKeys{kNewKey, kOldKey}, MeshKeys{kNewKey}}) {
    for (auto& [id, station] : stations) {
      for (int index = 0; index < 40; ++index, ++sent_count) send_packet({});
      station.node->set_mesh_keys(keys);
      run_for(500ms);
    }
  }
  std::set<Bytes> payloads;
  for (const Delivery& delivery : list_deliveries(PacketKind::kVideo)) payloads.insert(delivery.payload);
  EXPECT_EQ(payloads.size(), sent_count);
  for (const auto& [id, station] : stations) EXPECT_EQ(get_metric(id, "frames_malformed_total"), 0);

  stations.at(kCamera).node->set_mesh_keys({kOldKey, kNewKey});
  stations.at(kGateway).deliveries.clear();
  send_packet({});
  run_for(1s);
  EXPECT_TRUE(list_deliveries(PacketKind::kVideo).empty());
}

TEST_F(KeyRotationTest, AnIdleCamerasFramesDoNotFailAuthentication) {
  boot_columns({1});
  run_for(300s);
  send_packet({});
  run_for(1s);
  EXPECT_EQ(list_deliveries(PacketKind::kVideo).size(), 1);
  EXPECT_EQ(get_metric(get_relay_id(0), "frames_malformed_total"), 0);
}

TEST(MismatchDetectorTest, ReportsASenderWithoutAuthenticFramesEveryTenMinutes) {
  MismatchDetector detector;
  std::vector<Duration> report_times;
  for (MonotonicTime now; now < MonotonicTime{700s}; now += 1s) {
    EXPECT_FALSE(detector.record_rejection(now, TestMesh::kGateway, now - 1ms));
    if (detector.record_rejection(now, TestMesh::kCamera, kDistantPast)) report_times.push_back(now.time_since_epoch());
  }
  EXPECT_EQ(report_times, (std::vector<Duration>{3s, 603s}));
}

}  // namespace
}  // namespace ridgeline
