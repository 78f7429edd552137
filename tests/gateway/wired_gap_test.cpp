#include "client/playout.h"
#include "gateway/test_cluster.h"
#include "support/known_bug.h"

namespace ridgeline {
namespace {

TEST(WiredGap, BestStreamFreezesUntilTheNextMainKeyframe) {
  TestCluster cluster(1);
  cluster.add_camera(0, 0).gop_block_count = 100;
  TestViewer& viewer = cluster.add_viewer({0});
  cluster.run_for(1s);
  viewer.subscribe(0, Playout::make_options(StreamChoice::kBest));
  cluster.run_for(1s);
  viewer.host.endpoint->status.is_isolated = true;
  cluster.run_for(3s);
  viewer.host.endpoint->status.is_isolated = false;
  cluster.run_for(2s);
  ASSERT_FALSE(viewer.get_records(ViewerRecord::Kind::kMissing).empty());
  ASSERT_EQ(viewer.records.back().kind, ViewerRecord::Kind::kLive);
  // The gap has broken the GOP, so only the substream could move the picture for the next 3 s.
  EXPECT_KNOWN_BUG(333, cluster.get_receiver(0).substream_requests[0]);
}

}  // namespace
}  // namespace ridgeline
