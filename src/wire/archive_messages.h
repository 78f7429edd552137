// The messages between gateways and archive nodes, and among archive nodes. docs/disk-format.md has the byte layouts.
// Fields are encoded in declaration order, so reordering them changes the format.
#pragma once

#include <limits>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "core/block.h"
#include "core/node_info.h"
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
};
inline BlockKey get_key(const BlockHeader& header) { return {header.camera, header.id.to_number()}; }

// Both range types are half-open, and select everything by default.
struct BlockRange {
  BlockNumber begin = 0;
  BlockNumber end = kEndBlockNumber;
  bool operator==(const BlockRange&) const = default;
  [[nodiscard]] bool is_empty() const { return begin >= end; }
  [[nodiscard]] bool overlaps(BlockRange other) const {
    return std::max(begin, other.begin) < std::min(end, other.end);
  }
};

struct TimeRange {
  UtcTime begin{-kMaxWireDuration};
  UtcTime end{kMaxWireDuration};
  bool operator==(const TimeRange&) const = default;
  [[nodiscard]] bool contains(UtcTime time) const { return begin <= time && time < end; }
  [[nodiscard]] bool overlaps(TimeRange other) const { return std::max(begin, other.begin) < std::min(end, other.end); }
};

inline constexpr TimeRange kNoTimes{UtcTime{}, UtcTime{}};

struct CameraRange {
  CameraId camera = 0;
  BlockRange blocks;
};

struct Ping {
  MonotonicTime send_time;
  // On the receiver's clock: the sender has sent or withdrawn every block that it had for the receiver by then.
  std::optional<MonotonicTime> drained_time;
};

struct Pong {
  MonotonicTime ping_time;
  bool is_writable = false;
  bool is_reconciled = false;
  bool is_retention_shortened = false;
  std::uint64_t used_bytes = 0;
  Duration oldest_footage_age{};
  // The sender's clocks.
  std::optional<UtcTime> utc;
  MonotonicTime send_time;
  // Inverted while a connected gateway has another placement.
  std::uint64_t placement_digest = 0;
  NodeInfo info;
};

struct CameraEpoch {
  CameraId camera = 0;
  std::uint32_t epoch = 0;
};

struct EpochReport {
  std::vector<CameraEpoch> epochs;
};

struct StoreRequest {
  Block block;
  std::uint64_t checksum = 0;
};

// A forwarded request can arrive at any later time, so an ack names the content.
struct StoreAck {
  BlockKey key;
  std::uint64_t checksum = 0;
};

struct StoreReply {
  std::vector<StoreAck> durable;
  // The gateway sends these again later.
  std::vector<BlockKey> rejected;
  // The node holds other content under these keys.
  std::vector<BlockKey> conflicting;
};

struct ListRequest {
  std::uint64_t exchange = 0;
  CameraId camera = 0;
  BlockRange blocks;
  TimeRange times;
  bool keyframes_only = false;
  Duration keyframe_spacing{};
  std::uint32_t max_bytes = 0;
  // Blocks below this number are selected whatever their times.
  BlockNumber lead_in_end = 0;
  // The keyframe from which the spacing counts.
  std::optional<UtcTime> previous_keyframe_utc;
};

struct ListedBlock {
  BlockNumber number = 0;
  UtcTime capture_utc;
  std::uint32_t media_size = 0;
  bool is_keyframe = false;
};

// How far a reply can be trusted to name every block.
struct Coverage {
  // The node holds every block of the camera that was saved with one of its acks.
  bool is_reconciled = false;
  // The reply considers every block on the node's disk, and the node knows of no other placement than its own.
  bool is_indexed = false;
};

struct ListReply {
  std::uint64_t exchange = 0;
  Coverage coverage;
  // `blocks` has every selected block below this number.
  BlockNumber end = 0;
  std::vector<ListedBlock> blocks;
};

// Answered by one FetchedBlock per intact block in `ranges`, and then a FetchEnd.
struct FetchRequest {
  std::uint64_t exchange = 0;
  CameraId camera = 0;
  std::vector<BlockRange> ranges;
};

