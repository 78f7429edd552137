#include "camera/disk_queue.h"

#include <utility>

#include "core/background_task.h"

namespace ridgeline {

DiskQueue::~DiskQueue() {
  if (batch_.valid()) batch_.wait();
}

void DiskQueue::push(Operation operation) {
  if (!run_in_background_) return operation()();
  queued_.push_back(std::move(operation));
  start_batch();
}

void DiskQueue::poll() {
  if (!batch_.valid() || batch_.wait_for(0s) != std::future_status::ready) return;
  batch_.get();
  for (const Completion& completion : std::exchange(completions_, {})) completion();
  start_batch();
}

void DiskQueue::wait_until_idle() {
  while (batch_.valid()) {
    batch_.wait();
    poll();
  }
}

void DiskQueue::start_batch() {
  if (batch_.valid() || queued_.empty()) return;
  batch_ = start_task(run_in_background_, [this, operations = std::exchange(queued_, {})] {
    for (const Operation& operation : operations) completions_.push_back(operation());
  });
}

}  // namespace ridgeline
