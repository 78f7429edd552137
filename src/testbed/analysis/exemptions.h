// Where faults go beyond what the promises cover.
#pragma once

#include "testbed/analysis/history.h"

namespace ridgeline::analysis {

// A simulated node runs for up to this long after the recorded time of its power loss.
inline constexpr Duration kPowerLossDelay = 100ms;

class Exemptions {
 public:
  // `history` must outlive it.
  explicit Exemptions(const History& history);

  // Whether the archive may lack `block`, although it was saved.
  [[nodiscard]] bool may_be_absent(const BlockHistory& block) const;
  // Whether no node could know the true date of `block`.
  [[nodiscard]] bool may_be_misdated(CameraId camera, const BlockHistory& block) const;
  // Whether a pause or the lack of a route may have kept the camera from correcting a wrong time before `block`. That
  // excuses only the date that viewers get: the spool is corrected.
  [[nodiscard]] bool may_precede_correction(CameraId camera, const BlockHistory& block) const;
  // Whether the only copy of `block` may have been in the camera node's memory when it stopped, or on a disk that
  // failed.
  [[nodiscard]] bool may_be_lost_with_camera(CameraId camera, const BlockHistory& block) const;

 private:
  const History& history_;
  // The earliest arrival time that neither the retention period nor the quota lets the archive delete.
  Time retention_start_;
  // When a wired node's clock was wrong without a healthy majority to outvote it.
  std::vector<Period> periods_without_majority_;
};

// Returns when `copy_count` different archive nodes first had the block on disk, or kEndOfTime.
Time find_quorum_time(const BlockHistory& block, std::size_t copy_count);

}  // namespace ridgeline::analysis
