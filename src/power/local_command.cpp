#include "power/local_command.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <system_error>

namespace ridgeline {
namespace {

constexpr std::size_t kMaxOutputBytes = 256;

}  // namespace

// `timeout` ends the command's whole process group. The pipe buffers the output until the command has exited.
std::string run_local_command(const std::filesystem::path& path, const std::string& argument, Duration timeout) {
  std::array<std::string, 5> words{"timeout", "--signal=KILL", fmt::format("{}", to_seconds(timeout)),
                                   std::filesystem::absolute(path), argument};
  std::array<char*, 6> arguments{};
  for (std::size_t index = 0; index < words.size() && !words[index].empty(); ++index)
    arguments[index] = words[index].data();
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
  std::string text(kMaxOutputBytes, '\0');
  text.resize(std::max<ssize_t>(0, ::read(pipe_ends[0], text.data(), text.size())));
  ::close(pipe_ends[0]);
  if (error != 0) throw std::system_error(error, std::generic_category(), "cannot start `timeout`");
  if (WIFSIGNALED(status))
    throw std::runtime_error(fmt::format("{} was killed; its timeout is {} s", path.string(), to_seconds(timeout)));
  if (status != 0)
    throw std::runtime_error(fmt::format("{} exited with status {}", path.string(), WEXITSTATUS(status)));
  return text;
}

}  // namespace ridgeline
