#include "testbed/node/emulated_radio.h"

#include <algorithm>

#include "core/byte_io.h"
#include "testbed/model/run_outputs.h"

namespace ridgeline {
namespace {

constexpr std::size_t kMinSpareBufferLimit = 8;
// No emulator produces this many; the limit only guards against stray datagrams.
constexpr std::size_t kMaxHeldDatagramCount = 1 << 16;
constexpr std::size_t kFramePrefixBytes = sizeof(Duration) + sizeof(std::uint16_t);

}  // namespace

EmulatedRadio::EmulatedRadio(UdpTransport& transport, NodeId id, RadioSpec spec, BootId boot_id,
                             const TestbedClock& clock, const NodeSlot& slot)
    : RadioDevice(transport),
      id_(id),
      clock_(clock),
      slot_(slot),
      emulator_(std::move(spec), boot_id, clock.get_node_clock(), *this) {}

Bytes EmulatedRadio::take_spare_buffer() {
  if (spare_buffers_.empty()) return {};
  Bytes bytes = std::move(spare_buffers_.back());
  spare_buffers_.pop_back();
  bytes.clear();
  return bytes;
}

void EmulatedRadio::recycle_buffer(Bytes bytes) {
  if (spare_buffers_.size() < std::max(kMinSpareBufferLimit, held_datagrams_.size()))
    spare_buffers_.push_back(std::move(bytes));
}

void EmulatedRadio::deliver_frame(std::size_t link_index, Duration arrival_time, ByteView frame) {
  const NodeId neighbor = emulator_.get_spec().links[link_index].neighbor;
  if (slot_.get_faults().blocks_frame(id_, neighbor)) return;
  auto datagram = std::ranges::find_if(outgoing_datagrams_, [&](const OutgoingDatagram& candidate) {
    return candidate.neighbor == neighbor &&
           candidate.bytes.size() + kFramePrefixBytes + kMaxFrameBytes <= UdpTransport::kMaxDatagramBytes;
  });
  if (datagram == outgoing_datagrams_.end()) {
    datagram = outgoing_datagrams_.insert(datagram, {neighbor, take_spare_buffer()});
    ByteWriter writer(datagram->bytes);
    writer.write(id_.role);
    writer.write(id_.index);
  }
  ByteWriter writer(datagram->bytes);
  writer.write((arrival_time + clock_.get_correction()).count());
  writer.write(static_cast<std::uint16_t>(frame.size()));
  datagram->bytes.insert(datagram->bytes.end(), frame.begin(), frame.end());
}

void EmulatedRadio::hold_datagram(Duration testbed_time, ByteView datagram) {
  ByteReader reader(datagram);
  const NodeId sender{reader.read_enum(Role::kGateway), reader.read<std::uint32_t>()};
  const auto arrival_time = reader.read_time<Duration>();
  const Duration max_arrival_time = testbed_time + 2 * kMaxRadioBacklog + emulator_.get_spec().hop_delay;
  if (!reader.is_valid() || arrival_time > max_arrival_time || held_datagrams_.size() == kMaxHeldDatagramCount) return;
  const ByteView rest = reader.read_remaining();
  held_datagrams_.push_back({arrival_time, datagram_count_++, sender, 0, take_spare_buffer()});
  held_datagrams_.back().bytes.assign(rest.begin(), rest.end());
  std::ranges::push_heap(held_datagrams_, std::greater{});
}

bool EmulatedRadio::release_frame(MonotonicTime now, HeldDatagram& datagram, Node& node) {
  ByteReader reader(ByteView(datagram.bytes).subspan(datagram.offset));
  const ByteView frame = reader.read_bytes(reader.read<std::uint16_t>());
  if (!reader.is_valid()) return false;
  ++received_count_;
  if (!faults_.blocks_frame(datagram.sender, id_)) node.handle_frame(now, frame);
  datagram.arrival_time = reader.read_time<Duration>();
  datagram.offset += kFramePrefixBytes + frame.size();
  return reader.is_valid();
}

RadioDevice::Input EmulatedRadio::deliver_frames(MonotonicTime now, Node& node) {
  const NodeFaults faults = slot_.get_faults();
  if (faults.rate_factor != faults_.rate_factor) emulator_.set_rate_factor(faults.rate_factor);
  faults_ = faults;

  const Duration testbed_time = clock_.to_testbed_time(now);
  const Duration resume_time = slot_.resume_time.load() + clock_.get_correction();
  ++read_count_;
  Input input{get_transport().receive_datagrams([&](ByteView datagram) { hold_datagram(testbed_time, datagram); })};
  while (!held_datagrams_.empty() && held_datagrams_.front().arrival_time <= testbed_time) {
    input.has_delivered_frame = true;
    std::ranges::pop_heap(held_datagrams_, std::greater{});
    HeldDatagram& datagram = held_datagrams_.back();
    if (testbed_time - std::max(datagram.arrival_time, resume_time) > kLateThreshold) ++late_count_;
    if (release_frame(now, datagram, node)) {
      std::ranges::push_heap(held_datagrams_, std::greater{});
    } else {
      recycle_buffer(std::move(datagram.bytes));
      held_datagrams_.pop_back();
    }
  }
  return input;
}

MonotonicTime EmulatedRadio::flush(MonotonicTime /*now*/) {
  for (OutgoingDatagram& datagram : outgoing_datagrams_) {
    get_transport().queue_datagram(datagram.neighbor, datagram.bytes);
    recycle_buffer(std::move(datagram.bytes));
  }
  outgoing_datagrams_.clear();
  get_transport().flush();
  if (held_datagrams_.empty()) return kNever;
  return clock_.get_node_clock().to_monotonic(held_datagrams_.front().arrival_time - clock_.get_correction());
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
