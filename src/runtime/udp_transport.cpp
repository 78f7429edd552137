#include "runtime/udp_transport.h"

#include <linux/filter.h>
#include <linux/sock_diag.h>
#include <netinet/udp.h>

#include <algorithm>
#include <cstring>

#include "runtime/process_clock.h"
#include "wire/radio_frame.h"

namespace ridgeline {
namespace {

// The kernel's limits on one segmented packet are 64 segments and 65,507 bytes.
constexpr std::size_t kMaxSegmentCount = 64;
constexpr std::size_t kSendBufferBytes = 65'000;
constexpr std::size_t kMaxPacketBytes = 65'536;
// The kernel caps this at net.core.rmem_max and net.core.wmem_max.
constexpr int kSocketBufferBytes = 4 << 20;

// One packet's buffers for sendmmsg() or recvmsg().
struct PacketSlot {
  iovec data;
  alignas(cmsghdr) std::array<std::uint8_t, CMSG_SPACE(sizeof(int)) + CMSG_SPACE(sizeof(timeval)) +
                                                CMSG_SPACE(sizeof(in6_pktinfo))> control;

  msghdr make_header(std::uint8_t* bytes, std::size_t size_bytes) {
    data = {bytes, size_bytes};
    return {.msg_iov = &data, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
  }
};

void set_option(int socket, int level, int name, int value) {
  check_system_call(::setsockopt(socket, level, name, &value, sizeof(value)), "setsockopt");
}

FileDescriptor open_socket(int family) {
  FileDescriptor socket(check_system_call(::socket(family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "socket"));
  set_option(socket.get(), SOL_SOCKET, SO_RCVBUF, kSocketBufferBytes);
  set_option(socket.get(), SOL_SOCKET, SO_SNDBUF, kSocketBufferBytes);
  set_option(socket.get(), SOL_UDP, UDP_GRO, 1);
  set_option(socket.get(), SOL_SOCKET, SO_TIMESTAMP, 1);
  return socket;
}

std::uint32_t count_dropped_packets(int socket) {
  std::array<std::uint32_t, SK_MEMINFO_VARS> memory_info{};
  socklen_t size = sizeof(memory_info);
  check_system_call(::getsockopt(socket, SOL_SOCKET, SO_MEMINFO, memory_info.data(), &size), "SO_MEMINFO");
  return memory_info[SK_MEMINFO_DROPS];
}

// Requires room behind header.msg_controllen.
template <typename Value>
void append_control_message(msghdr& header, int level, int type, const Value& value) {
  auto* control = reinterpret_cast<cmsghdr*>(static_cast<std::uint8_t*>(header.msg_control) + header.msg_controllen);
  *control = {.cmsg_len = CMSG_LEN(sizeof(value)), .cmsg_level = level, .cmsg_type = type};
  std::memcpy(CMSG_DATA(control), &value, sizeof(value));
  header.msg_controllen += CMSG_SPACE(sizeof(value));
}

void select_interface(msghdr& header, const SocketAddress& source, NeighborInterfaces::InterfaceIndex interface) {
  if (source.get_family() == AF_INET6) {
    return append_control_message(header, SOL_IPV6, IPV6_PKTINFO, in6_pktinfo{.ipi6_ifindex = interface});
  }
  // This message replaces the bound address.
  in_pktinfo info{.ipi_ifindex = static_cast<int>(interface)};
  std::memcpy(&info.ipi_spec_dst, source.get_host_bytes().data(), sizeof(info.ipi_spec_dst));
  append_control_message(header, SOL_IP, IP_PKTINFO, info);
}

template <typename Value>
std::optional<Value> find_control_message(msghdr& header, int level, int type) {
  for (cmsghdr* control = CMSG_FIRSTHDR(&header); control != nullptr; control = CMSG_NXTHDR(&header, control)) {
    if (control->cmsg_level != level || control->cmsg_type != type) continue;
    Value value;
    std::memcpy(&value, CMSG_DATA(control), sizeof(value));
    return value;
  }
  return std::nullopt;
}

NeighborInterfaces::InterfaceIndex get_arrival_interface(msghdr& header) {
  if (const auto info = find_control_message<in_pktinfo>(header, SOL_IP, IP_PKTINFO)) return info->ipi_ifindex;
  return find_control_message<in6_pktinfo>(header, SOL_IPV6, IPV6_PKTINFO).value_or(in6_pktinfo{}).ipi6_ifindex;
}

}  // namespace

UdpTransport::UdpTransport(const SocketAddress& address, const AddressBook& neighbors)
    : socket_{open_socket(address.get_family())},
      local_address_(address),
      receive_buffer_(std::make_unique_for_overwrite<std::uint8_t[]>(kMaxPacketBytes)) {
  const std::string operation = "cannot bind UDP address " + to_string(address);
  int result = ::bind(get_descriptor(), address.data(), address.size());
  was_address_missing_ = result < 0 && errno == EADDRNOTAVAIL;
  if (was_address_missing_) {
    set_option(get_descriptor(), SOL_IP, IP_FREEBIND, 1);
    result = ::bind(get_descriptor(), address.data(), address.size());
  }
  check_system_call(result, operation);
  open_deferred_socket();
  set_neighbors(neighbors);
}

// The port is shared only after it has been bound, so a second process on that address still fails.
void UdpTransport::open_deferred_socket() {
  sockaddr_storage bound_address{};
  auto* const address = reinterpret_cast<sockaddr*>(&bound_address);
  socklen_t address_size = sizeof(bound_address);
  check_system_call(::getsockname(get_descriptor(), address, &address_size), "getsockname");
  FileDescriptor socket = open_socket(local_address_.get_family());
  set_option(socket.get(), SOL_IP, IP_FREEBIND, 1);
  set_option(socket.get(), SOL_SOCKET, SO_REUSEPORT, 1);
  set_option(get_descriptor(), SOL_SOCKET, SO_REUSEPORT, 1);
  // Returns the index of a socket, in the order of their binding.
  std::array<sock_filter, 4> instructions{{BPF_STMT(BPF_LD | BPF_B | BPF_ABS, 0),
                                           BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, kDeferredAckMarker, 0, 1),
                                           BPF_STMT(BPF_RET | BPF_K, 1), BPF_STMT(BPF_RET | BPF_K, 0)}};
  const sock_fprog program{instructions.size(), instructions.data()};
  if (::bind(socket.get(), address, address_size) == 0 &&
      ::setsockopt(socket.get(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program, sizeof(program)) == 0) {
    deferred_socket_.emplace(Socket{std::move(socket)});
  }
}

void UdpTransport::set_neighbors(const AddressBook& neighbors) {
  flush();
  neighbors_.clear();
  addresses_.clear();
  for (const auto& [neighbor, address] : neighbors) {
    neighbors_.push_back(neighbor);
    addresses_.push_back(address);
  }
  if (interfaces_) interfaces_->set_neighbors(addresses_);
}

void UdpTransport::bypass_routes() {
  const bool is_ipv6 = local_address_.get_family() == AF_INET6;
  const auto request_interface = [&](const Socket& socket) {
    set_option(socket.descriptor.get(), is_ipv6 ? SOL_IPV6 : SOL_IP, is_ipv6 ? IPV6_RECVPKTINFO : IP_PKTINFO, 1);
  };
  request_interface(socket_);
  if (deferred_socket_) request_interface(*deferred_socket_);
  interfaces_.emplace(local_address_).set_neighbors(addresses_);
}

RadioIndex UdpTransport::get_radio_index(NodeId neighbor) const {
  const auto position = std::ranges::lower_bound(neighbors_, neighbor);
  if (!interfaces_ || position == neighbors_.end() || *position != neighbor) return 0;
  return interfaces_->get_radio_index(position - neighbors_.begin());
}

void UdpTransport::set_confirmed(NodeId neighbor, bool is_confirmed) {
  if (is_confirmed) {
    confirmed_neighbors_.insert(neighbor);
  } else {
    confirmed_neighbors_.erase(neighbor);
  }
}

int UdpTransport::get_send_flags(NodeId neighbor) const {
  return confirmed_neighbors_.contains(neighbor) ? MSG_CONFIRM : 0;
}

const SocketAddress* UdpTransport::find_address(NodeId neighbor) {
  const auto position = std::ranges::lower_bound(neighbors_, neighbor);
  if (position != neighbors_.end() && *position == neighbor) return &addresses_[position - neighbors_.begin()];
  ++unsendable_count_;
  return nullptr;
}

bool UdpTransport::can_extend_last_run(const Run& next) const {
  if (runs_.empty() || !is_segmentation_supported_) return false;
  const Run& run = runs_.back();
  // The receiver's kernel may choose the socket for a whole run by its first byte.
  if (run.is_deferred && !next.is_deferred) return false;
  return run.address == next.address && run.interface == next.interface && next.segment_size <= run.segment_size &&
         run.size_bytes % run.segment_size == 0 && run.size_bytes < kMaxSegmentCount * run.segment_size;
}

void UdpTransport::queue_datagram(MonotonicTime now, NodeId neighbor, ByteView datagram) {
  RIDGELINE_CHECK(!datagram.empty() && datagram.size() <= kMaxFrameBytes);
  Run run{.address = find_address(neighbor), .segment_size = datagram.size(), .send_flags = get_send_flags(neighbor)};
  if (run.address == nullptr) return;
  std::span<const NeighborInterfaces::InterfaceIndex> interfaces;
  if (interfaces_) {
    interfaces_->poll(now);
    interfaces = interfaces_->list_interfaces(now, run.address - addresses_.data());
  }
  if (interfaces.empty()) return append_datagram(run, datagram);
  // Skips the routes through another host. Linux has no such flag for IPv6.
  run.send_flags |= MSG_DONTROUTE;
  for (const NeighborInterfaces::InterfaceIndex interface : interfaces) {
    run.interface = interface;
    append_datagram(run, datagram);
  }
}

void UdpTransport::append_datagram(Run run, ByteView datagram) {
  if (send_buffer_.size() + datagram.size() > kSendBufferBytes || runs_.size() == kMaxRunCount) flush();
  run.offset = send_buffer_.size();
  run.is_deferred = is_deferred_ack(datagram);
  if (!can_extend_last_run(run)) runs_.push_back(run);
  runs_.back().size_bytes += datagram.size();
  send_buffer_.insert(send_buffer_.end(), datagram.begin(), datagram.end());
}

void UdpTransport::flush() {
  std::array<PacketSlot, kMaxRunCount> slots;
  std::array<mmsghdr, kMaxRunCount> headers;
  for (std::size_t index = 0; index < runs_.size(); ++index) {
    const Run& run = runs_[index];
    msghdr& header = headers[index].msg_hdr;
    header = slots[index].make_header(&send_buffer_[run.offset], run.size_bytes);
    header.msg_name = const_cast<sockaddr*>(run.address->data());
    header.msg_namelen = run.address->size();
    header.msg_controllen = 0;
    if (run.size_bytes > run.segment_size) {
      append_control_message(header, SOL_UDP, UDP_SEGMENT, static_cast<std::uint16_t>(run.segment_size));
    }
    if (run.interface != 0) select_interface(header, local_address_, run.interface);
  }
  for (std::size_t index = 0; index < runs_.size();) {
    const Run& run = runs_[index];
    // The flags apply to a whole call.
    std::size_t end_index = index + 1;
    while (end_index < runs_.size() && runs_[end_index].send_flags == run.send_flags) ++end_index;
    const int sent_count = ::sendmmsg(get_descriptor(), &headers[index], end_index - index, run.send_flags);
    if (sent_count < 0) count_send_error((run.size_bytes + run.segment_size - 1) / run.segment_size);
    index += std::max(sent_count, 1);
  }
  runs_.clear();
  send_buffer_.clear();
}

void UdpTransport::send_datagram(NodeId neighbor, ByteView datagram) {
  const SocketAddress* const address = find_address(neighbor);
  if (address == nullptr) return;
  if (::sendto(get_descriptor(), datagram.data(), datagram.size(), get_send_flags(neighbor), address->data(),
               address->size()) < 0) {
    count_send_error(1);
  }
}

void UdpTransport::count_send_error(std::size_t datagram_count) {
  const bool is_overflow = errno == EAGAIN || errno == ENOBUFS || errno == ENOMEM;
  (is_overflow ? send_overflow_count_ : unsendable_count_) += datagram_count;
  // The kernel cannot segment for an interface without checksum offload, or with an MTU below the segment size.
  if (datagram_count > 1 && (errno == EIO || errno == EINVAL || errno == EMSGSIZE)) is_segmentation_supported_ = false;
}

// Reads one packet per system call. That is cheaper than recvmmsg(), whose every buffer starts outside the cache.
bool UdpTransport::receive_packet(MonotonicTime now, Socket& socket) {
  const Duration wall_time = read_wall_clock();
  PacketSlot slot;
  msghdr header = slot.make_header(receive_buffer_.get(), kMaxPacketBytes);
  sockaddr_in6 source{};
  if (interfaces_) {
    header.msg_name = &source;
    header.msg_namelen = sizeof(source);
  }
  const ssize_t packet_size = ::recvmsg(socket.descriptor.get(), &header, 0);
  if (packet_size < 0) {
    socket.arrival_time = now;
    return false;
  }
  if (interfaces_) {
    interfaces_->poll(now);
    interfaces_->record_datagram(now, {reinterpret_cast<sockaddr*>(&source), header.msg_namelen},
                                 get_arrival_interface(header));
  }
  received_bytes_ = ByteView(receive_buffer_.get(), packet_size);
  received_segment_size_ = find_control_message<int>(header, SOL_UDP, UDP_GRO).value_or(kMaxPacketBytes);
  const auto timestamp = find_control_message<timeval>(header, SOL_SOCKET, SCM_TIMESTAMP);
  const Duration age =
      timestamp ? wall_time - std::chrono::seconds{timestamp->tv_sec} - Duration{timestamp->tv_usec} : 0us;
  // The timestamp is on the wall clock, so the bounds limit the error from a step of that clock.
  received_time_ = socket.arrival_time = std::min(now, std::max(socket.arrival_time, now - age));
  return true;
}

std::optional<ReceivedFrame> UdpTransport::read_datagram(MonotonicTime now) {
  // An empty datagram is returned like any other, so that it counts toward the caller's batch.
  if (received_bytes_.empty()) {
    is_reading_deferred_socket_ =
        deferred_socket_ &&
        (is_reading_deferred_socket_ || now - deferred_socket_->arrival_time >= kDeferredReadInterval) &&
        receive_packet(now, *deferred_socket_);
    if (!is_reading_deferred_socket_) {
      if (!receive_packet(now, socket_)) {
        is_reading_deferred_socket_ = true;
        return std::nullopt;
      }
      ++received_packet_count_;
    }
  }
  const ByteView datagram = received_bytes_.first(std::min(received_segment_size_, received_bytes_.size()));
  received_bytes_ = received_bytes_.subspan(datagram.size());
  return ReceivedFrame{received_time_, datagram};
}

void UdpTransport::visit_metrics(const MetricVisitor& visitor) const {
  const std::uint64_t deferred_count = deferred_socket_ ? count_dropped_packets(deferred_socket_->descriptor.get()) : 0;
  visitor(kKernelDropMetric,
          static_cast<double>(deferred_count + count_dropped_packets(get_descriptor()) + send_overflow_count_));
  visitor("frames_unsendable_total", static_cast<double>(unsendable_count_));
}

}  // namespace ridgeline
