// Read-only views of a gateway's state, for the HTTP API.
#pragma once

#include <optional>
#include <vector>

#include "archive/archive_client.h"
#include "core/block.h"
#include "core/reserve_status.h"
#include "steering/steering_messages.h"
#include "wire/telemetry.h"

namespace ridgeline {

struct CameraSnapshot {
  CameraId camera = 0;
  // Empty while either stream arrives.
  std::optional<GapCause> stall_cause;
  // Why only the substream arrives; empty otherwise.
  std::optional<GapCause> reduced_quality_cause;
  // The gateway that the camera last sent to. Empty if no gateway has heard from it.
  std::optional<GatewayId> gateway;
  // The capture time and the age of the newest block or still. Empty if there is none.
  std::optional<UtcTime> last_picture_utc;
  std::optional<Duration> last_picture_age;
  // The main stream has lost no block since this one. Empty if that is unknown.
  std::optional<BlockId> run_start_block;
  // From the camera's last CameraStatus.
  std::vector<NodeId> route;
  double symbol_loss = 0;
  Duration gop_duration{};
  std::uint64_t unsaved_bytes = 0;
  std::uint64_t lost_block_count = 0;
  bool has_substream = false;
  bool is_age_unverified = false;
  // Subscriptions on this gateway that count as demand.
  int viewer_count = 0;
  // Has demand on any gateway, or is pinned.
  bool is_watched = false;
  bool is_pinned = false;
  NodeInfo info;
  // Empty unless the camera has reported that it is steerable.
  std::optional<SteeringState> steering;
  // As of now. It has a duration only while one of the two causes is the reserve mode's.
  ReserveStatus reserve;
};

struct RelaySnapshot {
  RelayTelemetry telemetry;
  Duration age{};
};

// A peer gateway or an archive node.
struct WiredNodeSnapshot {
  NodeId node;
  bool is_up = false;
  // Only for an archive node.
  ArchiveHealth archive;
  NodeInfo info;
};

struct HealthSnapshot {
  // Camera handshakes are answered.
  bool is_ready = false;
  // True for a gateway that has no radio.
  bool is_radio_working = false;
  // As in GatewayHeartbeat.
  bool is_isolated = false;
  std::vector<WiredNodeSnapshot> peers;
  std::vector<WiredNodeSnapshot> archives;
  int viewer_connection_count = 0;
  WiredNodeSnapshot self;
  bool has_radio = true;
};

}  // namespace ridgeline
