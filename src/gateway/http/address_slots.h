#pragma once

#include <boost/asio/ip/address.hpp>
#include <map>
#include <memory>
#include <mutex>

namespace ridgeline {

// The address to which per-client limits apply. One IPv6 host can use every address of its /64.
inline boost::asio::ip::address get_limited_address(const boost::asio::ip::address& address) {
  if (address.is_v4()) return address;
  if (address.to_v6().is_v4_mapped()) return make_address_v4(boost::asio::ip::v4_mapped, address.to_v6());
  auto bytes = address.to_v6().to_bytes();
  std::fill(bytes.begin() + 8, bytes.end(), 0);
  return boost::asio::ip::address_v6(bytes);
}

// Limits the connections of each client, so that one cannot occupy all of the server's. Thread-safe.
class AddressSlots {
  struct Release {
    void operator()(AddressSlots* slots) const {
      const std::scoped_lock lock(slots->mutex_);
      if (--slots->used_counts_[address] == 0) slots->used_counts_.erase(address);
    }
    boost::asio::ip::address address;
  };

 public:
  using Slot = std::unique_ptr<AddressSlots, Release>;

  // Requires capacity_per_address > 0.
  explicit AddressSlots(std::size_t capacity_per_address) : capacity_per_address_(capacity_per_address) {}

  // Null if every slot of `client_address` is in use.
  [[nodiscard]] Slot try_acquire(const boost::asio::ip::address& client_address) {
    const boost::asio::ip::address address = get_limited_address(client_address);
    const std::scoped_lock lock(mutex_);
    std::size_t& used_count = used_counts_[address];
    const bool is_available = used_count < capacity_per_address_;
    used_count += is_available ? 1 : 0;
    return {is_available ? this : nullptr, Release{address}};
  }

 private:
  std::size_t capacity_per_address_;
  std::mutex mutex_;
  std::map<boost::asio::ip::address, std::size_t> used_counts_;
};

}  // namespace ridgeline
