#pragma once

#include "runtime/process_clock.h"
#include "testbed/history/history_writer.h"
#include "testbed/model/node_clock.h"
#include "testbed/node/control_block.h"

namespace ridgeline {

// One boot's clocks under `up`, with a random origin, drift, and the steps of clock_step faults.
class TestbedClock final : public ProcessClock, public HistoryClock {
 public:
  // Requires that the run has started. `control` and `slot` must outlive the clock.
  TestbedClock(const ControlBlock& control, const NodeSlot& slot, BootId boot_id)
      : control_(control), slot_(slot), node_clock_(boot_id, control.get_header().start_utc) {}

  [[nodiscard]] MonotonicTime get_now() const override { return node_clock_.to_monotonic(control_.get_host_time()); }
  [[nodiscard]] UtcTime get_utc(MonotonicTime now) const override {
    return node_clock_.get_utc(now) + slot_.get_faults().clock_offset;
  }

  [[nodiscard]] Duration get_testbed_time() const override {
    // A new correction must not reorder a recorder's lines.
    last_testbed_time_ = std::max(last_testbed_time_, control_.get_host_time() + get_correction());
    return last_testbed_time_;
  }
  [[nodiscard]] Duration to_testbed_time(BootId boot_id, MonotonicTime node_time) const override {
    return NodeClock(boot_id, {}).to_testbed(node_time) + get_correction();
  }
  [[nodiscard]] Duration to_testbed_time(MonotonicTime node_time) const {
    return node_clock_.to_testbed(node_time) + get_correction();
  }

  // Relates the node's time to ControlBlock::get_host_time().
  [[nodiscard]] const NodeClock& get_node_clock() const { return node_clock_; }
  [[nodiscard]] Duration get_correction() const { return control_.get_header().clock_correction; }

 private:
  const ControlBlock& control_;
  const NodeSlot& slot_;
  NodeClock node_clock_;
  mutable Duration last_testbed_time_{};
};

}  // namespace ridgeline
