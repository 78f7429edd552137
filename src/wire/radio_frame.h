// The frames that neighbors exchange. docs/radio-protocol.md has the byte layouts.
#pragma once

#include <array>
#include <bitset>
#include <boost/container/static_vector.hpp>
#include <optional>
#include <variant>

#include "core/bytes.h"
#include "core/ids.h"
#include "core/key.h"
#include "core/prefetch.h"
#include "core/radio.h"

namespace ridgeline {

inline constexpr std::uint8_t kRadioFormatVersion = 3;
// A data frame's header and tag, without a route.
inline constexpr std::size_t kDataFrameOverheadBytes = 25;
inline constexpr std::size_t kMaxPacketPayloadBytes = kMaxFrameBytes - kDataFrameOverheadBytes;
inline constexpr std::size_t kMaxHopCount = 96;
// The payload limit of a packet that carries a route.
inline constexpr std::size_t kMaxRoutedPayloadBytes = kMaxPacketPayloadBytes - 1 - 3 * (kMaxHopCount + 1);
inline constexpr std::size_t kMaxAdvertisedRoutes = 4;
inline constexpr std::size_t kAckWindowSize = 256;
inline constexpr std::uint8_t kMaxDetourCount = 7;
inline constexpr std::uint32_t kInfiniteDistance = 0xFFFFFF;

// A drop notice's payload: a symbol's header, and enough of its data to make the digest unique.
inline constexpr std::size_t kDropNoticeBytes = 19;

// A kDropNotice is the first bytes of a video packet that a congested relay has dropped.
enum class PacketKind : std::uint8_t {
  kVideo,
  kBackfill,
  kDropNotice,
  kStatus,
  kFeedback,
  kTelemetry,
  kSequenceRequest
};

// A status records the relays that it crosses, and feedback follows that record in reverse.
constexpr bool carries_route(PacketKind kind) { return kind == PacketKind::kStatus || kind == PacketKind::kFeedback; }

// Decides which video a relay sends first. kEssential is the keyframe that every camera gets through.
enum class Priority : std::uint8_t { kNormal, kWatched, kEssential };

// A bid is the highest route price at which a camera would send a block, in units of kPricePerBid.
using Bid = std::uint8_t;
inline constexpr double kPricePerBid = 0.25;

// How long a packet has waited at nodes that had only one possible next hop, in units of 2 ms. It saturates.
using SoleLinkWait = std::chrono::duration<std::uint8_t, std::ratio<1, 500>>;

// The part of a packet that relays read and update.
struct PacketHeader {
  PacketKind kind = PacketKind::kVideo;
  Priority priority = Priority::kNormal;
  // A congested relay drops the video with the lowest bid first.
  Bid bid = 0;
  // Set by a relay that is dropping packets or has a long queue.
  bool is_congested = false;
  // Hops taken that made no progress.
  std::uint8_t detour_count = 0;
  std::uint8_t hop_count = 0;
  SoleLinkWait sole_link_wait{};
  // The destination; for feedback, the source.
  GatewayId gateway = 0;
  // The source; for feedback, the destination.
  NodeId endpoint;
  // Ordered from the camera's side to the gateway's.
  std::vector<NodeId> route;
};

struct RouteAdvertisement {
  GatewayId gateway = 0;
  // Even numbers come from the gateway. An odd number retracts every route with a lower one.
  std::uint32_t sequence = 0;
  std::uint32_t distance_m = kInfiniteDistance;
  float price = 0;
  // The gateway is a neighbor of the advertising node.
  bool is_last_hop = false;
};

// A node's complete routing and congestion state, carried by every beacon and ack.
// NOLINTNEXTLINE(bugprone-exception-escape): moving a static_vector into one of equal capacity cannot throw.
struct Advertisement {
  Duration queue_delay{};
  boost::container::static_vector<RouteAdvertisement, kMaxAdvertisedRoutes> routes;
};

// Asks for an ack of the `span` link sequence numbers that end at `sequence`.
struct AckRequest {
  std::uint16_t sequence = 0;
  std::uint16_t span = 1;
};

struct DataFrame {
  AckRequest request;
  PacketHeader header;
  // Negative once the packet is overdue.
  Duration time_to_due{};
  ByteView payload;
  // FrameCodec::compute_digest(payload). It is not transmitted.
  std::uint64_t digest = 0;
};

struct ProbeFrame {
  AckRequest request;
};

struct AckFrame {
  AckRequest range;
  // Bit i is set if range.sequence - i was received.
  std::bitset<kAckWindowSize> received;
  Advertisement advertisement;
};

struct BeaconFrame {
  std::uint8_t sequence = 0;
  // Asks neighbors to beacon soon.
  bool is_solicitation = false;
  std::int32_t x_m = 0;
  std::int32_t y_m = 0;
  Advertisement advertisement;
};

using FrameBody = std::variant<DataFrame, ProbeFrame, AckFrame, BeaconFrame>;

struct RadioFrame {
  NodeId sender;
  FrameBody body;
};

// Serializes and authenticates one node's frames. The tag covers a keyed digest of the payload rather than the payload
// itself, so a relay hashes a payload once, on receipt, however often it sends it.
class FrameCodec {
 public:
  FrameCodec(NodeId self, const Key& mesh_key);

  [[nodiscard]] std::uint64_t compute_digest(ByteView payload) const;
  // The result is valid until the next call. A beacon's `receiver` is ignored.
  ByteView encode(NodeId receiver, const FrameBody& body);
  // Empty if `frame` is malformed, fails authentication or was meant for another node. Refers to `frame`.
  [[nodiscard]] std::optional<RadioFrame> decode(ByteView frame) const;

  void list_working_set(WorkingSet& set) const { set.add_address(buffer_.data()); }

 private:
  using HashKey = std::array<std::uint8_t, 16>;

  [[nodiscard]] std::uint64_t compute_tag(ByteView header, NodeId receiver, const FrameBody& body) const;

  NodeId self_;
  HashKey digest_key_{};
  HashKey tag_key_{};
  Bytes buffer_;
};

}  // namespace ridgeline
