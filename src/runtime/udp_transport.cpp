#include "runtime/udp_transport.h"

#include <linux/sock_diag.h>
#include <netinet/udp.h>

#include <algorithm>
#include <cstring>

namespace ridgeline {
namespace {

// The kernel's limits on one segmented packet are 64 segments and 65,507 bytes.
constexpr std::size_t kMaxSegmentCount = 64;
constexpr std::size_t kSendBufferBytes = 65'000;
constexpr std::size_t kMaxPacketBytes = 65'536;
// Keeps a flood from starving the node's timers.
constexpr int kMaxReceivedPacketCount = 512;
// The kernel caps this at net.core.rmem_max and net.core.wmem_max.
constexpr int kSocketBufferBytes = 4 << 20;

// One packet's buffers for sendmmsg() or recvmsg().
struct PacketSlot {
  iovec data;
  alignas(cmsghdr) std::array<std::uint8_t, CMSG_SPACE(sizeof(int))> control;

  msghdr make_header(std::uint8_t* bytes, std::size_t size_bytes) {
    data = {bytes, size_bytes};
    return {.msg_iov = &data, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
  }
};

void set_option(int socket, int level, int name, int value) {
  check_system_call(::setsockopt(socket, level, name, &value, sizeof(value)), "setsockopt");
}

void set_segment_size(msghdr& header, std::uint16_t segment_size) {
  cmsghdr* control = CMSG_FIRSTHDR(&header);
  *control = {.cmsg_len = CMSG_LEN(sizeof(segment_size)), .cmsg_level = SOL_UDP, .cmsg_type = UDP_SEGMENT};
  std::memcpy(CMSG_DATA(control), &segment_size, sizeof(segment_size));
}

std::size_t get_segment_size(const msghdr& header) {
  // UDP_GRO is the only control message that the socket receives.
  const cmsghdr* control = CMSG_FIRSTHDR(&header);
  if (control == nullptr) return kMaxPacketBytes;
  int segment_size = 0;
  std::memcpy(&segment_size, CMSG_DATA(control), sizeof(segment_size));
  return segment_size;
}

}  // namespace

UdpTransport::UdpTransport(const SocketAddress& address, const AddressBook& neighbors)
    : socket_(
          check_system_call(::socket(address.get_family(), SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "socket")),
      receive_buffer_(std::make_unique_for_overwrite<std::uint8_t[]>(kMaxPacketBytes)) {
  set_option(socket_.get(), SOL_SOCKET, SO_RCVBUF, kSocketBufferBytes);
  set_option(socket_.get(), SOL_SOCKET, SO_SNDBUF, kSocketBufferBytes);
  set_option(socket_.get(), SOL_UDP, UDP_GRO, 1);
  const std::string operation = "cannot bind UDP address " + to_string(address);
  check_system_call(::bind(socket_.get(), address.data(), address.size()), operation);
  set_neighbors(neighbors);
}

void UdpTransport::set_neighbors(const AddressBook& neighbors) {
  flush();
  neighbors_.clear();
  addresses_.clear();
  for (const auto& [neighbor, address] : neighbors) {
    neighbors_.push_back(neighbor);
    addresses_.push_back(address);
  }
}

const SocketAddress* UdpTransport::find_address(NodeId neighbor) {
  const auto position = std::ranges::lower_bound(neighbors_, neighbor);
  if (position != neighbors_.end() && *position == neighbor) return &addresses_[position - neighbors_.begin()];
  ++unsendable_count_;
  return nullptr;
}

bool UdpTransport::can_extend_last_run(const SocketAddress* address, std::size_t datagram_size) const {
  if (runs_.empty() || !is_segmentation_supported_) return false;
  const Run& run = runs_.back();
  return run.address == address && datagram_size <= run.segment_size && run.size_bytes % run.segment_size == 0 &&
         run.size_bytes < kMaxSegmentCount * run.segment_size;
}

void UdpTransport::queue_datagram(NodeId neighbor, ByteView datagram) {
  const std::size_t size = datagram.size();
  RIDGELINE_CHECK(size > 0 && size <= kMaxFrameBytes);
  const SocketAddress* const address = find_address(neighbor);
  if (address == nullptr) return;
  if (send_buffer_.size() + size > kSendBufferBytes || runs_.size() == kMaxRunCount) flush();
  if (!can_extend_last_run(address, size)) runs_.push_back({address, send_buffer_.size(), 0, size});
  runs_.back().size_bytes += size;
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
    if (run.size_bytes > run.segment_size) {
      set_segment_size(header, run.segment_size);
    } else {
      header.msg_controllen = 0;
    }
  }
  for (std::size_t index = 0; index < runs_.size();) {
    const int sent_count = ::sendmmsg(socket_.get(), &headers[index], runs_.size() - index, 0);
    const Run& run = runs_[index];
    if (sent_count < 0) count_send_error((run.size_bytes + run.segment_size - 1) / run.segment_size);
    index += std::max(sent_count, 1);
  }
  runs_.clear();
  send_buffer_.clear();
}

void UdpTransport::send_datagram(NodeId neighbor, ByteView datagram) {
  const SocketAddress* const address = find_address(neighbor);
  if (address == nullptr) return;
  if (::sendto(socket_.get(), datagram.data(), datagram.size(), 0, address->data(), address->size()) < 0) {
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
bool UdpTransport::receive_datagrams(const std::function<void(ByteView datagram)>& handler) {
  PacketSlot slot;
  for (int packet_count = 0; packet_count < kMaxReceivedPacketCount; ++packet_count) {
    msghdr header = slot.make_header(receive_buffer_.get(), kMaxPacketBytes);
    const ssize_t packet_size = ::recvmsg(socket_.get(), &header, 0);
    if (packet_size < 0) return packet_count > 0;
    const std::size_t segment_size = get_segment_size(header);
    for (ByteView packet(receive_buffer_.get(), packet_size); !packet.empty();) {
      const std::size_t size = std::min(segment_size, packet.size());
      handler(packet.first(size));
      packet = packet.subspan(size);
    }
  }
  return true;
}

void UdpTransport::list_working_set(WorkingSet& set) const {
  set.add_object(*this);
  set.add_elements(neighbors_);
  set.add_address(addresses_.data());
  set.add_address(receive_buffer_.get());
}

void UdpTransport::visit_metrics(const MetricVisitor& visitor) const {
  std::array<std::uint32_t, SK_MEMINFO_VARS> memory_info{};
  socklen_t size = sizeof(memory_info);
  check_system_call(::getsockopt(socket_.get(), SOL_SOCKET, SO_MEMINFO, memory_info.data(), &size), "SO_MEMINFO");
  visitor(kKernelDropMetric, static_cast<double>(memory_info[SK_MEMINFO_DROPS] + send_overflow_count_));
  visitor("frames_unsendable_total", static_cast<double>(unsendable_count_));
}

}  // namespace ridgeline
