#include <gmock/gmock.h>

#include <cmath>
#include <future>

#include "power/airtime_budget.h"
#include "power/battery_forecast.h"
#include "power/battery_price.h"
#include "power/charge_reader.h"
#include "power/forecast_file.h"
#include "runtime/host_sensors.h"
#include "runtime/text_file.h"
#include "support/temporary_directory.h"
#include "wire/telemetry.h"

namespace ridgeline {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::ThrowsMessage;

// Reads whole percents every 6 minutes from a sunset on. The rates are percent per hour, for 12 hours each.
std::optional<double> forecast_hours(double percent, double night_rate, double day_rate, int hour_count) {
  BatteryForecast forecast;
  BatteryInfo info;
  for (int step = 0; step <= hour_count * 10; ++step) {
    info = forecast.add_reading(step * 360s, std::round(percent) / 100);
    percent = std::min(100.0, percent + (step % 240 < 120 ? night_rate : day_rate) / 10);
  }
  return info.minutes_left ? std::optional(*info.minutes_left / 60.0) : std::nullopt;
}

TEST(BatteryForecastTest, ExtrapolatesAConstantDrain) {
  EXPECT_EQ(forecast_hours(100, -2, -2, 0), std::nullopt);
  EXPECT_NEAR(forecast_hours(100, -2, -2, 5).value(), 45, 3);
  EXPECT_NEAR(forecast_hours(100, -2, -2, 30).value(), 20, 1);
}

TEST(BatteryForecastTest, HasNoneWhileTheSunReplacesEachNightsDrain) {
  for (int hour_count = 24; hour_count <= 72; ++hour_count)
    EXPECT_EQ(forecast_hours(100, -2, 5, hour_count), std::nullopt) << hour_count;
}

TEST(BatteryForecastTest, IsAtMostADayShortAtEveryHourOfASmokyDay) {
  // Each day loses 18%, and the battery is empty at hour 125.
  for (int hour_count = 24; hour_count <= 124; ++hour_count) {
    const double error = forecast_hours(100, -2, 0.5, hour_count).value() - (125 - hour_count);
    EXPECT_THAT(error, testing::AllOf(testing::Ge(-24), testing::Le(4))) << hour_count;
  }
}

TEST(BatteryForecastTest, SeesThatTheChargeWillNotLastTheNight) {
  // The day ends 1% lower, but the night takes 24%.
  EXPECT_NEAR(forecast_hours(24.4, -2, 1.9, 24).value(), 11.6, 2);
}

TEST(AirtimeBudgetTest, QueueStandsOnlyWhileAWeakRelayExceedsItsBudget) {
  AirtimeBudget budget;
  MonotonicTime now{1h};
  Duration busy_time{};
  const auto run_radio = [&](int busy_percent, std::optional<BatteryInfo> battery) {
    Duration delay{};
    for (int step = 0; step < 200; ++step)
      delay = budget.update_delay(now += 100ms, busy_time += busy_percent * 1ms, battery);
    return delay;
  };
  EXPECT_EQ(run_radio(200, std::nullopt), 0s);
  EXPECT_EQ(run_radio(100, BatteryInfo{80, 10 * 60}), 0s);
  EXPECT_EQ(run_radio(40, BatteryInfo{20, 10 * 60}), 1s);
  EXPECT_EQ(run_radio(20, BatteryInfo{20, 10 * 60}), 0s);
}

TEST(BatteryPriceTest, IsZeroWithoutAForecastAndRisesAsItWorsens) {
  EXPECT_EQ(compute_battery_price(std::nullopt), 0);
  EXPECT_EQ(compute_battery_price(BatteryInfo{50}), 0);
  EXPECT_LT(compute_battery_price(BatteryInfo{50, 14 * 24 * 60}), 0.1);
  for (std::uint16_t minutes = 0; minutes < 48 * 60; minutes += 60)
    EXPECT_GT(compute_battery_price(BatteryInfo{50, minutes}), compute_battery_price(BatteryInfo{50, minutes + 60}));
}

TEST(BatteryTelemetryTest, AddsTwoBytesOnlyForANodeWithABattery) {
  const std::size_t base_size = encode_relay_telemetry({}).size();
  for (const BatteryInfo battery : {BatteryInfo{0, 0}, BatteryInfo{40, 1500}, BatteryInfo{100}}) {
    const NodeInfo info{.battery = battery, .temperature_c = 20};
    const Bytes payload = encode_relay_telemetry({.info = info});
    EXPECT_EQ(payload.size(), base_size + 2);
    EXPECT_EQ(decode_relay_telemetry({}, payload).value().info, info);
  }
}

class ChargeReaderTest : public testing::Test {
 protected:
  double read_text(const std::string& text) {
    write_text_file(path_, text);
    return read_charge_ratio(path_);
  }
  double run_script(const std::string& script, Duration timeout = 60s) {
    write_text_file(path_, "#!/bin/sh\n" + script);
    fs::permissions(path_, fs::perms::owner_all);
    return read_charge_ratio(path_, timeout);
  }

