// The messages between gateways and archive nodes, and among archive nodes. docs/disk-format.md has the byte layouts.
// Each get_fields() lists a struct's fields in wire order.
#pragma once

#include <limits>
#include <optional>
#include <tuple>
#include <variant>
#include <vector>

#include "core/block.h"
#include "core/wired_network.h"

namespace ridgeline::archive {

// BlockId::to_number(). The largest value is reserved as the end of a range.
using BlockNumber = std::uint64_t;
inline constexpr BlockNumber kEndBlockNumber = std::numeric_limits<BlockNumber>::max();

// The limits of ByteReader::read_time().
inline constexpr Duration kMaxWireDuration{std::int64_t{1} << 60};

struct BlockKey {
  CameraId camera = 0;
  BlockNumber number = 0;
  auto operator<=>(const BlockKey&) const = default;
  static auto get_fields(auto& self) { return std::tie(self.camera, self.number); }
};
inline BlockKey get_key(const BlockHeader& header) { return {header.camera, header.id.to_number()}; }

// Both range types are half-open, and select everything by default.
struct BlockRange {
  BlockNumber begin = 0;
  BlockNumber end = kEndBlockNumber;
  bool operator==(const BlockRange&) const = default;
  [[nodiscard]] bool is_empty() const { return begin >= end; }
  static auto get_fields(auto& self) { return std::tie(self.begin, self.end); }
};

struct TimeRange {
  UtcTime begin{-kMaxWireDuration};
  UtcTime end{kMaxWireDuration};
  bool operator==(const TimeRange&) const = default;
  [[nodiscard]] bool overlaps(TimeRange other) const { return std::max(begin, other.begin) < std::min(end, other.end); }
  static auto get_fields(auto& self) { return std::tie(self.begin, self.end); }
};

struct CameraRange {
  CameraId camera = 0;
  BlockRange blocks;
  static auto get_fields(auto& self) { return std::tie(self.camera, self.blocks); }
};

struct Ping {
  MonotonicTime send_time;
  static auto get_fields(auto& self) { return std::tie(self.send_time); }
};

struct Pong {
  MonotonicTime ping_time;
  bool is_writable = false;
  bool is_reconciled = false;
  bool is_retention_shortened = false;
  std::uint64_t used_bytes = 0;
  Duration oldest_footage_age{};
  static auto get_fields(auto& self) {
    return std::tie(self.ping_time, self.is_writable, self.is_reconciled, self.is_retention_shortened, self.used_bytes,
                    self.oldest_footage_age);
  }
};

struct CameraEpoch {
  CameraId camera = 0;
  std::uint32_t epoch = 0;
  static auto get_fields(auto& self) { return std::tie(self.camera, self.epoch); }
};

struct EpochReport {
  std::vector<CameraEpoch> epochs;
  static auto get_fields(auto& self) { return std::tie(self.epochs); }
};

// The message body is the block's media.
struct StoreRequest {
  BlockHeader header;
  std::uint64_t checksum = 0;
  static auto get_fields(auto& self) { return std::tie(self.header, self.checksum); }
};

struct StoreReply {
  std::vector<BlockKey> durable;
  // The gateway sends these again later.
  std::vector<BlockKey> rejected;
  static auto get_fields(auto& self) { return std::tie(self.durable, self.rejected); }
};

struct ListRequest {
  std::uint64_t exchange = 0;
  CameraId camera = 0;
  BlockRange blocks;
  TimeRange times;
  bool keyframes_only = false;
  Duration keyframe_spacing{};
  std::uint32_t max_bytes = 0;
  static auto get_fields(auto& self) {
    return std::tie(self.exchange, self.camera, self.blocks, self.times, self.keyframes_only, self.keyframe_spacing,
                    self.max_bytes);
  }
};

struct ListedBlock {
  BlockNumber number = 0;
  UtcTime capture_utc;
  std::uint32_t media_size = 0;
  bool is_keyframe = false;
  static auto get_fields(auto& self) {
    return std::tie(self.number, self.capture_utc, self.media_size, self.is_keyframe);
  }
};

struct ListReply {
  std::uint64_t exchange = 0;
  bool is_reconciled = false;
  // `blocks` has every selected block below this number.
  BlockNumber end = 0;
  std::vector<ListedBlock> blocks;
  static auto get_fields(auto& self) { return std::tie(self.exchange, self.is_reconciled, self.end, self.blocks); }
};

// Answered by one FetchedBlock per intact block in `ranges`, and then a FetchEnd.
struct FetchRequest {
  std::uint64_t exchange = 0;
  CameraId camera = 0;
  std::vector<BlockRange> ranges;
  static auto get_fields(auto& self) { return std::tie(self.exchange, self.camera, self.ranges); }
};

// The message body is the block's media.
struct FetchedBlock {
  std::uint64_t exchange = 0;
  BlockHeader header;
  std::uint64_t checksum = 0;
  // How long the archive has held the block, so that a repaired copy expires with the others.
  Duration age{};
  static auto get_fields(auto& self) { return std::tie(self.exchange, self.header, self.checksum, self.age); }
};

struct FetchEnd {
  std::uint64_t exchange = 0;
  static auto get_fields(auto& self) { return std::tie(self.exchange); }
};

struct TimelineRequest {
  std::uint64_t exchange = 0;
  CameraId camera = 0;
  TimeRange times;
  // Shorter gaps are merged into the footage around them.
  Duration resolution{};
  static auto get_fields(auto& self) { return std::tie(self.exchange, self.camera, self.times, self.resolution); }
};

struct TimelineReply {
  std::uint64_t exchange = 0;
  bool is_reconciled = false;
  // Footage that ends after this time may be absent from `footage`.
  UtcTime end;
  std::vector<TimeRange> footage;
  static auto get_fields(auto& self) { return std::tie(self.exchange, self.is_reconciled, self.end, self.footage); }
};

struct InventoryRequest {
  BlockKey start;
  static auto get_fields(auto& self) { return std::tie(self.start); }
};

// What the sender holds of the requester's cameras, from the requested key up to `next`.
struct InventoryReply {
  bool is_last = false;
  BlockKey next;
  std::vector<CameraRange> ranges;
  static auto get_fields(auto& self) { return std::tie(self.is_last, self.next, self.ranges); }
};

// The blocks of one group commit.
struct Announcement {
  std::vector<CameraRange> ranges;
  static auto get_fields(auto& self) { return std::tie(self.ranges); }
};

// A message's type byte is its index here.
using ArchiveMessage =
    std::variant<Ping, Pong, EpochReport, StoreRequest, StoreReply, ListRequest, ListReply, FetchRequest, FetchedBlock,
                 FetchEnd, TimelineRequest, TimelineReply, InventoryRequest, InventoryReply, Announcement>;

Message encode_message(const ArchiveMessage& message, SharedBytes body = {});
// Empty if `header` is malformed or of another version.
std::optional<ArchiveMessage> parse_message(ByteView header);

}  // namespace ridgeline::archive
