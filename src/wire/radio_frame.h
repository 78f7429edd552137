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
#include "core/radio.h"
#include "wire/payload_hasher.h"

namespace ridgeline {

inline constexpr std::uint8_t kRadioFormatVersion = 5;
// The first byte of a deferred ack, which waits in its receiver's socket until that node wakes for another reason.
inline constexpr std::uint8_t kDeferredAckMarker = kRadioFormatVersion << 4 | 6;
constexpr bool is_deferred_ack(ByteView frame) { return !frame.empty() && frame.front() == kDeferredAckMarker; }
// A data frame's header and tag, without a route.
inline constexpr std::size_t kDataFrameOverheadBytes = 25;
inline constexpr std::size_t kMaxPacketPayloadBytes = kMaxFrameBytes - kDataFrameOverheadBytes;
inline constexpr std::size_t kMaxHopCount = 96;
// The payload limit of a packet that carries a route.
inline constexpr std::size_t kMaxRoutedPayloadBytes = kMaxPacketPayloadBytes - 1 - 3 * (kMaxHopCount + 1);
inline constexpr std::size_t kMaxAdvertisedRoutes = 4;
// One more remains for a retraction.
inline constexpr std::size_t kMaxReachableRoutes = kMaxAdvertisedRoutes - 1;
inline constexpr std::size_t kAckWindowSize = 512;
// Link sequence numbers wrap at this value.
inline constexpr unsigned kLinkSequenceCount = 1024;
inline constexpr std::uint8_t kMaxDetourCount = 15;
inline constexpr std::uint32_t kInfiniteDistance = 0xFFFFFF;

// A time for which a radio is busy.
using Airtime = std::chrono::nanoseconds;
inline constexpr std::size_t kMaxFrameAirtimeBytes = kMaxFrameBytes + kFrameOverheadBytes;
// That of a common outdoor radio. It holds until a link has been measured.
inline constexpr Airtime kDefaultFrameAirtime = compute_transmission_time(kMaxFrameAirtimeBytes, {50'000'000});
// A receiver waits at least this long for the next frame of an aggregate, before it acks the earlier ones.
inline constexpr Duration kMinSuccessorTimeout = 1ms;

// A node's clock as its neighbors see it. Its origin is random in each boot, so a reading also identifies the boot.
// Most frames carry only the low 16 bits, but the tag covers all 64, so a frame is valid for about 2 s and in one boot.
using LinkTime = std::uint64_t;
using LinkTicks = std::chrono::duration<std::int64_t, std::ratio<64, 1'000'000>>;
inline constexpr LinkTicks kMaxLinkTimeError{0x7FFF};

constexpr LinkTicks subtract_link_times(LinkTime later, LinkTime earlier) {
  return LinkTicks{static_cast<std::int64_t>(later - earlier)};
}

// Relays forward the 6 unassigned values toward the gateway like video, so a later release can add kinds.
enum class PacketKind : std::uint8_t {
  kVideo,
  kBackfill,
  kStatus,
  kFeedback,
  kTelemetry,
  kSequenceRequest,
  kSteeringReport,
  kManagementRequest,
  kManagementReply,
  // Crosses one link, without retries; see MeshExtension.
  kNeighbor
};

// Whether it travels from a gateway to its endpoint.
constexpr bool is_outbound(PacketKind kind) {
  return kind == PacketKind::kFeedback || kind == PacketKind::kManagementRequest;
}

// A status records the relays that it crosses, and feedback follows that record in reverse. The route of a management
// request is only its next hop.
constexpr bool carries_route(PacketKind kind) { return kind == PacketKind::kStatus || is_outbound(kind); }

// Decides which video a relay sends first. kEssential is what keeps a camera's picture moving in overload.
enum class Priority : std::uint8_t { kNormal, kWatched, kEssential };

// Relays serve video oldest first, and count a packet as older by its bid.
using Bid = std::chrono::duration<std::uint8_t, std::ratio<16, 1000>>;

// The part of a packet that relays read and update.
struct PacketHeader {
  PacketKind kind = PacketKind::kVideo;
  Priority priority = Priority::kNormal;
  Bid bid{};
  // Set by a relay that has recently dropped packets.
  bool is_congested = false;
  // Hops taken that made no progress.
  std::uint8_t detour_count = 0;
  std::uint8_t hop_count = 0;
  // The destination; for feedback, the source.
  GatewayId gateway = 0;
  // The source; for feedback, the destination.
  NodeId endpoint;
  // Ordered from the camera's side to the gateway's.
  std::vector<NodeId> route;
  // Fields of a later release, which relays pass on unchanged. At most 255 bytes.
  Bytes extension;

  // In a frame, with the size field.
  [[nodiscard]] std::size_t get_extension_bytes() const { return extension.empty() ? 0 : 1 + extension.size(); }
};

// How far cameras must lower their rates: by a factor of about e per unit. 0 means no shortage.
struct ShortageLevels {
  static constexpr float kMax = 16;

