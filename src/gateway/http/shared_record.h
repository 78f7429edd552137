#pragma once

#include <atomic>
#include <map>
#include <nlohmann/json.hpp>
#include <optional>

#include "core/units.h"

namespace ridgeline {

// A writer and a value of its counter.
using EditId = std::pair<std::uint64_t, std::uint64_t>;

struct SharedRecord {
  std::uint64_t version = 0;
  std::string value;
  // When it may be forgotten. Empty for never.
  std::optional<UtcTime> expiry;
  // Only for a list, whose `value` is a JSON array of objects with a name: an observed-remove set. `item_ids` has the
  // edit that added each item, and `seen_edits` is the version vector of all edits that the list reflects.
  std::vector<EditId> item_ids;
  std::map<std::uint64_t, std::uint64_t> seen_edits;
};

// Thread-safe.
class ListWriter {
 public:
  // `id` must be new at each start, since the disk may have lost this gateway's earlier edits.
  explicit ListWriter(std::uint64_t id) : id_(id) {}

  // Returns the successor of the list `base`, with a version of at least `min_version`.
  SharedRecord replace_items(SharedRecord base, const nlohmann::ordered_json& items, std::uint64_t min_version);
  // The edit that made `record`, which replace_items() has returned.
  [[nodiscard]] EditId get_edit(const SharedRecord& record) const { return {id_, record.seen_edits.at(id_)}; }

 private:
  std::uint64_t id_;
  std::atomic<std::uint64_t> counter_ = 0;
};

// Empty if `incoming` adds nothing to `stored`. Of lists that were edited independently, the result has the additions
// and removals of both; an item that both changed appears twice. Otherwise the greatest (version, value) wins.
// Throws nlohmann::json::exception or std::out_of_range for a malformed list.
std::optional<SharedRecord> merge_records(const SharedRecord& stored, const SharedRecord& incoming);

}  // namespace ridgeline
