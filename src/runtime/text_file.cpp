#include "runtime/text_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <array>

#include "core/error.h"
#include "runtime/file_descriptor.h"

namespace ridgeline {
namespace {

constexpr std::size_t kMaxTextFileBytes = std::size_t{64} << 20;

void replace_file(const std::filesystem::path& path, std::string_view text, mode_t mode) {
  const std::string operation = "cannot write " + path.string();
  const std::string temporary_path = path.string() + ".new";
  // A leftover file would keep its old mode.
  std::filesystem::remove(temporary_path);
  const FileDescriptor file(
      check_system_call(::open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode), operation));
  while (!text.empty()) text.remove_prefix(check_system_call(::write(file.get(), text.data(), text.size()), operation));
  std::filesystem::rename(temporary_path, path);
}

}  // namespace

std::string read_text_file(const std::filesystem::path& path) try {
  const FileDescriptor file(check_system_call(::open(path.c_str(), O_RDONLY | O_CLOEXEC), "open"));
  std::string text;
  // The size is only a hint: a pipe or a file in /proc has none.
  struct stat status {};
  if (::fstat(file.get(), &status) == 0) text.reserve(std::min<std::size_t>(status.st_size, kMaxTextFileBytes));
  std::array<char, 16384> buffer;
  while (const ssize_t size = check_system_call(::read(file.get(), buffer.data(), buffer.size()), "read")) {
    text.append(buffer.data(), size);
    if (text.size() > kMaxTextFileBytes) {
      throw ConfigError(fmt::format("{}: file is larger than {} bytes", path.string(), kMaxTextFileBytes));
    }
  }
  return text;
} catch (const std::system_error& error) {
  throw ConfigError(fmt::format("{}: cannot read file: {}", path.string(), error.code().message()));
}

void write_text_file(const std::filesystem::path& path, std::string_view text) { replace_file(path, text, 0666); }

void write_secret_file(const std::filesystem::path& path, std::string_view text) { replace_file(path, text, 0600); }

void sync_path(const std::filesystem::path& path) {
  const std::string operation = "cannot sync " + path.string();
  const FileDescriptor file(check_system_call(::open(path.c_str(), O_RDONLY | O_CLOEXEC), operation));
  check_system_call(::fsync(file.get()), operation);
}

}  // namespace ridgeline
