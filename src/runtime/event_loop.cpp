#include "runtime/event_loop.h"

#include <boost/asio/post.hpp>

#include "runtime/udp_radio_device.h"

namespace ridgeline {
namespace {

// While frames keep arriving, the loop reads them in batches at this interval instead of waking for each packet.
constexpr Duration kRadioInterval = 1ms;
// Frames that are read together share one ack per neighbor, so a busier node spends less on each. This limit keeps a
// flood from starving its acks and timers.
constexpr Duration kMaxReadDuration = 4ms;

}  // namespace

void EventLoop::start(Node& node, UdpRadioDevice* radio) {
  node_ = &node;
  radio_ = radio;
  request_poll();
  if (radio == nullptr) return;
  radio_socket_.assign(check_system_call(::fcntl(radio->get_transport().get_descriptor(), F_DUPFD_CLOEXEC, 0), "dup"));
}

void EventLoop::wait_for_frames() {
  if (std::exchange(is_waiting_for_frames_, true)) return;
  radio_socket_.async_wait(boost::asio::posix::descriptor_base::wait_read, [this](boost::system::error_code error) {
    if (error) return;
    is_waiting_for_frames_ = false;
    is_radio_busy_ = true;
    request_poll();
  });
}

void EventLoop::request_poll() {
  if (std::exchange(is_poll_requested_, true)) return;
  boost::asio::post(io_context_, [this] {
    is_poll_requested_ = false;
    poll_node();
  });
}

MonotonicTime EventLoop::poll_node_with_radio() {
  // Other input may poll the node far more often than this.
  if (const MonotonicTime start_time = get_now();
      start_time >= next_radio_read_time_ || radio_->get_radio().is_backlogged()) {
    next_radio_read_time_ = start_time + kRadioInterval;
    is_radio_busy_ = radio_->deliver_batch(clock_, *node_).has_read_socket;
    while (radio_->get_radio().is_backlogged() && get_now() < start_time + kMaxReadDuration) {
      is_radio_busy_ |= radio_->deliver_batch(clock_, *node_).has_read_socket;
    }
    if (radio_->get_radio().is_backlogged()) request_poll();
    if (!is_radio_busy_) wait_for_frames();
  }
  const MonotonicTime now = get_now();
  const MonotonicTime node_deadline = node_->poll(now);
  const MonotonicTime radio_deadline = std::max(radio_->flush(), next_radio_read_time_);
  return std::min(node_deadline, is_radio_busy_ ? next_radio_read_time_ : radio_deadline);
}

void EventLoop::poll_node() {
  const MonotonicTime now = get_now();
  const MonotonicTime deadline = radio_ != nullptr ? poll_node_with_radio() : node_->poll(now);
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
