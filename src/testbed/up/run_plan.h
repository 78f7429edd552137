#pragma once

#include "testbed/up/placement.h"
#include "testbed/up/run_secret.h"
#include "testbed/up/up.h"

namespace ridgeline {

// Everything that is decided before a run starts. It is the same on every host, except for `options`.
struct RunPlan {
  // Throws ConfigError.
  RunPlan(Scenario run_scenario, UpOptions run_options);

  // The directory that holds this host's nodes.
  [[nodiscard]] std::filesystem::path get_nodes_directory() const;
  [[nodiscard]] Endpoints make_endpoints() const;
  void report_warning(const std::string& message) const;

  Scenario scenario;
  UpOptions options;
  Topology topology;
  Placement placement;
  RunSecret secret;
  // Differs between two hosts that were given different scenarios or host lists.
  std::uint64_t fingerprint;

 private:
  [[nodiscard]] std::uint64_t compute_fingerprint() const;
};

}  // namespace ridgeline
