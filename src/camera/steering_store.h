#pragma once

#include "camera/ordered_disk_queue.h"
#include "steering/steering_controller.h"

namespace ridgeline {

// Copies a SteeringController's history to the disk, behind its commands, which never wait for it. The gateways'
// CommandLog covers a copy that is late or lost, so an I/O error is ignored.
class SteeringStore {
 public:
  // Restores the history of the previous boot. `controller` must outlive this object.
  SteeringStore(const NodeContext& context, SteeringController& controller);

  // Returns when to call again.
  MonotonicTime poll(MonotonicTime now);
  // Blocks until the current history is written.
  void flush(MonotonicTime now);

 private:
  FileSystem& file_system_;
  const WallClock& wall_clock_;
  SteeringController& controller_;
  // As last written.
  StalePosition stale_position_;
  std::uint64_t patrol_id_ = 0;
  OrderedDiskQueue disk_;
};

}  // namespace ridgeline
