#include "testbed/node/emulated_radio.h"

#include <algorithm>

#include "core/byte_io.h"
#include "testbed/model/run_outputs.h"
#include "wire/radio_frame.h"

namespace ridgeline {
namespace {

constexpr std::size_t kMaxDatagramBytes = std::size_t{32} << 10;
constexpr std::size_t kMinSpareBufferLimit = 8;
// No emulator produces this many; the limit only guards against stray datagrams.
constexpr std::size_t kMaxHeldDatagramCount = 1 << 16;
constexpr std::size_t kFramePrefixBytes = sizeof(Duration) + sizeof(RadioEmulator::Airtime) + sizeof(std::uint16_t);

// Returns nothing unless `bytes` starts with a whole frame.
std::optional<RadioEmulator::Delivery> parse_delivery(ByteView bytes) {
  ByteReader reader(bytes);
  const RadioEmulator::Delivery delivery{.arrival_time = reader.read_time<Duration>(),
                                         .airtime = RadioEmulator::Airtime{reader.read<std::int64_t>()},
                                         .frame = reader.read_bytes(reader.read<std::uint16_t>())};
  return reader.is_valid() ? std::optional(delivery) : std::nullopt;
}

}  // namespace

EmulatedRadio::EmulatedRadio(UdpTransport& transport, NodeId id, RadioSpec spec, BootId boot_id,
                             const TestbedClock& clock, const NodeSlot& slot)
    : UdpRadioDevice(transport), id_(id), clock_(clock), slot_(slot), emulator_(std::move(spec), boot_id, *this) {}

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

void EmulatedRadio::write_frame(MonotonicTime now, std::span<const NodeId> receivers, ByteView frame) {
  const NodeFaults faults = slot_.get_faults();
  emulator_.set_throttle(faults.rate_factor, faults.throttle_end_time);
  emulator_.transmit(clock_.get_node_clock().to_testbed(now), receivers, frame);
}

void EmulatedRadio::deliver_frame(const RadioEmulator::Delivery& delivery) {
  const auto& [neighbor, arrival_time, airtime, frame] = delivery;
  if (slot_.get_faults().blocks_frame(id_, neighbor)) return;
  if (neighbor != open_neighbor_ || open_datagram_.size() + kFramePrefixBytes + frame.size() > kMaxDatagramBytes) {
    send_open_datagram();
  }
  ByteWriter writer(open_datagram_);
  if (open_datagram_.empty()) {
    open_neighbor_ = neighbor;
    open_datagram_ = take_spare_buffer();
    writer.write(kDeferredAckMarker);
    writer.write(id_.role);
    writer.write(id_.index);
  }
  if (!is_deferred_ack(frame)) open_datagram_.front() = 0;
  writer.write((arrival_time + clock_.get_correction()).count());
  writer.write(airtime.count());
  writer.write(static_cast<std::uint16_t>(frame.size()));
  writer.write_bytes(frame);
}

void EmulatedRadio::send_open_datagram() {
  if (open_datagram_.empty()) return;
  get_transport().send_datagram(open_neighbor_, open_datagram_);
  recycle_buffer(std::exchange(open_datagram_, {}));
}

std::optional<ReceivedFrame> EmulatedRadio::read_frame(MonotonicTime now) {
  const Duration time = clock_.to_testbed_time(now);
  while (true) {
    // A link's held frames precede those that are still in the socket.
    if (!held_datagrams_.empty() && held_datagrams_.front().arrival_time <= time) {
      if (const auto frame = release_frame(time))
        return ReceivedFrame{std::min(frame->arrival_time, now), frame->bytes};
    } else if (const std::optional<ReceivedFrame> datagram = get_transport().read_datagram(now)) {
      hold_datagram(*datagram);
    } else {
      return std::nullopt;
    }
  }
}

void EmulatedRadio::hold_datagram(const ReceivedFrame& datagram) {
  ByteReader reader(datagram.bytes);
  const bool is_deferred = reader.read<std::uint8_t>() == kDeferredAckMarker;
  const NodeId sender{reader.read_enum(Role::kGateway), reader.read<std::uint32_t>()};
  if (!reader.is_valid()) return;
  const ByteView frames = reader.read_remaining();
  const std::optional<RadioEmulator::Delivery> first = parse_delivery(frames);
  if (!first || held_datagrams_.size() == kMaxHeldDatagramCount) return;
  held_datagrams_.push_back(
      {first->arrival_time, datagram_count_++, sender, datagram.arrival_time, is_deferred, 0, take_spare_buffer()});
  held_datagrams_.back().bytes.assign(frames.begin(), frames.end());
  std::ranges::push_heap(held_datagrams_, std::greater{});
}

std::optional<ReceivedFrame> EmulatedRadio::release_frame(Duration time) {
  std::ranges::pop_heap(held_datagrams_, std::greater{});
  HeldDatagram& datagram = held_datagrams_.back();
  const NodeId sender = datagram.sender;
  const bool is_blocked = slot_.get_faults().blocks_frame(sender, id_);
  const MonotonicTime socket_time = datagram.socket_time;
  const RadioEmulator::Delivery delivery = parse_delivery(ByteView(datagram.bytes).subspan(datagram.offset)).value();
  datagram.offset += kFramePrefixBytes + delivery.frame.size();
  if (const auto next = parse_delivery(ByteView(datagram.bytes).subspan(datagram.offset))) {
    datagram.arrival_time = next->arrival_time;
    std::ranges::push_heap(held_datagrams_, std::greater{});
  } else {
    recycle_buffer(std::exchange(released_datagram_, std::move(datagram.bytes)));
    held_datagrams_.pop_back();
  }

  ++received_count_;
  const Duration delay = time - std::max(delivery.arrival_time, slot_.resume_time.load() + clock_.get_correction());
  if (!is_deferred_ack(delivery.frame)) max_frame_delay_ = std::max(max_frame_delay_, delay);
  if (delay > kLateThreshold) ++late_count_;
  if (is_blocked) return std::nullopt;
  const Duration host_arrival_time = delivery.arrival_time - clock_.get_correction();
  emulator_.add_reception(sender, host_arrival_time, delivery.airtime);
  return ReceivedFrame{std::max(socket_time, clock_.get_node_clock().to_monotonic(host_arrival_time)), delivery.frame};
}

MonotonicTime EmulatedRadio::flush() {
  ++flush_count_;
  send_open_datagram();
  Duration arrival_time = Duration::max();
  for (const HeldDatagram& datagram : held_datagrams_) {
    if (!datagram.is_deferred) arrival_time = std::min(arrival_time, datagram.arrival_time);
    // The first of the heap is the earliest.
    if (!held_datagrams_.front().is_deferred) break;
  }
  if (arrival_time == Duration::max()) return kNever;
  return clock_.get_node_clock().to_monotonic(arrival_time - clock_.get_correction());
}

void EmulatedRadio::visit_metrics(const MetricVisitor& visitor) const {
  visit_radio_counters(emulator_.get_counters(), visitor);
  visitor("radio_frames_received_total", static_cast<double>(received_count_));
  visitor("radio_frames_late_total", static_cast<double>(late_count_));
  visitor("wakeups_total", static_cast<double>(flush_count_));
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
