#include "runtime/host_sensors.h"

#include <gtest/gtest.h>

#include "runtime/text_file.h"
#include "support/temporary_directory.h"

namespace ridgeline {
namespace {

TEST(HostSensorsTest, ReadsTheEmptiestHostBatteryAndTheHottestZone) {
  const TemporaryDirectory directory;
  EXPECT_FALSE(read_sensors(directory.get_path()).battery_percent);
  EXPECT_FALSE(read_sensors(directory.get_path()).temperature_c);
  for (const auto& [name, text] : {std::pair{"power_supply/AC/online", "1\n"},
                                   {"power_supply/BAT0/capacity", "87\n"},
                                   {"power_supply/BAT1/capacity", "42\n"},
                                   {"power_supply/BAT2/capacity", "0\n"},
                                   {"power_supply/BAT2/present", "0\n"},
                                   {"power_supply/mouse/capacity", "3\n"},
                                   {"power_supply/mouse/scope", "Device\n"},
                                   {"thermal/thermal_zone0/temp", "-12600\n"},
                                   {"thermal/thermal_zone1/temp", "-20000\n"},
                                   {"thermal/thermal_zone2/temp", ""}}) {
    std::filesystem::create_directories((directory.get_path() / name).parent_path());
    write_text_file(directory.get_path() / name, text);
  }
  EXPECT_EQ(read_sensors(directory.get_path()).battery_percent, 42);
  EXPECT_EQ(read_sensors(directory.get_path()).temperature_c, -13);
}

}  // namespace
}  // namespace ridgeline
