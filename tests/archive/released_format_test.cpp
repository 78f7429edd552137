// release_0.1.0/ holds files that commit c219824 wrote, and release_0.4.0/ the data directory that the programs
// of 612a236 left after a run of `up`. Never regenerate them.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "archive/archive_cluster.h"
#include "camera/spool.h"
#include "media/frame_record.h"
#include "runtime/text_file.h"
#include "support/temporary_directory.h"

namespace ridgeline::archive {
namespace {

using testing::ElementsAre;

const std::filesystem::path kFixtureDirectory = RIDGELINE_SOURCE_DIRECTORY "/tests/archive/release_0.1.0";

void copy_files(const std::filesystem::path& directory, FileSystem& disk) {
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    const std::string text = read_text_file(entry.path());
    const SharedBytes content(Bytes(text.begin(), text.end()));
    disk.open_file(entry.path().filename())->append({&content, 1});
  }
}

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
  EXPECT_EQ(cluster.get_metric(0, "archive_unindexed_files"), 0) << "the index should be upgraded in place";
  cluster.start_node(1);
  ASSERT_TRUE(cluster.run_until_reconciled());

  std::string blocks;
  for (const CameraId camera : {0, 1, 2}) {
    std::optional<ReadPage> page;
    const auto handle_page = [&](MonotonicTime, ReadPage answer) { page = std::move(answer); };
    for (std::optional next = ReadQuery{.camera = camera}; next; next = std::exchange(page, std::nullopt)->next) {
      cluster.get_client().read_page(cluster.get_time(), *next, handle_page);
      ASSERT_TRUE(cluster.run_until([&] { return page.has_value(); }) && page->is_complete);
      for (const auto& [header, media] : page->blocks) {
        blocks += fmt::format("{} {} {} {} {:016x}\n", camera, header.id.to_number(), header.duration.count(),
                              header.frame_count, compute_checksum(media.view()));
      }
    }
  }
  EXPECT_EQ(blocks, read_text_file(fixture / "blocks.txt"));
  EXPECT_EQ(cluster.find_intact_copies(1).size(), std::ranges::count(blocks, '\n'));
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
