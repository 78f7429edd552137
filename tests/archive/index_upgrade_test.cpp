// The upgrade of the index from version 4, which 0.8.0 wrote.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <fstream>

#include "archive/archive_cluster.h"
#include "archive/extent_index.h"
#include "archive/index_write_log.h"
#include "runtime/text_file.h"
#include "support/temporary_directory.h"

namespace ridgeline::archive {
namespace {

namespace fs = std::filesystem;

const fs::path kFixture = RIDGELINE_SOURCE_DIRECTORY "/tests/archive/release_0.8.0";
constexpr BlockNumber kExtentBlockCount = 10;
constexpr BlockNumber kExtentsPerRun = 50;

class ArchiveIndexUpgrade : public testing::Test {
 protected:
  void write_index(const IndexWriteLog::Contents& contents) const {
    std::ofstream(path, std::ios::binary) << contents[0];
    std::ofstream(path + "-wal", std::ios::binary) << contents[1];
  }
  static IndexWriteLog::Contents read_index(const std::string& index_path) {
    return {read_text_file(index_path), fs::exists(index_path + "-wal") ? read_text_file(index_path + "-wal") : ""};
  }

  // The released file, with other rows. The last extent of every kExtentsPerRun is absent.
  void write_large_index(CameraId camera_count, BlockNumber run_count) const {
    write_index(read_index(kFixture / "archive/index.sqlite"));
    SqliteDatabase database(path, false);
    database.run_transaction([&] {
      database.execute("DELETE FROM extents", {});
      for (CameraId camera = 0; camera < camera_count; ++camera) {
        for (BlockNumber index = 0; index < run_count * kExtentsPerRun; ++index) {
          if ((index + 1) % kExtentsPerRun == 0) continue;
          const auto time = static_cast<std::int64_t>(index);
          database.execute("INSERT INTO extents VALUES (?, ?, ?, ?, ?, ?, 0, 0)",
                           {camera, to_column(index * kExtentBlockCount), to_column((index + 1) * kExtentBlockCount),
                            time, time + 1, time});
        }
      }
    });
  }

  static void finish_upgrade(ExtentIndex& index) {
    while (index.lacks_runs()) index.list_next_runs();
  }

  static std::vector<BlockRange> list_runs(ExtentIndex& index, CameraId camera) {
    std::vector<BlockRange> runs;
    while (const auto run = index.find_first_run(camera, {runs.empty() ? 0 : runs.back().end})) runs.push_back(*run);
    return runs;
  }

  TemporaryDirectory directory;
  std::string path = directory.get_path() / "index.sqlite";
};

TEST_F(ArchiveIndexUpgrade, LargeIndexGetsExactRunsWhileFilesAreAddedAndRemoved) {
  constexpr CameraId kCameraCount = 400;
  write_large_index(kCameraCount, 4);
  const std::uintmax_t old_size_bytes = fs::file_size(path);
  std::optional<ExtentIndex> index(std::in_place, path, false);
  for (CameraId camera = 0; camera < kCameraCount / 2; ++camera) index->list_next_runs();
  ASSERT_TRUE(index->lacks_runs());
  // Fills each camera's first gap, and shortens its first run.
  std::vector<Extent> extents;
  extents.reserve(kCameraCount);
  for (CameraId camera = 0; camera < kCameraCount; ++camera)
    extents.push_back({camera, {490, 500}, {UtcTime{49us}, UtcTime{50us}}, 49});
  index->add_file({49}, extents);
  index->remove_files({{0}});
  finish_upgrade(*index);

  index.emplace(path, false);
  ASSERT_FALSE(index->lacks_runs());
  const std::vector<BlockRange> expected{{10, 990}, {1000, 1490}, {1500, 1990}};
  for (CameraId camera = 0; camera < kCameraCount; ++camera) ASSERT_EQ(list_runs(*index, camera), expected) << camera;
  EXPECT_LT(fs::file_size(path), old_size_bytes * 11 / 10);
}

TEST_F(ArchiveIndexUpgrade, SurvivesAPowerLossAfterEachWrite) {
  // Enough transactions for a checkpoint.
  constexpr CameraId kCameraCount = 110;
  write_large_index(kCameraCount, 1);
  const IndexWriteLog::Contents original = read_index(path);
  IndexWriteLog log;
  {
    ExtentIndex index(path, false);
    finish_upgrade(index);
  }
  const std::vector<IndexWriteLog::Operation> operations = log.operations;
  ASSERT_GT(operations.size(), 2 * kCameraCount);
  const std::vector<BlockRange> expected{{0, (kExtentsPerRun - 1) * kExtentBlockCount}};
  Random random(1);
  for (std::size_t count = 0; count <= operations.size(); ++count) {
    for (const double survival_ratio : {0.5, 1.0}) {
      write_index(
          IndexWriteLog::apply_operations(original, std::span(operations).first(count), survival_ratio, random));
      log.operations.clear();
      ExtentIndex index(path, false);
      finish_upgrade(index);
      for (CameraId camera = 0; camera < kCameraCount; ++camera)
        ASSERT_EQ(list_runs(index, camera), expected) << "camera " << camera << " after operation " << count;
    }
  }
}

// The peer copies what the runs list, so it shows that they are complete.
TEST_F(ArchiveIndexUpgrade, DamageInAnyPageLosesNoFootage) {
  constexpr std::size_t kPageBytes = 4096;
  // As the killed node left it, with every page in the write-ahead log, and after a checkpoint.
  std::array<IndexWriteLog::Contents, 2> originals{read_index(kFixture / "archive/index.sqlite")};
  write_index(originals[0]);
  SqliteDatabase(path, false).execute_script("PRAGMA wal_checkpoint");
  originals[1] = read_index(path);
  const std::size_t block_count = std::ranges::count(read_text_file(kFixture / "blocks.txt"), '\n');
  double reset_count = 0;
  for (const std::size_t file : {0, 1}) {
    const IndexWriteLog::Contents& original = originals.at(1 - file);
    for (std::size_t end = kPageBytes; end <= original.at(file).size(); end += kPageBytes) {
      IndexWriteLog::Contents contents = original;
      contents.at(file)[end - 10] ^= 1;
      write_index(contents);
      ArchiveCluster cluster({.archive_count = 2});
      cluster.stop_node(0);
      copy_files(kFixture / "archive", cluster.get_disk(0));
      cluster.get_config(0).index_path = path;
      cluster.start_node(0);
      cluster.restart_node(1);
      ASSERT_TRUE(cluster.run_until_reconciled());
      cluster.run_for(100ms);
      ASSERT_EQ(cluster.find_intact_copies(1).size(), block_count) << "file " << file << ", offset " << end;
      reset_count += cluster.get_metric(0, "archive_index_resets_total");
    }
  }
  EXPECT_GT(reset_count, 0);
}

}  // namespace
}  // namespace ridgeline::archive
