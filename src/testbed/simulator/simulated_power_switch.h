#pragma once

#include "power/power_switch.h"
#include "testbed/simulator/simulated_host.h"

namespace ridgeline {

// The power of a camera node's IP camera, which keeps its state across the node's boots. The history has the times at
// which the camera is off or booting as the faults camera_off and camera_boot.
class SimulatedPowerSwitch final : public PowerSwitch {
 public:
  SimulatedPowerSwitch(SimulatedHost& host, NodeId id, Duration boot_duration)
      : host_(host), id_(id), boot_duration_(boot_duration) {}

  void start_operation(MonotonicTime now, bool is_on) override;
  std::optional<std::string> take_result(MonotonicTime /*now*/) override { return ""; }
  [[nodiscard]] bool was_off_at_boot() const override { return state_ != State::kRunning; }
  std::string restore_power(MonotonicTime now) override;

  [[nodiscard]] bool is_on() const { return state_ != State::kOff; }
  // Returns whether the camera has booted.
  bool update_boot();

 private:
  enum class State : std::uint8_t { kRunning, kOff, kBooting };

  void set_state(State state);

  SimulatedHost& host_;
  NodeId id_;
  Duration boot_duration_;
  State state_ = State::kRunning;
  Duration switch_time_{};
};

}  // namespace ridgeline
