#include "management/operations.h"

#include "wire/message_codec.h"

namespace ridgeline {
namespace {

constexpr MessageFormat kFormat{.version = 1};

}  // namespace

Bytes encode_operation_request(const OperationRequest& request) { return encode_message(kFormat, request).header; }

std::optional<OperationRequest> parse_operation_request(ByteView bytes) {
  return parse_message<OperationRequest>(kFormat, {{bytes.begin(), bytes.end()}});
}

Bytes encode_operation_response(const OperationResponse& response) { return encode_message(kFormat, response).header; }

std::optional<OperationResponse> parse_operation_response(ByteView bytes) {
  return parse_message<OperationResponse>(kFormat, {{bytes.begin(), bytes.end()}});
}

}  // namespace ridgeline
