#include "testbed/simulator/task_pool.h"

#include <algorithm>
#include <chrono>

namespace ridgeline {
namespace {

// Returns the first value of `variable` that differs from `old_value`.
std::uint32_t wait_for_change(const std::atomic<std::uint32_t>& variable, std::uint32_t old_value) {
  // About one step of a large map: a futex wake-up costs as much as a thread's share of it.
  constexpr std::chrono::microseconds kSpinDuration{150};
  const auto spin_end = std::chrono::steady_clock::now() + kSpinDuration;
  while (variable.load() == old_value) {
    if (std::chrono::steady_clock::now() > spin_end) variable.wait(old_value);
  }
  return variable.load();
}

}  // namespace

TaskPool::TaskPool(std::size_t thread_count, std::size_t task_count, std::function<void(std::size_t)> run_task)
    : run_task_(std::move(run_task)),
      errors_(task_count),
      cursors_(std::clamp<std::size_t>(thread_count, 1, task_count)) {
  for (std::size_t thread = 1; thread < cursors_.size(); ++thread) {
    workers_.emplace_back([this, thread] { run_worker(thread); });
  }
}

TaskPool::~TaskPool() {
  is_stopping_ = true;
  ++wake_count_;
  wake_count_.notify_all();
}

void TaskPool::run_round() {
  if (workers_.empty()) {
    for (std::size_t task = 0; task < errors_.size(); ++task) run_task_(task);
    return;
  }
  unfinished_count_ = static_cast<std::uint32_t>(errors_.size());
  const std::uint64_t round = ++round_;
  ++wake_count_;
  wake_count_.notify_all();
  claim_tasks(0, round);
  for (std::uint32_t count = unfinished_count_; count > 0;) count = wait_for_change(unfinished_count_, count);
  if (has_error_) std::rethrow_exception(*std::ranges::find_if(errors_, [](const auto& error) { return bool(error); }));
}

void TaskPool::run_worker(std::size_t thread) {
  for (std::uint32_t wake_count = 0; !is_stopping_;) {
    wake_count = wait_for_change(wake_count_, wake_count);
    claim_tasks(thread, round_);
  }
}

// Thread T's queue holds the tasks T, T + thread_count, and so on. A stale `round` finds every queue empty.
void TaskPool::claim_tasks(std::size_t thread, std::uint64_t round) {
  const std::size_t thread_count = cursors_.size();
  std::uint32_t finished_count = 0;
  for (std::size_t offset = 0; offset < thread_count; ++offset) {
    const std::size_t queue = (thread + offset) % thread_count;
    const std::size_t queue_length = (errors_.size() - queue + thread_count - 1) / thread_count;
    std::atomic<std::uint64_t>& cursor = cursors_[queue].claim_count;
    for (std::uint64_t claim = cursor; claim < round * queue_length;) {
      if (!cursor.compare_exchange_weak(claim, claim + 1)) continue;
      const std::size_t task = queue + claim++ % queue_length * thread_count;
      try {
        run_task_(task);
      } catch (...) {
        errors_[task] = std::current_exception();
        has_error_ = true;
      }
      ++finished_count;
    }
  }
  if (finished_count > 0 && unfinished_count_.fetch_sub(finished_count) == finished_count)
    unfinished_count_.notify_one();
}

}  // namespace ridgeline
