#pragma once

#include <atomic>
#include <exception>
#include <functional>
#include <thread>
#include <vector>

namespace ridgeline {

// Runs a fixed set of tasks, round after round. Each task has a home thread, which keeps its data in one cache, and
// idle threads steal. A round waits for tasks and not for threads, so a preempted idle thread delays nothing.
class TaskPool {
 public:
  // `thread_count` includes the thread that calls run_round(). Tasks with low indices start first.
  TaskPool(std::size_t thread_count, std::size_t task_count, std::function<void(std::size_t task)> run_task);
  ~TaskPool();

  // Runs every task once. Rethrows the exception of the lowest task that threw.
  void run_round();

 private:
  // Counts the tasks claimed from one thread's queue since the first round, so that it is never reset.
  struct alignas(64) Cursor {
    std::atomic<std::uint64_t> claim_count{0};
  };

  void run_worker(std::size_t thread);
  void claim_tasks(std::size_t thread, std::uint64_t round);

  std::function<void(std::size_t)> run_task_;
  std::vector<std::exception_ptr> errors_;
  std::vector<Cursor> cursors_;
  std::atomic<bool> has_error_{false};
  std::atomic<bool> is_stopping_{false};
  std::atomic<std::uint64_t> round_{0};
  // These two are 32 bits wide, so that waiting on them is a plain futex.
  alignas(64) std::atomic<std::uint32_t> wake_count_{0};
  alignas(64) std::atomic<std::uint32_t> unfinished_count_{0};
  std::vector<std::jthread> workers_;
};

}  // namespace ridgeline
