#include "replication/replicated_table.h"

#include <xxhash.h>

#include <utility>

namespace ridgeline {
namespace {

// Both bound the memory while nodes or the disk fail. The oldest are then never confirmed.
constexpr std::size_t kMaxSaveCount = 4096;
constexpr std::size_t kMaxPendingAckCount = 4096;
// The file is replaced once it has this many outdated records, and as many as current ones.
constexpr std::size_t kMinOutdatedCount = 1000;
constexpr Duration kAnnouncementInterval = 1min;

std::int64_t get_expiry_day(const TableRecord& record) {
  return std::chrono::floor<std::chrono::days>(record.expiry.time_since_epoch()).count();
}

std::uint64_t hash_record(const TableRecord& record) {
  const std::uint64_t key_hash = XXH3_64bits_withSeed(record.key.data(), record.key.size(), record.version);
  const auto expiry = static_cast<std::uint64_t>(record.expiry.time_since_epoch().count());
  return XXH3_64bits_withSeed(record.value.data(), record.value.size(), key_hash + expiry);
}

}  // namespace

void ReplicatedTable::load_file(TableFile file) {
  needs_replacement_ = !file.is_intact || file.records.empty() || !records_.empty();
  file_record_count_ = file.records.size();
  merge_records(std::move(file.records));
  appended_records_.clear();
  has_unwritten_records_ = needs_replacement_ && !records_.empty();
}

void ReplicatedTable::synchronize_node(NodeId node) {
  nodes_.insert(node);
  synchronized_nodes_.erase(node);
  send_digest(node, /*is_reply=*/false);
}

bool ReplicatedTable::handle_message(NodeId sender, const Message& message) {
  std::optional<TableMessage> parsed = parse_table_message(message);
  if (!parsed) return false;
  if (auto* update = std::get_if<TableUpdate>(&*parsed)) {
    // The sender may fail before it has told the others.
    forward_records(merge_records(std::move(update->records)), sender);
    if (update->save_id != 0 && pending_acks_.size() < kMaxPendingAckCount)
      pending_acks_.emplace_back(sender, update->save_id);
  } else if (const auto* ack = std::get_if<TableAck>(&*parsed)) {
    count_copy(ack->save_id);
  } else if (const auto* time = std::get_if<TableTime>(&*parsed)) {
    announced_time_ = time->utc;
  } else {
    handle_digest(sender, std::get<TableDigest>(*parsed));
  }
  return true;
}

void ReplicatedTable::put_records(std::vector<TableRecord> records) {
  forward_records(merge_records(std::move(records)), std::nullopt);
}

void ReplicatedTable::save_records(std::vector<TableRecord> records, int copy_count, std::function<void()> on_saved) {
  if (saves_.size() == kMaxSaveCount) saves_.erase(saves_.begin());
  saves_[++last_save_id_] = {copy_count, std::move(on_saved)};
  const Message message = encode_table_message(TableUpdate{records, last_save_id_});
  for (const NodeId node : nodes_) send_(node, message);
  merge_records(std::move(records));
  if (pending_acks_.size() < kMaxPendingAckCount) pending_acks_.emplace_back(std::nullopt, last_save_id_);
}

void ReplicatedTable::remove_expired_records(UtcTime utc) {
  expiry_limit_ = utc;
  while (!buckets_.empty()) {
    const TableRecordPointer oldest = *buckets_.begin()->second.records.begin();
    if (oldest->expiry >= utc) break;
    erase_record(oldest);
  }
}

void ReplicatedTable::announce_time(UtcTime utc) {
  if (std::chrono::abs(utc - announced_time_) < kAnnouncementInterval) return;
  announced_time_ = utc;
  for (const NodeId node : nodes_) {
    if (node.role == Role::kArchive) send_(node, encode_table_message(TableTime{utc}));
  }
}

std::optional<TableWrite> ReplicatedTable::take_write() {
  if (writing_acks_) return std::nullopt;
  if (!has_unwritten_records_) {
    send_acks(std::exchange(pending_acks_, {}));
    return std::nullopt;
  }
  has_unwritten_records_ = false;
  writing_acks_ = std::exchange(pending_acks_, {});
  TableWrite write{std::exchange(appended_records_, {})};
  file_record_count_ += write.records.size();
  write.replaces_file = std::exchange(needs_replacement_, false) ||
                        file_record_count_ > records_.size() + std::max(records_.size(), kMinOutdatedCount);
  if (write.replaces_file) {
    write.records.clear();
    for (const auto& [key, record] : records_) write.records.push_back(record);
    file_record_count_ = records_.size();
    needs_replacement_ = records_.empty();
  }
  return write;
}

void ReplicatedTable::finish_write(bool is_durable) {
  const std::vector<PendingAck> acks = std::exchange(writing_acks_, std::nullopt).value();
  if (is_durable) return send_acks(acks);
  // An append may have left a torn record.
  needs_replacement_ = has_unwritten_records_ = true;
  appended_records_.clear();
  pending_acks_.insert(pending_acks_.begin(), acks.begin(), acks.end());
  pending_acks_.resize(std::min(pending_acks_.size(), kMaxPendingAckCount));
}

std::vector<TableRecordPointer> ReplicatedTable::merge_records(std::vector<TableRecord> records) {
  std::vector<TableRecordPointer> merged;
  for (TableRecord& incoming : records) {
    if (const auto stored = records_.find(incoming.key); stored != records_.end()) {
      if (!incoming.supersedes(*stored->second)) continue;
      erase_record(TableRecordPointer(stored->second));
    }
    const auto record = std::make_shared<const TableRecord>(std::move(incoming));
    records_.emplace(record->key, record);
    Bucket& bucket = buckets_[get_expiry_day(*record)];
    bucket.hash ^= hash_record(*record);
    bucket.records.insert(record);
    has_unwritten_records_ = true;
    if (!needs_replacement_) appended_records_.push_back(record);
    on_record_(record);
    // Otherwise nodes would erase it and return it to each other without end. It is stored, since the clock may be
    // wrong.
    if (record->expiry >= expiry_limit_) merged.push_back(record);
  }
  // A write that hangs must not keep every outdated record in memory.
  if (appended_records_.size() > records_.size() + kMinOutdatedCount) {
    appended_records_.clear();
    needs_replacement_ = true;
  }
  return merged;
}

void ReplicatedTable::erase_record(const TableRecordPointer& record) {
  const auto bucket = buckets_.find(get_expiry_day(*record));
  bucket->second.hash ^= hash_record(*record);
  bucket->second.records.erase(record);
  if (bucket->second.records.empty()) buckets_.erase(bucket);
  records_.erase(record->key);
}

void ReplicatedTable::forward_records(std::span<const TableRecordPointer> records, std::optional<NodeId> sender) const {
  for (const Message& message : encode_table_updates(records)) {
    for (const NodeId node : nodes_) {
      if (node != sender) send_(node, message);
    }
  }
}

void ReplicatedTable::handle_digest(NodeId sender, const TableDigest& digest) {
  nodes_.insert(sender);
  std::map<std::int64_t, std::uint64_t> hashes;
  for (const auto& [day, hash] : digest.buckets) hashes[day] = hash;
  std::vector<TableRecordPointer> records;
  for (const auto& [day, bucket] : buckets_) {
    if (hashes[day] != bucket.hash) records.insert(records.end(), bucket.records.begin(), bucket.records.end());
  }
  for (Message& message : encode_table_updates(records)) send_(sender, std::move(message));
  if (digest.is_reply) {
    synchronized_nodes_.insert(sender);
  } else {
    send_digest(sender, /*is_reply=*/true);
  }
}

void ReplicatedTable::send_digest(NodeId node, bool is_reply) const {
  TableDigest digest{.is_reply = is_reply};
  for (const auto& [day, bucket] : buckets_) digest.buckets.push_back({day, bucket.hash});
  send_(node, encode_table_message(digest));
}

void ReplicatedTable::send_acks(const std::vector<PendingAck>& acks) {
  for (const auto& [node, save_id] : acks) {
    if (node) {
      send_(*node, encode_table_message(TableAck{save_id}));
    } else {
      count_copy(save_id);
    }
  }
}

void ReplicatedTable::count_copy(std::uint64_t save_id) {
  const auto save = saves_.find(save_id);
  if (save != saves_.end() && --save->second.missing_copy_count == 0) saves_.extract(save).mapped().on_saved();
}

}  // namespace ridgeline
