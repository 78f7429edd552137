// What the replicas of a ReplicatedTable exchange; see docs/wired-protocol.md.
#pragma once

#include <optional>
#include <span>
#include <variant>
#include <vector>

#include "core/wired_network.h"
#include "replication/table_record.h"

namespace ridgeline {

struct TableUpdate {
  std::vector<TableRecord> records;
  // Unless it is 0, the receiver replies with a TableAck once its disk has the records.
  std::uint64_t save_id = 0;
};

struct TableAck {
  std::uint64_t save_id = 0;
};

struct BucketHash {
  // The UTC day on which the bucket's records expire.
  std::int64_t day = 0;
  // The XOR of their hashes.
  std::uint64_t hash = 0;
};

// The receiver sends the buckets that differ, and then its own digest unless this is a reply.
struct TableDigest {
  std::vector<BucketHash> buckets;
  bool is_reply = false;
};

// From a gateway whose clock a majority has confirmed, to an archive node.
struct TableTime {
  UtcTime utc;
};

using TableMessage = std::variant<TableUpdate, TableAck, TableDigest, TableTime>;

Message encode_table_message(const TableMessage& message);
// Empty if `message` is malformed, or has another version or type.
std::optional<TableMessage> parse_table_message(const Message& message);
// As many TableUpdates as the limit on a message's size requires.
std::vector<Message> encode_table_updates(std::span<const TableRecordPointer> records);

}  // namespace ridgeline
