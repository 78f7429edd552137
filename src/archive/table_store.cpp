#include "archive/table_store.h"

#include "archive/record.h"
#include "core/state_file.h"
#include "wire/message_codec.h"

namespace ridgeline::archive {
namespace {

constexpr Duration kRetryDelay = 10s;

struct EndedSession {
  std::string token_hash;
  UtcTime expiry;
};

// The logouts that 0.8.0 stored.
std::vector<TableRecord> read_ended_sessions(FileSystem& file_system) {
  const SharedBytes content = read_state_file(file_system, "ended-sessions").value_or(SharedBytes());
  ByteReader reader(content.view());
  const auto checksum = reader.read<std::uint64_t>();
  const ByteView encoded = reader.read_remaining();
  const auto sessions = ridgeline::parse_message<std::variant<std::vector<EndedSession>>>(
      {.version = 1, .first_type = 193}, {Bytes(encoded.begin(), encoded.end())});
  std::vector<TableRecord> records;
  if (!sessions || compute_checksum(encoded) != checksum) return records;
  for (const auto& [token_hash, expiry] : std::get<0>(*sessions))
    records.push_back({.key = std::string(kEndedSessionPrefix) + token_hash, .expiry = expiry});
  return records;
}

}  // namespace

TableStore::TableStore(const NodeContext& context)
    : context_(context),
      table_([&context](NodeId node, Message message) { context.network->send(node, std::move(message)); },
             [](const TableRecordPointer& /*record*/) {}) {}

void TableStore::load_file() {
  // Its result may be that of another mount.
  if (std::exchange(write_, nullptr)) table_.finish_write(/*is_durable=*/false);
  table_.load_file(read_table_file(*context_.file_system));
  table_.put_records(read_ended_sessions(*context_.file_system));
}

MonotonicTime TableStore::save_changes(MonotonicTime now) {
  // One clock that is ahead must not delete records.
  if (context_.wall_clock != nullptr)
    table_.remove_expired_records(std::min(table_.get_announced_time(), context_.wall_clock->get_utc(now)));
  if (write_ && write_->is_done) {
    const bool is_durable = std::exchange(write_, nullptr)->result.value_or(false);
    table_.finish_write(is_durable);
    if (!is_durable) retry_time_ = now + kRetryDelay;
  }
  if (now < retry_time_) return retry_time_;
  std::optional<TableWrite> write = table_.take_write();
  if (!write) return kNever;
  write_ = start_disk_task(
      {.file_system = context_.file_system, .queue = context_.disk_queue}, IoClass::kBackground,
      [content = *std::move(write)](FileSystem& file_system) { return write_table_file(file_system, content); });
  return write_->is_done ? now : kNever;
}

}  // namespace ridgeline::archive
