#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "steering/ptz_device.h"

namespace ridgeline {

// A reported position that a motion has left unchanged.
struct StalePosition {
  PtzVector position;
  // Bits 0, 1 and 2 are pan, tilt and zoom, and bit 3 is an unknown one of them. 0 if no coordinate is stale.
  std::uint8_t axis_mask = 0;
  bool operator==(const StalePosition&) const = default;
};

// Checks that a camera's reported position follows its motors. Some cameras report a constant, or only the target of
// their last absolute move. A coordinate that should have changed is stale until it does.
class PositionVerifier {
 public:
  explicit PositionVerifier(const PtzCalibration& calibration);

  // `status` is a successful result of kReadPosition.
  void add_sample(MonotonicTime now, const PtzResult& status);
  // The camera has accepted a kMove, kStop, kAim or kGoToPreset that was sent at `start_time`.
  void add_motion(MonotonicTime now, MonotonicTime start_time, const PtzOperation& operation);

  [[nodiscard]] bool is_stale(MonotonicTime now) const;
  [[nodiscard]] bool has_pan_changed() const { return axes_.front().change_time != kDistantPast; }
  // For the node's next boot.
  [[nodiscard]] StalePosition get_stale_position(MonotonicTime now) const;
  void restore_stale_position(const StalePosition& stale);

 private:
  struct Axis {
    double PtzVector::*coordinate;
    // In coordinates. A smaller change is jitter.
    double min_change;
    double min_coordinate = -1;
    bool is_reported = true;
    // Of the last change. kDistantPast if the axis has yet to prove that it has a sensor.
    MonotonicTime change_time = kDistantPast;
    // Of the continuous move, and when that took its direction.
    double velocity = 0;
    MonotonicTime move_start_time;
    // The integral of the speed over the moves that have changed nothing, in seconds.
    double unconfirmed_travel_s = 0;
    MonotonicTime stale_end_time = kDistantPast;
  };

  // Accounts for the continuous move up to `now`.
  void integrate_travel(MonotonicTime now);

  std::array<Axis, 3> axes_;
  // Each coordinate as of its last change. Empty before the first sample.
  std::optional<PtzVector> position_;
  MonotonicTime integration_time_;
  // MoveStatus has shown a motion, and no coordinate has ever changed.
  bool expects_any_change_ = false;
  bool has_reported_rest_ = false;
};

}  // namespace ridgeline
