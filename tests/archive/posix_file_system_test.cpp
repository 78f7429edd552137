#include "runtime/posix_file_system.h"

#include <gmock/gmock.h>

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

TEST(PosixFileSystem, RenamesAndRemovesFiles) {
  const TemporaryDirectory directory;
  const auto file_system = make_posix_file_system(directory.get_path());
  for (const char* name : {"c", "a", "large"}) file_system->open_file(name);
  std::filesystem::resize_file(directory.get_path() / "large", std::uintmax_t{128} << 20);
  // A background sync that loses the race with a rename must not create the file again.
  file_system->sync_file_in_background("c");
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
