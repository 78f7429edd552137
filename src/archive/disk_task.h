#pragma once

#include <exception>
#include <memory>
#include <optional>
#include <type_traits>
#include <variant>
#include <vector>

#include "core/disk_queue.h"
#include "core/node.h"

namespace ridgeline::archive {

struct DiskTaskBase {
  // Until then, the other members belong to the disk's thread.
  bool is_done = false;
  std::exception_ptr error;
};

// The outcome of work on a disk's queue. Work that has not started is skipped once the task has no owner.
template <typename Result = std::monostate>
struct DiskTask : DiskTaskBase {
  // Requires `is_done`. Throws what the work has thrown.
  Result& get_result() {
    if (error) std::rethrow_exception(error);
    return result.value();
  }

  std::optional<Result> result;
};

template <typename Result = std::monostate>
using DiskTaskPointer = std::shared_ptr<DiskTask<Result>>;
using DiskTasks = std::vector<std::shared_ptr<const DiskTaskBase>>;

// Runs `work(FileSystem&)`, which must share no state with the node. `handle_completion` runs even if it is skipped.
template <typename Work, typename Result = std::invoke_result_t<Work&, FileSystem&>>
DiskTaskPointer<Result> start_disk_task(
    const Disk& disk, IoClass io_class, Work work, std::function<void()> handle_completion = [] {}) {
  auto task = std::make_shared<DiskTask<Result>>();
  auto run = [weak = std::weak_ptr(task), file_system = disk.file_system, work = std::move(work)]() mutable {
    const DiskTaskPointer<Result> owned = weak.lock();
    if (!owned) return;
    try {
      owned->result.emplace(work(*file_system));
    } catch (const std::exception&) {
      owned->error = std::current_exception();
    }
  };
  auto complete = [weak = std::weak_ptr(task), handle_completion = std::move(handle_completion)] {
    if (const DiskTaskPointer<Result> owned = weak.lock()) owned->is_done = true;
    handle_completion();
  };
  if (disk.queue != nullptr) {
    disk.queue->submit_task(io_class, std::move(run), std::move(complete));
  } else {
    run();
    complete();
  }
  return task;
}

}  // namespace ridgeline::archive
