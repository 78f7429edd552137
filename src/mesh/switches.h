#pragma once

#include <optional>

#include "core/units.h"
#include "mesh/mesh_config.h"

namespace ridgeline {

// The [protocol] switches, which select alternatives to the default design for comparison.
struct Switches {
  enum class Forwarding { kPriced, kGreedy };
  enum class Redundancy { kRadioLoss, kTotalLoss };
  enum class Allocation { kGateway, kRoute };
  enum class Adaptation { kNone, kSymbolSize, kRepairCount, kBurstiness, kPacing };

  // kGreedy always takes the best-scoring neighbor that answers. It gives the shortest routes, but overloads the relays
  // beside a gateway; use it only to reproduce that (journal/mesh.md).
  Forwarding forwarding = Forwarding::kPriced;
  // kTotalLoss counts queue drops as loss too. It learns from every block, but can add load under congestion; use it
  // only to study that feedback loop (journal/mesh.md).
  Redundancy redundancy = Redundancy::kRadioLoss;
  // kRoute leaves all of the mesh's queues to the cameras, so it needs no feedback. It shares a shortage less evenly
  // and follows a sudden one more slowly; use it only for comparison (journal/rate-allocation.md).
  Allocation allocation = Allocation::kGateway;
  // Turns off one way in which a camera without link retries adapts to loss. kPacing cuts latency,
  // but each value costs airtime or blocks; use them only to measure an adaptation's gain (journal/redundancy.md).
  Adaptation disabled_adaptation = Adaptation::kNone;
  // Each turns off one remedy for lost main video, which saves a little airtime and freezes pictures for longer. Use
  // them only to measure the other's gain (journal/camera-protocol.md).
  bool has_substream = true;
  bool has_repair = true;
  // The grid on which a relay or camera wakes. Empty lets WakeupPolicy choose 1 or 2 ms. A fixed 2 ms saves a sixth of
  // the CPU time of 1 ms and adds 17 ms, and 4 ms saves another 14% and adds 25 ms; use them on a slow processor or
  // where power is scarce (journal/runtime.md).
  std::optional<Duration> tick_interval;
};

// Throws ConfigError on an invalid switch.
Switches parse_switches(const ProtocolOptions& options);

}  // namespace ridgeline
