#include "gateway/http/io_threads.h"

#include <pthread.h>
#include <unistd.h>

#include <boost/asio/executor_work_guard.hpp>

namespace ridgeline {

IoThreads::IoThreads(std::size_t count, const char* name, int niceness) : name_(name), niceness_(niceness) {
  while (io_contexts_.size() < count) {
    // A context opens its descriptors for its first timer or socket. Later, the process may have none left.
    const asio::steady_timer timer(io_contexts_.emplace_back(/*concurrency_hint=*/1));
  }
}

IoThreads::~IoThreads() {
  stop_threads();
  // The first context goes first, because a pending accept on it holds a socket of another one.
  while (!io_contexts_.empty()) io_contexts_.pop_front();
}

void IoThreads::start_threads() {
  for (asio::io_context& io_context : io_contexts_) {
    threads_.emplace_back([this, &io_context] {
      ::pthread_setname_np(::pthread_self(), name_);
      // On Linux this applies to the calling thread alone.
      std::ignore = ::nice(niceness_);
      const auto work_guard = asio::make_work_guard(io_context);
      io_context.run();
    });
  }
}

void IoThreads::stop_threads() {
  for (asio::io_context& io_context : io_contexts_) io_context.stop();
  threads_.clear();
}

std::vector<asio::any_io_executor> IoThreads::list_executors() {
  std::vector<asio::any_io_executor> executors;
  executors.reserve(io_contexts_.size());
  for (asio::io_context& io_context : io_contexts_) executors.emplace_back(io_context.get_executor());
  return executors;
}

}  // namespace ridgeline
