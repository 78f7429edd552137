#include <gmock/gmock.h>

#include <thread>

#include "power/hook_power_switch.h"
#include "power/reserve_policy.h"
#include "runtime/text_file.h"
#include "support/temporary_directory.h"
#include "wire/camera_messages.h"

namespace ridgeline {
namespace {

using testing::HasSubstr;

TEST(ReservePolicyTest, ForecastCountsBelowHalfChargeAndHasHysteresis) {
  EXPECT_TRUE(is_battery_low({}, {49, 23 * 60}, /*was_low=*/false));
  EXPECT_FALSE(is_battery_low({}, {50, 23 * 60}, /*was_low=*/false));
  EXPECT_FALSE(is_battery_low({}, {49, 25 * 60}, /*was_low=*/false));
  EXPECT_TRUE(is_battery_low({}, {55, 47 * 60}, /*was_low=*/true));
  EXPECT_FALSE(is_battery_low({}, {30}, /*was_low=*/true));
  EXPECT_TRUE(is_battery_low({}, {14}, /*was_low=*/false));
  EXPECT_FALSE(is_battery_low({.hours_left = 0, .percent = 0}, {0, 0}, /*was_low=*/true));
}

TEST(ReserveStatusTest, SurvivesItsEncoding) {
  for (const ReserveStatus& reserve : {ReserveStatus{}, ReserveStatus{.fault = ReserveFault::kBootTimeout},
                                       ReserveStatus{2400h, StillReport{UtcTime{1234us}, 601s}}}) {
    EXPECT_EQ(decode_status(encode_status({.reserve = reserve})).value().reserve, reserve);
  }
}

class HookPowerSwitchTest : public testing::Test {
 protected:
  HookPowerSwitch make_switch(const std::string& script, Duration timeout = 60s) {
    write_text_file(hook_path, "#!/bin/sh\n" + script + "\n");
    std::filesystem::permissions(hook_path, std::filesystem::perms::owner_all);
    return {hook_path, marker_path, timeout};
  }

  static std::string run_operation(PowerSwitch& power_switch, bool is_on) {
    power_switch.start_operation({}, is_on);
    for (;; std::this_thread::sleep_for(1ms)) {
      if (const std::optional<std::string> error = power_switch.take_result({})) return *error;
    }
  }

  [[nodiscard]] bool is_marked_off() const { return HookPowerSwitch(hook_path, marker_path).was_off_at_boot(); }

  TemporaryDirectory directory;
  std::filesystem::path hook_path = directory.get_path() / "camera-power";
  std::filesystem::path marker_path = directory.get_path() / "camera-off";
};

TEST_F(HookPowerSwitchTest, PassesTheStateAndTellsTheNextBoot) {
  HookPowerSwitch power_switch = make_switch(R"(echo "$@" >> "$0.log")");
  EXPECT_EQ(run_operation(power_switch, /*is_on=*/false), "");
  EXPECT_TRUE(is_marked_off());
  EXPECT_EQ(run_operation(power_switch, /*is_on=*/true), "");
  EXPECT_FALSE(is_marked_off());
  power_switch.start_operation({}, /*is_on=*/false);
  EXPECT_EQ(power_switch.restore_power({}), "");
  EXPECT_TRUE(is_marked_off());
  EXPECT_EQ(read_text_file(hook_path.string() + ".log"), "off\non\noff\non\n");
}

TEST_F(HookPowerSwitchTest, ReportsAFailureAHangAndAMissingFile) {
  HookPowerSwitch failing_switch = make_switch("exit 3");
  EXPECT_THAT(run_operation(failing_switch, /*is_on=*/true), HasSubstr("exited with status 3"));
  HookPowerSwitch hanging_switch = make_switch("sleep 1000", 100ms);
  EXPECT_THAT(run_operation(hanging_switch, /*is_on=*/true), HasSubstr("its timeout is 0.1 s"));
  std::filesystem::remove(hook_path);
  EXPECT_THAT(run_operation(failing_switch, /*is_on=*/true), HasSubstr("exited with status 127"));
}

}  // namespace
}  // namespace ridgeline
