#pragma once

#include <boost/asio/io_context.hpp>
#include <deque>
#include <thread>
#include <vector>

#include "client/websocket/task.h"
#include "core/units.h"

namespace ridgeline {

// Threads with one io_context each, so that what runs on one needs no strand.
class IoThreads {
 public:
  // `name` shows in `top -H`. `niceness` is added to that of the process.
  IoThreads(std::size_t count, const char* name, int niceness = 0);
  ~IoThreads();

  void start_threads();
  // Joins the threads, and leaves the pending work to the destructor.
  void stop_threads();

  // Takes turns among the threads. Thread-safe.
  asio::any_io_executor choose_executor() { return io_contexts_[next_index_++ % io_contexts_.size()].get_executor(); }
  [[nodiscard]] std::vector<asio::any_io_executor> list_executors();

 private:
  const char* name_;
  int niceness_;
  std::atomic<std::size_t> next_index_ = 0;
  std::deque<asio::io_context> io_contexts_;
  std::vector<std::jthread> threads_;
};

}  // namespace ridgeline
