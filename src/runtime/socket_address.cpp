#include "runtime/socket_address.h"

#include <arpa/inet.h>
#include <fmt/format.h>

#include <array>
#include <charconv>
#include <cstring>

#include "runtime/file_descriptor.h"

namespace ridgeline {

SocketAddress::SocketAddress(const sockaddr* address, std::size_t size_bytes) {
  std::memcpy(&storage_, address, std::min(size_bytes, sizeof(storage_)));
}

std::optional<SocketAddress> SocketAddress::parse(std::string_view text) {
  const std::size_t colon_index = text.rfind(':');
  if (colon_index == std::string_view::npos) return std::nullopt;
  std::uint16_t port = 0;
  const auto [end, error] = std::from_chars(text.begin() + colon_index + 1, text.end(), port);
  if (error != std::errc{} || end != text.end()) return std::nullopt;

  const std::string host(text.substr(0, colon_index));
  SocketAddress address;
  if (host.starts_with('[') && host.ends_with(']')) {
    address.storage_.ipv6.sin6_family = AF_INET6;
    const std::string unbracketed_host = host.substr(1, host.size() - 2);
    if (::inet_pton(AF_INET6, unbracketed_host.c_str(), &address.storage_.ipv6.sin6_addr) != 1) return std::nullopt;
    // No socket can use it without an interface.
    if (IN6_IS_ADDR_LINKLOCAL(&address.storage_.ipv6.sin6_addr)) return std::nullopt;
  } else {
    address.storage_.ipv4.sin_family = AF_INET;
    if (::inet_pton(AF_INET, host.c_str(), &address.storage_.ipv4.sin_addr) != 1) return std::nullopt;
  }
  return address.replace_port(port);
}

SocketAddress SocketAddress::replace_port(std::uint16_t port) const {
  SocketAddress address = *this;
  address.storage_.ipv4.sin_port = htons(port);
  return address;
}

bool SocketAddress::is_loopback() const {
  if (get_family() == AF_INET) return ntohl(storage_.ipv4.sin_addr.s_addr) >> 24 == IN_LOOPBACKNET;
  const in6_addr& address = storage_.ipv6.sin6_addr;
  return IN6_IS_ADDR_LOOPBACK(&address) || (IN6_IS_ADDR_V4MAPPED(&address) && address.s6_addr[12] == IN_LOOPBACKNET);
}

ByteView SocketAddress::get_host_bytes() const {
  if (get_family() == AF_INET6) return storage_.ipv6.sin6_addr.s6_addr;
  return {reinterpret_cast<const std::uint8_t*>(&storage_.ipv4.sin_addr), sizeof(in_addr)};
}

std::string SocketAddress::format_host() const {
  std::array<char, INET6_ADDRSTRLEN> text{};
  ::inet_ntop(get_family(), get_host_bytes().data(), text.data(), text.size());
  return text.data();
}

bool SocketAddress::operator==(const SocketAddress& other) const {
  return std::memcmp(data(), other.data(), size()) == 0;
}

std::string to_string(const SocketAddress& address) {
  if (address.get_family() == AF_INET) return fmt::format("{}:{}", address.format_host(), address.get_port());
  return fmt::format("[{}]:{}", address.format_host(), address.get_port());
}

SocketAddress get_local_address(int socket) {
  sockaddr_storage storage{};
  socklen_t size = sizeof(storage);
  check_system_call(::getsockname(socket, reinterpret_cast<sockaddr*>(&storage), &size), "getsockname");
  return {reinterpret_cast<sockaddr*>(&storage), size};
}

}  // namespace ridgeline
