#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/steady_timer.hpp>

#include "core/node.h"
#include "runtime/process_clock.h"

namespace ridgeline {

class UdpRadioDevice;

// Drives one Node on an io_context that one thread runs. Several loops may share an io_context. A transport calls
// get_node().handle_...(get_now(), ...) and then request_poll(). Stop the io_context before destroying the loop.
class EventLoop {
 public:
  // Both arguments must outlive the loop.
  EventLoop(boost::asio::io_context& io_context, const ProcessClock& clock)
      : io_context_(io_context), clock_(clock), timer_(io_context), radio_socket_(io_context) {}

  // Call before the io_context runs a handler of any transport. Requests the first poll. The loop also feeds the node
  // from `radio`, if there is one.
  void start(Node& node, UdpRadioDevice* radio = nullptr);
  // Polls the node once, after the handlers that are ready now.
  void request_poll();

  [[nodiscard]] Node& get_node() const { return *node_; }
  [[nodiscard]] MonotonicTime get_now() const { return clock_.get_now(); }
  [[nodiscard]] const ProcessClock& get_clock() const { return clock_; }
  [[nodiscard]] boost::asio::io_context& get_io_context() const { return io_context_; }

 private:
  void poll_node();
  // Returns the next deadline.
  MonotonicTime poll_node_with_radio();
  void wait_for_frames();

  boost::asio::io_context& io_context_;
  const ProcessClock& clock_;
  Node* node_ = nullptr;
  boost::asio::steady_timer timer_;
  UdpRadioDevice* radio_ = nullptr;
  boost::asio::posix::stream_descriptor radio_socket_;
  MonotonicTime timer_deadline_ = kNever;
  MonotonicTime next_radio_read_time_ = kDistantPast;
  bool is_radio_busy_ = false;
  bool is_poll_requested_ = false;
  bool is_waiting_for_frames_ = false;
};

}  // namespace ridgeline
