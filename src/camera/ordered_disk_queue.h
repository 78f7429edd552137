#pragma once

#include <future>
#include <vector>

#include "core/node.h"

namespace ridgeline {

// Runs disk operations in order and off the node's thread, so that a disk that stalls does not stall live video.
class OrderedDiskQueue {
 public:
  // Runs on the node's thread, with its operation's result.
  using Completion = std::function<void()>;
  // Must not use the node's state.
  using Operation = std::function<Completion()>;

  // If `run_in_background` is empty, push() runs the operation and its completion at once.
  explicit OrderedDiskQueue(BackgroundRunner run_in_background) : run_in_background_(std::move(run_in_background)) {}
  OrderedDiskQueue(const OrderedDiskQueue&) = delete;
  OrderedDiskQueue& operator=(const OrderedDiskQueue&) = delete;
  ~OrderedDiskQueue();

  void push(Operation operation);
  // Runs the completions that are ready. Call it regularly until is_idle().
  void poll();
  void wait_until_idle();
  [[nodiscard]] bool is_idle() const { return !batch_.valid() && queued_.empty(); }

 private:
  void start_batch();

  BackgroundRunner run_in_background_;
  std::vector<Operation> queued_;
  std::future<void> batch_;
  // Belongs to the background thread until `batch_` is ready.
  std::vector<Completion> completions_;
};

}  // namespace ridgeline
