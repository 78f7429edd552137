#pragma once

#include <array>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/udp.hpp>
#include <optional>
#include <string_view>

#include "core/bytes.h"

namespace ridgeline {

// The UDP sockets of one track: an even port for RTP, and the next one for RTCP (RFC 3550, section 11).
class RtpSockets {
 public:
  // Ignores datagrams that are not from `camera_address`. Throws MediaError.
  RtpSockets(boost::asio::io_context& io_context, const boost::asio::ip::address& local_address,
             boost::asio::ip::address camera_address);

  [[nodiscard]] unsigned get_rtp_port() const { return receivers_[0].socket.local_endpoint().port(); }
  // Lets the io_context receive the next datagrams, which invalidates those that were taken.
  void start_receiving();
  [[nodiscard]] bool has_datagram() const;
  std::optional<ByteView> take_datagram();
  // Ignores errors.
  void send_rtcp(std::uint16_t camera_port, std::string_view packet);

 private:
  struct Receiver {
    boost::asio::ip::udp::socket socket;
    Bytes buffer = Bytes(0xFFFF);
    boost::asio::ip::udp::endpoint sender;
    bool is_receiving = false;
    std::optional<ByteView> datagram;
  };

  bool try_bind_ports(const boost::asio::ip::address& local_address);

  boost::asio::ip::address camera_address_;
  // For RTP and for RTCP.
  std::array<Receiver, 2> receivers_;
};

}  // namespace ridgeline
