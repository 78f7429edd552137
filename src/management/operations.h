// The fixed operations of a relay or camera node. Fields are encoded as wire/message_codec.h describes, so an
// operation never changes: append a new alternative to each variant.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "core/bytes.h"
#include "core/units.h"
#include "management/rejoin.h"
#include "management/signing.h"
#include "management/trial_baseline.h"

namespace ridgeline {

struct ReadLogRequest {};

struct RestartRequest {
  // For the host's own log.
  std::string operator_name;
};

// Ends a trial that has failed.
struct RevertOrder {
  std::uint64_t serial = 0;
  std::string reason;
};

// Moves a node toward its desired state, and returns its NodeStatus. Repeating it has no further effect. Each serial
// names the files or the release that the step is for, and 0 omits that step.
struct SyncRequest {
  Duration revert_timeout{};
  // Nodes are restarting, so the node must renew the paths to it often.
  bool is_rolling_out = false;
  // A DesiredFiles. The node tries them at once if that needs no restart, and otherwise stages them.
  std::optional<SignedBytes> files;
  std::vector<NeighborTicket> tickets;
  std::vector<NeighborTicket> region_tickets;
  // A ReleaseManifest. The node fetches the image from its neighbors, and then stages it.
  std::optional<SignedBytes> manifest;
  // Restarts the node into what it has staged.
  std::uint64_t activated_files_serial = 0;
  std::uint64_t activated_release_serial = 0;
  // For the baseline of a trial that this request starts.
  std::vector<ExpectedVideo> expected_video;
  // Ends a trial, if the node has run for that soak since its start.
  std::uint64_t confirmed_files_serial = 0;
  std::uint64_t confirmed_release_serial = 0;
  Duration files_soak{};
  Duration release_soak{};
  RevertOrder files_revert;
  RevertOrder release_revert;
};

// The IP camera's answer takes time, so further requests ask for it.
struct RebootCameraRequest {
  bool starts_reboot = false;
};

// The next bytes of one TCP connection, in one direction.
struct TunnelChunk {
  // The operator's end numbers its connections from 1.
  std::uint32_t connection = 0;
  Bytes data;
  bool is_end = false;
};

// A node has one tunnel, which leads to its IP camera's web server.
struct TunnelRequest {
  std::uint64_t session = 0;
  // Counts the session's requests. 0 replaces the node's tunnel.
  std::uint64_t sequence = 0;
  bool uses_https = false;
  std::vector<TunnelChunk> chunks;
};

using OperationRequest = std::variant<ReadLogRequest, RestartRequest, SyncRequest, RebootCameraRequest, TunnelRequest>;

// The operation had no effect.
struct OperationError {
  std::string message;
};

// A relay does not know UTC, so lines have ages.
struct LogLine {
  Duration age{};
  std::string text;
};

struct LogResponse {
  Duration uptime{};
  // Oldest first.
  std::vector<LogLine> lines;
  // The video source's last message, even if `lines` no longer has it.
  std::optional<LogLine> source_error;
};

struct RestartResponse {};

// Of a node's files, or of its program. A serial of 0 means none.
struct SlotStatus {
  // 0 for what is installed on the host.
  std::uint64_t running_serial = 0;
  bool is_on_trial = false;
  // Ready for a restart.
  std::uint64_t staged_serial = 0;
  std::uint64_t reverted_serial = 0;
  std::string revert_reason;
  // Why the node has refused this request's step, if it has.
  std::string refusal;
  // Of the trial. A restart resets its age.
  TrialBaseline baseline;
  Duration trial_age{};
};

struct NodeStatus {
  Duration uptime{};
  bool is_restarting = false;
  SlotStatus files;
  std::uint64_t files_digest = 0;
  SlotStatus release;
  // The release that the node fetches or passes on.
  std::uint64_t image_serial = 0;
  // That release has a program for the node's role and processor.
  bool has_program = false;
  // As in ProgramTarget.
  std::uint16_t machine = 0;
};

struct RebootCameraResponse {
  bool is_confirmed = false;
};

struct TunnelResponse {
  std::vector<TunnelChunk> chunks;
  // A request was lost or repeated, so the connections lack bytes, and the session must start again.
  bool is_reset = false;
};

using OperationResponse =
    std::variant<OperationError, LogResponse, RestartResponse, NodeStatus, RebootCameraResponse, TunnelResponse>;

Bytes encode_operation_request(const OperationRequest& request);
std::optional<OperationRequest> parse_operation_request(ByteView bytes);
Bytes encode_operation_response(const OperationResponse& response);
std::optional<OperationResponse> parse_operation_response(ByteView bytes);

}  // namespace ridgeline
