#pragma once

#include "management/operations.h"

namespace ridgeline {

// What the operations act on. A process implements it.
class ManagedNode {
 public:
  virtual ~ManagedNode() = default;

  [[nodiscard]] virtual LogResponse read_log(MonotonicTime now) const = 0;
  // The node restarts after its next poll, unless this returns an error.
  virtual std::optional<OperationError> request_restart(const RestartRequest& request) = 0;
  virtual OperationResponse sync_state(MonotonicTime now, const SyncRequest& request) = 0;
};

// Runs an encoded OperationRequest, and returns the encoded OperationResponse.
Bytes run_operation(ManagedNode& node, MonotonicTime now, ByteView request);

}  // namespace ridgeline
