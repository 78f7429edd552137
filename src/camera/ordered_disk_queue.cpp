#include "camera/ordered_disk_queue.h"

#include <utility>

#include "core/background_task.h"

namespace ridgeline {

OrderedDiskQueue::~OrderedDiskQueue() {
  if (batch_.valid()) batch_.wait();
}

void OrderedDiskQueue::push(Operation operation) {
  if (!run_in_background_) return operation()();
  queued_.push_back(std::move(operation));
  start_batch();
}

void OrderedDiskQueue::poll() {
  if (!batch_.valid() || batch_.wait_for(0s) != std::future_status::ready) return;
  batch_.get();
  for (const Completion& completion : std::exchange(completions_, {})) completion();
  start_batch();
}

void OrderedDiskQueue::wait_until_idle() {
  while (batch_.valid()) {
    batch_.wait();
    poll();
  }
}

void OrderedDiskQueue::start_batch() {
  if (batch_.valid() || queued_.empty()) return;
  batch_ = start_task(run_in_background_, [this, operations = std::exchange(queued_, {})] {
    for (const Operation& operation : operations) completions_.push_back(operation());
  });
}

}  // namespace ridgeline
