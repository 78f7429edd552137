#pragma once

#include "mesh/mesh_config.h"

namespace ridgeline {

// The [protocol] switches. Each default won a measurement; the alternatives stay so that it can be repeated.
struct Switches {
  enum class LinkEstimator { kData, kBeacon };
  enum class Forwarding { kPriced, kGreedy };
  enum class Redundancy { kRadioLoss, kTotalLoss };

  LinkEstimator link_estimator = LinkEstimator::kData;
  Forwarding forwarding = Forwarding::kPriced;
  Redundancy redundancy = Redundancy::kRadioLoss;
  // A CodeKind.
  int fountain_code = 0;
  std::map<std::string, double> knobs;
  [[nodiscard]] double knob(const char* name, double fallback) const {
    const auto match = knobs.find(name);
    return match == knobs.end() ? fallback : match->second;
  }
};

// Throws ConfigError on an invalid switch.
Switches parse_switches(const ProtocolOptions& options);

}  // namespace ridgeline