  TemporaryDirectory directory_;
  fs::path path_ = directory_.get_path() / "battery";
};

TEST_F(ChargeReaderTest, ReadsOnePercentageFromAFile) {
  for (const char* text : {"87.5", "87.5\n", " 87.5 %\r\n"}) EXPECT_EQ(read_text(text), 0.875) << text;
  for (const char* text : {"", "full", "101", "-1", "nan", "12.6 V", "87,5", "87\n88"})
    EXPECT_THAT([&] { read_text(text); }, ThrowsMessage<std::runtime_error>(HasSubstr("one percentage"))) << text;
}

TEST_F(ChargeReaderTest, RunsAnExecutableAndNamesItsFailure) {
  EXPECT_EQ(run_script("echo 25"), 0.25);
  EXPECT_THAT([&] { run_script("echo 25; exit 3"); }, ThrowsMessage<std::runtime_error>(HasSubstr("status 3")));
  EXPECT_THAT([&] { run_script("sleep 600", 50ms); }, ThrowsMessage<std::runtime_error>(HasSubstr("timeout")));
}

TEST_F(ChargeReaderTest, TheMonitorReportsTheFilesCharge) {
  read_text("37");
  const SensorMonitor monitor(path_, [](std::string_view message) { ADD_FAILURE() << message; });
  for (int attempt = 0; attempt < 6000 && !monitor.add_readings({}).battery; ++attempt)
    std::this_thread::sleep_for(10ms);
  EXPECT_EQ(monitor.add_readings({}).battery, BatteryInfo{37});
}

TEST_F(ChargeReaderTest, TheMonitorContinuesAStoredForecast) {
  read_text("37");
  BatteryForecast forecast;
  for (int hour = 0; hour < 5; ++hour) forecast.add_reading(hour * 1h, 0.47 - 0.02 * hour);
  const UtcTime utc{std::chrono::floor<Duration>(std::chrono::system_clock::now().time_since_epoch())};
  const std::string text = format_forecast(forecast, 5h, utc);
  const fs::path history_path = path_.string() + "-history";
  write_text_file(history_path, text);
  const SensorMonitor monitor(
      path_, [](std::string_view message) { ADD_FAILURE() << message; }, history_path);
  for (int attempt = 0; attempt < 6000 && !monitor.find_recent_battery(); ++attempt) std::this_thread::sleep_for(10ms);
  EXPECT_NEAR(monitor.find_recent_battery().value().minutes_left.value(), 18.5 * 60, 30);

  EXPECT_EQ(parse_forecast(read_text_file(history_path), 0s, utc + 1h).get_history().size(), 6);
  EXPECT_TRUE(parse_forecast(text, 0s, utc - 2h).get_history().empty());
  for (const std::string& damaged : {text.substr(1), text.substr(0, text.size() - 4), text + "x\n"})
    EXPECT_TRUE(parse_forecast(damaged, 0s, utc).get_history().empty());
}

TEST_F(ChargeReaderTest, TheMonitorLogsADanglingLink) {
  fs::create_symlink("absent", path_);
  std::promise<std::string> logged;
  const SensorMonitor monitor(path_, [&](std::string_view message) { logged.set_value(std::string(message)); });
  std::future<std::string> message = logged.get_future();
  ASSERT_EQ(message.wait_for(60s), std::future_status::ready);
  EXPECT_THAT(message.get(), HasSubstr("cannot read the battery: cannot open"));
}

}  // namespace
}  // namespace ridgeline
