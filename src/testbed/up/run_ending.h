// When the phases that follow the drain are over. Times are on the coordinator's steady clock.
#pragma once

#include "testbed/up/host_messages.h"

namespace ridgeline {

// Whether `phase`, which is kReadingBack or kCollecting, must wait for a host whose last status was `status`. A host
// that merely counts as lost is waited for, since the blocks of a partial read-back would be reported as `saved_lost`.
[[nodiscard]] bool is_host_awaited(Duration now, RunPhase phase, Duration phase_start_time, const HostStatus& status,
                                   Duration status_time);

// Detects that the gateways have saved what they can of the stopped cameras' footage. A block that is saved after the
// start of the read-back may be absent from it, so `check` cannot judge that block.
class SettlingDetector {
 public:
  // Call it throughout RunPhase::kSettling, with the gateways' total. Returns whether that phase is over.
  [[nodiscard]] bool poll(Duration now, double saved_block_count);

 private:
  std::optional<Duration> start_time_;
  Duration change_time_{};
  std::optional<double> saved_block_count_;
};

}  // namespace ridgeline
