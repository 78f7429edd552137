#include "runtime/host_sensors.h"

#include <algorithm>
#include <cmath>
#include <condition_variable>
#include <fstream>
#include <utility>

#include "core/error.h"
#include "power/charge_reader.h"
#include "power/forecast_file.h"
#include "runtime/text_file.h"

namespace ridgeline {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::seconds kReadingInterval{10};
// A failed reading must not reset the relay's price or a pending alert.
constexpr std::chrono::minutes kMaxBatteryAge{10};
// Exceeds the interval and the timeout of a command.
constexpr std::chrono::seconds kMaxRecentBatteryAge{35};

Duration read_uptime() { return std::chrono::floor<Duration>(std::chrono::steady_clock::now().time_since_epoch()); }
UtcTime read_utc() {
  return UtcTime{std::chrono::floor<Duration>(std::chrono::system_clock::now().time_since_epoch())};
}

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

SensorMonitor::SensorMonitor(fs::path battery_path, Logger log_message, fs::path history_path)
    : battery_path_(std::move(battery_path)),
      history_path_(std::move(history_path)),
      log_message_(std::move(log_message)),
      thread_([this](const std::stop_token& stop_token) {
        load_history();
        std::mutex mutex;
        std::unique_lock lock(mutex);
        while (!stop_token.stop_requested()) {
          update_readings();
          std::condition_variable_any().wait_for(lock, stop_token, kReadingInterval, [] { return false; });
        }
      }) {}

void SensorMonitor::load_history() try {
  if (std::error_code absent_file; fs::exists(history_path_, absent_file))
    forecast_ = parse_forecast(read_text_file(history_path_), read_uptime(), read_utc());
} catch (const ConfigError& error) {
  log_message_(std::string("the battery's forecast starts anew: ") + error.what());
}

void SensorMonitor::store_history(Duration time) try {
  const double hour = forecast_.get_history().back().hour;
  if (history_path_.empty() || std::exchange(stored_hour_, hour) == hour) return;
  write_text_file(history_path_, format_forecast(forecast_, time, read_utc()));
} catch (const std::system_error& error) {
  log_message_(std::string("cannot store the battery's readings: ") + error.what());
}

void SensorMonitor::update_readings() {
  const SensorReading reading = read_sensors();
  std::optional<double> charge_ratio;
  // A dangling link is an error, and not an absent file.
  if (std::error_code absent_file; fs::exists(fs::symlink_status(battery_path_, absent_file))) {
    try {
      charge_ratio = read_charge_ratio(battery_path_);
      last_error_.clear();
    } catch (const std::runtime_error& error) {
      if (std::exchange(last_error_, error.what()) != error.what())
        log_message_("cannot read the battery: " + last_error_);
    }
  } else if (reading.battery_percent) {
    charge_ratio = *reading.battery_percent / 100.0;
  }
  const Duration time = read_uptime();
  const auto battery = charge_ratio ? std::optional(forecast_.add_reading(time, *charge_ratio)) : std::nullopt;
  if (battery) store_history(time);
  const std::scoped_lock lock(mutex_);
  temperature_c_ = reading.temperature_c;
  if (battery) battery_time_ = time;
  if (battery || time - battery_time_ > kMaxBatteryAge) battery_ = battery;
}

std::optional<BatteryInfo> SensorMonitor::find_recent_battery() const {
  const std::scoped_lock lock(mutex_);
  return read_uptime() - battery_time_ <= kMaxRecentBatteryAge ? battery_ : std::nullopt;
}

NodeInfo SensorMonitor::add_readings(NodeInfo info) const {
  const std::scoped_lock lock(mutex_);
  info.battery = battery_;
  info.temperature_c = temperature_c_;
  return info;
}

}  // namespace ridgeline
