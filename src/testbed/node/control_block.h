// The memory that `up` shares with the processes that it starts on one host: the clock, the faults and the counters.
// No access takes a lock, because a process may be killed or stopped at any instruction.
#pragma once

#include <atomic>
#include <climits>
#include <optional>
#include <span>

#include "core/node.h"
#include "runtime/file_descriptor.h"
#include "runtime/process_clock.h"
#include "testbed/analysis/node_usage.h"
#include "testbed/model/fault_schedule.h"

namespace ridgeline {

// The descriptor on which a process inherits the control block.
inline constexpr int kControlBlockDescriptor = 3;

// The metrics of one boot of one process. One process writes them and the supervisor reads them.
class MetricTable {
 public:
  // Adds `value` to what the next publish_metrics() makes visible. Ignores a metric that does not fit.
  void add_metric(std::string_view name, double value);
  void publish_metrics();
  void visit_metrics(const MetricVisitor& visitor) const;
  // Requires that the writer has exited.
  void clear() { entry_count_ = 0; }

 private:
  struct Entry {
    std::atomic<double> value;
    double next_value;
    std::uint8_t name_size;
    std::array<char, 55> name;

    [[nodiscard]] std::string_view get_name() const { return {name.data(), name_size}; }
  };

  std::atomic<std::uint32_t> entry_count_;
  // Where add_metric() looks first: a node visits its metrics in the same order every time.
  std::uint32_t next_index_;
  std::array<Entry, 240> entries_;
};

struct NodeSlot {
  enum class State : std::uint8_t { kLoading, kWaitingForStart, kRunning };

  void set_faults(const NodeFaults& new_faults) {
    faults[(fault_version + 1) % 2] = new_faults;
    ++fault_version;
  }
  [[nodiscard]] NodeFaults get_faults() const { return faults[fault_version % 2]; }

  std::atomic<std::uint32_t> fault_version;
  std::array<NodeFaults, 2> faults;
  // The process waits for this host time before it boots its node.
  Duration first_boot_time;
  // PlacedProcess::sector_offset, if the process is to keep to one CPU.
  std::optional<double> sector_offset;
  // The host time at which the last pause fault ended.
  std::atomic<Duration> resume_time;
  std::atomic<State> state;
  MetricTable metrics;
  // These two span the boots. The supervisor reads the second while it changes, one aligned word at a time.
  std::atomic<std::uint64_t> wired_sent_bytes;
  std::array<RadioAirtime, std::numeric_limits<RadioIndex>::max() + 1> airtime;
};

struct ControlHeader {
  // A futex. The two times below are valid once it is 1.
  std::atomic<std::uint32_t> is_started;
  // The start of the run, on this host's steady clock and in UTC.
  Duration start_time;
  UtcTime start_utc;
  // The test bed's clock is the coordinating host's. This is how far it has drifted from this host's since the start.
  std::atomic<Duration> clock_correction;
  // Changes whenever a camera's NodeFaults::is_focused may have.
  std::atomic<std::uint32_t> focus_version;
  // The cameras have consecutive slots.
  std::uint32_t first_camera_slot;
  // Where the processes record their history. Empty if they record none.
  std::array<char, PATH_MAX> output_directory;
};

class ControlBlock {
 public:
  // Zero-filled.
  static ControlBlock create(std::size_t slot_count);
  // Throws ConfigError if `descriptor` is not a control block.
  explicit ControlBlock(FileDescriptor descriptor);
  ControlBlock(const ControlBlock&) = delete;
  ControlBlock& operator=(const ControlBlock&) = delete;
  ~ControlBlock();

  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }
  [[nodiscard]] ControlHeader& get_header() const { return *header_; }
  [[nodiscard]] std::span<NodeSlot> get_slots() const { return slots_; }

  void announce_start(Duration start_time, UtcTime start_utc) const;
  void wait_for_start() const;
  // The time since the start by this host's clock. Add ControlHeader::clock_correction for the test bed's time.
  [[nodiscard]] Duration get_host_time() const;

 private:
  FileDescriptor descriptor_;
  ControlHeader* header_ = nullptr;
  std::span<NodeSlot> slots_;
};

}  // namespace ridgeline
