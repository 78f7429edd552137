#include "testbed/simulator/simulated_file_system.h"

#include <gmock/gmock.h>

#include <set>
#include <system_error>

namespace ridgeline {
namespace {

using testing::ElementsAre;

SharedBytes append_text(File& file, std::string_view text) {
  SharedBytes bytes(Bytes(text.begin(), text.end()));
  file.append({&bytes, 1});
  return bytes;
}

std::string read_text(FileSystem& disk, const std::string& name) {
  const SharedBytes bytes = disk.open_file(name)->read(0, 1000);
  return {bytes.view().begin(), bytes.view().end()};
}

std::unique_ptr<File> create_durable_file(FileSystem& disk, const std::string& name, std::string_view text) {
  std::unique_ptr<File> file = disk.open_file(name);
  append_text(*file, text);
  file->sync();
  disk.sync_directory();
  return file;
}

TEST(SimulatedFileSystem, ReadsInsideOnePieceWithoutCopying) {
  SimulatedFileSystem disk;
  const std::unique_ptr<File> file = disk.open_file("a");
  append_text(*file, "abc");
  const SharedBytes second = append_text(*file, "defg");
  EXPECT_EQ(file->read(4, 2).data(), second.data() + 1);
  EXPECT_THAT(file->read(2, 3).view(), ElementsAre('c', 'd', 'e'));
  EXPECT_EQ(file->read(5, 100).size(), 2);
  EXPECT_TRUE(file->read(7, 1).empty());
}

TEST(SimulatedFileSystem, KeepsSyncedBytesAndDropsOrTearsTheRest) {
  std::set<std::string> tails;
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    SimulatedFileSystem disk(seed);
    append_text(*create_durable_file(disk, "a", "synced"), "xy");
    disk.lose_power();
    const std::string text = read_text(disk, "a");
    ASSERT_TRUE(text.starts_with("synced"));
    tails.insert(text.substr(6));
  }
  EXPECT_THAT(tails, testing::IsSupersetOf(std::vector<std::string>{"", "x", "xy", {'\0', 'y'}}));
}

TEST(SimulatedFileSystem, MayLoseUnsyncedWritesToAllocatedSpace) {
  const SharedBytes piece(Bytes{'x', 'y'});
  std::set<std::string> contents;
  for (std::uint64_t seed = 0; seed < 50; ++seed) {
    SimulatedFileSystem disk(seed);
    const std::unique_ptr<File> file = create_durable_file(disk, "a", "a");
    file->allocate(5);
    file->write_at(4, {&piece, 1});
    file->sync();
    file->write_at(1, {&piece, 1});
    disk.lose_power();
    std::string text = read_text(disk, "a");
    std::ranges::replace(text, '\0', '.');
    contents.insert(text);
  }
  EXPECT_THAT(contents, ElementsAre("a...xy", "ax..xy", "axy.xy"));
}

TEST(SimulatedFileSystem, MayLoseUnsyncedDirectoryChangesButRenamesAtomically) {
  std::set<std::string> contents;
  std::set<std::size_t> file_counts;
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    SimulatedFileSystem disk(seed);
    create_durable_file(disk, "state", "old");
    const std::unique_ptr<File> file = disk.open_file("temporary");
    append_text(*file, "new");
    file->sync();
    disk.rename_file("temporary", "state");
    disk.lose_power();
    file_counts.insert(disk.list_files().size());
    contents.insert(read_text(disk, "state"));
  }
  EXPECT_THAT(contents, ElementsAre("new", "old"));
  EXPECT_THAT(file_counts, ElementsAre(1, 2));
}

TEST(SimulatedFileSystem, InterruptsTheArmedOperation) {
  SimulatedFileSystem disk;
  const std::unique_ptr<File> file = create_durable_file(disk, "a", "");
  disk.arm_power_loss(1);
  append_text(*file, "x");
  EXPECT_THROW(file->sync(), PowerLossInterrupt);
  disk.lose_power();
  EXPECT_NO_THROW(disk.sync_directory());
}

TEST(SimulatedFileSystem, DoesNotRepairAFailedSyncWithALaterOne) {
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    SimulatedFileSystem disk(seed);
    const std::unique_ptr<File> file = create_durable_file(disk, "a", "a");
    append_text(*file, "b");
    disk.set_sync_failing(true);
    EXPECT_THROW(file->sync(), std::system_error);
    disk.set_sync_failing(false);
    append_text(*file, "c");
    file->sync();
    disk.lose_power();
    EXPECT_EQ(read_text(disk, "a"), std::string("a\0c", 3));
  }
}

TEST(SimulatedFileSystem, FailsAppendsWhileFullAndOperationsOnAbsentFiles) {
  SimulatedFileSystem disk;
  const std::unique_ptr<File> file = disk.open_file("a");
  disk.set_full(true);
  EXPECT_THROW(append_text(*file, "abcdef"), std::system_error);
  EXPECT_LT(file->get_size(), 6);
  EXPECT_THROW(disk.remove_file("b"), std::system_error);
  EXPECT_THROW(disk.rename_file("b", "c"), std::system_error);
}

TEST(SimulatedFileSystem, FlipsABitWithoutChangingSharedCopiesOrSnapshots) {
  SimulatedFileSystem disk;
  EXPECT_FALSE(disk.flip_random_bit());
  const SharedBytes original = append_text(*disk.open_file("a"), "abc");
  const SimulatedFileSystem::Snapshot snapshot = disk.take_snapshot();
  EXPECT_TRUE(disk.flip_random_bit());
  EXPECT_NE(read_text(disk, "a"), "abc");
  EXPECT_THAT(original.view(), ElementsAre('a', 'b', 'c'));
  create_durable_file(disk, "b", "later");

  disk.restore_snapshot(snapshot);
  EXPECT_THAT(disk.list_files(), ElementsAre("a"));
  EXPECT_EQ(read_text(disk, "a"), "abc");
  disk.wipe();
  EXPECT_TRUE(disk.list_files().empty());
}

}  // namespace
}  // namespace ridgeline
