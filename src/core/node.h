#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "core/file_system.h"
#include "core/key.h"
#include "core/node_info.h"
#include "core/observer.h"
#include "core/radio.h"
#include "core/wired_network.h"

namespace ridgeline {

class WallClock {
 public:
  virtual ~WallClock() = default;
  [[nodiscard]] virtual UtcTime get_utc(MonotonicTime now) const = 0;
};

// Runs `task` on another thread.
using BackgroundRunner = std::function<void(std::function<void()> task)>;

class DiskQueue;

struct Disk {
  // For the operator.
  std::string name;
  FileSystem* file_system = nullptr;
  // If null, the node makes the blocking calls itself.
  DiskQueue* queue = nullptr;
};

// What a runtime lends to one boot of a node. The pointers outlive the node; those that its role does not use may be
// null, except `observer`.
struct NodeContext {
  NodeId id;
  // Also seeds every random choice of the node.
  BootId boot_id{};
  MonotonicTime boot_time;
  Radio* radio = nullptr;
  WiredNetwork* network = nullptr;
  FileSystem* file_system = nullptr;
  const WallClock* wall_clock = nullptr;
  Observer* observer = nullptr;
  // For decoding and compaction. The simulator leaves it empty, and the node then does that work itself.
  BackgroundRunner run_in_background;
  // Does not block.
  std::function<NodeInfo()> get_node_info = [] { return NodeInfo{}; };
  std::function<void(std::string_view message)> log_warning = [](std::string_view /*message*/) {};
  // An archive node's queue for `file_system`, as in Disk, and the further disks that hold its compacted footage.
  DiskQueue* disk_queue = nullptr;
  std::vector<Disk> footage_disks;
};

// Names are snake_case.
using MetricVisitor = std::function<void(std::string_view name, double value)>;
// A counter counts up from boot. Any other metric is a gauge.
constexpr bool is_counter(std::string_view metric_name) { return metric_name.ends_with("_total"); }

// A protocol state machine. It opens no socket, reads no clock and starts no thread, so that the same class runs as a
// process and in the simulator. Not thread-safe. `now` never decreases. Malformed input is counted and dropped.
class Node {
 public:
  virtual ~Node() = default;

  // `arrival_time` is when the frame reached the node's socket, and is not after `now`.
  virtual void handle_frame(MonotonicTime /*now*/, MonotonicTime /*arrival_time*/, ByteView /*frame*/) {}
  virtual void handle_connected(MonotonicTime /*now*/, NodeId /*peer*/) {}
  virtual void handle_disconnected(MonotonicTime /*now*/, NodeId /*peer*/) {}
  virtual void handle_message(MonotonicTime /*now*/, NodeId /*peer*/, const Message& /*message*/) {}

  // Does the work that is due and returns when it must next be called, or kNever. The runtime calls it once at boot,
  // after every batch of input, and at or after the returned deadline.
  virtual MonotonicTime poll(MonotonicTime now) = 0;
  // How long packets wait for CPU time on this node's route to its nearest gateway.
  [[nodiscard]] virtual Duration get_route_cpu_delay() const { return Duration::zero(); }
  // Makes durable what the node holds only in memory. It may block, and no other call follows.
  virtual void stop(MonotonicTime /*now*/) {}
  // Keeps the links and queues of a radio node.
  virtual void set_mesh_keys(const MeshKeys& /*keys*/) {}

  virtual void visit_metrics(const MetricVisitor& /*visitor*/) const {}
};

}  // namespace ridgeline
