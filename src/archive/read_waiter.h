#pragma once

#include <algorithm>
#include <utility>

#include "archive/disk_task.h"

namespace ridgeline::archive {

// Thrown by a lookup that needs the result of an unfinished read. See ReadWaiter.
struct ReadPending {
  std::shared_ptr<const DiskTaskBase> task;
};

// Runs an operation from its start again after each read that it lacked, so that lookups are written without callbacks.
// It owns those reads meanwhile, which keeps their results cached. An operation must change nothing before its last
// lookup, other than what it may repeat.
class ReadWaiter {
 public:
  // Returns false if `operation` has not completed. Call again at a later poll.
  template <typename Operation>
  bool try_run(MonotonicTime now, const Operation& operation) {
    if (!tasks_.empty() && !tasks_.back()->is_done && now < retry_time_) return false;
    DiskTasks tasks = std::exchange(tasks_, {});
    try {
      operation();
      return true;
    } catch (const ReadPending& pending) {
      tasks_ = std::move(tasks);
      if (tasks_.empty() || tasks_.back() != pending.task) tasks_.push_back(pending.task);
      retry_time_ = now + kRetryInterval;
      return false;
    }
  }

 private:
  // The read may never finish. Its disk then goes offline, and the lookup fails instead.
  static constexpr Duration kRetryInterval = 500ms;

  DiskTasks tasks_;
  MonotonicTime retry_time_;
};

}  // namespace ridgeline::archive
