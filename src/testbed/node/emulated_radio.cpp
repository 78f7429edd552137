#include "testbed/node/emulated_radio.h"

#include <algorithm>

#include "core/byte_io.h"
#include "testbed/model/run_outputs.h"

namespace ridgeline {
namespace {

constexpr std::size_t kMaxDatagramBytes = std::size_t{32} << 10;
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
  const NodeId neighbor = emulator_.get_neighbor(link_index);
  if (slot_.get_faults().blocks_frame(id_, neighbor)) return;
  if (neighbor != open_neighbor_ || open_datagram_.size() + kFramePrefixBytes + frame.size() > kMaxDatagramBytes) {
    send_open_datagram();
  }
  ByteWriter writer(open_datagram_);
  if (open_datagram_.empty()) {
    open_neighbor_ = neighbor;
    open_datagram_ = take_spare_buffer();
    writer.write(id_.role);
    writer.write(id_.index);
  }
  writer.write((arrival_time + clock_.get_correction()).count());
  writer.write(static_cast<std::uint16_t>(frame.size()));
  writer.write_bytes(frame);
}

void EmulatedRadio::send_open_datagram() {
  if (open_datagram_.empty()) return;
  get_transport().send_datagram(open_neighbor_, open_datagram_);
  recycle_buffer(std::exchange(open_datagram_, {}));
}

std::optional<Duration> EmulatedRadio::release_frames(MonotonicTime now, NodeId sender, ByteView& frames, Node& node) {
  const Duration resume_time = slot_.resume_time.load() + clock_.get_correction();
  while (true) {
    ByteReader reader(frames);
    const auto arrival_time = reader.read_time<Duration>();
    const ByteView frame = reader.read_bytes(reader.read<std::uint16_t>());
    if (!reader.is_valid()) return std::nullopt;
    if (arrival_time > read_time_) return arrival_time;
    frames = reader.read_remaining();
    ++received_count_;
    const Duration delay = read_time_ - std::max(arrival_time, resume_time);
    max_frame_delay_ = std::max(max_frame_delay_, delay);
    if (delay > kLateThreshold) ++late_count_;
    if (!faults_.blocks_frame(sender, id_)) node.handle_frame(now, now, frame);
  }
}

void EmulatedRadio::release_held_frames(MonotonicTime now, Node& node) {
  while (!held_datagrams_.empty() && held_datagrams_.front().arrival_time <= read_time_) {
    std::ranges::pop_heap(held_datagrams_, std::greater{});
    HeldDatagram& datagram = held_datagrams_.back();
    ByteView frames = ByteView(datagram.bytes).subspan(datagram.offset);
    if (const std::optional<Duration> arrival_time = release_frames(now, datagram.sender, frames, node)) {
      datagram.arrival_time = *arrival_time;
      datagram.offset = datagram.bytes.size() - frames.size();
      std::ranges::push_heap(held_datagrams_, std::greater{});
    } else {
      recycle_buffer(std::move(datagram.bytes));
      held_datagrams_.pop_back();
    }
  }
}

void EmulatedRadio::receive_datagram(MonotonicTime now, ByteView datagram, Node& node) {
  ByteReader reader(datagram);
  const NodeId sender{reader.read_enum(Role::kGateway), reader.read<std::uint32_t>()};
  if (!reader.is_valid()) return;
  ByteView frames = reader.read_remaining();
  const std::optional<Duration> arrival_time = release_frames(now, sender, frames, node);
  const Duration max_arrival_time = read_time_ + 2 * kMaxRadioBacklog + get_lookahead();
  if (!arrival_time || arrival_time > max_arrival_time || held_datagrams_.size() == kMaxHeldDatagramCount) return;
  held_datagrams_.push_back({*arrival_time, datagram_count_++, sender, 0, take_spare_buffer()});
  held_datagrams_.back().bytes.assign(frames.begin(), frames.end());
  std::ranges::push_heap(held_datagrams_, std::greater{});
}

RadioDevice::Input EmulatedRadio::deliver_frames(MonotonicTime now, Node& node) {
  const NodeFaults faults = slot_.get_faults();
  if (faults.rate_factor != faults_.rate_factor) emulator_.set_rate_factor(faults.rate_factor);
  faults_ = faults;
  read_time_ = clock_.to_testbed_time(now);
  max_frame_delay_ = Duration::zero();
  ++read_count_;

  const std::uint64_t old_received_count = received_count_;
  // A link's held frames precede those that are still in the socket.
  release_held_frames(now, node);
  const bool has_read_socket =
      get_transport().receive_datagrams([&](ByteView datagram) { receive_datagram(now, datagram, node); });
  return {has_read_socket, received_count_ != old_received_count};
}

MonotonicTime EmulatedRadio::flush(MonotonicTime /*now*/) {
  send_open_datagram();
  if (held_datagrams_.empty()) return kNever;
  return clock_.get_node_clock().to_monotonic(held_datagrams_.front().arrival_time - clock_.get_correction());
}

void EmulatedRadio::list_working_set(WorkingSet& set) const {
  set.add_object(*this);
  set.add_object(slot_.faults);
  set.add_elements(held_datagrams_);
  if (!held_datagrams_.empty()) set.add_address(&held_datagrams_.front().bytes[held_datagrams_.front().offset]);
  if (!spare_buffers_.empty()) {
    set.add_object(spare_buffers_.back());
    set.add_address(spare_buffers_.back().data());
  }
  RadioDevice::list_working_set(set);
  emulator_.list_working_set(set);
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
