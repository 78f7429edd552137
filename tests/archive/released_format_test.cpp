// release_0.1.0/ holds files that commit c219824 wrote. release_0.4.0/ and release_0.5.0/ are data directories that the
// programs of 612a236 and 9fc46da left, the latter after a checkpoint of its index. The archive node of dfa9cce
// compacted and indexed release_0.7.0/. The programs of 5d6cdc4 left release_0.8.0/. Never regenerate them.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "archive/archive_cluster.h"
#include "camera/spool.h"
#include "media/frame_record.h"
#include "runtime/posix_file_system.h"
#include "runtime/text_file.h"
#include "support/temporary_directory.h"

namespace ridgeline::archive {
namespace {

using testing::ElementsAre;

const std::filesystem::path kFixtureDirectory = RIDGELINE_SOURCE_DIRECTORY "/tests/archive/release_0.1.0";

// Two chunk files and a segment, with 8 blocks of each of two cameras, in two epochs.
TEST(ReleasedFormat, ArchiveOpensWholeWithAndWithoutItsIndex) {
  const TemporaryDirectory directory;
  const std::string index_copy = directory.get_path() / "index.sqlite";
  std::filesystem::copy_file(kFixtureDirectory / "archive" / "index.sqlite", index_copy);
  for (const std::string& index_path : {index_copy, std::string()}) {
    ArchiveCluster cluster({.archive_count = 1});
    cluster.stop_node(0);
    copy_files(kFixtureDirectory / "archive", cluster.get_disk(0));
    cluster.get_config(0).index_path = index_path;
    cluster.start_node(0);
    ASSERT_TRUE(cluster.run_until_reconciled());
    for (const CameraId camera : {0, 1}) {
      // This compares the media.
      const ReadResult result = cluster.read_blocks({.camera = camera});
      EXPECT_TRUE(result.is_complete);
      ASSERT_EQ(result.sequences, make_sequences(0, 8));
      for (const std::uint32_t sequence : result.sequences) {
        EXPECT_EQ(result.blocks[sequence].header, make_block(camera, sequence, kEpoch + sequence / 4).header);
      }
    }
    EXPECT_EQ(cluster.get_metric(0, "archive_blocks_damaged_total"), 0);
  }
}

// One line per block, as in blocks.txt.
std::string describe_blocks(ArchiveCluster& cluster) {
  std::string blocks;
  for (const CameraId camera : {0, 1, 2}) {
    std::optional<ReadPage> page;
    const auto handle_page = [&](MonotonicTime, ReadPage answer) { page = std::move(answer); };
    for (std::optional next = ReadQuery{.camera = camera}; next; next = std::exchange(page, std::nullopt)->next) {
      cluster.get_client().read_page(cluster.get_time(), *next, handle_page);
      if (!cluster.run_until([&] { return page.has_value(); }) || !page->is_complete) return "an incomplete page";
      for (const auto& [header, media] : page->blocks) {
        blocks += fmt::format("{} {} {} {} {:016x}\n", camera, header.id.to_number(), header.duration.count(),
                              header.frame_count, compute_checksum(media.view()));
      }
    }
  }
  return blocks;
}

// blocks.txt has what the cameras recorded in the run's history: camera, number, duration, frame count and digest.
TEST(ReleasedFormat, ArchiveOfTheReleasedProgramsOpensWholeAndRebuildsAPeer) {
  const std::filesystem::path fixture = RIDGELINE_SOURCE_DIRECTORY "/tests/archive/release_0.4.0";
  const TemporaryDirectory directory;
  std::filesystem::copy(fixture / "archive", directory.get_path());
  ArchiveCluster cluster({.archive_count = 2});
  cluster.stop_node(0);
  cluster.stop_node(1);
  copy_files(fixture / "archive", cluster.get_disk(0));
  cluster.get_config(0).index_path = directory.get_path() / "index.sqlite";
  cluster.start_node(0);
  cluster.start_node(1);
  ASSERT_TRUE(cluster.run_until_reconciled());

  const std::string blocks = describe_blocks(cluster);
  EXPECT_EQ(blocks, read_text_file(fixture / "blocks.txt"));
  EXPECT_EQ(cluster.find_intact_copies(1).size(), std::ranges::count(blocks, '\n'));
}

// A sole node with a retention of 8 s, one hold on camera 1 whose footage is past the retention, and one released hold.
class ReleasedArchiveWithHolds : public testing::Test {
 protected:
  ReleasedArchiveWithHolds() {
    cluster.stop_node(0);
    std::filesystem::copy_file(fixture / "archive" / "index.sqlite", index_path);
    copy_files(fixture / "archive", cluster.get_disk(0));
    cluster.get_config(0).index_path = index_path;
  }

