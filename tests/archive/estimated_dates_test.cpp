// The estimated dates of a timeline.
#include <gmock/gmock.h>

#include "archive/archive_cluster.h"
#include "wire/block_header.h"

namespace ridgeline::archive {
namespace {

using testing::ElementsAre;

TimeRange get_block_times(std::uint32_t begin, std::uint32_t end) {
  return {get_capture_utc(begin), get_capture_utc(end)};
}

TEST(ArchiveEstimatedDates, AreListedFromTheLogFromChunkFilesAndFromARepairedNode) {
  for (const std::uint64_t segment_bytes : {8192, 1 << 20}) {
    ArchiveCluster cluster({.segment_bytes = segment_bytes});
    for (std::uint32_t sequence = 0; sequence < 100; ++sequence) {
      Block block = make_block(0, sequence);
      if ((sequence >= 13 && sequence < 41) || sequence == 70) mark_date_as_estimated(block.header);
      cluster.get_client().store_block(cluster.get_time(), block);
      cluster.run_for(10ms);
    }
    for (const std::uint32_t node : {0, 1, 2}) {
      ASSERT_TRUE(cluster.run_until_reconciled());
      cluster.run_for(5s);
      const ArchiveTimeline timeline = cluster.query_dated_timeline(0, get_capture_utc(20), get_capture_utc(100));
      EXPECT_EQ(timeline.ranges.size(), 1);
      EXPECT_THAT(timeline.estimated_dates, ElementsAre(get_block_times(20, 41), get_block_times(70, 71)));
      cluster.wipe_node(node);
    }
  }
}

}  // namespace
}  // namespace ridgeline::archive
