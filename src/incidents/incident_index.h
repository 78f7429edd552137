#pragma once

#include "incidents/incident.h"

namespace ridgeline {

using IncidentPointer = std::shared_ptr<const Incident>;

// A gateway's view of the replicated table: its incidents, masks, links and detectors. Not thread-safe.
class IncidentIndex {
 public:
  struct Changes {
    std::vector<IncidentPointer> incidents;
    // Pass it to the next list_changes().
    std::uint64_t sequence = 0;
    // `incidents` has all, because an incident may have been removed.
    bool is_complete = false;
  };

  // Ignores a record that is outdated, or about something else.
  void merge_record(const TableRecordPointer& record);
  // Merges `record`, and returns it for the table.
  TableRecord put_record(const IncidentRecord& record, UtcTime expiry);
  void remove_expired_records(UtcTime utc);

  // Null if there is none.
  [[nodiscard]] IncidentPointer find_incident(IncidentId id);
  // Those that have changed after `sequence`. 0 gives all.
  [[nodiscard]] Changes list_changes(std::uint64_t sequence);
  // The open ones, and those whose state has changed since `time`.
  [[nodiscard]] std::vector<IncidentPointer> list_recent_incidents(UtcTime time);

  // The stored form of the record that has the key of `prototype`. Null if there is none.
  [[nodiscard]] TableRecordPointer find_stored_record(const IncidentRecord& prototype) const;
  [[nodiscard]] std::vector<TableRecordPointer> list_stored_records(IncidentId incident) const;
  // `Record` is Mask, ShareLink, DetectorReport or CameraPatrol.
  template <typename Record>
  [[nodiscard]] std::optional<Record> find_record(const Record& prototype) const {
    const auto entry = entries_.find(make_record_key(prototype));
    return entry == entries_.end() ? std::nullopt : std::optional(std::get<Record>(entry->second.content));
  }
  template <typename Record>
  [[nodiscard]] std::vector<Record> list_records() const {
    const std::string key = make_record_key(Record{});
    std::vector<Record> records;
    for (const IncidentRecord* record : list_prefix(key.substr(0, key.find('/') + 1)))
      records.push_back(std::get<Record>(*record));
    return records;
  }
  // Including those that have ended or been removed.
  [[nodiscard]] std::vector<Mask> list_masks(CameraId camera) const;

 private:
  struct Entry {
    TableRecordPointer record;
    IncidentRecord content;
  };
  struct BuiltIncident {
    IncidentPointer incident;
    std::uint64_t sequence = 0;
  };

  [[nodiscard]] std::vector<const IncidentRecord*> list_prefix(const std::string& prefix) const;
  void erase_entry(std::map<std::string, Entry>::iterator entry);
  void mark_outdated(const IncidentRecord& record);
  void rebuild_incidents();

  std::map<std::string, Entry> entries_;
  std::set<std::pair<UtcTime, std::string>> keys_by_expiry_;
  std::set<std::pair<CameraId, std::uint64_t>> mask_ids_;
  std::set<IncidentId> outdated_ids_;
  std::map<IncidentId, BuiltIncident> incidents_;
  std::map<std::uint64_t, IncidentPointer> incidents_by_sequence_;
  // By Incident::state_time, or by the maximum for an open one.
  std::map<std::pair<UtcTime, IncidentId>, IncidentPointer> incidents_by_end_time_;
  std::uint64_t sequence_ = 1;
  // When an open incident was last removed.
  std::uint64_t removal_sequence_ = 1;
};

}  // namespace ridgeline
