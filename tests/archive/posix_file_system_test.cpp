#include "runtime/posix_file_system.h"

#include <gmock/gmock.h>
#include <sys/prctl.h>
#include <sys/resource.h>

#include <csignal>
#include <thread>

#include "core/error.h"
#include "core/random.h"
#include "core/units.h"
#include "support/temporary_directory.h"

namespace ridgeline {
namespace {

TEST(PosixFileSystem, AppendsMorePiecesThanOneSystemCallTakes) {
  const TemporaryDirectory directory;
  const auto file_system = make_posix_file_system(directory.get_path() / "new" / "data");
  std::vector<SharedBytes> pieces;
  Bytes expected;
  for (int index = 0; index < 3000; ++index) {
    pieces.emplace_back(Bytes(index % 4, static_cast<std::uint8_t>(index)));
    expected.insert(expected.end(), index % 4, static_cast<std::uint8_t>(index));
  }
  file_system->open_file("a")->append(std::span(pieces).first(100));
  const auto file = file_system->open_file("a");
  file->append(std::span(pieces).subspan(100));
  file->sync();
  EXPECT_EQ(file->get_size(), expected.size());
  const SharedBytes content = file->read(0, expected.size() + 10);
  EXPECT_TRUE(std::ranges::equal(content.view(), expected));
  EXPECT_TRUE(file->read(expected.size(), 10).empty());
}

TEST(PosixFileSystem, FailsWhileItsDirectoryIsAbsentAndLocksTheOneThatReplacesIt) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "data";
  const auto file_system = make_posix_file_system(path);
  std::filesystem::rename(path, directory.get_path() / "unmounted");
  EXPECT_THROW(file_system->sync_directory(), std::system_error);
  EXPECT_FALSE(std::filesystem::exists(path));
  EXPECT_EQ(file_system->get_mount_generation(), 1);
  EXPECT_NO_THROW(make_posix_file_system(directory.get_path() / "unmounted"));

