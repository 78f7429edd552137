#include "gateway/test_cluster.h"

namespace ridgeline {
namespace {

class ArchiveRead : public ::testing::Test {
 protected:
  ArchiveRead() {
    cluster.add_camera(0, 1).block_bytes = 100'000;
    cluster.run_for(8s);
  }

  ArchivePage wait_for_page(RequestId request) {
    for (int step = 0; step < 1000 && !viewer.pages.contains(request); ++step) cluster.run_for(10ms);
    return viewer.pages.at(request);
  }

  TestCluster cluster{2};
  TestViewer& viewer = cluster.add_viewer({0, 1});
  const ArchiveQuery query{0, TestCluster::kStartUtc + 1s, TestCluster::kStartUtc + 5s};
};

TEST_F(ArchiveRead, PagesCoverTheRangeOnceAcrossAFailover) {
  std::uint32_t expected_sequence = 10;
  int page_count = 0;
  for (std::optional next = query; next; ++page_count) {
    const RequestId request = viewer.get_client().read_archive(viewer.get_time(), *next);
    if (page_count == 1) cluster.get_status(0).is_running = false;
    const ArchivePage page = wait_for_page(request);
    EXPECT_EQ(page.outcome, ArchiveOutcome::kComplete);
    for (const Block& block : page.blocks) {
      EXPECT_EQ(block.media.data()[0], expected_sequence);
      EXPECT_EQ(block.header.id.sequence, expected_sequence++);
    }
    next = page.next;
  }
  EXPECT_EQ(expected_sequence, 50);
  EXPECT_GT(page_count, 2);
}

TEST_F(ArchiveRead, RequestsBeyondTheGatewaysLimitWait) {
  RequestId last = 0;
  for (std::size_t index = 0; index < 3 * kMaxOpenRequestCount; ++index) {
    last = viewer.get_client().read_archive(viewer.get_time(), query);
  }
  EXPECT_EQ(wait_for_page(last).outcome, ArchiveOutcome::kComplete);
}

TEST_F(ArchiveRead, TimelineListsTheFootage) {
  const RequestId request = viewer.get_client().read_timeline(viewer.get_time(), query);
  cluster.run_for(500ms);
  EXPECT_THAT(viewer.timelines.at(request).spans, ::testing::ElementsAre(FootageSpan{query.begin, query.end}));
  EXPECT_EQ(viewer.timelines.at(request).outcome, ArchiveOutcome::kComplete);
}

TEST_F(ArchiveRead, IsUnavailableIfNoGatewayAnswers) {
  cluster.kill_gateway(0);
  cluster.get_status(1).is_running = false;
  EXPECT_EQ(wait_for_page(viewer.get_client().read_archive(viewer.get_time(), query)).outcome,
            ArchiveOutcome::kUnavailable);
}

TEST(ArchivePaging, KeyframeSpacingHoldsAcrossPages) {
  // The larger blocks fill a page each.
  for (const std::size_t block_bytes : {100'000, 1'100'000}) {
    TestCluster cluster(1);
    TestCamera& camera = cluster.add_camera(0, 0);
    camera.block_bytes = block_bytes;
    camera.gop_block_count = 1;
    const Duration duration = block_bytes < 1'000'000 ? 8s : 2s;
    cluster.run_for(duration + 1s);
    camera.gateway.reset();
    TestViewer& viewer = cluster.add_viewer({0});
    std::vector<std::uint32_t> sequences;
    std::optional next =
        ArchiveQuery{0, TestCluster::kStartUtc + 1s, TestCluster::kStartUtc + duration, {}, true, 250ms};
    while (next) {
      const RequestId request = viewer.get_client().read_archive(viewer.get_time(), *next);
      for (int step = 0; step < 1000 && !viewer.pages.contains(request); ++step) cluster.run_for(10ms);
      for (const Block& block : viewer.pages.at(request).blocks) sequences.push_back(block.header.id.sequence);
      next = viewer.pages.at(request).next;
    }
    std::vector<std::uint32_t> expected;
    for (std::uint32_t sequence = 10; sequence < duration / 100ms; sequence += 3) expected.push_back(sequence);
    EXPECT_EQ(sequences, expected);
  }
}

}  // namespace
}  // namespace ridgeline
