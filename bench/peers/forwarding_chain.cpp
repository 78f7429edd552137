#include "peers/forwarding_chain.h"

#include <array>

#include "core/byte_io.h"

namespace ridgeline {
namespace {

enum class FrameType : std::uint8_t { kData, kAck };
// Like an 802.11 block ack, an ack also repeats the state of earlier frames, so a lost ack rarely causes a retry.
constexpr std::uint32_t kAckSpan = 64;
// Covers the ack's serialization, and a few frames ahead of it.
constexpr Duration kAckTimeoutMargin = 1ms;

ForwardingChain::Direction reverse_direction(ForwardingChain::Direction direction) {
  return direction == ForwardingChain::kToGateway ? ForwardingChain::kToCamera : ForwardingChain::kToGateway;
}

}  // namespace

struct ForwardingChain::Station final : RadioEmulator::Sink {
  Station(ForwardingChain& owner, NodeId node_id, RadioSpec spec, BootId boot_id)
      : chain(owner), id(node_id), radio(std::move(spec), boot_id, *this) {}

  void deliver_frame(const RadioEmulator::Delivery& delivery) override {
    const ByteView frame = delivery.frame;
    const bool is_to_gateway = next[kToGateway] && next[kToGateway]->id == delivery.receiver;
    const Direction direction = is_to_gateway ? kToGateway : kToCamera;
    // A real radio's checksum drops the frames that the emulator has corrupted.
    if (!std::ranges::equal(frame, frame_in_transmission)) return;
    chain.events_.emplace(delivery.arrival_time, [this, direction, airtime = delivery.airtime,
                                                  bytes = Bytes(frame.begin(), frame.end())](Duration time) {
      next[direction]->radio.add_reception(id, time, airtime);
      chain.handle_frame(time, *next[direction], direction, bytes);
    });
  }

  ForwardingChain& chain;
  NodeId id;
  RadioEmulator radio;
  ByteView frame_in_transmission;
  // The arrays are indexed by the direction of the data, and the vectors by link sequence number.
  std::array<Station*, 2> next{};
  std::array<std::vector<bool>, 2> is_acked;
  std::array<std::vector<bool>, 2> is_received;
};

ForwardingChain::ForwardingChain(const Scenario& scenario, int retry_limit, Receiver receiver)
    : retry_limit_(retry_limit), hop_delay_(scenario.radio.hop_delay), receiver_(std::move(receiver)) {
  if (scenario.topology.layout != Layout::kChain) scenario.throw_error("topology.layout", "must be \"chain\"");
  const Topology topology = build_topology(scenario);
  const auto add_station = [&](NodeId id) {
    const auto boot_id = static_cast<BootId>(mix_seed(scenario.seed, stations_.size()));
    auto station = std::make_unique<Station>(*this, id, make_radio_spec(scenario, topology, id), boot_id);
    if (!stations_.empty()) {
      station->next[kToCamera] = stations_.back().get();
      stations_.back()->next[kToGateway] = station.get();
    }
    stations_.push_back(std::move(station));
  };
  add_station({Role::kCamera, 0});
  for (std::uint32_t index = 0; index < topology.relay_count; ++index) add_station({Role::kRelay, index});
  add_station({Role::kGateway, 0});
}

ForwardingChain::~ForwardingChain() = default;

void ForwardingChain::send(Duration time, Direction direction, ByteView datagram) {
  advance(time);
  // The links do not fragment. Video is sized to fit, so this can only be an unusually long control message.
  const std::size_t header_bytes = retry_limit_ == 0 ? 0 : sizeof(FrameType) + sizeof(std::uint32_t);
  if (datagram.empty() || datagram.size() + header_bytes > kMaxFrameBytes) return;
  forward(time, direction == kToGateway ? *stations_.front() : *stations_.back(), direction, datagram);
}

void ForwardingChain::send_without_loss(Duration time, Direction direction, ByteView datagram) {
  events_.emplace(
      time + hop_delay_[0] * static_cast<int>(stations_.size() - 1),
      [this, direction, bytes = Bytes(datagram.begin(), datagram.end())](Duration) { receiver_(direction, bytes); });
}

void ForwardingChain::advance(Duration time) {
  while (!events_.empty() && events_.begin()->first <= time) {
    const auto event = events_.extract(events_.begin());
    event.mapped()(event.key());
  }
}

std::uint64_t ForwardingChain::count_airtime_bytes() const {
  std::uint64_t byte_count = 0;
  for (const auto& station : stations_) byte_count += station->radio.get_counters().airtime_bytes;
  return byte_count;
}

void ForwardingChain::forward(Duration time, Station& station, Direction direction, ByteView datagram) {
  if (!station.next[direction]) return receiver_(direction, datagram);
  if (retry_limit_ == 0) return transmit(time, station, direction, datagram);

  const auto sequence = static_cast<std::uint32_t>(station.is_acked[direction].size());
  station.is_acked[direction].push_back(false);
  Bytes frame;
  ByteWriter writer(frame);
  writer.write(FrameType::kData);
  writer.write(sequence);
  writer.write_bytes(datagram);
  transmit_until_acked(time, station, direction, sequence, std::move(frame), 0);
}

void ForwardingChain::transmit(Duration time, Station& station, Direction direction, ByteView frame) {
  station.frame_in_transmission = frame;
  station.radio.transmit(time, {&station.next[direction]->id, 1}, frame);
}

void ForwardingChain::transmit_until_acked(Duration time, Station& station, Direction direction, std::uint32_t sequence,
                                           Bytes frame, int retry_count) {
  if (station.is_acked[direction][sequence]) return;
  transmit(time, station, direction, frame);
  if (retry_count == retry_limit_) return;
  const Duration deadline = std::max(time, station.radio.get_idle_time()) + 2 * hop_delay_[1] + kAckTimeoutMargin;
  events_.emplace(deadline, [=, this, &station, frame = std::move(frame)](Duration retry_time) mutable {
    transmit_until_acked(retry_time, station, direction, sequence, std::move(frame), retry_count + 1);
  });
}

void ForwardingChain::handle_frame(Duration time, Station& station, Direction direction, ByteView frame) {
  if (retry_limit_ == 0) return forward(time, station, direction, frame);

  ByteReader reader(frame);
  const auto type = reader.read<FrameType>();
  const auto sequence = reader.read<std::uint32_t>();
  const std::uint32_t span = std::min(kAckSpan, sequence + 1);
  if (type == FrameType::kAck) {
    const auto bitmap = reader.read<std::uint64_t>();
    for (std::uint32_t age = 0; age < span; ++age) {
      if (bitmap >> age & 1) station.is_acked[reverse_direction(direction)][sequence - age] = true;
    }
    return;
  }

  std::vector<bool>& is_received = station.is_received[direction];
  is_received.resize(std::max<std::size_t>(is_received.size(), sequence + 1));
  const bool is_duplicate = is_received[sequence];
  is_received[sequence] = true;
  std::uint64_t bitmap = 0;
  for (std::uint32_t age = 0; age < span; ++age) bitmap |= std::uint64_t{is_received[sequence - age]} << age;
  Bytes ack;
  ByteWriter writer(ack);
  writer.write(FrameType::kAck);
  writer.write(sequence);
  writer.write(bitmap);
  transmit(time, station, reverse_direction(direction), ack);
  if (!is_duplicate) forward(time, station, direction, reader.read_remaining());
}

}  // namespace ridgeline
