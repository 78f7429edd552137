#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

namespace ridgeline {

// A process that is killed when this object is destroyed, and also when the thread that started it ends in any way.
class ChildProcess {
 public:
  // Searches PATH for command[0]. Standard output and standard error go to `log_descriptor`. `control_descriptor`, if
  // it is not negative, is inherited as kControlBlockDescriptor. Throws std::system_error.
  ChildProcess(const std::vector<std::string>& command, int log_descriptor, int control_descriptor = -1);
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  ~ChildProcess();

  // Returns the ID of a child process that has exited and has not been waited for, if there is one.
  static std::optional<pid_t> find_exited_child();

  [[nodiscard]] pid_t get_id() const { return id_; }
  // Does nothing once the process has been waited for.
  void send_signal(int signal_number) const;
  // Returns once the process has stopped or exited.
  void stop_and_wait() const;
  // Returns an empty string for exit status 0, and otherwise how the process ended.
  std::string wait_for_exit();

  // User and system time of all threads. Final after wait_for_exit().
  [[nodiscard]] double get_cpu_seconds() const;
  // The time that its present threads have waited for a CPU. 0 once the process has exited.
  [[nodiscard]] double measure_run_queue_seconds() const;
  // Those in an uninterruptible sleep, which is a wait for a disk.
  [[nodiscard]] int count_blocked_threads() const;
  // Proportional set size; 0 once the process has exited.
  [[nodiscard]] double measure_pss_mib() const;

 private:
  pid_t id_ = 0;
  std::optional<double> final_cpu_seconds_;
};

// Returns the number after `label` in a file such as /proc/meminfo, or 0 if there is none.
double read_labeled_number(const std::string& path, std::string_view label);

}  // namespace ridgeline
