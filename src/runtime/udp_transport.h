#pragma once

#include <sys/socket.h>

#include <array>
#include <boost/container/flat_set.hpp>
#include <memory>
#include <vector>

#include "core/node.h"
#include "runtime/file_descriptor.h"
#include "runtime/ip_radio.h"
#include "runtime/neighbor_interfaces.h"

namespace ridgeline {

// A non-blocking UDP socket that exchanges datagrams with neighbors in few system calls. Consecutive datagrams of one
// size to one neighbor cross the kernel as a single packet (GSO and GRO), and queued packets are batched.
//
// The kernel passes datagrams that start with kDeferredAckMarker to a second socket on the same port. Nothing waits on
// that one, so they wake nobody, and the next batch of reads returns them first.
class UdpTransport {
 public:
  // A dropped packet of several datagrams counts once.
  static constexpr const char* kKernelDropMetric = "frames_dropped_kernel_total";

  // Throws std::system_error if `address` cannot be bound. The host need not have that address yet, because a camera
  // node must record while its radio is down.
  UdpTransport(const SocketAddress& address, const AddressBook& neighbors);

  [[nodiscard]] bool was_address_missing() const { return was_address_missing_; }
  // From now on, datagrams go straight to the interface of their neighbor. See NeighborInterfaces.
  void bypass_routes();
  // 0 without bypass_routes().
  [[nodiscard]] RadioIndex get_radio_index(NodeId neighbor) const;
  void set_neighbors(const AddressBook& neighbors);
  [[nodiscard]] const std::vector<NodeId>& get_neighbors() const { return neighbors_; }
  // The kernel revalidates a neighbor's MAC address twice a minute, and holds all datagrams when its ARP probes are
  // lost. It does not for a confirmed neighbor, and so would never learn that the address has changed.
  void set_confirmed(NodeId neighbor, bool is_confirmed);

  // Counts and drops `datagram` if `neighbor` has no address. Requires at most kMaxFrameBytes.
  void queue_datagram(MonotonicTime now, NodeId neighbor, ByteView datagram);
  void flush();
  // Sends a datagram of any size that UDP allows at once, ahead of those that are queued.
  void send_datagram(NodeId neighbor, ByteView datagram);
  // The arrival time is the kernel's timestamp, on the clock of which `now` is a fresh reading.
  std::optional<ReceivedFrame> read_datagram(MonotonicTime now);
  // Without the deferred ones.
  [[nodiscard]] std::uint64_t get_received_packet_count() const { return received_packet_count_; }

  // Readable when a datagram that is not deferred has arrived.
  [[nodiscard]] int get_descriptor() const { return socket_.descriptor.get(); }
  // kKernelDropMetric and frames_unsendable_total.
  void visit_metrics(const MetricVisitor& visitor) const;

 private:
  static constexpr std::size_t kMaxRunCount = 32;
  // A backlog or a preemption prolongs a batch. The acks that arrive meanwhile must be read before their timeouts.
  static constexpr Duration kDeferredReadInterval = 1ms;

  struct Socket {
    FileDescriptor descriptor;
    // Of its last packet, or when it was last empty. No later packet arrived before it.
    MonotonicTime arrival_time = kDistantPast;
  };
  // Datagrams of `segment_size` bytes, except that the last one may be shorter.
  struct Run {
    const SocketAddress* address = nullptr;
    std::size_t offset = 0;
    std::size_t size_bytes = 0;
    std::size_t segment_size = 0;
    int send_flags = 0;
    // 0 if the routes decide.
    NeighborInterfaces::InterfaceIndex interface = 0;
    // Of its first datagram.
    bool is_deferred = false;
  };

  // Counts an unsendable datagram and returns null if `neighbor` has no address.
  const SocketAddress* find_address(NodeId neighbor);
  [[nodiscard]] int get_send_flags(NodeId neighbor) const;
  // `run` has no bytes yet.
  void append_datagram(Run run, ByteView datagram);
  [[nodiscard]] bool can_extend_last_run(const Run& next) const;
  void count_send_error(std::size_t datagram_count);
  void open_deferred_socket();
  bool receive_packet(MonotonicTime now, Socket& socket);

  Socket socket_;
  // Empty if the kernel cannot divide the datagrams.
  std::optional<Socket> deferred_socket_;
  // The present batch of reads has yet to find it empty.
  bool is_reading_deferred_socket_ = true;
  SocketAddress local_address_;
  std::optional<NeighborInterfaces> interfaces_;
  bool was_address_missing_ = false;
  // Sorted, with the addresses at the same indexes.
  std::vector<NodeId> neighbors_;
  std::vector<SocketAddress> addresses_;
  boost::container::flat_set<NodeId> confirmed_neighbors_;
  std::vector<Run> runs_;
  Bytes send_buffer_;
  // Left uninitialized, so that only the pages that the kernel writes become resident.
  std::unique_ptr<std::uint8_t[]> receive_buffer_;
  // The unread datagrams of the last packet.
  ByteView received_bytes_;
  std::size_t received_segment_size_ = 0;
  MonotonicTime received_time_;
  std::uint64_t received_packet_count_ = 0;
  bool is_segmentation_supported_ = true;
  std::uint64_t send_overflow_count_ = 0;
  std::uint64_t unsendable_count_ = 0;
};

}  // namespace ridgeline
