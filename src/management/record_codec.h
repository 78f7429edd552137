// Encodes one aggregate as wire/message_codec.h does, with version 1.
#pragma once

#include "wire/message_codec.h"

namespace ridgeline {

// The second byte of a record. Only append.
enum class RecordType : std::uint8_t {
  kNodeFiles = 64,
  kFleetBundle,
  kManifest,
  kRelease,
  kSlots,
  kSlotContent,
  kCancellation
};

template <typename Record>
Bytes encode_record(RecordType type, const Record& record) {
  Message message;
  FieldWriter writer(message);
  writer.write(MessageFormat{1, static_cast<std::uint8_t>(type)});
  writer.write(record);
  return std::move(message.header);
}

template <typename Record>
std::optional<Record> parse_record(RecordType type, ByteView bytes) {
  auto record =
      parse_message<std::variant<Record>>({1, static_cast<std::uint8_t>(type)}, {{bytes.begin(), bytes.end()}});
  return record ? std::optional(std::get<0>(std::move(*record))) : std::nullopt;
}

}  // namespace ridgeline