  const std::filesystem::path fixture = RIDGELINE_SOURCE_DIRECTORY "/tests/archive/release_0.5.0";
  TemporaryDirectory directory;
  std::filesystem::path index_path = directory.get_path() / "index.sqlite";
  ArchiveCluster cluster{{.archive_count = 1}};
};

TEST_F(ReleasedArchiveWithHolds, OpensWholeAndKeepsTheHeldFootage) {
  cluster.start_node(0);
  ASSERT_TRUE(cluster.run_until_reconciled());
  EXPECT_EQ(describe_blocks(cluster), read_text_file(fixture / "blocks.txt"));

  cluster.get_config(0).retention = 1s;
  cluster.restart_node(0);
  cluster.run_for(3s);
  EXPECT_EQ(cluster.get_metric(0, "archive_index_resets_total"), 0);
  EXPECT_THAT(cluster.list_sequences_on_disk(0, 0), testing::IsEmpty());
  EXPECT_THAT(cluster.list_sequences_on_disk(0, 1), testing::IsSupersetOf(make_sequences(0, 5)));
}

// A sole node that was killed, with one hold on camera 1 and one released hold.
TEST(ReleasedFormat, ArchiveOf080OpensWholeWithItsIndexAndKeepsTheHeldFootage) {
  const std::filesystem::path fixture = kFixtureDirectory.parent_path() / "release_0.8.0";
  const TemporaryDirectory directory;
  std::filesystem::copy(fixture / "archive", directory.get_path());
  ArchiveCluster cluster({.archive_count = 1});
  cluster.stop_node(0);
  copy_files(fixture / "archive", cluster.get_disk(0));
  cluster.get_config(0).index_path = directory.get_path() / "index.sqlite";
  cluster.start_node(0);
  EXPECT_EQ(cluster.get_metric(0, "archive_unindexed_files"), 0);
  EXPECT_EQ(describe_blocks(cluster), read_text_file(fixture / "blocks.txt"));

  const std::vector<std::uint32_t> held_sequences = cluster.list_sequences_on_disk(0, 1);
  cluster.get_config(0).retention = 1s;
  cluster.restart_node(0);
  cluster.run_for(3s);
  EXPECT_THAT(cluster.list_sequences_on_disk(0, 0), testing::IsEmpty());
  EXPECT_EQ(cluster.list_sequences_on_disk(0, 1), held_sequences);
}

TEST(ReleasedFormat, IndexOf080IsUpgradedAcrossACrashAndRebuildsAPeer) {
  const std::filesystem::path fixture = kFixtureDirectory.parent_path() / "release_0.8.0";
  const TemporaryDirectory directory;
  std::filesystem::copy(fixture / "archive", directory.get_path());
  ExtentIndex(directory.get_path() / "index.sqlite", false).list_next_runs();
  ArchiveCluster cluster({.archive_count = 2});
  cluster.stop_node(0);
  copy_files(fixture / "archive", cluster.get_disk(0));
  cluster.get_config(0).index_path = directory.get_path() / "index.sqlite";
  cluster.start_node(0);
  EXPECT_EQ(cluster.get_metric(0, "archive_unindexed_files"), 0);
  cluster.restart_node(1);
  ASSERT_TRUE(cluster.run_until_reconciled());
  cluster.stop_node(0);
  cluster.run_for(100ms);
  EXPECT_EQ(cluster.find_intact_copies(1).size(), std::ranges::count(read_text_file(fixture / "blocks.txt"), '\n'));
}

TEST(ReleasedFormat, DirectoryOfEachReleaseIsRestoredWhole) {
  for (const char* release : {"release_0.4.0", "release_0.5.0", "release_0.8.0"}) {
    const std::filesystem::path fixture = kFixtureDirectory.parent_path() / release;
    ArchiveCluster cluster({.archive_count = 1});
    cluster.stop_node(0);
    const auto counts =
        cluster.restore_backup(0, *make_posix_file_system(fixture / "archive", DirectoryAccess::kReadOnly));
    EXPECT_EQ(counts.damaged_blocks + counts.damaged_bytes, 0) << release;
    EXPECT_EQ(counts.hold_changes, std::filesystem::exists(fixture / "archive/holds") ? 2 : 0) << release;
    cluster.start_node(0);
    EXPECT_EQ(describe_blocks(cluster), read_text_file(fixture / "blocks.txt")) << release;
  }
}

// Two chunk files with 20 blocks of each of two cameras. Blocks 15 to 24 of camera 0 have estimated dates.
TEST(ReleasedFormat, EstimatedDatesThatAnOldIndexLacksAreFound) {
  const std::filesystem::path fixture = RIDGELINE_SOURCE_DIRECTORY "/tests/archive/release_0.7.0/archive";
  const TemporaryDirectory directory;
  std::filesystem::copy(fixture, directory.get_path());
  ArchiveCluster cluster({.archive_count = 1});
  cluster.stop_node(0);
  copy_files(fixture, cluster.get_disk(0));
  cluster.get_config(0).index_path = directory.get_path() / "index.sqlite";
  cluster.start_node(0);
  ASSERT_TRUE(cluster.run_until_reconciled());
  const ArchiveTimeline timeline = cluster.query_dated_timeline(0, kStartUtc, get_capture_utc(40));
  EXPECT_THAT(timeline.ranges, ElementsAre(TimelineRange{kStartUtc, get_capture_utc(40), FootageState::kFootage}));
  EXPECT_THAT(timeline.estimated_dates, ElementsAre(TimeRange{get_capture_utc(15), get_capture_utc(25)}));
  EXPECT_THAT(cluster.query_dated_timeline(1, kStartUtc, get_capture_utc(40)).estimated_dates, testing::IsEmpty());
  EXPECT_EQ(std::ranges::count(describe_blocks(cluster), '\n'), 80);
  EXPECT_EQ(cluster.get_metric(0, "archive_index_resets_total"), 0);
}

TEST(ReleasedFormat, SpoolAndItsFrameRecordsOpenWhole) {
  SimulatedFileSystem disk;
  copy_files(kFixtureDirectory / "spool", disk);
  Spool spool(disk, 1 << 20);
  EXPECT_EQ(spool.get_epoch(), kEpoch);
  const Block block = spool.take_due_block({}, kNever).value();
  EXPECT_EQ(block.header, make_block(1, 3).header);

  const std::vector<VideoFrame> frames = parse_frame_records(block.media).value();
  ASSERT_EQ(frames.size(), 2);
  const auto list_fields = [](const VideoFrame& frame) {
    return std::tuple(frame.codec, frame.is_keyframe, frame.decode_ticks, frame.presentation_ticks,
                      Bytes(frame.data.view().begin(), frame.data.view().end()));
  };
  EXPECT_THAT(list_fields(frames[0]), testing::FieldsAre(Codec::kH264, true, 9000, 9000, ElementsAre(1, 2, 3)));
  EXPECT_THAT(list_fields(frames[1]), testing::FieldsAre(Codec::kH264, false, 12000, 15000, ElementsAre(4, 5)));
}

}  // namespace
}  // namespace ridgeline::archive
