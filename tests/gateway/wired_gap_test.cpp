#include "client/playout.h"
#include "gateway/test_cluster.h"

namespace ridgeline {
namespace {

using enum ViewerRecord::Kind;

TEST(WiredGap, ViewerRequestsTheSubstreamWithoutLosingOrRepeatingABlock) {
  for (const GatewayId gateway : {0U, 1U}) {
    TestCluster cluster(2, 3, 20ms);
    TestCamera& camera = cluster.add_camera(0, 0);
    camera.gop_block_count = 100;
    camera.has_early_frames = true;
    TestViewer& viewer = cluster.add_viewer({gateway});
    cluster.run_for(1s);
    viewer.subscribe(0, Playout::make_options(StreamChoice::kBest));
    cluster.run_for(1s);
    const std::size_t priming_count = viewer.get_records(kPriming).size();
    // Each change falls on another phase of a block.
    for (int index = 0; index < 20; ++index) {
      const bool is_requested = index % 2 == 0;
      viewer.get_client().set_substream_request(viewer.get_time(), 0, is_requested);
      cluster.run_for(1005ms);
      EXPECT_EQ(cluster.get_receiver(0).substream_requests[0], is_requested) << "gateway " << gateway;
    }
    EXPECT_EQ(viewer.get_records(kPriming).size(), priming_count);
    EXPECT_THAT(viewer.get_records(kMissing), testing::IsEmpty());
    EXPECT_GT(viewer.get_records(kLive).size(), 200);
    viewer.check_promises();
  }
}

}  // namespace
}  // namespace ridgeline
