#pragma once

#include <map>

#include "steering/ptz_device.h"

namespace ridgeline {

// Motors with a limited speed, for the demo and for tests. Presets last as long as the object.
class SimulatedPtzDevice : public PtzDevice {
 public:
  PendingPtzResult start_operation(MonotonicTime now, const PtzOperation& operation) override;

  [[nodiscard]] PtzVector compute_position(MonotonicTime now) const;

 private:
  void run_operation(MonotonicTime now, const PtzOperation& operation, PtzResult& result);
  void start_move(MonotonicTime now, PtzVector target, PtzVector speeds);

  MonotonicTime start_time_;
  PtzVector start_;
  PtzVector target_;
  // In coordinates per second.
  PtzVector speeds_;
  // A preset's token is its name.
  std::map<std::string, PtzVector> presets_{{"Home", {}}};
};

}  // namespace ridgeline
