#include <gmock/gmock.h>

#include "archive/archive_cluster.h"

namespace ridgeline::archive {
namespace {

using testing::ElementsAre;

// Camera 0 has blocks 0 to 299: the older ones in chunk files, the newest in a segment.
class ArchiveRead : public testing::Test {
 protected:
  ArchiveRead() {
    cluster.store_blocks(1, 0, 20);
    cluster.store_blocks(0, 0, 300);
    EXPECT_GT(cluster.get_metric(0, "archive_bytes_compacted_total"), 200'000);
  }

  ArchiveCluster cluster{{.segment_bytes = 50'000}};
};

TEST_F(ArchiveRead, ReturnsAllBlocksInBoundedPages) {
  const ReadResult result = cluster.read_blocks({.page_bytes = 10'000});
  EXPECT_EQ(result.sequences, make_sequences(0, 300));
  EXPECT_EQ(result.blocks.at(123).header, make_block(0, 123).header);
  EXPECT_TRUE(result.is_complete);
  EXPECT_THAT(result.page_count, testing::AllOf(testing::Ge(27), testing::Le(31)));
  double served_bytes = 0;
  for (std::uint32_t node = 0; node < 3; ++node) served_bytes += cluster.get_metric(node, "archive_bytes_served_total");
  for (const Block& block : result.blocks) served_bytes -= static_cast<double>(block.media.size());
  EXPECT_EQ(served_bytes, 0) << "each block should cross the network once";
}

TEST_F(ArchiveRead, SelectsByBlockRangeAndByTime) {
  EXPECT_EQ(cluster.read_blocks({.first_block = {kEpoch, 45}, .last_block = {kEpoch, 295}}).sequences,
            make_sequences(45, 296));
  EXPECT_EQ(cluster.read_blocks({.start_utc = get_capture_utc(45) + 1ms, .end_utc = get_capture_utc(295)}).sequences,
            make_sequences(45, 295));
  for (const ReadQuery& query : {ReadQuery{.end_utc = kStartUtc}, ReadQuery{.camera = 2, .start_at_keyframe = true},
                                 ReadQuery{.first_block = {kEpoch, 9}, .last_block = {kEpoch, 3}},
                                 ReadQuery{.start_utc = kStartUtc + 2s, .end_utc = kStartUtc + 1s}}) {
    const ReadResult result = cluster.read_blocks(query);
    EXPECT_TRUE(result.blocks.empty() && result.is_complete);
  }
}

TEST_F(ArchiveRead, StartsAtPrecedingKeyframe) {
  for (const std::uint32_t first : {0, 40, 41, 49, 297}) {
    const ReadResult result = cluster.read_blocks({.start_utc = get_capture_utc(first),
                                                   .end_utc = get_capture_utc(first + 2),
                                                   .start_at_keyframe = true,
                                                   .page_bytes = 3000});
    EXPECT_EQ(result.sequences, make_sequences(first / kGopBlocks * kGopBlocks, first + 2));
  }
}

TEST_F(ArchiveRead, ReturnsSpacedKeyframes) {
  EXPECT_EQ(cluster.read_blocks({.keyframes_only = true}).sequences, make_sequences(0, 300, kGopBlocks));
  EXPECT_EQ(cluster.read_blocks({.keyframes_only = true, .keyframe_spacing = 5s, .page_bytes = 2000}).sequences,
            make_sequences(0, 300, 3 * kGopBlocks));
}

TEST_F(ArchiveRead, FindsFootageOfEpochWhoseClockWentBack) {
  for (std::uint32_t sequence = 0; sequence < 100; ++sequence) {
    cluster.get_client().store_block(cluster.get_time(), make_block(0, sequence, kEpoch + 1));
    cluster.run_for(2ms);
  }
  cluster.run_for(100ms);
  EXPECT_THAT(cluster.read_blocks({.start_utc = get_capture_utc(20), .end_utc = get_capture_utc(22)}).sequences,
              ElementsAre(20, 21, 20, 21));
}

TEST_F(ArchiveRead, IsCompleteAndPromptWhileAnyOneNodeHangs) {
  for (std::uint32_t node = 0; node < 3; ++node) {
    cluster.get_status(node).is_running = false;
    const MonotonicTime start = cluster.get_time();
    const ReadResult result = cluster.read_blocks({.page_bytes = 50'000});
    EXPECT_EQ(result.sequences, make_sequences(0, 300));
    EXPECT_TRUE(result.is_complete);
    EXPECT_LT(cluster.get_time() - start, 200ms);
    cluster.get_status(node).is_running = true;
  }
}

TEST_F(ArchiveRead, FailsOverWhenNodesHangInTheMiddleOfARead) {
  for (std::uint32_t node = 0; node < 3; ++node) {
    const MonotonicTime hang_time = cluster.get_time() + 3ms;
    cluster.step_hook = [&] { cluster.get_status(node).is_running = cluster.get_time() < hang_time; };
    EXPECT_EQ(cluster.read_blocks({.page_bytes = 200'000}).sequences, make_sequences(0, 300));
    cluster.step_hook = {};
    cluster.get_status(node).is_running = true;
    ASSERT_TRUE(cluster.run_until_reconciled());
  }
}

TEST_F(ArchiveRead, MergesReplicasThatEachLackBlocks) {
  cluster.stop_node(2);
  cluster.store_blocks(0, 300, 350);
  // Only node 1 still has blocks 300 to 349, and it is slow to answer.
  cluster.stop_node(0);
  cluster.get_disk(0).wipe();
  cluster.start_node(0);
  cluster.start_node(2);
  cluster.get_status(1).is_running = false;
  const MonotonicTime resume_time = cluster.get_time() + 500ms;
  cluster.step_hook = [&] { cluster.get_status(1).is_running = cluster.get_time() >= resume_time; };
  EXPECT_EQ(cluster.read_blocks({}).sequences, make_sequences(0, 350));
}

TEST_F(ArchiveRead, TimelineSeparatesNoFootageFromUnavailable) {
  cluster.store_blocks(0, 301, 320);
  const UtcTime start = kStartUtc - 10s;
  const UtcTime end = get_capture_utc(400);
  const auto make_expected = [&](FootageState gap) {
    return std::vector<TimelineRange>{{start, kStartUtc, gap},
                                      {kStartUtc, get_capture_utc(300), FootageState::kFootage},
                                      {get_capture_utc(300), get_capture_utc(301), gap},
                                      {get_capture_utc(301), get_capture_utc(320), FootageState::kFootage},
                                      {get_capture_utc(320), end, gap}};
  };
  EXPECT_EQ(cluster.query_timeline(0, start, end), make_expected(FootageState::kNoFootage));
  cluster.stop_node(2);
  EXPECT_EQ(cluster.query_timeline(0, start, end), make_expected(FootageState::kNoFootage));

  // Node 1 cannot know that its disk is intact until it has reconciled with node 2.
  cluster.restart_node(1);
  cluster.run_for(5s);
  EXPECT_EQ(cluster.query_timeline(0, start, end), make_expected(FootageState::kUnavailable));
  const ReadResult result = cluster.read_blocks({.last_block = {kEpoch, 299}});
  EXPECT_EQ(result.sequences, make_sequences(0, 300));
  EXPECT_FALSE(result.is_complete);

  cluster.start_node(2);
  ASSERT_TRUE(cluster.run_until_reconciled());
  EXPECT_EQ(cluster.query_timeline(0, start, end), make_expected(FootageState::kNoFootage));
}

TEST_F(ArchiveRead, IsUnavailableWithAllNodesDown) {
  for (std::uint32_t node = 0; node < 3; ++node) cluster.stop_node(node);
  EXPECT_FALSE(cluster.read_blocks({}).is_complete);
  EXPECT_THAT(cluster.query_timeline(0, kStartUtc, kStartUtc + 1h),
              ElementsAre(TimelineRange{kStartUtc, kStartUtc + 1h, FootageState::kUnavailable}));
}

TEST_F(ArchiveRead, RunsQueuedRequestsButNotCancelledOnes) {
  std::vector<int> finished;
  for (int index = 0; index < 100; ++index) {
    const auto request = cluster.get_client().read_page(cluster.get_time(), {.camera = 1},
                                                        [&, index](MonotonicTime, const ReadPage& page) {
                                                          EXPECT_EQ(page.blocks.size(), 20);
                                                          finished.push_back(index);
                                                        });
    if (index % 10 == 0) cluster.get_client().cancel_request(request);
  }
  cluster.run_for(200ms);
  EXPECT_THAT(finished, testing::AllOf(testing::SizeIs(90), testing::Not(testing::Contains(50))));
}

TEST(ArchiveCompaction, StoresEachCamerasBlocksContiguously) {
  ArchiveCluster cluster({.segment_bytes = 400'000});
  for (std::uint32_t sequence = 0; sequence < 50; ++sequence) {
    for (CameraId camera = 0; camera < 10; ++camera) {
      cluster.get_client().store_block(cluster.get_time(), make_block(camera, sequence));
    }
    cluster.run_for(20ms);
  }
  const auto copies = cluster.find_intact_copies(0);
  for (std::uint32_t sequence = 1; sequence < 30; ++sequence) {
    const DiskCopy& copy = copies.at(make_key(4, sequence));
    EXPECT_THAT(copy.file_name, testing::EndsWith(".chunks"));
    EXPECT_EQ(copy.entry.media_offset, copies.at(make_key(4, sequence - 1)).entry.get_media_end());
  }
  EXPECT_EQ(std::ranges::count_if(cluster.get_disk(0).list_files(),
                                  [](const std::string& name) { return !name.starts_with("clock-"); }),
            2);
}

// Stores blocks 0 to `block_count` - 1 of camera 0, each dated later by `get_offset(sequence)`.
void store_shifted_blocks(ArchiveCluster& cluster, std::uint32_t block_count,
                          const std::function<Duration(std::uint32_t)>& get_offset) {
  for (std::uint32_t sequence = 0; sequence < block_count; ++sequence) {
    Block block = make_block(0, sequence);
    block.header.capture_utc += get_offset(sequence);
    cluster.get_client().store_block(cluster.get_time(), block);
    cluster.run_for(1ms);
  }
  cluster.run_for(200ms);
}

TEST(ArchiveTimes, TimelineDeclaresShortHolesBetweenConsecutiveBlocksAtAnyScale) {
  ArchiveCluster cluster({.segment_bytes = 50'000});
  // A hole of 150 ms after every 20 blocks, and jitter between the others.
  store_shifted_blocks(cluster, 100,
                       [](std::uint32_t sequence) { return sequence / 20 * 150ms + sequence % 2 * 20ms; });
  for (const Duration length : {Duration{1min}, Duration{30 * 24h}}) {
    const std::vector<TimelineRange> ranges = cluster.query_timeline(0, kStartUtc, kStartUtc + length);
    ASSERT_EQ(ranges.size(), 10);
    EXPECT_EQ(ranges[1], (TimelineRange{kStartUtc + 4020ms, kStartUtc + 4150ms, FootageState::kNoFootage}));
  }
}

TEST(ArchiveTimes, TimelineWithTooManyHolesShowsNoneAsFootage) {
  // A hole of 200 ms follows each block, except in the 100 from block 2000. One of an hour precedes block 4000.
  const auto get_offset = [](std::uint32_t sequence) -> Duration {
    return (sequence - std::clamp(sequence, 2000U, 2099U) + 2000) * 200ms + sequence / 4000 * 1h;
  };
  const auto get_start = [&](std::uint32_t sequence) { return get_capture_utc(sequence) + get_offset(sequence); };
  const auto make_range = [&](std::uint32_t first, std::uint32_t last, FootageState state) {
    return TimelineRange{get_start(first), get_start(last) + kBlockDuration, state};
  };
  ArchiveCluster cluster;
  store_shifted_blocks(cluster, 5000, get_offset);
  using enum FootageState;
  std::vector<TimelineRange> ranges = cluster.query_timeline(0, kStartUtc, kStartUtc + 30 * 24h);
  std::erase_if(ranges, [](const TimelineRange& range) { return range.state == kNoFootage; });
  EXPECT_THAT(ranges, testing::ElementsAre(make_range(0, 1999, kPartial), make_range(2000, 2099, kFootage),
                                           make_range(2100, 3999, kPartial), make_range(4000, 4998, kPartial),
                                           make_range(4999, 4999, kFootage)));
  EXPECT_EQ(cluster.query_timeline(0, kStartUtc, get_start(2000)).size(), 4000);
}

TEST(ArchiveTimes, TimelineKeepsFootageThatSpansTheEndOfAReply) {
  // A reply has 32,768 extents. The first blocks are one extent, dated 1 s to 21 s. Each later block is an extent of
  // its own, dated 18 s to 20 s.
  constexpr std::uint32_t kContinuousBlockCount = 100;
  ArchiveCluster cluster({.segment_bytes = 1'000'000});
  store_shifted_blocks(cluster, 35'000, [](std::uint32_t sequence) -> Duration {
    return sequence < kContinuousBlockCount ? 1s : 18s + sequence * 40us - sequence * kBlockDuration;
  });
  EXPECT_THAT(cluster.query_timeline(0, kStartUtc + 1s, kStartUtc + 21s),
              ElementsAre(TimelineRange{kStartUtc + 1s, kStartUtc + 21s, FootageState::kFootage}));
}

TEST(ArchiveTimes, TimeLapseAndTimelineContinueAfterAClockStepsForwardAndBack) {
  ArchiveCluster cluster({.segment_bytes = 50'000});
  store_shifted_blocks(cluster, 300, [](std::uint32_t sequence) { return sequence / 100 == 1 ? 2h : 0h; });
  EXPECT_EQ(cluster.read_blocks({.keyframes_only = true, .keyframe_spacing = 4s, .page_bytes = 2000}).sequences,
            make_sequences(0, 300, 20));
  EXPECT_THAT(cluster.query_timeline(0, kStartUtc, get_capture_utc(300)),
              ElementsAre(TimelineRange{kStartUtc, get_capture_utc(100), FootageState::kFootage},
                          TimelineRange{get_capture_utc(100), get_capture_utc(200), FootageState::kNoFootage},
                          TimelineRange{get_capture_utc(200), get_capture_utc(300), FootageState::kFootage}));
}

TEST(ArchiveTimes, ReadStartsAtAKeyframeFromBeforeAClockStep) {
  for (const Duration step : {Duration{-2h}, Duration{2h}}) {
    ArchiveCluster cluster({.segment_bytes = 50'000});
    store_shifted_blocks(cluster, 100, [&](std::uint32_t sequence) { return sequence >= 43 ? step : 0us; });
    EXPECT_EQ(cluster
                  .read_blocks({.start_utc = get_capture_utc(45) + step,
                                .end_utc = get_capture_utc(48) + step,
                                .start_at_keyframe = true,
                                .page_bytes = 2000})
                  .sequences,
              make_sequences(40, 48));
  }
}

}  // namespace
}  // namespace ridgeline::archive
