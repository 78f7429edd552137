// The protocol between a viewer and a gateway; see docs/wired-protocol.md. Gateways also use it to subscribe to each
// other. Every MonotonicTime is on the subscriber's clock.
#pragma once

#include <algorithm>
#include <optional>
#include <variant>
#include <vector>

#include "core/block.h"
#include "core/wired_network.h"

namespace ridgeline {

inline constexpr std::uint8_t kViewerProtocolVersion = 1;
// A subscriber acks after this many body bytes, or on a fast connection after 25 ms of them.
inline constexpr std::size_t kAckIntervalBytes = std::size_t{64} << 10;
// Per connection. Further archive requests are answered with kUnavailable.
inline constexpr std::size_t kMaxOpenRequestCount = 16;
// A subscriber keeps the early frames of this many incomplete blocks of a stream.
inline constexpr std::size_t kMaxOpenBlockCount = 8;

using SubscriptionId = std::uint32_t;
using RequestId = std::uint32_t;

// From a block's first frame to its last, which no gateway can have before its capture.
inline Duration compute_last_frame_offset(const BlockHeader& header) {
  return header.duration - header.duration / std::max<int>(header.frame_count, 1);
}

struct SubscriptionOptions {
  bool is_keyframes_only = false;
  // Does not count as demand for the camera.
  bool is_recording = false;
  bool has_early_frames = false;
  bool has_recovered_blocks = false;
  bool has_main_stream = true;
  bool has_substream = false;
  // The camera sends its substream even while the main stream gets through.
  bool requests_substream = false;
  bool operator==(const SubscriptionOptions&) const = default;

