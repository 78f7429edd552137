#pragma once

#include <boost/asio/post.hpp>
#include <functional>
#include <vector>

#include "runtime/event_loop.h"

namespace ridgeline {

// Carries calls from one thread to that of an EventLoop, in order, with one wake-up for each batch.
class CallQueue {
 public:
  // `now` is the time of the destination's node.
  using Call = std::function<void(MonotonicTime now)>;

  explicit CallQueue(EventLoop& destination) : destination_(destination) {}

  void push(Call call) { calls_.push_back(std::move(call)); }
  [[nodiscard]] bool empty() const { return calls_.empty(); }
  // The destination's node is polled after the calls.
  void flush() {
    if (calls_.empty()) return;
    boost::asio::post(destination_.get_io_context(), [&loop = destination_, calls = std::exchange(calls_, {})] {
      const MonotonicTime now = loop.get_now();
      for (const Call& call : calls) call(now);
      loop.request_poll();
    });
  }

 private:
  EventLoop& destination_;
  std::vector<Call> calls_;
};

}  // namespace ridgeline
