#include "testbed/simulator/simulated_power_switch.h"

namespace ridgeline {

void SimulatedPowerSwitch::start_operation(MonotonicTime /*now*/, bool is_on) {
  if (is_on != this->is_on()) set_state(is_on ? State::kBooting : State::kOff);
}

std::string SimulatedPowerSwitch::restore_power(MonotonicTime now) {
  start_operation(now, /*is_on=*/true);
  return "";
}

bool SimulatedPowerSwitch::update_boot() {
  if (state_ == State::kBooting && host_.get_testbed_time() >= switch_time_ + boot_duration_)
    set_state(State::kRunning);
  return state_ == State::kRunning;
}

void SimulatedPowerSwitch::set_state(State state) {
  switch_time_ = host_.get_testbed_time();
  const auto write_fault = [&](bool is_undo) {
    if (state_ == State::kRunning) return;
    host_.get_history().write_fault(switch_time_, state_ == State::kOff ? "camera_off" : "camera_boot",
                                    std::vector{id_}, is_undo);
  };
  write_fault(/*is_undo=*/true);
  state_ = state;
  write_fault(/*is_undo=*/false);
}

}  // namespace ridgeline
