#include "media/rtsp/rtp_sockets.h"

#include <fmt/format.h>

#include <algorithm>

#include "media/media_error.h"

namespace ridgeline {
namespace {

namespace asio = boost::asio;
using Udp = asio::ip::udp;

// The kernel picks an odd port half of the time.
constexpr int kMaxBindAttemptCount = 100;
// A camera sends a keyframe in one burst. The kernel limits this to net.core.rmem_max.
constexpr int kReceiveBufferBytes = 4 << 20;

}  // namespace

RtpSockets::RtpSockets(asio::io_context& io_context, const asio::ip::address& local_address,
                       asio::ip::address camera_address)
    : camera_address_(std::move(camera_address)), receivers_{{{Udp::socket(io_context)}, {Udp::socket(io_context)}}} {
  for (int attempt_count = 0; attempt_count < kMaxBindAttemptCount; ++attempt_count) {
    if (try_bind_ports(local_address)) return;
  }
  throw MediaError(fmt::format("cannot bind two consecutive UDP ports on {}", local_address.to_string()));
}

bool RtpSockets::try_bind_ports(const asio::ip::address& local_address) {
  Udp::socket& rtp_socket = receivers_[0].socket;
  Udp::socket& rtcp_socket = receivers_[1].socket;
  Udp::endpoint endpoint(local_address, 0);
  rtp_socket = Udp::socket(rtp_socket.get_executor(), endpoint);
  if (get_rtp_port() % 2 != 0) return false;
  rtp_socket.set_option(Udp::socket::receive_buffer_size(kReceiveBufferBytes));
  endpoint.port(static_cast<std::uint16_t>(get_rtp_port() + 1));
  rtcp_socket = Udp::socket(rtcp_socket.get_executor(), endpoint.protocol());
  rtcp_socket.non_blocking(true);
  boost::system::error_code error;
  return !rtcp_socket.bind(endpoint, error);
}

void RtpSockets::start_receiving() {
  for (Receiver& receiver : receivers_) {
    if (receiver.datagram || std::exchange(receiver.is_receiving, true)) continue;
    receiver.socket.async_receive_from(asio::buffer(receiver.buffer), receiver.sender,
                                       [this, &receiver](const auto& error, std::size_t size_bytes) {
                                         receiver.is_receiving = false;
                                         if (error || receiver.sender.address() != camera_address_) return;
                                         receiver.datagram = ByteView(receiver.buffer).first(size_bytes);
                                       });
  }
}

bool RtpSockets::has_datagram() const {
  return std::ranges::any_of(receivers_, [](const Receiver& receiver) { return receiver.datagram.has_value(); });
}

std::optional<ByteView> RtpSockets::take_datagram() {
  for (Receiver& receiver : receivers_) {
    if (receiver.datagram) return std::exchange(receiver.datagram, std::nullopt);
  }
  return std::nullopt;
}

void RtpSockets::send_rtcp(std::uint16_t camera_port, std::string_view packet) {
  boost::system::error_code error;
  receivers_[1].socket.send_to(asio::buffer(packet), {camera_address_, camera_port}, 0, error);
}

}  // namespace ridgeline
