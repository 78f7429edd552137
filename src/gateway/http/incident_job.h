#pragma once

#include "gateway/http/server_state.h"

namespace ridgeline {

// Something that one gateway must do for each incident. It records its success in the table, and may run twice.
class IncidentJob {
 public:
  virtual ~IncidentJob() = default;

  [[nodiscard]] virtual bool is_needed(const Incident& incident) const = 0;
  // Returns false if it must be repeated.
  virtual Task<bool> run(IncidentPointer incident) = 0;
  [[nodiscard]] virtual bool is_obsolete() const { return false; }
};

// Returns once `job` is obsolete. The first gateway that is up starts at once, and each later one if the job is still
// needed after a further delay, since the first may reach neither the archive nor the internet.
Task<> run_incident_job(ServerState& server, IncidentJob& job);

// Pins the cameras of active incidents, holds their footage, and keeps the records of confirmed ones. Never returns.
Task<> keep_incidents(ServerState& server);
Task<> hold_incident_footage(ServerState& server);
// Call once an operator has released `hold`, which may be an incident's.
void record_hold_release(ServerState& server, const Hold& hold);
// Whether the archive has yet to confirm the hold that `incident` needs.
bool lacks_hold(const Incident& incident);

}  // namespace ridgeline
