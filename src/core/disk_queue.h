#pragma once

#include <cstdint>
#include <functional>

namespace ridgeline {

// A task never waits for the queued tasks of another class, only for the device.
enum class IoClass : std::uint8_t {
  // Writes that an ack waits for. They run one at a time, in order.
  kCommit,
  // Reads that a client waits for. They may run concurrently, in any order.
  kRead,
  // Changes and long queries of the archive's index. They run one at a time, in order.
  kIndex,
  // Everything else. They run one at a time, in order.
  kBackground,
};

// How many reads run at once. The data directory may be on an SSD or an array. A hard disk needs a few requests to
// sort.
inline constexpr std::size_t kDataDirectoryReadThreadCount = 12;
inline constexpr std::size_t kHardDiskReadThreadCount = 3;

// Runs the blocking calls of one disk outside the node.
class DiskQueue {
 public:
  virtual ~DiskQueue() = default;
  // `work` may run on another thread, and must not throw. Afterward, the runtime calls `handle_completion` on the
  // node's thread, and polls the node. Both may run after the node has been destroyed, or never.
  virtual void submit_task(IoClass io_class, std::function<void()> work, std::function<void()> handle_completion) = 0;
};

}  // namespace ridgeline
