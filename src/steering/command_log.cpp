#include "steering/command_log.h"

#include <algorithm>

namespace ridgeline {
namespace {

constexpr std::size_t kMaxEntryCount = 1024;

}  // namespace

bool CommandLog::add_record(MonotonicTime now, const CommandRecord& record) {
  const auto [match, is_new] = entries_.try_emplace(record.id.client, Entry{now, record});
  Entry& entry = match->second;
  if (!is_new) {
    if (record.id.sequence <= entry.record.id.sequence) return false;
    entry = {now, record, entry.spans_boots || record.camera_boot_id != entry.record.camera_boot_id};
  }
  if (entries_.size() > kMaxEntryCount) {
    entries_.erase(std::ranges::min_element(entries_, {}, [](const auto& other) { return other.second.time; }));
  }
  return true;
}

void CommandLog::add_result(BootId camera_boot_id, const SteeringResult& result) {
  const auto match = entries_.find(result.id.client);
  if (match == entries_.end()) return;
  CommandRecord& record = match->second.record;
  // After kExpired, a copy through another gateway may still be applied.
  if (record.id == result.id && record.camera_boot_id == camera_boot_id) {
    record.is_applied = record.is_applied || result.outcome == SteeringOutcome::kApplied;
  }
}

std::optional<SteeringResult> CommandLog::find_result(BootId camera_boot_id, CommandId id) const {
  const auto match = entries_.find(id.client);
  if (match == entries_.end()) return std::nullopt;
  const auto& [time, record, spans_boots] = match->second;
  const bool is_other_boot = record.camera_boot_id != camera_boot_id;
  if (id.sequence < record.id.sequence && (is_other_boot || spans_boots)) {
    return SteeringResult{id, SteeringOutcome::kSuperseded};
  }
  if (id.sequence != record.id.sequence || !is_other_boot) return std::nullopt;
  return SteeringResult{id, record.is_applied ? SteeringOutcome::kApplied : SteeringOutcome::kUnconfirmed};
}

std::vector<std::pair<MonotonicTime, CommandRecord>> CommandLog::list_records(MonotonicTime now) const {
  std::vector<std::pair<MonotonicTime, CommandRecord>> records;
  for (const auto& [client, entry] : entries_) {
    if (now - entry.time < kRetention) records.emplace_back(entry.time, entry.record);
  }
  return records;
}

}  // namespace ridgeline
