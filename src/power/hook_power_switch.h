#pragma once

#include <filesystem>
#include <future>

#include "power/power_switch.h"

namespace ridgeline {

// Runs `hook_path` with the argument "on" or "off", on another thread. The path is no key of node.toml, because
// whoever could name a command through the mesh would not need a signed release.
class HookPowerSwitch final : public PowerSwitch {
 public:
  // A file at `marker_path` tells the next boot that the camera is off.
  HookPowerSwitch(std::filesystem::path hook_path, std::filesystem::path marker_path, Duration timeout = 10s);

  void start_operation(MonotonicTime now, bool is_on) override;
  std::optional<std::string> take_result(MonotonicTime now) override;
  [[nodiscard]] bool was_off_at_boot() const override { return was_off_at_boot_; }
  std::string restore_power(MonotonicTime now) override;

 private:
  [[nodiscard]] std::string run_hook(bool is_on) const;

  std::filesystem::path hook_path_;
  std::filesystem::path marker_path_;
  Duration timeout_;
  bool was_off_at_boot_ = false;
  // Declared last, so that its thread is joined before the other members are destroyed.
  std::future<std::string> result_;
};

}  // namespace ridgeline
