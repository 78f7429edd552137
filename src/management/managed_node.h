#pragma once

#include "management/operations.h"

namespace ridgeline {

// The camera behind a camera node. Neither method blocks.
class IpCamera {
 public:
  virtual ~IpCamera() = default;

  virtual OperationResponse reboot_camera(const RebootCameraRequest& request) = 0;
  virtual OperationResponse exchange_chunks(const TunnelRequest& request) = 0;
};

// What the operations act on. A process implements it.
class ManagedNode {
 public:
  virtual ~ManagedNode() = default;

  [[nodiscard]] virtual LogResponse read_log(MonotonicTime now) const = 0;
  // The node restarts after its next poll, unless this returns an error.
  virtual std::optional<OperationError> request_restart(const RestartRequest& request) = 0;
  virtual OperationResponse sync_state(MonotonicTime now, const SyncRequest& request) = 0;
  [[nodiscard]] virtual IpCamera* find_ip_camera() const { return nullptr; }
};

// Runs an encoded OperationRequest, and returns the encoded OperationResponse.
Bytes run_operation(ManagedNode& node, MonotonicTime now, ByteView request);

}  // namespace ridgeline
