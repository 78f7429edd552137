#pragma once

#include <sys/socket.h>

#include <array>
#include <functional>
#include <memory>
#include <vector>

#include "core/node.h"
#include "runtime/file_descriptor.h"
#include "runtime/socket_address.h"

namespace ridgeline {

// A non-blocking UDP socket that exchanges datagrams with neighbors in few system calls. Consecutive datagrams of one
// size to one neighbor cross the kernel as a single packet (GSO and GRO), and the packets are batched.
class UdpTransport {
 public:
  static constexpr std::size_t kMaxDatagramBytes = std::size_t{32} << 10;
  // A dropped packet of several datagrams counts once.
  static constexpr const char* kKernelDropMetric = "frames_dropped_kernel_total";

  // Throws std::system_error if `address` cannot be bound.
  UdpTransport(const SocketAddress& address, const AddressBook& neighbors);

  void set_neighbors(const AddressBook& neighbors);
  [[nodiscard]] const std::vector<NodeId>& get_neighbors() const { return neighbors_; }

  // Counts and drops `datagram` if `neighbor` has no address.
  void queue_datagram(NodeId neighbor, ByteView datagram);
  void flush();
  // Passes waiting datagrams, up to a bound, to `handler`, which may queue datagrams. Returns whether there were any.
  bool receive_datagrams(const std::function<void(ByteView datagram)>& handler);

  [[nodiscard]] int get_descriptor() const { return socket_.get(); }
  // kKernelDropMetric and frames_unsendable_total.
  void visit_metrics(const MetricVisitor& visitor) const;

 private:
  static constexpr std::size_t kMaxRunCount = 32;

  // Datagrams of `segment_size` bytes, except that the last one may be shorter.
  struct Run {
    std::size_t neighbor_index = 0;
    std::size_t offset = 0;
    std::size_t size_bytes = 0;
    std::size_t segment_size = 0;
  };

  [[nodiscard]] bool can_extend_last_run(std::size_t neighbor_index, std::size_t datagram_size) const;
  void count_send_error(const Run& run);

  FileDescriptor socket_;
  // Sorted, with the addresses at the same indexes.
  std::vector<NodeId> neighbors_;
  std::vector<SocketAddress> addresses_;
  std::vector<Run> runs_;
  Bytes send_buffer_;
  // Left uninitialized, so that only the pages that the kernel writes become resident.
  std::unique_ptr<std::uint8_t[]> receive_buffer_;
  bool is_segmentation_supported_ = true;
  std::uint64_t send_overflow_count_ = 0;
  std::uint64_t unsendable_count_ = 0;
};

}  // namespace ridgeline
