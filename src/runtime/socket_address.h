#pragma once

#include <netinet/in.h>

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "core/bytes.h"
#include "core/ids.h"

namespace ridgeline {

// An IPv4 or IPv6 address and a port. Nodes use no host names, so that they start without a name server.
class SocketAddress {
 public:
  SocketAddress() = default;
  SocketAddress(const sockaddr* address, std::size_t size_bytes);
  // Accepts "192.0.2.1:7400" and "[2001:db8::1]:7400".
  static std::optional<SocketAddress> parse(std::string_view text);

  [[nodiscard]] SocketAddress replace_port(std::uint16_t port) const;
  [[nodiscard]] std::uint16_t get_port() const { return ntohs(storage_.ipv4.sin_port); }
  [[nodiscard]] int get_family() const { return storage_.ipv4.sin_family; }
  [[nodiscard]] bool is_loopback() const;
  // The IP address, in network byte order.
  [[nodiscard]] ByteView get_host_bytes() const;
  [[nodiscard]] std::string format_host() const;
  [[nodiscard]] const sockaddr* data() const { return reinterpret_cast<const sockaddr*>(&storage_); }
  [[nodiscard]] socklen_t size() const { return get_family() == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6); }
  bool operator==(const SocketAddress& other) const;

 private:
  union {
    sockaddr_in6 ipv6;
    sockaddr_in ipv4;
  } storage_{};
};

using AddressBook = std::map<NodeId, SocketAddress>;

// The form that SocketAddress::parse() accepts.
std::string to_string(const SocketAddress& address);
// Returns the address that `socket` is bound to.
SocketAddress get_local_address(int socket);

}  // namespace ridgeline
