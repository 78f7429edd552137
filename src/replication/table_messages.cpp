#include "replication/table_messages.h"

#include "wire/message_codec.h"

namespace ridgeline {
namespace {

// 192 is the tunnel's, which shares the connection, and 0.8.0 sends 193.
constexpr MessageFormat kFormat{.version = 1, .first_type = 194};
constexpr std::size_t kMaxKeyBytes = 256;
constexpr std::size_t kRecordOverheadBytes = 24;
constexpr std::size_t kUpdateBytes = kMaxMessageHeaderBytes / 16;

// Gateways store some keys in JSON.
bool is_valid_key(const std::string& key) {
  return key.size() <= kMaxKeyBytes && std::ranges::all_of(key, [](char byte) { return byte > ' ' && byte <= '~'; });
}

}  // namespace

Message encode_table_message(const TableMessage& message) { return encode_message(kFormat, message); }

std::optional<TableMessage> parse_table_message(const Message& message) {
  std::optional<TableMessage> parsed = parse_message<TableMessage>(kFormat, message);
  const auto* update = parsed ? std::get_if<TableUpdate>(&*parsed) : nullptr;
  if (update != nullptr && !std::ranges::all_of(update->records, is_valid_key, &TableRecord::key)) parsed.reset();
  return parsed;
}

std::vector<Message> encode_table_updates(std::span<const TableRecordPointer> records) {
  std::vector<Message> messages;
  for (auto next = records.begin(); next != records.end();) {
    TableUpdate update;
    for (std::size_t size_bytes = 0; next != records.end() && size_bytes < kUpdateBytes; ++next) {
      update.records.push_back(**next);
      size_bytes += (*next)->key.size() + (*next)->value.size() + kRecordOverheadBytes;
    }
    messages.push_back(encode_table_message(std::move(update)));
  }
  return messages;
}

}  // namespace ridgeline
