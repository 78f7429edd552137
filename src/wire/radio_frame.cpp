#include "wire/radio_frame.h"

#include <sodium.h>

#include <algorithm>
#include <cmath>

#include "wire/radio_node_id.h"

namespace ridgeline {
namespace {

constexpr std::size_t kTagBytes = crypto_shorthash_BYTES;
constexpr float kPriceScale = 128;

std::uint64_t compute_siphash(ByteView input, const std::uint8_t* key) {
  std::uint64_t hash = 0;
  crypto_shorthash(reinterpret_cast<std::uint8_t*>(&hash), input.data(), input.size(), key);
  return hash;
}

template <typename T>
T to_clamped_milliseconds(Duration duration) {
  return static_cast<T>(std::clamp<std::int64_t>(std::chrono::round<std::chrono::milliseconds>(duration).count(),
                                                 std::numeric_limits<T>::min(), std::numeric_limits<T>::max()));
}

void write_ack_request(ByteWriter& writer, AckRequest request) {
  writer.write(request.sequence);
  writer.write(static_cast<std::uint8_t>(request.span - 1));
}

AckRequest read_ack_request(ByteReader& reader) {
  return {reader.read<std::uint16_t>(), static_cast<std::uint16_t>(reader.read<std::uint8_t>() + 1)};
}

void write_advertisement(ByteWriter& writer, const Advertisement& advertisement) {
  writer.write(to_clamped_milliseconds<std::uint8_t>(advertisement.queue_delay / 2));
  for (const RouteAdvertisement& route : advertisement.routes) {
    writer.write(route.gateway, 1);
    writer.write(route.sequence);
    writer.write(route.distance_m, 3);
    const auto price = static_cast<unsigned>(std::clamp(route.price * kPriceScale, 0.0F, 32767.0F));
    writer.write(price << 1 | unsigned{route.is_last_hop}, 2);
  }
}

// An advertisement is the last field of its frame.
Advertisement read_advertisement(ByteReader& reader) {
  Advertisement advertisement{.queue_delay = reader.read<std::uint8_t>() * 2ms};
  while (reader.get_remaining_size() > 0 && advertisement.routes.size() < kMaxAdvertisedRoutes) {
    RouteAdvertisement route{.gateway = reader.read<std::uint8_t>(),
                             .sequence = reader.read<std::uint32_t>(),
                             .distance_m = reader.read<std::uint32_t>(3)};
    const auto price_and_flag = reader.read<std::uint16_t>();
    route.price = static_cast<float>(price_and_flag >> 1) / kPriceScale;
    route.is_last_hop = (price_and_flag & 1) != 0;
    advertisement.routes.push_back(route);
  }
  return advertisement;
}

// Each overload writes the fields that the tag covers directly.
void write_fields(ByteWriter& writer, const DataFrame& frame) {
  const PacketHeader& header = frame.header;
  write_ack_request(writer, frame.request);
  writer.write(static_cast<std::uint8_t>(static_cast<int>(header.kind) | static_cast<int>(header.priority) << 3 |
                                         header.detour_count << 5));
  writer.write(header.bid);
  writer.write(static_cast<std::uint8_t>(header.hop_count | int{header.is_congested} << 7));
  writer.write(header.gateway, 1);
  write_radio_node_id(writer, header.endpoint);
  writer.write(to_clamped_milliseconds<std::int16_t>(frame.time_to_due));
  writer.write(header.sole_link_wait.count());
  if (!carries_route(header.kind)) return;
  writer.write(header.route.size(), 1);
  for (const NodeId id : header.route) write_radio_node_id(writer, id);
}

void write_fields(ByteWriter& writer, const ProbeFrame& frame) { write_ack_request(writer, frame.request); }

void write_fields(ByteWriter& writer, const AckFrame& frame) {
  write_ack_request(writer, frame.range);
  for (std::size_t first_bit = 0; first_bit < frame.range.span; first_bit += 8) {
    unsigned bits = 0;
    for (std::size_t bit = 0; bit < 8; ++bit) bits |= unsigned{frame.received[first_bit + bit]} << bit;
    writer.write(bits, 1);
  }
  write_advertisement(writer, frame.advertisement);
}

void write_fields(ByteWriter& writer, const BeaconFrame& frame) {
  writer.write(frame.sequence);
  writer.write<std::uint8_t>(frame.is_solicitation ? 1 : 0);
  writer.write(frame.x_m);
  writer.write(frame.y_m);
  write_advertisement(writer, frame.advertisement);
}

DataFrame read_data_frame(ByteReader& reader) {
  DataFrame frame{.request = read_ack_request(reader)};
  PacketHeader& header = frame.header;
  const auto flags = reader.read<std::uint8_t>();
  header.kind = static_cast<PacketKind>(flags & 7);
  header.priority = static_cast<Priority>(flags >> 3 & 3);
  header.detour_count = flags >> 5;
  header.bid = reader.read<Bid>();
  const auto hop_count_and_flag = reader.read<std::uint8_t>();
  header.hop_count = hop_count_and_flag & 127;
  header.is_congested = hop_count_and_flag >> 7 != 0;
  header.gateway = reader.read<std::uint8_t>();
  header.endpoint = read_radio_node_id(reader);
  frame.time_to_due = reader.read<std::int16_t>() * 1ms;
  header.sole_link_wait = SoleLinkWait{reader.read<std::uint8_t>()};
  if (carries_route(header.kind)) {
    header.route.resize(reader.read<std::uint8_t>());
    for (NodeId& id : header.route) id = read_radio_node_id(reader);
    // Leaves room in the frame for the relays that have yet to add themselves.
    reader.require(reader.get_remaining_size() <= kMaxRoutedPayloadBytes && header.route.size() <= kMaxHopCount);
  }
  reader.require(header.kind <= PacketKind::kSequenceRequest && header.priority <= Priority::kEssential);
  frame.payload = reader.read_remaining();
  return frame;
}

AckFrame read_ack_frame(ByteReader& reader) {
  AckFrame frame{.range = read_ack_request(reader)};
  for (std::size_t first_bit = 0; first_bit < frame.range.span; first_bit += 8) {
    const auto bits = reader.read<std::uint8_t>();
    for (std::size_t bit = 0; bit < 8; ++bit) frame.received[first_bit + bit] = (bits >> bit & 1) != 0;
  }
  frame.advertisement = read_advertisement(reader);
  return frame;
}

BeaconFrame read_beacon_frame(ByteReader& reader) {
  return {.sequence = reader.read<std::uint8_t>(),
          .is_solicitation = reader.read<std::uint8_t>() != 0,
          .x_m = reader.read<std::int32_t>(),
          .y_m = reader.read<std::int32_t>(),
          .advertisement = read_advertisement(reader)};
}

// `type` is the index of the FrameBody alternative.
FrameBody read_body(ByteReader& reader, int type) {
  if (type == 0) return read_data_frame(reader);
  if (type == 1) return ProbeFrame{read_ack_request(reader)};
  if (type == 2) return read_ack_frame(reader);
  reader.require(type == 3);
  return read_beacon_frame(reader);
}

}  // namespace

FrameCodec::FrameCodec(NodeId self, const Key& mesh_key) : self_(self) {
  RIDGELINE_CHECK(sodium_init() >= 0);
  crypto_kdf_derive_from_key(digest_key_.data(), digest_key_.size(), 0, "rl-radio", mesh_key.data());
  crypto_kdf_derive_from_key(tag_key_.data(), tag_key_.size(), 1, "rl-radio", mesh_key.data());
  buffer_.reserve(kMaxFrameBytes);
}

std::uint64_t FrameCodec::compute_digest(ByteView payload) const {
  return compute_siphash(payload, digest_key_.data());
}

std::uint64_t FrameCodec::compute_tag(ByteView header, NodeId receiver, const FrameBody& body) const {
  const auto* const data = std::get_if<DataFrame>(&body);
  const std::array<std::uint64_t, 2> prefix = {
      std::holds_alternative<BeaconFrame>(body) ? ~std::uint64_t{0} : pack_radio_node_id(receiver),
      data ? data->digest : 0};
  std::array<std::uint8_t, sizeof(prefix) + kMaxFrameBytes> input;
  std::memcpy(input.data(), prefix.data(), sizeof(prefix));
  std::memcpy(input.data() + sizeof(prefix), header.data(), header.size());
  return compute_siphash({input.data(), sizeof(prefix) + header.size()}, tag_key_.data());
}

ByteView FrameCodec::encode(NodeId receiver, const FrameBody& body) {
  buffer_.clear();
  ByteWriter writer(buffer_);
  writer.write(kRadioFormatVersion << 4 | body.index(), 1);
  write_radio_node_id(writer, self_);
  std::visit([&](const auto& frame) { write_fields(writer, frame); }, body);
  const std::uint64_t tag = compute_tag(buffer_, receiver, body);
  if (const auto* const data = std::get_if<DataFrame>(&body)) writer.write_bytes(data->payload);
  writer.write(tag);
  RIDGELINE_CHECK(buffer_.size() <= kMaxFrameBytes);
  return buffer_;
}

std::optional<RadioFrame> FrameCodec::decode(ByteView frame) const {
  if (frame.size() < kTagBytes || frame.size() > kMaxFrameBytes) return std::nullopt;
  ByteView header = frame.first(frame.size() - kTagBytes);
  ByteReader reader(header);
  const auto version_and_type = reader.read<std::uint8_t>();
  reader.require(version_and_type >> 4 == kRadioFormatVersion);
  RadioFrame result{.sender = read_radio_node_id(reader), .body = read_body(reader, version_and_type & 15)};
  if (!reader.is_valid_and_complete() || result.sender == self_) return std::nullopt;

  if (auto* const data = std::get_if<DataFrame>(&result.body)) {
    data->digest = compute_digest(data->payload);
    header = header.first(header.size() - data->payload.size());
  }
  if (compute_tag(header, self_, result.body) != ByteReader(frame.last(kTagBytes)).read<std::uint64_t>()) {
    return std::nullopt;
  }
  return result;
}

}  // namespace ridgeline
