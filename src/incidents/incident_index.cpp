#include "incidents/incident_index.h"

#include <utility>

namespace ridgeline {
namespace {

std::pair<UtcTime, IncidentId> make_end_time_key(const Incident& incident) {
  return {incident.is_open() ? UtcTime::max() : incident.state_time, incident.id};
}

template <typename Map>
std::vector<IncidentPointer> list_values_from(const Map& incidents, const typename Map::key_type& first_key) {
  std::vector<IncidentPointer> values;
  for (auto entry = incidents.lower_bound(first_key); entry != incidents.end(); ++entry)
    values.push_back(entry->second);
  return values;
}

}  // namespace

void IncidentIndex::merge_record(const TableRecordPointer& record) {
  const auto stored = entries_.find(record->key);
  if (stored != entries_.end() && !record->supersedes(*stored->second.record)) return;
  std::optional<IncidentRecord> content = parse_incident_record(*record);
  if (!content || make_record_key(*content) != record->key) return;
  if (stored != entries_.end()) erase_entry(stored);
  mark_outdated(*content);
  if (const auto* mask = std::get_if<Mask>(&*content)) mask_ids_.emplace(mask->camera, mask->id);
  keys_by_expiry_.emplace(record->expiry, record->key);
  entries_.emplace(record->key, Entry{record, *std::move(content)});
}

TableRecord IncidentIndex::put_record(const IncidentRecord& record, UtcTime expiry) {
  const auto encoded = std::make_shared<const TableRecord>(encode_incident_record(record, expiry));
  merge_record(encoded);
  return *entries_.at(encoded->key).record;
}

void IncidentIndex::remove_expired_records(UtcTime utc) {
  while (!keys_by_expiry_.empty() && keys_by_expiry_.begin()->first < utc)
    erase_entry(entries_.find(keys_by_expiry_.begin()->second));
}

IncidentPointer IncidentIndex::find_incident(IncidentId id) {
  rebuild_incidents();
  const auto built = incidents_.find(id);
  return built == incidents_.end() ? nullptr : built->second.incident;
}

IncidentIndex::Changes IncidentIndex::list_changes(std::uint64_t sequence) {
  rebuild_incidents();
  const bool is_complete = sequence < removal_sequence_ || sequence > sequence_;
  return {list_values_from(incidents_by_sequence_, is_complete ? 0 : sequence + 1), sequence_, is_complete};
}

std::vector<IncidentPointer> IncidentIndex::list_recent_incidents(UtcTime time) {
  rebuild_incidents();
  return list_values_from(incidents_by_end_time_, {time, 0});
}

TableRecordPointer IncidentIndex::find_stored_record(const IncidentRecord& prototype) const {
  const auto entry = entries_.find(make_record_key(prototype));
  return entry == entries_.end() ? nullptr : entry->second.record;
}

std::vector<TableRecordPointer> IncidentIndex::list_stored_records(IncidentId incident) const {
  std::vector<TableRecordPointer> records;
  for (const IncidentRecord* record : list_prefix(make_incident_prefix(incident)))
    records.push_back(find_stored_record(*record));
  return records;
}

std::vector<Mask> IncidentIndex::list_masks(CameraId camera) const {
  std::vector<Mask> masks;
  for (auto id = mask_ids_.lower_bound({camera, 0}); id != mask_ids_.end() && id->first == camera; ++id)
    masks.push_back(find_record(Mask{.id = id->second}).value());
  return masks;
}

std::vector<const IncidentRecord*> IncidentIndex::list_prefix(const std::string& prefix) const {
  std::vector<const IncidentRecord*> records;
  for (auto entry = entries_.lower_bound(prefix); entry != entries_.end() && entry->first.starts_with(prefix); ++entry)
    records.push_back(&entry->second.content);
  return records;
}

void IncidentIndex::erase_entry(std::map<std::string, Entry>::iterator entry) {
  const auto& [record, content] = entry->second;
  mark_outdated(content);
  if (const auto* mask = std::get_if<Mask>(&content)) mask_ids_.erase({mask->camera, mask->id});
  keys_by_expiry_.erase({record->expiry, record->key});
  entries_.erase(entry);
}

void IncidentIndex::mark_outdated(const IncidentRecord& record) {
  const auto mark_incident = [&](const auto& content) {
    if constexpr (requires { IncidentId{content.incident}; }) outdated_ids_.insert(content.incident);
  };
  std::visit(mark_incident, record);
}

void IncidentIndex::rebuild_incidents() {
  for (const IncidentId id : std::exchange(outdated_ids_, {})) {
    std::optional<Incident> incident = build_incident(id, list_prefix(make_incident_prefix(id)));
    ++sequence_;
    if (const auto previous = incidents_.extract(id)) {
      incidents_by_sequence_.erase(previous.mapped().sequence);
      incidents_by_end_time_.erase(make_end_time_key(*previous.mapped().incident));
      if (!incident && previous.mapped().incident->is_open()) removal_sequence_ = sequence_;
    }
    if (!incident) continue;
    const auto built = std::make_shared<const Incident>(*std::move(incident));
    incidents_[id] = {built, sequence_};
    incidents_by_sequence_[sequence_] = incidents_by_end_time_[make_end_time_key(*built)] = built;
  }
}

}  // namespace ridgeline
