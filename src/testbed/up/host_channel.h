#pragma once

#include "core/byte_io.h"
#include "runtime/tcp/tcp_network.h"
#include "testbed/up/host_messages.h"
#include "testbed/up/run_plan.h"

namespace ridgeline {

// The authenticated connections between host 0 and each other host, which redials after a failure.
class HostChannel final : private Node {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void handle_connected(std::size_t host_index) = 0;
    // On host 0.
    virtual void handle_status(std::size_t /*host_index*/, HostStatus&& /*status*/) {}
    virtual void handle_history_part(const std::string& /*file_name*/, std::uint64_t /*offset*/, ByteView /*bytes*/) {}
    // On the other hosts.
    virtual void handle_orders(const RunOrders& /*orders*/) {}
    virtual void handle_clock_sample(const ClockSample& /*sample*/) {}
  };

  // The arguments must outlive the channel.
  HostChannel(boost::asio::io_context& io_context, const RunPlan& plan, Listener& listener);

  // A message for a host that is not connected is discarded.
  void send_orders(std::size_t host_index, const RunOrders& orders);
  void request_clock_sample();
  void send_status(const HostStatus& status);
  void send_history_part(const std::string& file_name, std::uint64_t offset, Bytes bytes);
  // Whether host 0 is connected and has taken most of what was sent.
  [[nodiscard]] bool can_send_more() const;

 private:
  void handle_connected(MonotonicTime now, NodeId peer) override;
  void handle_disconnected(MonotonicTime /*now*/, NodeId /*peer*/) override { is_connected_ = false; }
  void handle_message(MonotonicTime now, NodeId peer, const Message& message) override;
  MonotonicTime poll(MonotonicTime /*now*/) override { return kNever; }

  void handle_clock_reply(ByteReader& reader);

  Listener& listener_;
  std::size_t host_count_;
  ProcessClock clock_;
  EventLoop loop_;
  TcpNetwork network_;
  bool is_connected_ = false;
};

}  // namespace ridgeline
