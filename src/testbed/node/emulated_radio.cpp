#include "testbed/node/emulated_radio.h"

#include <algorithm>

#include "core/byte_io.h"
#include "testbed/model/run_outputs.h"

namespace ridgeline {
namespace {

constexpr std::size_t kIndexBytes = 3;
constexpr std::size_t kMaxSpareBufferCount = 32;
// No emulator produces this many; the limit only guards against stray datagrams.
constexpr std::size_t kMaxHeldFrameCount = 1 << 20;

}  // namespace

EmulatedRadio::EmulatedRadio(UdpTransport& transport, NodeId id, RadioSpec spec, BootId boot_id,
                             const TestbedClock& clock, const NodeSlot& slot)
    : RadioDevice(transport),
      id_(id),
      clock_(clock),
      slot_(slot),
      emulator_(std::move(spec), boot_id, clock.get_node_clock(), *this) {}

void EmulatedRadio::deliver_frame(std::size_t link_index, Duration arrival_time, ByteView frame) {
  const NodeId neighbor = emulator_.get_spec().links[link_index].neighbor;
  if (slot_.get_faults().blocks_frame(id_, neighbor)) return;
  encoded_prefix_.clear();
  ByteWriter writer(encoded_prefix_);
  writer.write((arrival_time + clock_.get_correction()).count());
  writer.write(id_.role);
  writer.write(id_.index, kIndexBytes);
  get_transport().queue_datagram(neighbor, encoded_prefix_, frame);
}

void EmulatedRadio::hold_datagram(Duration testbed_time, ByteView datagram) {
  ByteReader reader(datagram);
  const Prefix prefix{reader.read_time<Duration>(),
                      {reader.read_enum(Role::kGateway), reader.read<std::uint32_t>(kIndexBytes)}};
  const Duration max_arrival_time = testbed_time + 2 * kMaxRadioBacklog + emulator_.get_spec().hop_delay;
  if (!reader.is_valid() || prefix.arrival_time > max_arrival_time || held_frames_.size() == kMaxHeldFrameCount) return;
  Bytes bytes;
  if (!spare_buffers_.empty()) {
    bytes = std::move(spare_buffers_.back());
    spare_buffers_.pop_back();
  }
  const ByteView frame = reader.read_remaining();
  bytes.assign(frame.begin(), frame.end());
  held_frames_.push_back({prefix, received_count_++, std::move(bytes)});
  std::ranges::push_heap(held_frames_, std::greater{});
}

RadioDevice::Input EmulatedRadio::deliver_frames(MonotonicTime now, Node& node) {
  const NodeFaults faults = slot_.get_faults();
  if (faults.rate_factor != faults_.rate_factor) emulator_.set_rate_factor(faults.rate_factor);
  faults_ = faults;

  const Duration testbed_time = clock_.to_testbed_time(now);
  const Duration resume_time = slot_.resume_time.load() + clock_.get_correction();
  ++read_count_;
  Input input{get_transport().receive_datagrams([&](ByteView datagram) { hold_datagram(testbed_time, datagram); })};
  while (!held_frames_.empty() && held_frames_.front().prefix.arrival_time <= testbed_time) {
    input.has_delivered_frame = true;
    std::ranges::pop_heap(held_frames_, std::greater{});
    HeldFrame& frame = held_frames_.back();
    if (testbed_time - std::max(frame.prefix.arrival_time, resume_time) > kLateThreshold) ++late_count_;
    if (!faults.blocks_frame(frame.prefix.sender, id_)) node.handle_frame(now, frame.bytes);
    if (spare_buffers_.size() < kMaxSpareBufferCount) spare_buffers_.push_back(std::move(frame.bytes));
    held_frames_.pop_back();
  }
  return input;
}

MonotonicTime EmulatedRadio::flush(MonotonicTime /*now*/) {
  get_transport().flush();
  if (held_frames_.empty()) return kNever;
  return clock_.get_node_clock().to_monotonic(held_frames_.front().prefix.arrival_time - clock_.get_correction());
}

void EmulatedRadio::visit_metrics(const MetricVisitor& visitor) const {
  visit_radio_counters(emulator_.get_counters(), visitor);
  visitor("radio_frames_received_total", static_cast<double>(received_count_));
  visitor("radio_frames_late_total", static_cast<double>(late_count_));
  visitor("wakeups_total", static_cast<double>(read_count_));
  get_transport().visit_metrics([&](std::string_view name, double value) {
    if (name != UdpTransport::kKernelDropMetric) return visitor(name, value);
    // What overflowed the socket of a paused node is the fault's doing, not the host's.
    const Duration resume_time = slot_.resume_time;
    if (std::exchange(last_resume_time_, resume_time) != resume_time) paused_drop_count_ += value - last_drop_count_;
    last_drop_count_ = value;
    visitor(name, value - paused_drop_count_);
    visitor("radio_packets_dropped_while_paused_total", paused_drop_count_);
  });
}

}  // namespace ridgeline
