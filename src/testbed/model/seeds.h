#pragma once

#include "core/ids.h"
#include "core/random.h"

namespace ridgeline {

// Each use of a scenario's seed has its own stream, so that changing one setting leaves the other draws unchanged.
enum class SeedStream : std::uint8_t {
  kRelayPositions,
  kCameraPositions,
  kBitrates,
  kLinks,
  kTargets,
  kKeys,
  kVideo,
  kBoots,
  kDisks,
  kCampaign,
  kSparseCampaign,
  kMembershipCampaign,
  kRadioCampaign,
  kDiskCampaign,
  kUplinkCampaign,
  kSteal,
  kStealCampaign,
};

constexpr std::uint64_t derive_seed(std::uint64_t seed, SeedStream stream) {
  return mix_seed(mix_seed(seed, 0), static_cast<std::uint64_t>(stream));
}

constexpr std::uint64_t derive_seed(std::uint64_t seed, NodeId id) {
  return mix_seed(seed, std::uint64_t{id.index} << 8 | static_cast<std::uint64_t>(id.role));
}

}  // namespace ridgeline
