#pragma once

#include <atomic>
#include <filesystem>
#include <optional>
#include <thread>

namespace ridgeline {

struct alignas(4) SensorReading {
  // Of the emptiest battery that powers the host.
  std::optional<std::int8_t> battery_percent;
  // Of the hottest thermal zone.
  std::optional<std::int8_t> temperature_c;
};

SensorReading read_sensors(const std::filesystem::path& class_directory = "/sys/class");

// Reads the sensors on its own thread, because a driver may block on a slow bus.
class SensorMonitor {
 public:
  SensorMonitor();

  [[nodiscard]] SensorReading get_reading() const { return reading_; }

 private:
  std::atomic<SensorReading> reading_;
  std::jthread thread_;
};

}  // namespace ridgeline
