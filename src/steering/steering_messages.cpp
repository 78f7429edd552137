#include "steering/steering_messages.h"

#include "wire/message_codec.h"

namespace ridgeline {

template <>
inline constexpr PtzAction kLastEnumValue<PtzAction> = PtzAction::kRequestKeyframe;
template <>
inline constexpr SteeringOutcome kLastEnumValue<SteeringOutcome> = SteeringOutcome::kFailed;
template <>
inline constexpr PatrolMode kLastEnumValue<PatrolMode> = PatrolMode::kOnIncident;
template <>
inline constexpr BootId kLastEnumValue<BootId> = BootId{std::numeric_limits<std::underlying_type_t<BootId>>::max()};

namespace {

// The type is distinct from all others on a connection between gateways.
constexpr MessageFormat kFormat{.version = 1, .first_type = 176};
// Of commands and reports.
constexpr MessageFormat kSealedFormat{.version = 2, .first_type = 176};

template <typename Value>
Message encode_value(const Value& value, MessageFormat format = kFormat) {
  return encode_message(format, std::variant<Value>(value));
}

template <typename Value>
std::optional<Value> parse_value(const Message& message, MessageFormat format = kFormat) {
  auto parsed = parse_message<std::variant<Value>>(format, message);
  return parsed ? std::optional(std::get<0>(*std::move(parsed))) : std::nullopt;
}

}  // namespace

Bytes SteeringCipher::seal_command(SealNonce nonce, BootId camera_boot_id, const SteeringCommand& command) const {
  return seal_message({camera_key, camera, SealPurpose::kSteeringCommand, camera_boot_id}, nonce,
                      encode_value(command, kSealedFormat).header);
}

std::optional<SteeringCommand> SteeringCipher::open_command(BootId camera_boot_id, ByteView payload) const {
  const auto opened = open_message({camera_key, camera, SealPurpose::kSteeringCommand, camera_boot_id}, payload);
  return opened ? parse_value<SteeringCommand>({opened->plaintext}, kSealedFormat) : std::nullopt;
}

Bytes SteeringCipher::seal_report(SealNonce nonce, const SteeringReport& report) const {
  return seal_message({camera_key, camera, SealPurpose::kSteeringReport}, nonce,
                      encode_value(report, kSealedFormat).header);
}

std::optional<std::pair<SealNonce, SteeringReport>> SteeringCipher::open_report(ByteView payload) const {
  const auto opened = open_message({camera_key, camera, SealPurpose::kSteeringReport}, payload);
  if (!opened) return std::nullopt;
  const auto report = parse_value<SteeringReport>({opened->plaintext}, kSealedFormat);
  return report ? std::optional(std::pair(opened->nonce, *report)) : std::nullopt;
}

Bytes encode_steering_history(const SteeringHistory& history) { return encode_value(history).header; }

std::optional<SteeringHistory> parse_steering_history(const Bytes& bytes) {
  return parse_value<SteeringHistory>({bytes});
}

Bytes encode_patrol_orders(const PatrolOrders& orders) { return encode_value(orders).header; }

std::optional<PatrolOrders> parse_patrol_orders(const Bytes& bytes) { return parse_value<PatrolOrders>({bytes}); }

Bytes encode_stale_position(const StalePosition& stale) { return encode_value(stale).header; }

std::optional<StalePosition> parse_stale_position(const Bytes& bytes) { return parse_value<StalePosition>({bytes}); }

Bytes encode_peer_record(const PeerRecord& record) { return encode_message(kFormat, record).header; }

std::optional<PeerRecord> parse_peer_record(const Bytes& payload) {
  return parse_message<PeerRecord>(kFormat, {payload});
}

Message encode_forwarded_steering(const ForwardedSteering& forwarded) { return encode_value(forwarded); }

std::optional<ForwardedSteering> parse_forwarded_steering(const Message& message) {
  return parse_value<ForwardedSteering>(message);
}

}  // namespace ridgeline
