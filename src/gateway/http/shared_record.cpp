#include "gateway/http/shared_record.h"

#include <fmt/format.h>

#include <set>

namespace ridgeline {
namespace {

using nlohmann::ordered_json;

bool is_newer(const SharedRecord& first, const SharedRecord& second) {
  return std::tie(first.version, first.value) > std::tie(second.version, second.value);
}

bool has_seen(const SharedRecord& record, EditId edit) {
  const auto entry = record.seen_edits.find(edit.first);
  return entry != record.seen_edits.end() && entry->second >= edit.second;
}

bool has_seen_all(const SharedRecord& record, const SharedRecord& other) {
  return std::ranges::all_of(other.seen_edits, [&](EditId edit) { return has_seen(record, edit); });
}

// A list that 0.5.0 stored has no history. Every gateway derives the same one, with the version as the writer.
SharedRecord add_history(SharedRecord record) {
  if (!record.seen_edits.empty() || record.value.empty()) return record;
  const std::size_t item_count = ordered_json::parse(record.value).size();
  for (std::size_t index = 0; index < item_count; ++index) record.item_ids.emplace_back(record.version, index);
  record.seen_edits[record.version] = item_count;
  return record;
}

SharedRecord merge_lists(const SharedRecord& newer, const SharedRecord& older) {
  SharedRecord merged{.version = newer.version + 1, .seen_edits = newer.seen_edits};
  for (const auto& [writer, counter] : older.seen_edits)
    merged.seen_edits[writer] = std::max(merged.seen_edits[writer], counter);

  ordered_json items = ordered_json::array();
  std::set<std::string> kept_texts;
  // The last suffix tried for each name in use.
  std::map<std::string, int> suffixes;
  const std::set<EditId> older_ids(older.item_ids.begin(), older.item_ids.end());
  std::size_t index = 0;
  for (const ordered_json& item : ordered_json::parse(newer.value)) {
    const EditId id = newer.item_ids.at(index++);
    if (has_seen(older, id) && !older_ids.contains(id)) continue;
    kept_texts.insert(item.dump());
    suffixes.emplace(item.at("name"), 1);
    items.push_back(item);
    merged.item_ids.push_back(id);
  }
  index = 0;
  for (ordered_json& item : ordered_json::parse(older.value)) {
    const EditId id = older.item_ids.at(index++);
    if (has_seen(newer, id) || kept_texts.contains(item.dump())) continue;
    const std::string name = item.at("name");
    while (!suffixes.emplace(item["name"], 1).second) item["name"] = fmt::format("{} ({})", name, ++suffixes[name]);
    items.push_back(item);
    merged.item_ids.push_back(id);
  }
  merged.value = items.dump();
  return merged;
}

}  // namespace

SharedRecord ListWriter::replace_items(SharedRecord base, const ordered_json& items, std::uint64_t min_version) {
  base = add_history(std::move(base));
  std::multimap<std::string, EditId> base_ids;
  if (!base.value.empty()) {
    for (const ordered_json& item : ordered_json::parse(base.value))
      base_ids.emplace(item.dump(), base.item_ids.at(base_ids.size()));
  }
  SharedRecord record{.version = std::max(base.version + 1, min_version),
                      .value = items.dump(),
                      .seen_edits = std::move(base.seen_edits)};
  for (const ordered_json& item : items) {
    const auto unchanged = base_ids.extract(item.dump());
    record.item_ids.push_back(unchanged ? unchanged.mapped() : EditId{id_, ++counter_});
  }
  record.seen_edits[id_] = ++counter_;
  return record;
}

std::optional<SharedRecord> merge_records(const SharedRecord& stored, const SharedRecord& incoming) {
  if (incoming.seen_edits.empty() || incoming.seen_edits == stored.seen_edits)
    return is_newer(incoming, stored) ? std::optional(incoming) : std::nullopt;
  const SharedRecord own = add_history(stored);
  if (has_seen_all(own, incoming)) return std::nullopt;
  if (has_seen_all(incoming, own)) return incoming;
  return is_newer(incoming, own) ? merge_lists(incoming, own) : merge_lists(own, incoming);
}

}  // namespace ridgeline
