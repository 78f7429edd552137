#pragma once

#include <map>

#include "steering/ptz_device.h"

namespace ridgeline {

// Motors with a limited speed, for the demo and for tests. Presets last as long as the object.
class SimulatedPtzDevice : public PtzDevice {
 public:
  void start_operation(MonotonicTime now, const PtzOperation& operation) override;
  std::optional<PtzResult> take_result(MonotonicTime /*now*/) override { return result_; }

  [[nodiscard]] PtzVector compute_position(MonotonicTime now) const;

 private:
  void start_move(MonotonicTime now, PtzVector target, PtzVector speeds);

  MonotonicTime start_time_;
  PtzVector start_;
  PtzVector target_;
  // In coordinates per second.
  PtzVector speeds_;
  std::map<std::string, PtzVector> presets_{{"Home", {}}};
  PtzResult result_;
};

}  // namespace ridgeline
