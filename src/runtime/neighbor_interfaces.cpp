#include "runtime/neighbor_interfaces.h"

#include <ifaddrs.h>
#include <net/if.h>

#include <algorithm>
#include <array>
#include <limits>
#include <memory>

namespace ridgeline {
namespace {

constexpr Duration kRefreshInterval = 2s;
// A neighbor that two radios hear keeps the first until that has been silent for this long.
constexpr Duration kSwitchDelay = 1s;
// If both ends have moved to other radios, neither would hear the other again. Exceeds a relay's beacon interval.
constexpr Duration kSearchDelay = 10s;

struct InterfaceAddress {
  NeighborInterfaces::InterfaceIndex interface = 0;
  SocketAddress address;
  SocketAddress netmask;
  bool can_reach_neighbors = false;
};

// Empty if the process may not open a netlink socket.
std::vector<InterfaceAddress> list_addresses(const SocketAddress& local_address) {
  ifaddrs* first_entry = nullptr;
  if (::getifaddrs(&first_entry) != 0) return {};
  const std::unique_ptr<ifaddrs, decltype(&::freeifaddrs)> owner(first_entry, ::freeifaddrs);
  std::vector<InterfaceAddress> addresses;
  for (const ifaddrs* entry = first_entry; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr == nullptr || entry->ifa_addr->sa_family != local_address.get_family()) continue;
    addresses.push_back({::if_nametoindex(entry->ifa_name),
                         {entry->ifa_addr, local_address.size()},
                         {entry->ifa_netmask, local_address.size()},
                         (entry->ifa_flags & (IFF_UP | IFF_LOOPBACK)) == IFF_UP});
  }
  return addresses;
}

bool has_same_host(const SocketAddress& first, const SocketAddress& second) {
  return std::ranges::equal(first.get_host_bytes(), second.get_host_bytes());
}

bool is_in_subnet(const SocketAddress& address, const InterfaceAddress& subnet) {
  const ByteView bytes = address.get_host_bytes();
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    if (((bytes[index] ^ subnet.address.get_host_bytes()[index]) & subnet.netmask.get_host_bytes()[index]) != 0)
      return false;
  }
  return true;
}

}  // namespace

void NeighborInterfaces::set_neighbors(std::span<const SocketAddress> addresses) {
  const std::vector<Neighbor> previous = std::exchange(neighbors_, {});
  for (const SocketAddress& address : addresses) {
    const auto known = std::ranges::find(previous, address, &Neighbor::address);
    neighbors_.push_back(known != previous.end() ? *known : Neighbor{address});
  }
  refresh_time_ = kDistantPast;
}

void NeighborInterfaces::poll(MonotonicTime now) {
  if (now < refresh_time_) return;
  refresh_time_ = now + kRefreshInterval;
  const std::vector<InterfaceAddress> addresses = list_addresses(local_address_);
  const bool is_wildcard = std::ranges::all_of(local_address_.get_host_bytes(), std::logical_not{});
  for (Neighbor& neighbor : neighbors_) {
    neighbor.candidates.clear();
    neighbor.is_local = std::ranges::any_of(
        addresses, [&](const InterfaceAddress& entry) { return has_same_host(entry.address, neighbor.address); });
    for (const InterfaceAddress& entry : addresses) {
      if (!neighbor.is_local && entry.can_reach_neighbors && is_in_subnet(neighbor.address, entry) &&
          (is_wildcard || has_same_host(entry.address, local_address_))) {
        neighbor.candidates.push_back(entry.interface);
      }
    }
  }
}

void NeighborInterfaces::record_datagram(MonotonicTime now, const SocketAddress& source, InterfaceIndex interface) {
  const auto neighbor = std::ranges::find(neighbors_, source, &Neighbor::address);
  if (neighbor == neighbors_.end()) return;
  if (interface != neighbor->interface) {
    // The datagram is not authenticated yet, so it must not lead video to another network.
    const bool is_foreign = !neighbor->candidates.empty() && std::ranges::count(neighbor->candidates, interface) == 0;
    if (is_foreign || now < neighbor->heard_time + kSwitchDelay) return;
    neighbor->interface = interface;
    neighbor->radio_index = assign_radio_index(*neighbor);
  }
  neighbor->heard_time = now;
}

std::span<const NeighborInterfaces::InterfaceIndex> NeighborInterfaces::list_interfaces(
    MonotonicTime now, std::size_t neighbor_index) const {
  const Neighbor& neighbor = neighbors_[neighbor_index];
  const auto heard = std::ranges::find(neighbor.candidates, neighbor.interface);
  if (heard == neighbor.candidates.end() || now >= neighbor.heard_time + kSearchDelay) return neighbor.candidates;
  return {heard, 1};
}

// The neighbors on this host take no airtime, so they share an index of their own.
RadioIndex NeighborInterfaces::assign_radio_index(const Neighbor& neighbor) {
  std::array<char, IF_NAMESIZE> name{};
  if (!neighbor.is_local) ::if_indextoname(neighbor.interface, name.data());
  const auto index = static_cast<std::size_t>(std::ranges::find(radio_names_, name.data()) - radio_names_.begin());
  if (index > std::numeric_limits<RadioIndex>::max()) return 0;
  if (index == radio_names_.size()) radio_names_.emplace_back(name.data());
  return static_cast<RadioIndex>(index);
}

}  // namespace ridgeline
