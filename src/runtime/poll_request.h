#pragma once

#include <sys/eventfd.h>

#include <atomic>

#include "runtime/file_descriptor.h"

namespace ridgeline {

// Lets other threads make a RadioLoop poll its node.
class PollRequest {
 public:
  // Thread-safe.
  void submit() {
    is_pending_ = true;
    ::eventfd_write(event_.get(), 1);
  }

  // Needs no system call. It can be false while the descriptor is readable.
  [[nodiscard]] bool is_pending() const { return is_pending_; }
  // Readable from submit() until clear().
  [[nodiscard]] int get_descriptor() const { return event_.get(); }
  // Call it before the poll.
  void clear() {
    is_pending_ = false;
    eventfd_t count = 0;
    ::eventfd_read(event_.get(), &count);
  }

 private:
  FileDescriptor event_{check_system_call(::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "eventfd")};
  std::atomic<bool> is_pending_ = false;
};

}  // namespace ridgeline
