#pragma once

#include <filesystem>
#include <functional>
#include <mutex>
#include <optional>
#include <thread>

#include "power/battery_forecast.h"

namespace ridgeline {

struct SensorReading {
  // Of the emptiest battery that powers the host.
  std::optional<std::int8_t> battery_percent;
  // Of the hottest thermal zone.
  std::optional<std::int8_t> temperature_c;
};

SensorReading read_sensors(const std::filesystem::path& class_directory = "/sys/class");

// Reads the sensors on its own thread, because a driver may block on a slow bus.
class SensorMonitor {
 public:
  using Logger = std::function<void(std::string_view message)>;

  // If `battery_path` exists, it replaces the kernel's batteries; see read_charge_ratio(). It is no key of node.toml,
  // because a gateway that could name a command would not need a signed release. `log_message` must be thread-safe.
  // The forecast's readings outlast a restart at `history_path`, unless that is empty.
  SensorMonitor(std::filesystem::path battery_path, Logger log_message, std::filesystem::path history_path = {});

  // Replaces the battery and the temperature of `info`.
  [[nodiscard]] NodeInfo add_readings(NodeInfo info) const;
  // Empty once about three readings in a row have failed or hung.
  [[nodiscard]] std::optional<BatteryInfo> find_recent_battery() const;

 private:
  void update_readings();
  void load_history();
  void store_history(Duration time);

  std::filesystem::path battery_path_;
  std::filesystem::path history_path_;
  Logger log_message_;
  std::string last_error_;
  BatteryForecast forecast_;
  // Of the newest reading that was to be stored.
  std::optional<double> stored_hour_;
  // Guards the two readings and their time.
  mutable std::mutex mutex_;
  Duration battery_time_{};
  std::optional<BatteryInfo> battery_;
  std::optional<std::int8_t> temperature_c_;
  std::jthread thread_;
};

}  // namespace ridgeline
