// The fixed operations of a relay or camera node. Fields are encoded as wire/message_codec.h describes, so an
// operation never changes: append a new alternative to each variant.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "core/bytes.h"
#include "core/units.h"

namespace ridgeline {

struct ReadLogRequest {};

struct RestartRequest {
  // For the host's own log.
  std::string operator_name;
};

using OperationRequest = std::variant<ReadLogRequest, RestartRequest>;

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

using OperationResponse = std::variant<OperationError, LogResponse, RestartResponse>;

Bytes encode_operation_request(const OperationRequest& request);
std::optional<OperationRequest> parse_operation_request(ByteView bytes);
Bytes encode_operation_response(const OperationResponse& response);
std::optional<OperationResponse> parse_operation_response(ByteView bytes);

}  // namespace ridgeline
