#include "gateway/http/incident_job.h"

#include "core/exponential_backoff.h"
#include "gateway/http/archive_call.h"
#include "gateway/http/incident_json.h"

namespace ridgeline {
namespace {

constexpr Duration kPollInterval = 200ms;
constexpr Duration kTakeoverDelay = 15s;
constexpr std::string_view kHoldCreatorPrefix = "incident ";

struct PendingIncident {
  MonotonicTime start_time;
  ExponentialBackoff backoff{1s, 1min, 1h};
};

int count_preceding_gateways(Gateway& gateway, MonotonicTime now) {
  const HealthSnapshot health = gateway.get_health(now);
  return static_cast<int>(std::ranges::count_if(
      health.peers, [&](const WiredNodeSnapshot& peer) { return peer.is_up && peer.node < health.self.node; }));
}

// Advances `sequence`.
IncidentIndex::Changes take_changes(ServerState& server, std::uint64_t& sequence) {
  IncidentIndex::Changes changes =
      server.table.use_index([&](IncidentIndex& index) { return index.list_changes(sequence); });
  sequence = changes.sequence;
  return changes;
}

// What preceded the confirmation has the retention of an alarm.
void extend_retention(IncidentIndex& index, const Incident& incident, std::vector<TableRecord>& records) {
  const UtcTime expiry = incident.start_time + kIncidentRetention;
  for (const TableRecordPointer& stored : index.list_stored_records(incident.id)) {
    if (stored->expiry >= expiry) continue;
    records.push_back(*stored);
    records.back().expiry = expiry;
  }
}

class HoldJob final : public IncidentJob {
 public:
  explicit HoldJob(ServerState& server) : server_(server) {}

  [[nodiscard]] bool is_needed(const Incident& incident) const override {
    return lacks_hold(incident) || find_replaced_hold(incident) != nullptr;
  }

  // Does one step. A hold is released only after the archive has confirmed its successor.
  Task<bool> run(IncidentPointer incident) override {
    IncidentHold state{.incident = incident->id, .revision = incident->revision};
    std::function<void(ArchiveClient&, MonotonicTime, ArchiveClient::HoldCallback)> action;
    if (const IncidentHold* replaced = find_replaced_hold(*incident)) {
      state = *replaced;
      state.is_released = true;
      action = [id = state.id](ArchiveClient& archive, MonotonicTime now, ArchiveClient::HoldCallback callback) {
        archive.release_hold(now, id, std::move(callback));
      };
    } else {
      const Hold hold = make_hold(*incident);
      state.id = hold.id;
      action = [hold](ArchiveClient& archive, MonotonicTime now, ArchiveClient::HoldCallback callback) {
        archive.add_hold(now, hold, std::move(callback));
      };
    }
    const HoldResult result = co_await call_archive<HoldResult>(server_, action);
    if (result.status != HoldStatus::kOk && result.status != HoldStatus::kNotFound) co_return false;
    state.is_released = state.is_released || result.status == HoldStatus::kNotFound;
    server_.table.put_incident_record(state, incident->start_time + kIncidentRetention);
    co_return true;
  }

 private:
  // A hold of a later revision is that of changes that have yet to arrive here.
  static const IncidentHold* find_replaced_hold(const Incident& incident) {
    if (!is_held(incident)) return nullptr;
    const std::uint64_t id = incident.plan_hold().value().id;
    const auto hold = std::ranges::find_if(incident.holds, [&](const IncidentHold& entry) {
      return entry.id != id && !entry.is_released && entry.revision < incident.revision;
    });
    return hold == incident.holds.end() ? nullptr : &*hold;
  }

  [[nodiscard]] Hold make_hold(const Incident& incident) const {
    constexpr std::size_t kMaxNameBytes = 1000;
    HoldPlan plan = incident.plan_hold().value();
    return {plan.id,
            get_incident_name(*server_.get_directory(), incident).substr(0, kMaxNameBytes),
            std::string(kHoldCreatorPrefix) + format_record_id(incident.id),
            server_.get_utc(),
            std::move(plan.cameras),
            plan.begin,
            plan.end};
  }

  ServerState& server_;
};

}  // namespace

Task<> run_incident_job(ServerState& server, IncidentJob& job) {
  asio::steady_timer timer(co_await asio::this_coro::executor);
  std::map<IncidentId, PendingIncident> pending;
  std::uint64_t sequence = 0;
  co_await server.wait_for_table();
  while (!job.is_obsolete()) {
    for (const IncidentPointer& incident : take_changes(server, sequence).incidents)
      pending.try_emplace(incident->id, PendingIncident{server.get_now()});
    int rank = 0;
    if (!pending.empty()) rank = co_await server.call_gateway(count_preceding_gateways);
    for (auto entry = pending.begin(); entry != pending.end() && !job.is_obsolete();) {
      const IncidentPointer incident =
          server.table.use_index([&](IncidentIndex& index) { return index.find_incident(entry->first); });
      if (!incident || !job.is_needed(*incident)) {
        entry = pending.erase(entry);
        continue;
      }
      PendingIncident& state = entry++->second;
      if (server.get_now() < state.start_time + rank * kTakeoverDelay || state.backoff.is_waiting(server.get_now()))
        continue;
      const bool is_done = co_await job.run(incident);
      if (!is_done) state.backoff.record_failure(server.get_now());
    }
    co_await wait_for_timer(timer, kPollInterval);
  }
}

Task<> keep_incidents(ServerState& server) {
  asio::steady_timer timer(co_await asio::this_coro::executor);
  std::set<CameraId> pinned_cameras;
  for (std::uint64_t sequence = 0;;) {
    co_await wait_for_timer(timer, kPollInterval);
    const IncidentIndex::Changes changes = take_changes(server, sequence);
    if (changes.incidents.empty() && !changes.is_complete) continue;
    std::vector<TableRecord> records;
    std::set<CameraId> cameras;
    server.table.use_index([&](IncidentIndex& index) {
      for (const IncidentPointer& incident : changes.incidents) {
        if (incident->was_confirmed()) extend_retention(index, *incident, records);
      }
      for (const IncidentPointer& incident : index.list_recent_incidents(UtcTime::max())) {
        if (incident->is_active()) cameras.insert(incident->cameras.begin(), incident->cameras.end());
      }
    });
    if (!records.empty()) server.table.put_records(std::move(records));
    if (std::exchange(pinned_cameras, cameras) == cameras) continue;
    const auto pin_cameras = [&loop = server.loop, cameras](Gateway& gateway, MonotonicTime now) {
      gateway.set_incident_cameras(now, cameras);
      loop.request_poll();
      return true;
    };
    co_await server.call_gateway(pin_cameras);
  }
}

Task<> hold_incident_footage(ServerState& server) {
  HoldJob job(server);
  co_await run_incident_job(server, job);
}

void record_hold_release(ServerState& server, const Hold& hold) {
  if (!hold.created_by.starts_with(kHoldCreatorPrefix)) return;
  const IncidentId id = parse_record_id(hold.created_by.substr(kHoldCreatorPrefix.size())).value_or(0);
  const IncidentPointer incident =
      server.table.use_index([&](IncidentIndex& index) { return index.find_incident(id); });
  if (incident)
    server.table.put_incident_record(IncidentHold{id, hold.id, incident->revision, true},
                                     incident->start_time + kIncidentRetention);
}

bool lacks_hold(const Incident& incident) {
  const std::optional<HoldPlan> plan = incident.plan_hold();
  return plan && std::ranges::count(incident.holds, plan->id, &IncidentHold::id) == 0;
}

}  // namespace ridgeline
