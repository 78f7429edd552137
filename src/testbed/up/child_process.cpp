#include "testbed/up/child_process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <cstring>
#include <filesystem>
#include <fstream>

#include "testbed/node/control_block.h"

namespace ridgeline {
namespace {

struct Launch {
  std::vector<char*> arguments;
  int log_descriptor;
  int control_descriptor;
  pid_t parent_id;
  int error = 0;
};

// Runs in the parent's memory, while the parent is suspended. posix_spawn() cannot set the parent-death signal, and
// fork() would copy the supervisor's page tables for each of thousands of processes.
[[gnu::no_sanitize_address]] int execute_child(void* argument) {
  Launch& launch = *static_cast<Launch*>(argument);
  if (::prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || ::getppid() != launch.parent_id) return 1;
  // Keeps the terminal's Ctrl-C for the supervisor.
  ::setpgid(0, 0);
  ::dup2(launch.log_descriptor, STDOUT_FILENO);
  ::dup2(launch.log_descriptor, STDERR_FILENO);
  const bool has_control_block = launch.control_descriptor >= 0;
  if (has_control_block) {
    ::dup2(launch.control_descriptor, kControlBlockDescriptor);
    ::fcntl(kControlBlockDescriptor, F_SETFD, 0);
  }
  ::close_range(kControlBlockDescriptor + (has_control_block ? 1 : 0), ~0U, 0);
  ::execvp(launch.arguments[0], launch.arguments.data());
  launch.error = errno;
  return 1;
}

double convert_to_seconds(const timeval& time) { return static_cast<double>(time.tv_sec) + time.tv_usec * 1e-6; }

// The first line of /proc/ID/task/*/FILE_NAME, for each thread that still exists.
std::vector<std::string> read_thread_files(pid_t id, const char* file_name) {
  std::vector<std::string> lines;
  std::error_code error;
  for (std::filesystem::directory_iterator thread(fmt::format("/proc/{}/task", id), error), end; thread != end;
       thread.increment(error)) {
    std::ifstream file(thread->path() / file_name);
    if (std::string line; std::getline(file, line)) lines.push_back(std::move(line));
  }
  return lines;
}

}  // namespace

ChildProcess::ChildProcess(const std::vector<std::string>& command, int log_descriptor, int control_descriptor) {
  Launch launch{{}, log_descriptor, control_descriptor, ::getpid()};
  for (const std::string& argument : command) launch.arguments.push_back(const_cast<char*>(argument.c_str()));
  launch.arguments.push_back(nullptr);
  const std::string operation = "cannot start " + command.front();
  alignas(16) std::array<std::uint8_t, 64 << 10> stack;
  id_ = check_system_call(::clone(execute_child, stack.end(), CLONE_VM | CLONE_VFORK | SIGCHLD, &launch), operation);
  if (launch.error == 0) return;
  wait_for_exit();
  throw std::system_error(launch.error, std::generic_category(), operation);
}

ChildProcess::~ChildProcess() {
  if (final_cpu_seconds_) return;
  send_signal(SIGKILL);
  while (::waitpid(id_, nullptr, 0) < 0 && errno == EINTR) continue;
}

std::optional<pid_t> ChildProcess::find_exited_child() {
  siginfo_t information{};
  ::waitid(P_ALL, 0, &information, WEXITED | WNOHANG | WNOWAIT);
  return information.si_pid != 0 ? std::optional(information.si_pid) : std::nullopt;
}

void ChildProcess::send_signal(int signal_number) const {
  if (!final_cpu_seconds_) ::kill(id_, signal_number);
}

void ChildProcess::stop_and_wait() const {
  send_signal(SIGSTOP);
  siginfo_t information{};
  while (::waitid(P_PID, id_, &information, WSTOPPED | WEXITED | WNOWAIT) < 0 && errno == EINTR) continue;
}

std::string ChildProcess::wait_for_exit() {
  int status = 0;
  rusage usage{};
  while (::wait4(id_, &status, 0, &usage) < 0 && errno == EINTR) continue;
  final_cpu_seconds_ = convert_to_seconds(usage.ru_utime) + convert_to_seconds(usage.ru_stime);
  if (WIFSIGNALED(status))
    return fmt::format("was ended by signal {} ({})", WTERMSIG(status), ::strsignal(WTERMSIG(status)));
  return WEXITSTATUS(status) == 0 ? "" : fmt::format("exited with status {}", WEXITSTATUS(status));
}

double ChildProcess::get_cpu_seconds() const {
  if (final_cpu_seconds_) return *final_cpu_seconds_;
  clockid_t clock = 0;
  timespec time{};
  if (::clock_getcpuclockid(id_, &clock) == 0) ::clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + time.tv_nsec * 1e-9;
}

double ChildProcess::measure_run_queue_seconds() const {
  if (final_cpu_seconds_) return 0;
  double nanoseconds = 0;
  for (const std::string& line : read_thread_files(id_, "schedstat")) {
    nanoseconds += std::strtod(line.c_str() + line.find(' ') + 1, nullptr);
  }
  return nanoseconds * 1e-9;
}

int ChildProcess::count_blocked_threads() const {
  // The state follows the thread's name, which is in parentheses.
  const auto is_blocked = [](const std::string& line) { return line.substr(line.rfind(')') + 1).starts_with(" D"); };
  return static_cast<int>(std::ranges::count_if(read_thread_files(id_, "stat"), is_blocked));
}

double ChildProcess::measure_pss_mib() const {
  return read_labeled_number(fmt::format("/proc/{}/smaps_rollup", id_), "Pss:") / 1024;
}

double read_labeled_number(const std::string& path, std::string_view label) {
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with(label)) return std::strtod(line.c_str() + label.size(), nullptr);
  }
  return 0;
}

}  // namespace ridgeline
