#pragma once

#include "testbed/up/up.h"

namespace ridgeline {

// A host that hears nothing from the other side for this long gives up, whether before or during the run.
inline constexpr Duration kHostTimeout = 180s;

// One host's part in a run. Destroying it kills the host's processes.
class Supervisor {
 public:
  virtual ~Supervisor() = default;

  // Call it every few milliseconds until it returns false, at the end of the run. Throws if the run has failed.
  virtual bool poll() = 0;
  // Returns whether the run goes on, to an orderly end.
  virtual bool handle_interrupt() { return false; }
  // Tells the other hosts. Run the io_context briefly afterwards.
  virtual void announce_failure(const std::string& message) = 0;
  // At the end of the run. Empty if this host writes no report.
  [[nodiscard]] virtual std::optional<ReportInputs> make_report_inputs() const { return std::nullopt; }
};

}  // namespace ridgeline
