#pragma once

#include <memory>
#include <thread>
#include <vector>

#include "core/node.h"
#include "runtime/socket_address.h"

namespace ridgeline {

struct FleetConfig {
  std::uint32_t camera_count = 3000;
  std::uint32_t relay_count = 96;
  std::uint32_t thread_count = 12;
  // Relay i listens i + 1 ports after this.
  SocketAddress gateway_address;
  Key mesh_key{};
  Key camera_key{};

  [[nodiscard]] SocketAddress get_relay_address(std::uint32_t index) const {
    return gateway_address.replace_port(gateway_address.get_port() + 1 + index);
  }
};

// Thousands of the product's cameras and relays on a few threads, at a fraction of the cost of a process each. A camera
// reaches one relay through memory, and each relay reaches the gateway through its own UDP socket. No link loses
// frames.
class CameraFleet {
 public:
  // `observer` is called on the fleet's threads.
  CameraFleet(const FleetConfig& config, Observer& observer);
  ~CameraFleet();

  // Stops the fleet, and returns the sum of a metric over its cameras.
  double sum_camera_metric(std::string_view name);

 private:
  class Cell;

  std::vector<std::unique_ptr<Cell>> cells_;
  std::vector<std::jthread> threads_;
};

}  // namespace ridgeline