  float live = 0;
  float backfill = 0;
};

struct RouteAdvertisement {
  GatewayId gateway = 0;
  // Even numbers come from the gateway. An odd number retracts every route with an older one. It wraps around.
  std::uint32_t sequence = 0;
  std::uint32_t distance_m = kInfiniteDistance;
  // The expected queueing delay from the advertising node to the gateway, smoothed.
  Duration price{};
  // How long packets wait for the processors of the route's nodes. No priority avoids this part of the price.
  Duration cpu_delay{};
  // What slow links add to `distance_m`, and what the prices of busy radios add to that.
  float airtime_surcharge_m = 0;
  float congestion_surcharge_m = 0;
  // Of the route's bottleneck.
  ShortageLevels shortage;
  // The sum of the links' least round trips. Queues and waits for the CPU do not lengthen it.
  Duration base_round_trip{};
};

// A node's complete routing and congestion state, carried by every beacon and ack.
// NOLINTNEXTLINE(bugprone-exception-escape): moving a static_vector into one of equal capacity cannot throw.
struct Advertisement {
  // The wait in this node's socket, queue and radio.
  Duration queue_delay{};
  boost::container::static_vector<RouteAdvertisement, kMaxAdvertisedRoutes> routes;
  // The price of sending to this node, as a multiple of the airtime: that of the receiving radio, if it is half duplex.
  float reception_price = 0;
  // The busy share of this node's busiest radio. It shows a gateway how much capacity its last hops have to spare.
  float utilization = 0;
};

// Asks for an ack of the `span` link sequence numbers that end at `sequence`. The span is rounded up to a power of two.
struct AckRequest {
  std::uint16_t sequence = 0;
  std::uint16_t span = 1;
  // The sender has queued another frame directly behind this one, so the ack should wait for it.
  bool has_successor = false;
  // The ack should also return through a common neighbor.
  bool needs_ack_copy = false;
  // Unless a frame was lost, the sender does not need the ack before its timeout. Ignored with a span over 32.
  bool allows_deferred_ack = false;
};

struct DataFrame {
  AckRequest request;
  PacketHeader header;
  // The time that the packet has waited in nodes since its source queued it.
  Duration age{};
  ByteView payload;
  // FrameCodec::compute_digest(payload). It is not transmitted.
  std::uint64_t digest = 0;
};

struct ProbeFrame {
  AckRequest request;
  Position position;
  // The common neighbor through which copies of acks are to return from now on.
  std::optional<NodeId> via;
  // Its position, from 1, in a train of probes that measures the link's rate. 0 for any other probe.
  std::uint8_t train_index = 0;
  // Zero bytes fill the frame to this size. A receiver skips them, and never sets this.
  std::size_t padded_bytes = 0;
};

struct AckFrame {
  AckRequest range;
  // Bit i is set if range.sequence - i was received.
  std::bitset<kAckWindowSize> received;
  // The time of the newest frame that this ack answers, and how long ago it and the oldest complete aggregate arrived.
  LinkTime echo_time = 0;
  Duration min_ack_delay{};
  Duration max_ack_delay{};
  // The ack also answers a probe. It then has the sender's whole time, so a node can verify it after a restart.
  bool answers_probe = false;
  // The ack is a copy that returns through a common neighbor.
  bool is_indirect = false;
  // See kDeferredAckMarker. Such an ack reports no loss and answers no probe.
  bool is_deferred = false;
  // Of a frame of kMaxFrameBytes on the link that this ack answers. 0 without a recent measurement.
  Airtime frame_airtime{};
  Advertisement advertisement;
};

struct BeaconFrame {
  std::uint8_t sequence = 0;
  // Asks neighbors to beacon soon.
  bool is_solicitation = false;
  Position position;
  Advertisement advertisement;
};

// Asks the receiver to pass `frame`, an encoded copy of an ack, on to its neighbor `destination`.
struct ForwardedFrame {
  NodeId destination;
  ByteView frame;
};

// Ends an aggregate. Being short, it survives the noise that takes a long last frame, whose loss the ack then reports.
struct TrailerFrame {
  AckRequest request;
};

using FrameBody = std::variant<DataFrame, ProbeFrame, AckFrame, BeaconFrame, ForwardedFrame, TrailerFrame>;

struct RadioFrame {
  NodeId sender;
  LinkTime time = 0;
  FrameBody body;
  // Tells apart frames of one time.
  std::uint64_t tag = 0;
};

// Names `mesh_key` without revealing it. Never 0.
std::uint16_t compute_mesh_key_id(const Key& mesh_key);

// Serializes and authenticates one node's frames. The tag covers a keyed digest of the payload rather than the payload
// itself, so a relay hashes a payload once, on receipt, however often it sends it.
class FrameCodec {
 public:
  FrameCodec(NodeId self, const Key& mesh_key);

  void set_keys(const MeshKeys& keys);
  [[nodiscard]] std::uint64_t compute_digest(ByteView payload) const;
  // The result is valid until the next call. A beacon's `receiver` is ignored.
  ByteView encode(NodeId receiver, LinkTime time, const FrameBody& body);

  // Not authenticated.
  static NodeId peek_sender(ByteView frame);
  static std::optional<FrameBody> peek_body(ByteView frame);
  // `own_time` and `sender_time` are the two clocks at the frame's arrival, to within kMaxLinkTimeError. Empty if
  // `frame` is malformed, fails authentication or was meant for another node. The result refers to `frame`.
  [[nodiscard]] std::optional<RadioFrame> decode(ByteView frame, LinkTime own_time, LinkTime sender_time) const;

 private:
  struct Subkeys {
    explicit Subkeys(const Key& mesh_key);

    SipHashKey tag_key;
    PayloadHasher payload_hasher;
  };

  [[nodiscard]] std::uint64_t compute_tag(const Subkeys& keys, ByteView header, NodeId receiver, LinkTime time,
                                          const FrameBody& body) const;

  NodeId self_;
  Subkeys keys_;
  std::optional<Subkeys> accepted_keys_;
  Bytes buffer_;
};

}  // namespace ridgeline
