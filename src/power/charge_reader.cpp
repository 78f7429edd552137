#include "power/charge_reader.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <charconv>
#include <fstream>
#include <system_error>

namespace ridgeline {
namespace {

constexpr std::size_t kMaxTextBytes = 64;
constexpr std::string_view kWhitespace = " \t\r\n";

std::string read_file(const std::filesystem::path& path) {
  std::ifstream file(path);
  if (!file) throw std::system_error(errno, std::generic_category(), "cannot open " + path.string());
  std::string text(kMaxTextBytes + 1, '\0');
  text.resize(file.read(text.data(), std::ssize(text)).gcount());
  return text;
}

// `timeout` ends the command's whole process group. The pipe buffers the output until the command has exited.
std::string run_command(const std::filesystem::path& path, Duration timeout) {
  std::array<std::string, 4> words{"timeout", "--signal=KILL", fmt::format("{}", to_seconds(timeout)),
                                   std::filesystem::absolute(path)};
  std::array<char*, 5> arguments{words[0].data(), words[1].data(), words[2].data(), words[3].data(), nullptr};
  std::array<int, 2> pipe_ends{};
  if (::pipe2(pipe_ends.data(), O_CLOEXEC | O_NONBLOCK) != 0) throw std::system_error(errno, std::generic_category());
  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  ::posix_spawn_file_actions_adddup2(&actions, pipe_ends[1], STDOUT_FILENO);
  pid_t child = 0;
  const int error = ::posix_spawnp(&child, arguments[0], &actions, nullptr, arguments.data(), environ);
  ::posix_spawn_file_actions_destroy(&actions);
  ::close(pipe_ends[1]);
  int status = 0;
  while (error == 0 && ::waitpid(child, &status, 0) < 0 && errno == EINTR) {
  }
  std::string text(kMaxTextBytes + 1, '\0');
  text.resize(std::max<ssize_t>(0, ::read(pipe_ends[0], text.data(), text.size())));
  ::close(pipe_ends[0]);
  if (error != 0) throw std::system_error(error, std::generic_category(), "cannot start `timeout`");
  if (WIFSIGNALED(status))
    throw std::runtime_error(fmt::format("{} was killed; its timeout is {} s", path.string(), to_seconds(timeout)));
  if (status != 0)
    throw std::runtime_error(fmt::format("{} exited with status {}", path.string(), WEXITSTATUS(status)));
  return text;
}

}  // namespace

double read_charge_ratio(const std::filesystem::path& path, Duration command_timeout) {
  const std::string text = ::access(path.c_str(), X_OK) == 0 ? run_command(path, command_timeout) : read_file(path);
  const char* const end = text.data() + text.size();
  double percent = -1;
  const auto result =
      std::from_chars(text.data() + std::min(text.size(), text.find_first_not_of(kWhitespace)), end, percent);
  const bool has_other_text = std::string_view(result.ptr, end).find_first_not_of(" %\t\r\n") != std::string_view::npos;
  if (!has_other_text && percent >= 0 && percent <= 100) return percent / 100;
  throw std::runtime_error(fmt::format("{} must give one percentage from 0 to 100, got {:?}", path.string(), text));
}

}  // namespace ridgeline
