#include "power/hook_power_switch.h"

#include <fstream>

#include "power/local_command.h"

namespace ridgeline {

HookPowerSwitch::HookPowerSwitch(std::filesystem::path hook_path, std::filesystem::path marker_path, Duration timeout)
    : hook_path_(std::move(hook_path)), marker_path_(std::move(marker_path)), timeout_(timeout) {
  std::error_code ignored_error;
  was_off_at_boot_ = std::filesystem::exists(marker_path_, ignored_error);
}

// The marker only explains a boot's wait for video, so a failing disk must not fail the operation.
void HookPowerSwitch::start_operation(MonotonicTime /*now*/, bool is_on) {
  result_ = std::async(std::launch::async, [this, is_on] {
    if (!is_on) std::ofstream(marker_path_).close();
    std::string error = run_hook(is_on);
    if (std::error_code ignored_error; is_on) std::filesystem::remove(marker_path_, ignored_error);
    return error;
  });
}

std::optional<std::string> HookPowerSwitch::take_result(MonotonicTime /*now*/) {
  return result_.wait_for(0s) == std::future_status::ready ? std::optional(result_.get()) : std::nullopt;
}

std::string HookPowerSwitch::restore_power(MonotonicTime /*now*/) {
  if (result_.valid()) result_.wait();
  std::ofstream(marker_path_).close();
  return run_hook(/*is_on=*/true);
}

std::string HookPowerSwitch::run_hook(bool is_on) const try {
  run_local_command(hook_path_, is_on ? "on" : "off", timeout_);
  return "";
} catch (const std::runtime_error& error) {
  return error.what();
}

}  // namespace ridgeline
