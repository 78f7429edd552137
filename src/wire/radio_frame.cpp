#include "wire/radio_frame.h"

#include <sodium.h>

#include <algorithm>
#include <cmath>

#include "wire/radio_node_id.h"

namespace ridgeline {
namespace {

constexpr std::size_t kTagBytes = crypto_shorthash_BYTES;
// In the first byte, beside the version and the index of the FrameBody alternative.
constexpr unsigned kHasWholeTime = 8;
// Added to the logarithm of an AckRequest's span if it allows a deferred ack.
constexpr unsigned kDeferredSpanCode = std::bit_width(kAckWindowSize);
// The unit of queue delays and prices.
constexpr Duration kDelayUnit = 250us;
constexpr float kUtilizationUnit = 1.0F / 255;
constexpr float kShortageUnit = ShortageLevels::kMax / 4096;
// Prices span orders of magnitude, so frames carry log(1 + value / scale), in these steps.
constexpr float kSurchargeScaleM = 1000;
constexpr float kSurchargeStep = 1.0F / 4096;
constexpr float kReceptionPriceStep = 1.0F / 32;

SipHashKey derive_subkey(const Key& mesh_key, std::uint64_t index) {
  RIDGELINE_CHECK(sodium_init() >= 0);
  SipHashKey subkey{};
  crypto_kdf_derive_from_key(subkey.data(), subkey.size(), index, "rl-radio", mesh_key.data());
  return subkey;
}

// Rounds to the nearest unit, and saturates.
unsigned quantize_duration(Duration duration, Duration unit, int bit_count) {
  return static_cast<unsigned>(std::clamp<std::int64_t>((duration + unit / 2) / unit, 0, (1 << bit_count) - 1));
}

unsigned quantize_value(float value, float unit, int bit_count) {
  return static_cast<unsigned>(std::clamp(value / unit + 0.5F, 0.0F, static_cast<float>((1 << bit_count) - 1)));
}

// Returns the time nearest to `expected_time` that has the next two bytes as its low bits.
LinkTime read_truncated_time(ByteReader& reader, LinkTime expected_time) {
  return expected_time + static_cast<std::int16_t>(reader.read<std::uint16_t>() - expected_time);
}

bool has_whole_time(const FrameBody& body) {
  const auto* const ack = std::get_if<AckFrame>(&body);
  return ack ? ack->answers_probe
             : std::holds_alternative<ProbeFrame>(body) || std::holds_alternative<BeaconFrame>(body);
}

void write_ack_request(ByteWriter& writer, AckRequest request) {
  unsigned span_code = std::bit_width(request.span - 1U);
  if (request.allows_deferred_ack && span_code + kDeferredSpanCode < 16) span_code += kDeferredSpanCode;
  writer.write(request.sequence % kLinkSequenceCount | unsigned{request.has_successor} << 10 |
                   unsigned{request.needs_ack_copy} << 11 | span_code << 12,
               2);
}

AckRequest read_ack_request(ByteReader& reader) {
  const auto bits = reader.read<std::uint16_t>();
  const unsigned span_code = bits >> 12;
  return {static_cast<std::uint16_t>(bits % kLinkSequenceCount),
          static_cast<std::uint16_t>(1U << span_code % kDeferredSpanCode), (bits >> 10 & 1) != 0, (bits >> 11 & 1) != 0,
          span_code >= kDeferredSpanCode};
}

// A mantissa of 12 bits and a binary exponent of 4, in units of 16 ns.
void write_airtime(ByteWriter& writer, Airtime airtime) {
  const auto units = static_cast<std::uint32_t>(std::clamp<std::int64_t>(airtime / 16ns, 0, 0xFFF << 15));
  const unsigned exponent = std::bit_width(units >> 12);
  writer.write(exponent << 12 | units >> exponent, 2);
}

Airtime read_airtime(ByteReader& reader) {
  const auto bits = reader.read<std::uint16_t>();
  return ((bits & 0xFFF) << (bits >> 12)) * 16ns;
}

void write_position(ByteWriter& writer, Position position) {
  writer.write(static_cast<std::int32_t>(position.x_m));
  writer.write(static_cast<std::int32_t>(position.y_m));
}

Position read_position(ByteReader& reader) {
  return {static_cast<double>(reader.read<std::int32_t>()), static_cast<double>(reader.read<std::int32_t>())};
}

void write_surcharge(ByteWriter& writer, float surcharge_m) {
  writer.write(quantize_value(std::log1p(surcharge_m / kSurchargeScaleM), kSurchargeStep, 16), 2);
}

float read_surcharge(ByteReader& reader) {
  return kSurchargeScaleM * std::expm1(static_cast<float>(reader.read<std::uint16_t>()) * kSurchargeStep);
}

void write_advertisement(ByteWriter& writer, const Advertisement& advertisement) {
  writer.write(quantize_duration(advertisement.queue_delay, kDelayUnit, 13) << 3 | advertisement.routes.size(), 2);
  writer.write(quantize_value(std::log1p(advertisement.reception_price), kReceptionPriceStep, 8), 1);
  writer.write(quantize_value(advertisement.utilization, kUtilizationUnit, 8), 1);
  for (const RouteAdvertisement& route : advertisement.routes) {
    writer.write(route.gateway, 1);
    writer.write(route.sequence);
    writer.write(route.distance_m, 3);
    writer.write(quantize_duration(route.price, kDelayUnit, 16), 2);
    writer.write(quantize_duration(route.cpu_delay, 1ms, 8), 1);
    write_surcharge(writer, route.airtime_surcharge_m);
    write_surcharge(writer, route.congestion_surcharge_m);
    writer.write(quantize_value(route.shortage.live, kShortageUnit, 12) << 12 |
                     quantize_value(route.shortage.backfill, kShortageUnit, 12),
                 3);
    writer.write(quantize_duration(route.base_round_trip, kDelayUnit, 16), 2);
  }
}

Advertisement read_advertisement(ByteReader& reader) {
  const auto delay_and_count = reader.read<std::uint16_t>();
  Advertisement advertisement{(delay_and_count >> 3) * kDelayUnit};
  advertisement.reception_price = std::expm1(static_cast<float>(reader.read<std::uint8_t>()) * kReceptionPriceStep);
  advertisement.utilization = static_cast<float>(reader.read<std::uint8_t>()) * kUtilizationUnit;
  const std::size_t route_count = delay_and_count & 7;
  if (reader.require(route_count <= kMaxAdvertisedRoutes)) advertisement.routes.resize(route_count);
  for (RouteAdvertisement& route : advertisement.routes) {
    route = {reader.read<std::uint8_t>(), reader.read<std::uint32_t>(), reader.read<std::uint32_t>(3)};
    route.price = reader.read<std::uint16_t>() * kDelayUnit;
    route.cpu_delay = reader.read<std::uint8_t>() * 1ms;
    route.airtime_surcharge_m = read_surcharge(reader);
    route.congestion_surcharge_m = read_surcharge(reader);
    const auto levels = reader.read<std::uint32_t>(3);
    route.shortage = {static_cast<float>(levels >> 12) * kShortageUnit,
                      static_cast<float>(levels & 0xFFF) * kShortageUnit};
    route.base_round_trip = reader.read<std::uint16_t>() * kDelayUnit;
  }
  return advertisement;
}

// Each overload writes the fields that the tag covers directly.
void write_fields(ByteWriter& writer, const DataFrame& frame) {
  const PacketHeader& header = frame.header;
  write_ack_request(writer, frame.request);
  writer.write(static_cast<int>(header.kind) | static_cast<int>(header.priority) << 4 | int{header.is_congested} << 6 |
                   int{!header.extension.empty()} << 7,
               1);
  writer.write(header.bid.count());
  writer.write(header.detour_count >> 3 << 7 | header.hop_count, 1);
  writer.write(header.gateway, 1);
  write_radio_node_id(writer, header.endpoint);
  writer.write(quantize_duration(frame.age, 1ms, 13) << 3 | (header.detour_count & 7), 2);
  if (!header.extension.empty()) {
    writer.write(header.extension.size(), 1);
    writer.write_bytes(header.extension);
  }
  if (!carries_route(header.kind)) return;
  writer.write(header.route.size(), 1);
  for (const NodeId id : header.route) write_radio_node_id(writer, id);
}

void write_fields(ByteWriter& writer, const ProbeFrame& frame) {
  write_ack_request(writer, frame.request);
  write_position(writer, frame.position);
  writer.write(frame.train_index << 1 | int{frame.via.has_value()}, 1);
  if (frame.via) write_radio_node_id(writer, *frame.via);
}

void write_fields(ByteWriter& writer, const AckFrame& frame) {
  write_ack_request(writer, frame.range);
  for (std::size_t first_bit = 0; first_bit < std::bit_ceil(frame.range.span); first_bit += 8) {
    unsigned bits = 0;
    for (std::size_t bit = 0; bit < 8; ++bit) bits |= unsigned{frame.received[first_bit + bit]} << bit;
    writer.write(bits, 1);
  }
  writer.write(frame.echo_time, 2);
  writer.write(quantize_duration(frame.min_ack_delay, LinkTicks{1}, 15) << 1 | unsigned{frame.is_indirect}, 2);
  writer.write(quantize_duration(frame.max_ack_delay, 1ms, 8), 1);
  write_airtime(writer, frame.frame_airtime);
  write_advertisement(writer, frame.advertisement);
}

void write_fields(ByteWriter& writer, const BeaconFrame& frame) {
  writer.write(frame.sequence);
  writer.write(unsigned{frame.is_solicitation}, 1);
  write_position(writer, frame.position);
  write_advertisement(writer, frame.advertisement);
}

void write_fields(ByteWriter& writer, const ForwardedFrame& frame) {
  write_radio_node_id(writer, frame.destination);
  writer.write_bytes(frame.frame);
}

void write_fields(ByteWriter& writer, const TrailerFrame& frame) { write_ack_request(writer, frame.request); }

DataFrame read_data_frame(ByteReader& reader) {
  DataFrame frame{.request = read_ack_request(reader)};
  PacketHeader& header = frame.header;
  const auto flags = reader.read<std::uint8_t>();
  header.kind = static_cast<PacketKind>(flags & 15);
  header.priority = static_cast<Priority>(flags >> 4 & 3);
  header.is_congested = (flags & 64) != 0;
  header.bid = Bid{reader.read<std::uint8_t>()};
  const auto counts = reader.read<std::uint8_t>();
  header.hop_count = counts & 127;
  header.gateway = reader.read<std::uint8_t>();
  header.endpoint = read_radio_node_id(reader);
  const auto age_and_count = reader.read<std::uint16_t>();
  frame.age = (age_and_count >> 3) * 1ms;
  header.detour_count = counts >> 7 << 3 | (age_and_count & 7);
  if ((flags & 128) != 0) {
    const ByteView extension = reader.read_bytes(reader.read<std::uint8_t>());
    header.extension.assign(extension.begin(), extension.end());
  }
  if (carries_route(header.kind)) {
    header.route.resize(reader.read<std::uint8_t>());
    for (NodeId& id : header.route) id = read_radio_node_id(reader);
    // Leaves room in the frame for the relays that have yet to add themselves.
    reader.require(header.get_extension_bytes() + reader.get_remaining_size() <= kMaxRoutedPayloadBytes &&
                   header.route.size() <= kMaxHopCount);
  }
  reader.require(header.priority <= Priority::kEssential);
  frame.payload = reader.read_remaining();
  return frame;
}

ProbeFrame read_probe_frame(ByteReader& reader) {
  ProbeFrame frame{read_ack_request(reader), read_position(reader)};
  const auto flags = reader.read<std::uint8_t>();
  frame.train_index = flags >> 1 & 7;
  if ((flags & 1) != 0) frame.via = read_radio_node_id(reader);
  return frame;
}

AckFrame read_ack_frame(ByteReader& reader, LinkTime own_time, unsigned first_byte) {
  AckFrame frame{.range = read_ack_request(reader),
                 .answers_probe = (first_byte & kHasWholeTime) != 0,
                 .is_deferred = first_byte == kDeferredAckMarker};
  for (std::size_t first_bit = 0; first_bit < frame.range.span; first_bit += 8) {
    for (unsigned bits = reader.read<std::uint8_t>(); bits != 0; bits &= bits - 1)
      frame.received[first_bit + std::countr_zero(bits)] = true;
  }
  // An echo is in the past, so the whole range of its 16 bits lies there.
  frame.echo_time = read_truncated_time(reader, own_time - kMaxLinkTimeError.count());
  const auto delay_and_flag = reader.read<std::uint16_t>();
  frame.min_ack_delay = LinkTicks{delay_and_flag >> 1};
  frame.is_indirect = (delay_and_flag & 1) != 0;
  frame.max_ack_delay = reader.read<std::uint8_t>() * 1ms;
  frame.frame_airtime = read_airtime(reader);
  frame.advertisement = read_advertisement(reader);
  return frame;
}

BeaconFrame read_beacon_frame(ByteReader& reader) {
  return {reader.read<std::uint8_t>(), (reader.read<std::uint8_t>() & 1) != 0, read_position(reader),
          read_advertisement(reader)};
}

// Leaves the fields of a later release unread, at the end of any frame without a payload.
FrameBody read_body(ByteReader& reader, unsigned first_byte, LinkTime own_time) {
  const unsigned type = first_byte & 7;
  if (type == 0) return read_data_frame(reader);
  if (type == 1) return read_probe_frame(reader);
  if (type == 2 || first_byte == kDeferredAckMarker) return read_ack_frame(reader, own_time, first_byte);
  if (type == 3) return read_beacon_frame(reader);
  if (type == 5) return TrailerFrame{read_ack_request(reader)};
  reader.require(type == 4);
  return ForwardedFrame{read_radio_node_id(reader), reader.read_remaining()};
}

}  // namespace

std::uint16_t compute_mesh_key_id(const Key& mesh_key) {
  const auto subkey = derive_subkey(mesh_key, 2);
  return std::max<std::uint16_t>(1, ByteReader(subkey).read<std::uint16_t>());
}

FrameCodec::Subkeys::Subkeys(const Key& mesh_key)
    : tag_key(derive_subkey(mesh_key, 1)), payload_hasher(derive_subkey(mesh_key, 0)) {}

FrameCodec::FrameCodec(NodeId self, const Key& mesh_key) : self_(self), keys_(mesh_key) {
  buffer_.reserve(kMaxFrameBytes);
}

void FrameCodec::set_keys(const MeshKeys& keys) {
  keys_ = Subkeys(keys.key);
  accepted_keys_ = std::optional<Subkeys>(keys.accepted_key);
}

std::uint64_t FrameCodec::compute_digest(ByteView payload) const {
  return keys_.payload_hasher.compute_digest(payload);
}

std::uint64_t FrameCodec::compute_tag(const Subkeys& keys, ByteView header, NodeId receiver, LinkTime time,
                                      const FrameBody& body) const {
  const auto* const data = std::get_if<DataFrame>(&body);
  const auto* const ack = std::get_if<AckFrame>(&body);
  std::uint64_t digest = data ? data->digest : 0;
  // During a rotation, the stored digest may be that of the other key.
  if (data && accepted_keys_) digest = keys.payload_hasher.compute_digest(data->payload);
  const std::array<std::uint64_t, 3> prefix = {
      std::holds_alternative<BeaconFrame>(body) ? ~std::uint64_t{0} : pack_radio_node_id(receiver), time,
      digest | (ack ? ack->echo_time : 0)};
  std::array<std::uint8_t, sizeof(prefix) + kMaxFrameBytes> input;
  std::memcpy(input.data(), prefix.data(), sizeof(prefix));
  std::memcpy(input.data() + sizeof(prefix), header.data(), header.size());
  return compute_siphash({input.data(), sizeof(prefix) + header.size()}, keys.tag_key);
}

ByteView FrameCodec::encode(NodeId receiver, LinkTime time, const FrameBody& body) {
  buffer_.clear();
  ByteWriter writer(buffer_);
  const bool is_time_whole = has_whole_time(body);
  const auto* const ack = std::get_if<AckFrame>(&body);
  writer.write(ack && ack->is_deferred && !is_time_whole
                   ? kDeferredAckMarker
                   : kRadioFormatVersion << 4 | (is_time_whole ? kHasWholeTime : 0) | body.index(),
               1);
  write_radio_node_id(writer, self_);
  writer.write(time, is_time_whole ? 8 : 2);
  std::visit([&](const auto& frame) { write_fields(writer, frame); }, body);
  if (const auto* const probe = std::get_if<ProbeFrame>(&body); probe && probe->padded_bytes > 0)
    buffer_.resize(probe->padded_bytes - kTagBytes);
  const std::uint64_t tag = compute_tag(keys_, buffer_, receiver, time, body);
  if (const auto* const data = std::get_if<DataFrame>(&body)) writer.write_bytes(data->payload);
  writer.write(tag);
  RIDGELINE_CHECK(buffer_.size() <= kMaxFrameBytes);
  return buffer_;
}

NodeId FrameCodec::peek_sender(ByteView frame) {
  ByteReader reader(frame);
  reader.read<std::uint8_t>();
  return read_radio_node_id(reader);
}

std::optional<FrameBody> FrameCodec::peek_body(ByteView frame) {
  ByteReader reader(frame.first(frame.size() - std::min(frame.size(), kTagBytes)));
  const auto first_byte = reader.read<std::uint8_t>();
  read_radio_node_id(reader);
  reader.read<LinkTime>((first_byte & kHasWholeTime) != 0 ? 8 : 2);
  FrameBody body = read_body(reader, first_byte, 0);
  return reader.is_valid() ? std::optional(std::move(body)) : std::nullopt;
}

std::optional<RadioFrame> FrameCodec::decode(ByteView frame, LinkTime own_time, LinkTime sender_time) const {
  if (frame.size() < kTagBytes || frame.size() > kMaxFrameBytes) return std::nullopt;
  ByteView header = frame.first(frame.size() - kTagBytes);
  ByteReader reader(header);
  const auto first_byte = reader.read<std::uint8_t>();
  reader.require(first_byte >> 4 == kRadioFormatVersion);
  RadioFrame result{
      read_radio_node_id(reader),
      (first_byte & kHasWholeTime) != 0 ? reader.read<LinkTime>() : read_truncated_time(reader, sender_time),
      read_body(reader, first_byte, own_time)};
  if (!reader.is_valid() || result.sender == self_) return std::nullopt;

  if (auto* const data = std::get_if<DataFrame>(&result.body)) {
    data->digest = compute_digest(data->payload);
    header = header.first(header.size() - data->payload.size());
  }
  result.tag = ByteReader(frame.last(kTagBytes)).read<std::uint64_t>();
  const auto is_authentic = [&](const Subkeys& keys) {
    return compute_tag(keys, header, self_, result.time, result.body) == result.tag;
  };
  if (!is_authentic(keys_) && (!accepted_keys_ || !is_authentic(*accepted_keys_))) return std::nullopt;
  return result;
}

}  // namespace ridgeline
