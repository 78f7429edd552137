#include "gateway/http/shared_records.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "core/error.h"
#include "runtime/text_file.h"

namespace ridgeline {
namespace {

using nlohmann::json;

constexpr int kFileVersion = 1;
// A message is this version and type, and then one record as JSON. One without a record ends the whole table.
// A proposal has its record under "proposal".
constexpr std::array<std::uint8_t, 2> kMessagePrefix{1, 192};

json describe_record(const std::string& key, const SharedRecord& record) {
  json result{{"key", key}, {"version", record.version}, {"value", record.value}};
  if (record.expiry) result["expiry_us"] = record.expiry->time_since_epoch().count();
  if (!record.seen_edits.empty()) {
    result["item_ids"] = record.item_ids;
    result["seen_edits"] = record.seen_edits;
  }
  return result;
}

// Throws json::exception.
std::pair<std::string, SharedRecord> parse_record(const json& entry) {
  SharedRecord record{entry.at("version"), entry.at("value")};
  if (entry.contains("expiry_us")) record.expiry = UtcTime{Duration{entry["expiry_us"].get<std::int64_t>()}};
  if (entry.contains("seen_edits")) {
    entry.at("item_ids").get_to(record.item_ids);
    entry["seen_edits"].get_to(record.seen_edits);
  }
  return {entry.at("key"), std::move(record)};
}

Message make_message(std::string_view text) {
  Message message;
  message.header.assign(kMessagePrefix.begin(), kMessagePrefix.end());
  std::ranges::copy(text, std::back_inserter(message.header));
  return message;
}

}  // namespace

std::string make_ended_session_key(const std::string& token_hash) {
  return std::string(kEndedSessionPrefix) + token_hash;
}

SharedRecords::SharedRecords(const std::filesystem::path& directory) {
  if (directory.empty()) return;
  std::filesystem::create_directories(directory);
  path_ = directory / "records.json";
  if (std::filesystem::exists(path_)) load_records();
}

void SharedRecords::start(Send send, std::size_t peer_count, std::function<void()> on_change) {
  send_ = std::move(send);
  on_change_ = std::move(on_change);
  peer_count_ = peer_count;
  is_caught_up_ = peer_count == 0;
}

void SharedRecords::handle_peer_connected(NodeId peer) {
  peers_.insert(peer);
  const std::scoped_lock lock(mutex_);
  for (const auto& [key, record] : records_) send_(peer, make_message(describe_record(key, record).dump()));
  send_(peer, make_message(""));
}

bool SharedRecords::handle_peer_message(NodeId peer, const Message& message) {
  const ByteView header = message.header;
  if (header.size() < kMessagePrefix.size() ||
      !std::ranges::equal(header.first(kMessagePrefix.size()), kMessagePrefix)) {
    return false;
  }
  const ByteView text = header.subspan(kMessagePrefix.size());
  if (text.empty()) {
    synchronized_peers_.insert(peer);
    is_caught_up_ = synchronized_peers_.size() >= peer_count_;
    return true;
  }
  try {
    const json content = json::parse(text.begin(), text.end());
    const bool is_proposal = content.contains("proposal");
    const auto [key, record] = parse_record(is_proposal ? content["proposal"] : content);
    if (is_proposal ? replace_record(key, content.at("base_version"), record) : put_record(key, record)) on_change_();
    return true;
  } catch (const json::exception&) {
    return false;
  } catch (const std::out_of_range&) {
    return false;
  }
}

bool SharedRecords::put_record(const std::string& key, const SharedRecord& record) {
  // A greater counter proves nothing, since it may be that of a competing edit at this gateway.
  for (const auto& [writer, counter] : record.seen_edits) {
    if (const auto proposal = proposals_.find({writer, counter}); proposal != proposals_.end()) proposal->second = true;
  }
  const std::optional<SharedRecord> stored = find_record(key);
  std::optional<SharedRecord> merged = stored ? merge_records(*stored, record) : record;
  if (!merged) return false;
  const Message message = make_message(describe_record(key, *merged).dump());
  {
    const std::scoped_lock lock(mutex_);
    records_[key] = *std::move(merged);
    ++change_count_;
    // Otherwise gateways would erase it and return it to each other without end.
    if (record.expiry && *record.expiry < expiry_limit_) return false;
  }
  // A peer's change is passed on too, since that peer may fail before it has told the others.
  for (const NodeId peer : peers_) send_(peer, message);
  return true;
}

bool SharedRecords::replace_record(const std::string& key, std::uint64_t base_version, const SharedRecord& record) {
  const SharedRecord stored = find_record(key).value_or(SharedRecord{});
  return stored.version == base_version ? put_record(key, record) : stored.seen_edits == record.seen_edits;
}

void SharedRecords::propose_record(NodeId peer, const std::string& key, std::uint64_t base_version,
                                   const SharedRecord& record, EditId edit) {
  proposals_[edit] = false;
  send_(peer, make_message(json{{"proposal", describe_record(key, record)}, {"base_version", base_version}}.dump()));
}

bool SharedRecords::finish_proposal(EditId edit) {
  const auto proposal = proposals_.extract(edit);
  return proposal && proposal.mapped();
}

std::uint64_t SharedRecords::get_version(const std::string& key) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = records_.find(key);
  return entry == records_.end() ? 0 : entry->second.version;
}

