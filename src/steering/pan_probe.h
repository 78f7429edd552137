#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "steering/ptz_device.h"

namespace ridgeline {

// Tests the pan sensor after a recall that has left a never-changed pan unchanged: the camera is either at the preset
// already or reports a constant. The probe pans slowly, and then recalls the preset again, which restores the view
// without position feedback. See journal/bugs/preset-at-rest-withholds-the-pose.md.
class PanProbe {
 public:
  // The camera has accepted a recall of `preset` after `latency`. Does nothing after an uninterrupted probe.
  void schedule(MonotonicTime now, const std::string& preset, Duration latency);
  // An operator's motion takes priority.
  void cancel();
  // The probe could not return to a removed preset.
  void cancel_for_preset(const std::string& preset);

  // Call while the device is free, and start the returned operation. `pan` is the reported coordinate.
  std::optional<PtzOperation> take_next_operation(MonotonicTime now, double pan, bool has_pan_changed);
  // For each finished operation that has no command.
  void add_result(MonotonicTime now, PtzAction action, const PtzResult& result);

  [[nodiscard]] bool is_active() const { return state_ != State::kIdle; }

 private:
  enum class State : std::uint8_t { kIdle, kScheduled, kMoving, kListing, kRecalling };

  State state_ = State::kIdle;
  std::string preset_;
  std::string preset_token_;
  MonotonicTime next_step_time_;
  // No operation starts from then on.
  MonotonicTime deadline_;
  bool has_moved_ = false;
};

}  // namespace ridgeline