  [[nodiscard]] bool has_stream(StreamKind stream) const {
    return stream == StreamKind::kMain ? has_main_stream : has_substream;
  }
};

// The first block that a subscriber lacks, and how many of its media bytes it holds.
struct StreamPosition {
  BlockId block;
  std::uint32_t offset = 0;
};

// Selects the blocks of `camera` that overlap [begin, end), from `first_block` on.
struct ArchiveQuery {
  CameraId camera = 0;
  UtcTime begin;
  UtcTime end;
  BlockId first_block;
  // Extends the selection back to the keyframe block of its first GOP, but not across a gap or before `first_block`.
  bool start_at_keyframe = false;
  // For time-lapse: only keyframe blocks, captured at least this far apart.
  std::optional<Duration> keyframe_spacing;
  bool operator==(const ArchiveQuery&) const = default;
};

enum class ArchiveOutcome : std::uint8_t {
  // The archive has no other footage in the range that the reply covers.
  kComplete,
  // The blocks in the reply are valid, but too few archive nodes answered to rule out others.
  kUnavailable,
};

// Why the blocks of a page, and the absence of a next one, say nothing about the rest of the range.
enum class ReadFailure : std::uint8_t { kNoArchiveNode, kNoGateway };

struct ArchivePage {
  std::vector<Block> blocks;
  ArchiveOutcome outcome = ArchiveOutcome::kUnavailable;
  // The query for the next page. Empty on the last one.
  std::optional<ArchiveQuery> next;
  // Only with kUnavailable.
  std::optional<ReadFailure> failure;
};

struct FootageSpan {
  UtcTime begin;
  UtcTime end;
  bool operator==(const FootageSpan&) const = default;
};

// Subscriber to gateway.

// Sent first, then periodically and as an ack.
struct ClientHeartbeat {
  MonotonicTime send_time;
  // The total size of all message bodies received on this connection.
  std::uint64_t received_bytes = 0;
};

// Replaces any subscription to `camera`, and is answered with StreamMedia.
struct SubscribeStreams {
  CameraId camera = 0;
  SubscriptionId subscription = 0;
  SubscriptionOptions options;
  PerStream<StreamPosition> positions;
  // Cached blocks are sent from the last keyframe that is at least this old.
  Duration lookback{};
};

// SubscribeStreams for whole blocks of the main stream. It is answered with StreamBlock.
struct Subscribe {
  CameraId camera = 0;
  SubscriptionId subscription = 0;
  bool is_keyframes_only = false;
  bool is_recording = false;
  BlockId first_block;
  Duration lookback{};
};

struct Unsubscribe {
  CameraId camera = 0;
};

struct ArchiveRequest {
  RequestId request = 0;
  bool is_timeline = false;
  ArchiveQuery query;
};

// Gateway to subscriber.

struct GatewayHeartbeat {
  // The gateway reaches neither a majority of the gateways nor a majority of the archive nodes.
  bool is_isolated = false;
  std::vector<GatewayId> unreachable_gateways;
};

// Precedes a viewer's first GatewayHeartbeat. Other messages name gateways by this ID, which no address reveals.
struct GatewayIdentity {
  GatewayId gateway = 0;
};

// One early frame, or the rest of a block. The body of `block` is the media from `offset` on.
struct StreamMedia {
  SubscriptionId subscription = 0;
  StreamKind stream = StreamKind::kMain;
  bool is_complete = true;
  std::uint32_t offset = 0;
  // As in EarlyFrame.
  Duration capture_offset{};
  // Bounds on the capture of the first frame: not before this time, and at least this long before the message was sent.
  MonotonicTime earliest_capture_time;
  Duration min_age{};
  // Why any blocks before this one were not sent, apart from those that header.skipped_count covers.
  GapCause gap_cause = GapCause::kRadioLoss;
  Block block;
};

// A complete StreamMedia of the main stream at offset 0.
struct StreamBlock {
  SubscriptionId subscription = 0;
  MonotonicTime earliest_capture_time;
  Duration min_age{};
  GapCause gap_cause = GapCause::kRadioLoss;
  Block block;
};

// The gateway that decodes `camera`, where a subscription has the shortest path, or one that may have it.
struct CameraLocation {
  CameraId camera = 0;
  SubscriptionId subscription = 0;
  GatewayId gateway = 0;
};

// Names the first block for a subscription that has no position in `stream`. It does not wait behind video, so the
// subscriber can tell that the block predates the subscription however long the block takes.
struct StreamStart {
  CameraId camera = 0;
  SubscriptionId subscription = 0;
  StreamKind stream = StreamKind::kMain;
  BlockId block;
  // Of the block's first frame.
  MonotonicTime latest_capture_time;
};

// Concerns the main stream, or the substream if the subscription has no other.
struct StallNotice {
  CameraId camera = 0;
  SubscriptionId subscription = 0;
  GapCause cause = GapCause::kNoRoute;
};

struct ArchiveBlock {
  RequestId request = 0;
  Block block;
};

// Follows the ArchiveBlock messages of one page.
struct ArchivePageEnd {
  RequestId request = 0;
  ArchiveOutcome outcome = ArchiveOutcome::kUnavailable;
  std::optional<ArchiveQuery> next;
};

// Precedes the ArchivePageEnd of a page that no archive node answered.
struct ArchivePageFailure {
  RequestId request = 0;
};

struct TimelineReply {
  RequestId request = 0;
  ArchiveOutcome outcome = ArchiveOutcome::kUnavailable;
  // Where footage exists, in time order.
  std::vector<FootageSpan> spans;
  // Where too few archive nodes answered to tell or, with kComplete, where footage has too many holes to list. The rest
  // of the range has no footage.
  std::vector<FootageSpan> unavailable_spans;
};

// Precedes a TimelineReply if it has a span.
struct TimelineDates {
  RequestId request = 0;
  // Footage whose dates are estimates.
  std::vector<FootageSpan> estimated_spans;
  // Always empty. It is part of the released format.
  std::vector<FootageSpan> unchecked_spans;
};

// What the gateway measures of this connection. It precedes each heartbeat while video waits, and once more after that.
struct PathReport {
  // Never later than the truth.
  MonotonicTime send_time;
  // Video waits for long or expires, and the gateway has no remedy of its own.
  bool is_slow = false;
  // What the connection carries.
  std::uint32_t bytes_per_second = 0;
  // Ahead of this report. If that is late, they show the rate sooner than their acks do.
  std::uint32_t unacked_bytes = 0;
};

// Asks for padding, to measure a connection; see RateProber.
struct RateProbe {
  std::uint32_t size_bytes = 0;
};

struct RateProbeReply {
  // The connection's least.
  Duration round_trip{};
  // Empty if the gateway has no room for more video.
  SharedBytes padding;
};

// The index of an alternative is its message type on the wire, so new ones go last.
using ViewerMessage = std::variant<ClientHeartbeat, Subscribe, Unsubscribe, ArchiveRequest, GatewayHeartbeat,
                                   StreamBlock, StallNotice, ArchiveBlock, ArchivePageEnd, TimelineReply,
                                   SubscribeStreams, StreamMedia, CameraLocation, ArchivePageFailure, GatewayIdentity,
                                   StreamStart, TimelineDates, PathReport, RateProbe, RateProbeReply>;

Message encode_viewer_message(const ViewerMessage& message);
// Empty if `message` is malformed or has another version.
std::optional<ViewerMessage> parse_viewer_message(const Message& message);

}  // namespace ridgeline
