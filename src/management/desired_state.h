#pragma once

#include "management/fleet_bundle.h"
#include "management/release_image.h"

namespace ridgeline {

// What a gateway has got from the workstation. Either may be null.
struct DesiredState {
  std::shared_ptr<const FleetBundle> bundle;
  std::shared_ptr<const Release> release;
};

}  // namespace ridgeline