struct FetchedBlock {
  std::uint64_t exchange = 0;
  Block block;
  std::uint64_t checksum = 0;
  // How long the archive has held the block, so that a repaired copy expires with the others.
  Duration age{};
};

struct FetchEnd {
  std::uint64_t exchange = 0;
};

struct TimelineRequest {
  std::uint64_t exchange = 0;
  CameraId camera = 0;
  TimeRange times;
};

struct TimelineReply {
  std::uint64_t exchange = 0;
  Coverage coverage;
  // Footage that ends after this time may be absent from `footage`.
  UtcTime end;
  std::vector<TimeRange> footage;
  // The footage before `end` that has estimated dates.
  std::vector<TimeRange> estimated;
};

struct InventoryRequest {
  BlockKey start;
};

struct InventoryRange {
  CameraId camera = 0;
  BlockRange blocks;
  // At most that of the last block.
  Duration age{};
  // Repeats a part of another range that is under a hold.
  bool is_held = false;
};

// What the sender holds of the requester's cameras, from the requested key up to `next`.
struct InventoryReply {
  bool is_last = false;
  BlockKey next;
  std::vector<InventoryRange> ranges;
};

// The blocks of one group commit.
struct Announcement {
  std::vector<CameraRange> ranges;
};

// Keeps the footage of `cameras` that overlaps [start_utc, end_utc) beyond retention and quota. Immutable.
struct Hold {
  std::uint64_t id = 0;
  std::string name;
  std::string created_by;
  UtcTime created_utc;
  std::vector<CameraId> cameras;
  UtcTime start_utc;
  UtcTime end_utc;
  bool operator==(const Hold&) const = default;
};

// The state of one hold. A release is final, so the states of two nodes merge in any order.
struct HoldRecord {
  std::uint64_t exchange = 0;
  Hold hold;
  bool is_released = false;
};

// Answered by one HoldRecord per hold, and then a HoldsEnd.
struct HoldListRequest {
  std::uint64_t exchange = 0;
};

// Ends a list, or tells a gateway that its HoldRecord is durable.
struct HoldsEnd {
  std::uint64_t exchange = 0;
  // The sender has merged the holds of every peer since its boot.
  bool is_reconciled = false;
};

// A gateway's first message on a connection.
struct PlacementNotice {
  std::uint64_t placement_digest = 0;
};

// Precedes a ListReply or TimelineReply if the node has deleted blocks that the request may select.
struct ExpiryNotice {
  std::uint64_t exchange = 0;
};

// The monotonic clock of a camera node's boot read `camera_time` at or after `local_time`.
struct CameraClockSample {
  CameraId camera = 0;
  std::uint64_t boot_id = 0;
  MonotonicTime camera_time;
  MonotonicTime local_time;
};

// Between a gateway and an archive node, in either direction, after a Pong. Local times are on the archive node's
// clock.
struct CameraClockReport {
  std::vector<CameraClockSample> samples;
};

struct DiskStatus {
  // As in the node's `archive.disks`.
  std::string name;
  bool is_online = false;
  bool is_writable = false;
  // It gets no new footage for now.
  bool is_slow = false;
  std::uint64_t used_bytes = 0;
  std::uint64_t free_bytes = 0;
};

// Follows each Pong to a gateway, if the node has footage disks.
struct DiskReport {
  std::vector<DiskStatus> disks;
};

// A message's type byte is its index here.
using ArchiveMessage =
    std::variant<Ping, Pong, EpochReport, StoreRequest, StoreReply, ListRequest, ListReply, FetchRequest, FetchedBlock,
                 FetchEnd, TimelineRequest, TimelineReply, InventoryRequest, InventoryReply, Announcement, HoldRecord,
                 HoldListRequest, HoldsEnd, PlacementNotice, ExpiryNotice, CameraClockReport, DiskReport>;

Message encode_message(const ArchiveMessage& message);
// Empty if `message` is malformed or of another version.
std::optional<ArchiveMessage> parse_message(const Message& message);

}  // namespace ridgeline::archive
