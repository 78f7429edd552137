// What gateways tell each other besides the viewer protocol; see docs/wired-protocol.md.
#pragma once

#include <optional>
#include <vector>

#include "gateway/radio/camera_receiver.h"
#include "wire/viewer_messages.h"

namespace ridgeline {

// A camera's newest block.
struct PictureReport {
  CameraId camera = 0;
  // The gateway that decoded it, at `arrival_time`.
  GatewayId gateway = 0;
  MonotonicTime arrival_time;
  BlockId block;
  MonotonicTime capture_time;
  UtcTime capture_utc;
  Duration duration{};
};

inline PictureReport make_picture_report(const BlockHeader& header, GatewayId gateway, MonotonicTime arrival_time,
                                         MonotonicTime capture_time) {
  return {header.camera, gateway, arrival_time, header.id, capture_time, header.capture_utc, header.duration};
}

struct StatusReport {
  GatewayId gateway = 0;
  MonotonicTime arrival_time;
  CameraStatus status;
};

// Whether a stream's newest block can be decoded. kWaiting: one before it is missing, but may only have been overtaken.
enum class ChainState : std::uint8_t { kWhole, kBroken, kWaiting };

// What a source of a camera reports whenever it changes.
struct SourceState {
  // The camera sends its main stream here, so `stall_cause` is set.
  bool is_primary = false;
  bool has_substream_video = false;
  std::optional<GapCause> stall_cause;
  // The newest block if the camera is stalled. Otherwise the first of its gapless run, which changes only with a loss.
  // Unless `is_primary`, the last decodable block while media still arrives here, and otherwise zero.
  BlockId last_block;
  // So many peers subscribe that they must share relaying gateways.
  bool is_popular = false;
  // Only if `is_primary` and the camera is not stalled.
  ChainState chain_state = ChainState::kWhole;
  // The peer to which the source has sent the camera's viewers; see ViewerOffload.
  std::optional<GatewayId> server;

  bool operator==(const SourceState&) const = default;
};

struct CameraReport {
  CameraId camera = 0;
  // Empty if the sender is not a source of the camera.
  std::optional<SourceState> source;
  std::optional<PictureReport> picture;
  std::optional<StatusReport> status;
  bool has_demand = false;
};

// The greatest `version` wins, and an odd one means pinned.
struct PinReport {
  CameraId camera = 0;
  std::uint64_t version = 0;
};

struct RelayReport {
  MonotonicTime arrival_time;
  RelayTelemetry telemetry;
};

struct DirectoryUpdate {
  std::vector<CameraReport> cameras;
  std::vector<PinReport> pins;
  std::vector<RelayReport> relays;

  [[nodiscard]] std::size_t count_reports() const { return cameras.size() + pins.size() + relays.size(); }
  void append_reports(const DirectoryUpdate& other);
};

// Keeps a PeerHeartbeat within kMaxMessageHeaderBytes.
inline constexpr std::size_t kMaxReportsPerUpdate = 1000;

// How the sender's blocks are saved; see UplinkMonitor.
enum class SaveState : std::uint8_t { kNormal, kNoQuorum, kLagging, kTooSlow };

// What a gateway's own host or link does to its connections; see DelayMonitor.
struct OwnDelay {
  // It has just delayed them.
  bool is_slow = false;
  // Two levels halve the work that it asks for as a viewer gateway.
  std::uint8_t relief_level = 0;

  bool operator==(const OwnDelay&) const = default;
};

// What a gateway tells a peer about itself, and about the path between them.
struct GatewayHealth {
  bool has_radio = true;
  bool is_radio_working = false;
  bool is_isolated = false;
  // The sender needs a heartbeat every PeerMonitor::kInterval.
  bool is_monitoring = false;
  SaveState save_state = SaveState::kNormal;
  // It can take no viewers from a peer.
  bool is_link_short = false;
  Position position;
  // The peers whose heartbeats are overdue at the sender.
  std::vector<GatewayId> suspects;
  // Those that have been silent for longer than a large message takes on a busy link.
  std::vector<GatewayId> lost_peers;
  // How long the receiver's latest heartbeat was queued on its way to the sender.
  Duration queue_delay{};
  OwnDelay own_delay;
  // As DelayMonitor::get_mean_delay().
  Duration mean_delay{};
};

struct PeerHeartbeat {
  // The send time on the sender's clock, which all times in `update` use, and a lower bound of it on the receiver's.
  MonotonicTime sender_time;
  MonotonicTime receiver_time;
  GatewayHealth health;
  DirectoryUpdate update;
  // The sender's own wall clock at `sender_time`.
  UtcTime sender_utc;
  NodeInfo info;
};

// Subscribes to what the receiver gets from any source, and not only to what it decodes.
struct SubscribeRelayed {
  SubscribeStreams request;
};

// How many dispatchers the sender's subscription serves, unless it is recording. A new subscription serves one.
struct WatcherCount {
  CameraId camera = 0;
  std::uint8_t count = 1;
};

using PeerMessage = std::variant<PeerHeartbeat, SubscribeRelayed, WatcherCount>;

Message encode_peer_message(const PeerMessage& message);
// Empty if `message` is malformed, or has another version or type.
std::optional<PeerMessage> parse_peer_message(const Message& message);

}  // namespace ridgeline
