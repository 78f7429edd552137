// A restore that replaces a chunk file of which the index lists only a part.
#include <gtest/gtest.h>

#include "archive/archive_cluster.h"
#include "support/temporary_directory.h"

namespace ridgeline::archive {
namespace {

enum class FileFault : std::uint8_t { kEmpty, kCutInRecord, kCutBetweenRecords, kDamagedDirectory, kDamagedMedia };

class ArchiveRepeatedRestore : public testing::TestWithParam<std::tuple<FileFault, bool>> {
 protected:
  void replace_file(const std::string& name, const Bytes& content) {
    cluster.get_disk(0).remove_file(name);
    cluster.get_disk(0).open_file(name)->append(std::array{SharedBytes(Bytes(content))});
  }

  std::size_t restart_and_count_blocks() {
    cluster.start_node(0);
    EXPECT_TRUE(cluster.run_until_reconciled());
    const std::size_t count =
        cluster.read_blocks({.camera = 0}).blocks.size() + cluster.read_blocks({.camera = 1}).blocks.size();
    cluster.stop_node(0);
    return count;
  }

  TemporaryDirectory directory;
  ArchiveCluster cluster{{.archive_count = 1, .segment_bytes = 40'000}};
};

TEST_P(ArchiveRepeatedRestore, ShowsAllFootageOfTheReplacedFile) {
  const auto [fault, keeps_index] = GetParam();
  cluster.get_config(0).index_path = directory.get_path() / "first.sqlite";
  cluster.restart_node(0);
  cluster.store_cameras(2, 0, 100);
  cluster.run_for(2s);
  cluster.stop_node(0);
  // In the file's second record.
  const DiskCopy copy = cluster.find_intact_copies(0).at(make_key(1, 5));
  ASSERT_TRUE(copy.file_name.ends_with(".chunks"));
  ASSERT_GT(copy.record_offset, 0U);
  const SharedBytes content = cluster.get_disk(0).open_file(copy.file_name)->read(0, 1 << 20);
  const Bytes intact(content.view().begin(), content.view().end());
  Bytes faulty = intact;
  if (fault == FileFault::kEmpty) faulty.clear();
  if (fault == FileFault::kCutInRecord) faulty.resize(copy.entry.media_offset + 1);
  if (fault == FileFault::kCutBetweenRecords) faulty.resize(copy.record_offset);
  if (fault == FileFault::kDamagedDirectory) faulty.at(copy.record_offset + 20) ^= 1;
  if (fault == FileFault::kDamagedMedia) faulty.at(copy.entry.media_offset) ^= 1;
  replace_file(copy.file_name, faulty);
  if (!keeps_index) cluster.get_config(0).index_path = directory.get_path() / "second.sqlite";
  ASSERT_LT(restart_and_count_blocks(), 200U);

  cluster.start_node(0);
  EXPECT_EQ(cluster.get_metric(0, "archive_unindexed_files"), 0) << "an unchanged file should not be scanned again";
  cluster.stop_node(0);
  replace_file(copy.file_name, intact);
  EXPECT_EQ(restart_and_count_blocks(), 200U);
}

INSTANTIATE_TEST_SUITE_P(Faults, ArchiveRepeatedRestore,
                         testing::Combine(testing::Values(FileFault::kEmpty, FileFault::kCutInRecord,
                                                          FileFault::kCutBetweenRecords, FileFault::kDamagedDirectory,
                                                          FileFault::kDamagedMedia),
                                          testing::Bool()));

}  // namespace
}  // namespace ridgeline::archive