std::optional<SharedRecord> SharedRecords::find_record(const std::string& key) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = records_.find(key);
  return entry == records_.end() ? std::nullopt : std::optional(entry->second);
}

void SharedRecords::visit_records(
    const std::string& prefix,
    const std::function<void(const std::string& key, const SharedRecord& record)>& visitor) const {
  const std::scoped_lock lock(mutex_);
  for (auto entry = records_.lower_bound(prefix); entry != records_.end() && entry->first.starts_with(prefix); ++entry)
    visitor(entry->first, entry->second);
}

std::vector<TableRecord> SharedRecords::list_ended_sessions() const {
  std::vector<TableRecord> sessions;
  visit_records(std::string(kEndedSessionPrefix), [&](const std::string& key, const SharedRecord& record) {
    if (record.expiry) sessions.push_back({.key = key, .expiry = *record.expiry});
  });
  return sessions;
}

void SharedRecords::save_records(UtcTime now) {
  std::unique_lock lock(mutex_);
  // Without a confirmed time, `now` is the minimum.
  if (now != UtcTime::min()) expiry_limit_ = now;
  std::erase_if(records_, [&](const auto& entry) { return entry.second.expiry && *entry.second.expiry < now; });
  if (!has_unsaved_changes()) return;
  const std::map<std::string, SharedRecord> records = records_;
  const std::uint64_t change_count = change_count_;
  lock.unlock();

  json document{{"version", kFileVersion}, {"records", json::array()}};
  for (const auto& [key, record] : records) document["records"].push_back(describe_record(key, record));
  const std::filesystem::path next_path = path_.string() + ".next";
  write_secret_file(next_path, document.dump());
  sync_path(next_path);
  std::filesystem::rename(next_path, path_);
  sync_path(path_.parent_path());
  saved_change_count_ = change_count;
}

void SharedRecords::load_records() {
  int version = kFileVersion;
  try {
    const json document = json::parse(read_text_file(path_));
    version = document.at("version");
    if (version == kFileVersion) {
      for (const json& entry : document.at("records")) records_.insert(parse_record(entry));
    }
  } catch (const std::exception& error) {
    const std::string damaged_path = path_.string() + ".damaged";
    spdlog::error("moving {} to {}; its records will come from the other gateways: {}", path_.string(), damaged_path,
                  error.what());
    // A failing disk must not keep the gateway from carrying video.
    std::error_code ignored_error;
    std::filesystem::rename(path_, damaged_path, ignored_error);
  }
  if (version != kFileVersion) {
    throw ConfigError(
        fmt::format("{} has version {}, but this program reads {}", path_.string(), version, kFileVersion));
  }
}

}  // namespace ridgeline
