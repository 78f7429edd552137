#include "runtime/event_loop.h"

#include <boost/asio/post.hpp>

#include "runtime/radio_device.h"

namespace ridgeline {

void EventLoop::start(Node& node, RadioDevice* radio) {
  node_ = &node;
  radio_ = radio;
  request_poll();
  if (radio == nullptr) return;
  radio_socket_.assign(check_system_call(::fcntl(radio->get_transport().get_descriptor(), F_DUPFD_CLOEXEC, 0), "dup"));
  wait_for_frames();
}

void EventLoop::wait_for_frames() {
  radio_socket_.async_wait(boost::asio::posix::descriptor_base::wait_read, [this](boost::system::error_code error) {
    if (error) return;
    poll_node();
    wait_for_frames();
  });
}

void EventLoop::request_poll() {
  if (std::exchange(is_poll_requested_, true)) return;
  boost::asio::post(io_context_, [this] {
    is_poll_requested_ = false;
    poll_node();
  });
}

void EventLoop::poll_node() {
  if (radio_ != nullptr) radio_->deliver_frames(get_now(), *node_);
  const MonotonicTime now = get_now();
  MonotonicTime deadline = node_->poll(now);
  if (radio_ != nullptr) deadline = std::min(deadline, radio_->flush(now));
  // An early poll is harmless, and costs less than moving the timer after every batch of input.
  if (deadline >= timer_deadline_) return;
  timer_deadline_ = deadline;
  timer_.expires_after(std::max(deadline, now) - get_now());
  timer_.async_wait([this](boost::system::error_code error) {
    if (error) return;
    timer_deadline_ = kNever;
    request_poll();
  });
}

}  // namespace ridgeline
