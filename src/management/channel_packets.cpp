#include "management/channel_packets.h"

#include <sodium.h>

#include "wire/message_codec.h"
#include "wire/radio_node_id.h"

namespace ridgeline {
namespace {

constexpr MessageFormat kChannelFormat{.version = 1};
constexpr MessageFormat kForwardingFormat{.version = 1, .first_type = 184};

Key derive_subkey(const Key& key, std::uint64_t subkey_id, const char* context) {
  Key subkey;
  crypto_kdf_derive_from_key(subkey.data(), subkey.size(), subkey_id, context, key.data());
  return subkey;
}

template <typename Variant>
Bytes seal_packet(const SealScope& scope, GatewayId gateway, SealNonce nonce, const Variant& value) {
  Bytes payload = seal_message(scope, nonce, encode_message(kChannelFormat, value).header);
  payload.insert(payload.begin(), static_cast<std::uint8_t>(gateway));
  return payload;
}

std::optional<OpenedMessage> open_packet(const SealScope& scope, ByteView payload) {
  return payload.empty() ? std::nullopt : open_message(scope, payload.subspan(1));
}

}  // namespace

std::size_t count_segments(std::size_t message_bytes) {
  return std::max<std::size_t>(1, (message_bytes + kSegmentBytes - 1) / kSegmentBytes);
}

Segment make_segment(ByteView message, std::uint32_t index) {
  const ByteView remainder = message.subspan(index * kSegmentBytes);
  const ByteView data = remainder.first(std::min(remainder.size(), kSegmentBytes));
  return {static_cast<std::uint32_t>(message.size()), index, {data.begin(), data.end()}};
}

void MessageAssembler::add_segment(const Segment& segment) {
  if (segment.message_bytes > kMaxCallMessageBytes || segment.index >= count_segments(segment.message_bytes)) return;
  const std::size_t offset = segment.index * kSegmentBytes;
  if (segment.data.size() != std::min(kSegmentBytes, segment.message_bytes - offset)) return;
  if (is_received_.empty()) {
    message_.resize(segment.message_bytes);
    is_received_.resize(count_segments(segment.message_bytes));
  }
  if (segment.message_bytes != message_.size() || is_received_[segment.index]) return;
  std::ranges::copy(segment.data, message_.data() + offset);
  is_received_[segment.index] = true;
  ++received_count_;
}

Key derive_management_key(const Key& management_secret, NodeId node, std::uint32_t generation) {
  return derive_subkey(management_secret, std::uint64_t{generation} << 32 | pack_radio_node_id(node), "rl-manag");
}

SealScope make_management_scope(const Key& key, ManagementPurpose purpose, BootId receiver_boot_id) {
  return {.camera_key = derive_subkey(key, static_cast<std::uint64_t>(purpose), "rl-chann"),
          .receiver_boot_id = receiver_boot_id};
}

std::optional<GatewayId> peek_calling_gateway(ByteView payload) {
  return payload.empty() ? std::nullopt : std::optional<GatewayId>(payload.front());
}

Bytes seal_request(const Key& key, GatewayId gateway, SealNonce nonce, const ChannelRequest& request) {
  return seal_packet(make_management_scope(key, ManagementPurpose::kRequest), gateway, nonce, request);
}

std::optional<OpenedRequest> open_request(const Key& key, ByteView payload) {
  const auto opened = open_packet(make_management_scope(key, ManagementPurpose::kRequest), payload);
  const auto request = opened ? parse_message<ChannelRequest>(kChannelFormat, {opened->plaintext}) : std::nullopt;
  if (!request) return std::nullopt;
  return OpenedRequest{opened->nonce.sender_boot_id, *request};
}

Bytes seal_reply(const Key& key, GatewayId gateway, BootId gateway_boot_id, SealNonce nonce,
                 const ChannelReply& reply) {
  return seal_packet(make_management_scope(key, ManagementPurpose::kReply, gateway_boot_id), gateway, nonce, reply);
}

std::optional<ChannelReply> open_reply(const Key& key, BootId gateway_boot_id, ByteView payload) {
  const auto opened = open_packet(make_management_scope(key, ManagementPurpose::kReply, gateway_boot_id), payload);
  return opened ? parse_message<ChannelReply>(kChannelFormat, {opened->plaintext}) : std::nullopt;
}

Bytes seal_notification(const Key& key, SealNonce nonce) {
  Bytes payload = seal_message(make_management_scope(key, ManagementPurpose::kNotification), nonce, {});
  payload.insert(payload.begin(), kNoCallingGateway);
  return payload;
}

bool is_notification(const Key& key, ByteView payload) {
  return open_packet(make_management_scope(key, ManagementPurpose::kNotification), payload).has_value();
}

Message encode_forwarded_packet(const ForwardedPacket& packet) {
  return encode_message(kForwardingFormat, std::variant<ForwardedPacket>(packet));
}

std::optional<ForwardedPacket> parse_forwarded_packet(const Message& message) {
  const auto packet = parse_message<std::variant<ForwardedPacket>>(kForwardingFormat, message);
  return packet ? std::optional(std::get<0>(*packet)) : std::nullopt;
}

}  // namespace ridgeline
