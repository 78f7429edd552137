#include "management/managed_node.h"

namespace ridgeline {
namespace {

OperationResponse run_request(ManagedNode& node, MonotonicTime now, const ReadLogRequest& /*request*/) {
  return node.read_log(now);
}

OperationResponse run_request(ManagedNode& node, MonotonicTime /*now*/, const RestartRequest& request) {
  if (const std::optional<OperationError> error = node.request_restart(request)) return *error;
  return RestartResponse{};
}

OperationResponse run_request(ManagedNode& node, MonotonicTime now, const SyncRequest& request) {
  return node.sync_state(now, request);
}

constexpr const char* kNoCameraError = "the node has no IP camera: neither an RTSP source nor an onvif_url";

OperationResponse run_request(ManagedNode& node, MonotonicTime /*now*/, const RebootCameraRequest& request) {
  IpCamera* const camera = node.find_ip_camera();
  return camera != nullptr ? camera->reboot_camera(request) : OperationError{kNoCameraError};
}

OperationResponse run_request(ManagedNode& node, MonotonicTime /*now*/, const TunnelRequest& request) {
  IpCamera* const camera = node.find_ip_camera();
  return camera != nullptr ? camera->exchange_chunks(request) : OperationError{kNoCameraError};
}

}  // namespace

Bytes run_operation(ManagedNode& node, MonotonicTime now, ByteView request) {
  const std::optional<OperationRequest> parsed = parse_operation_request(request);
  if (!parsed) return encode_operation_response(OperationError{"the node's version does not have this operation"});
  return encode_operation_response(
      std::visit([&](const auto& value) { return run_request(node, now, value); }, *parsed));
}

}  // namespace ridgeline
