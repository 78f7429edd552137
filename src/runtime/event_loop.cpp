#include "runtime/event_loop.h"

#include <boost/asio/post.hpp>

namespace ridgeline {

void EventLoop::start(Node& node) {
  node_ = &node;
  request_poll();
}

void EventLoop::request_poll() {
  if (std::exchange(is_poll_requested_, true)) return;
  boost::asio::post(io_context_, [this] {
    is_poll_requested_ = false;
    poll_node();
  });
}

void EventLoop::poll_node() {
  const MonotonicTime deadline = node_->poll(get_now());
  // An early poll is harmless, and costs less than moving the timer after every batch of input.
  if (deadline >= timer_deadline_) return;
  timer_deadline_ = deadline;
  timer_.expires_after(std::max(deadline - get_now(), Duration::zero()));
  timer_.async_wait([this](boost::system::error_code error) {
    if (error) return;
    timer_deadline_ = kNever;
    request_poll();
  });
}

}  // namespace ridgeline
