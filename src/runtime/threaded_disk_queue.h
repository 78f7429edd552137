#pragma once

#include <boost/asio/thread_pool.hpp>

#include "core/disk_queue.h"
#include "runtime/event_loop.h"

namespace ridgeline {

// Runs a disk's tasks on threads of its own, and completes them on the thread of `loop`, which must outlive it.
class ThreadedDiskQueue final : public DiskQueue {
 public:
  ThreadedDiskQueue(EventLoop& loop, std::size_t read_thread_count) : loop_(loop), read_threads_(read_thread_count) {}

  void submit_task(IoClass io_class, std::function<void()> work, std::function<void()> handle_completion) override;

 private:
  EventLoop& loop_;
  boost::asio::thread_pool commit_thread_{1};
  boost::asio::thread_pool read_threads_;
  boost::asio::thread_pool index_thread_{1};
  boost::asio::thread_pool background_thread_{1};
};

}  // namespace ridgeline
