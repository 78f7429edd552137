#pragma once

#include "management/fleet_bundle.h"
#include "management/release_image.h"

namespace ridgeline {

// What a gateway has got from the workstation. Either pointer may be null.
struct DesiredState {
  std::shared_ptr<const FleetBundle> bundle;
  std::shared_ptr<const Release> release;
  // Above 0 only without a release.
  std::uint64_t cancellation_serial = 0;
};

}  // namespace ridgeline