  std::filesystem::create_directory(path);
  file_system->open_file("a");
  file_system->sync_directory();
  EXPECT_TRUE(std::filesystem::exists(path / "a"));
  EXPECT_THROW(make_posix_file_system(path), ConfigError);
}

TEST(PosixFileSystem, PunchesAHoleUnlessTheFileHasAnotherHardLink) {
  const TemporaryDirectory directory;
  const auto file_system = make_posix_file_system(directory.get_path());
  const auto file = file_system->open_file("a");
  file->append(std::array{SharedBytes(Bytes{1, 2, 3, 4})});
  std::filesystem::create_hard_link(directory.get_path() / "a", directory.get_path() / "backup");
  EXPECT_FALSE(file->punch_hole(0, 1));
  std::filesystem::remove(directory.get_path() / "backup");
  EXPECT_TRUE(file->punch_hole(1, 2));
  EXPECT_TRUE(std::ranges::equal(file->read(0, 10).view(), Bytes{1, 0, 0, 4}));
}

TEST(PosixFileSystem, MixesDirectAndCachedWritesAtAnyOffset) {
  const TemporaryDirectory directory;
  const auto file_system = make_posix_file_system(directory.get_path());
  Bytes bytes(11'000'000);
  std::ranges::generate(bytes, Random(1));
  const SharedBytes expected(std::move(bytes));
  const auto make_pieces = [&](std::size_t begin, std::size_t end) {
    const std::size_t middle = (begin + end) / 2;
    return std::array{expected.slice(begin, middle - begin), SharedBytes(), expected.slice(middle, end - middle)};
  };
  const auto file = file_system->open_file("a");
  file->set_direct_writes(true);
  // Small, unaligned, ending on a sector boundary, aligned, and larger than two staging buffers.
  for (const std::size_t end : {100, 70'001, 262'144, 524'288, 10'000'001})
    file->append(make_pieces(file->get_size(), end));
  file->allocate(999'999);
  EXPECT_THAT(file->read(10'999'990, 100).view(), testing::AllOf(testing::SizeIs(10), testing::Each(0)));
  file->write_at(10'500'003, make_pieces(10'500'003, 11'000'000));
  file->write_at(10'000'001, make_pieces(10'000'001, 10'500'000));
  file->write_at(10'500'000, make_pieces(10'500'000, 10'500'003));
  EXPECT_TRUE(std::ranges::equal(file->read(0, expected.size() + 1).view(), expected.view()));
  file->sync();
  file->evict_pages(expected.size());
  EXPECT_TRUE(std::ranges::equal(file->read(0, expected.size() + 1).view(), expected.view()));
}

// The file size limit shortens a direct write to an unaligned length. ext4 and XFS reject that with EINVAL, as they do
// every direct write on a disk whose sectors exceed 4 KiB.
TEST(PosixFileSystem, WritesThroughPageCacheIfDirectWriteIsMisaligned) {
  constexpr std::size_t kLimitBytes = 100'001;
  const TemporaryDirectory directory;
  const auto file_system = make_posix_file_system(directory.get_path());
  const auto file = file_system->open_file("a");
  file->set_direct_writes(true);
  const auto append_beyond_limit = [&] {
    const rlimit limit{kLimitBytes, kLimitBytes};
    ::setrlimit(RLIMIT_FSIZE, &limit);
    // SIGXFSZ would dump core.
    ::prctl(PR_SET_DUMPABLE, 0);
    file->append(std::array{SharedBytes(Bytes(2 * kLimitBytes, 7))});
  };
  EXPECT_EXIT(append_beyond_limit(), testing::KilledBySignal(SIGXFSZ), "");
  EXPECT_TRUE(std::ranges::equal(file->read(0, 2 * kLimitBytes).view(), Bytes(kLimitBytes, 7)));
}

TEST(PosixFileSystem, TruncatesRemovedLargeFileUnlessItHasAnotherHardLink) {
  constexpr std::uintmax_t kSizeBytes = std::uintmax_t{128} << 20;
  const TemporaryDirectory directory;
  const auto file_system = make_posix_file_system(directory.get_path());
  const auto linked = file_system->open_file("linked");
  const auto unlinked = file_system->open_file("unlinked");
  std::filesystem::create_hard_link(directory.get_path() / "linked", directory.get_path() / "backup");
  for (const char* name : {"linked", "unlinked"}) {
    std::filesystem::resize_file(directory.get_path() / name, kSizeBytes);
    file_system->remove_file(name);
  }
  // One thread handles the files in order.
  const auto deadline = std::chrono::steady_clock::now() + 60s;
  while (unlinked->get_size() == kSizeBytes && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(1ms);
  }
  EXPECT_LT(unlinked->get_size(), kSizeBytes);
  EXPECT_EQ(linked->get_size(), kSizeBytes);
}

TEST(PosixFileSystem, RenamesAndRemovesFiles) {
  const TemporaryDirectory directory;
  const auto file_system = make_posix_file_system(directory.get_path());
  for (const char* name : {"c", "a", "large"}) file_system->open_file(name);
  std::filesystem::resize_file(directory.get_path() / "large", std::uintmax_t{128} << 20);
  file_system->rename_file("c", "b");
  file_system->remove_file("large");
  file_system->sync_directory();
  EXPECT_THAT(file_system->list_files(), testing::ElementsAre("a", "b"));
  EXPECT_THROW(file_system->remove_file("c"), std::system_error);
}

TEST(PosixFileSystem, RefusesDirectoryThatIsInUse) {
  const TemporaryDirectory directory;
  const auto file_system = make_posix_file_system(directory.get_path());
  EXPECT_THAT([&] { make_posix_file_system(directory.get_path()); },
              testing::ThrowsMessage<ConfigError>(testing::HasSubstr("another process")));
}

}  // namespace
}  // namespace ridgeline
