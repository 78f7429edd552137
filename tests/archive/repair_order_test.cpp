#include <gmock/gmock.h>

#include "archive/archive_cluster.h"
#include "archive/repair_pacer.h"
#include "archive/repair_queue.h"

namespace ridgeline::archive {
namespace {

TEST(ArchiveRepairPacer, SpeedsUpARefillOfLargeFetchesOnAnIdleNode) {
  constexpr std::size_t kFetchBytes = 12'000'000;
  RepairPacer pacer({}, /*has_footage_disks=*/true);
  for (MonotonicTime now; now < MonotonicTime{40s}; now += 10ms) {
    pacer.update_rate(now, 0ms);
    if (now < pacer.get_ready_time()) continue;
    pacer.spend_tokens(kFetchBytes);
    pacer.record_repaired_block(kFetchBytes);
  }
  EXPECT_GT(pacer.get_bytes_per_second(), 200e6);
}

TEST(ArchiveRepairQueue, MergesOffersAndPutsSingleCopiesFirstThenHeldThenNewest) {
  const auto make_time = [](Duration time) { return StorageTime{time}; };
  RepairQueue queue;
  for (const ArchiveId source : {1, 2, 3}) {
    queue.add_repair({0, {0, source == 1 ? 30U : 20U}, {source}, make_time(1s)});
    queue.add_repair({1, {0, 10}, {source}, make_time(5s)});
  }
  queue.add_repair({0, {5, 8}, {3}, make_time(1s), /*is_held=*/true, /*is_required=*/true});
  queue.add_repair({2, {0, 10}, {3}, make_time(9s)});
  queue.remove_source(3);
  EXPECT_EQ(queue.get_block_count(), 40);
  EXPECT_TRUE(queue.has_required_blocks(2));

  std::vector<std::pair<CameraId, BlockNumber>> order;
  for (; queue.get_range_count() > 0; queue.shrink_first({0, 0})) {
    order.emplace_back(queue.get_first().camera, queue.get_first().blocks.begin);
  }
  using testing::Pair;
  EXPECT_THAT(order, testing::ElementsAre(Pair(0, 20), Pair(0, 5), Pair(1, 0), Pair(0, 0), Pair(0, 8)));
  EXPECT_FALSE(queue.has_required_blocks(2));
}

TEST(ArchiveRepairOrder, RebuildCopiesTheNewestFootageOfAllCamerasFirst) {
  constexpr CameraId kCameraCount = 4;
  ArchiveCluster cluster({.segment_bytes = 1 << 20});
  for (std::uint32_t sequence = 0; sequence < 1000; ++sequence) {
    for (CameraId camera = 0; camera < kCameraCount; ++camera) {
      cluster.get_client().store_block(cluster.get_time(), make_block(camera, sequence));
    }
    cluster.run_for(5ms);
  }
  cluster.stop_node(0);
  cluster.get_disk(0).wipe();
  cluster.start_node(0);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_metric(0, "archive_blocks_committed_total") >= 2000; }));
  const std::map<BlockKey, DiskCopy> copies = cluster.find_intact_copies(0);
  for (CameraId camera = 0; camera < kCameraCount; ++camera) {
    EXPECT_TRUE(copies.contains(make_key(camera, 700))) << "camera " << camera;
    EXPECT_FALSE(copies.contains(make_key(camera, 300))) << "camera " << camera;
  }
}

}  // namespace
}  // namespace ridgeline::archive
