#include "runtime/host_sensors.h"

#include <algorithm>
#include <cmath>
#include <condition_variable>
#include <fstream>

namespace ridgeline {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::seconds kReadingInterval{10};

// Empty if the attribute is absent or its driver fails.
template <typename Value>
std::optional<Value> read_attribute(const fs::path& path) {
  Value value{};
  return std::ifstream(path) >> value ? std::optional(value) : std::nullopt;
}

}  // namespace

SensorReading read_sensors(const fs::path& class_directory) {
  SensorReading reading;
  std::error_code absent_class;
  for (const fs::path& supply : fs::directory_iterator(class_directory / "power_supply", absent_class)) {
    const auto capacity = read_attribute<int>(supply / "capacity");
    // That scope is a peripheral's, such as a wireless mouse.
    if (!capacity || read_attribute<std::string>(supply / "scope") == "Device" ||
        read_attribute<int>(supply / "present") == 0)
      continue;
    reading.battery_percent = std::clamp<int>(*capacity, 0, reading.battery_percent.value_or(100));
  }
  for (const fs::path& zone : fs::directory_iterator(class_directory / "thermal", absent_class)) {
    const auto millidegrees = read_attribute<int>(zone / "temp");
    if (!millidegrees) continue;
    reading.temperature_c =
        std::clamp<std::int64_t>(std::lround(*millidegrees / 1e3), reading.temperature_c.value_or(-127), 127);
  }
  return reading;
}

SensorMonitor::SensorMonitor()
    : thread_([this](const std::stop_token& stop_token) {
        std::mutex mutex;
        std::unique_lock lock(mutex);
        while (!stop_token.stop_requested()) {
          reading_ = read_sensors();
          std::condition_variable_any().wait_for(lock, stop_token, kReadingInterval, [] { return false; });
        }
      }) {}

}  // namespace ridgeline
