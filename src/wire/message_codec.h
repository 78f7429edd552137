// Encodes a std::variant of aggregates as a Message: u8 version, u8 type, then the fields in declaration order.
// Reordering or adding a field therefore changes the wire format. docs/wired-protocol.md lists the field encodings.
#pragma once

#include <algorithm>
#include <boost/mp11/algorithm.hpp>
#include <boost/pfr/core.hpp>
#include <cmath>
#include <optional>
#include <string>
#include <variant>

#include "core/reserve_status.h"
#include "core/wired_network.h"
#include "wire/block_header.h"

namespace ridgeline {

// The greatest valid value of an enum that appears in messages.
template <typename Enum>
inline constexpr std::nullopt_t kLastEnumValue = std::nullopt;
template <>
inline constexpr Role kLastEnumValue<Role> = Role::kViewer;
template <>
inline constexpr ReserveFault kLastEnumValue<ReserveFault> = kLastReserveFault;

class FieldWriter {
 public:
  explicit FieldWriter(Message& message) : message_(message), writer_(message.header) {}

  void write(bool value) { writer_.write<std::uint8_t>(value ? 1 : 0); }
  void write(double value) { writer_.write(std::bit_cast<std::uint64_t>(value)); }
  void write(Duration value) { writer_.write<std::int64_t>(value.count()); }
  void write(BlockId value) { writer_.write(value.to_number()); }
  void write(const std::string& text) { write(Bytes(text.begin(), text.end())); }
  void write(const Bytes& bytes) {
    write(static_cast<std::uint32_t>(bytes.size()));
    writer_.write_bytes(bytes);
  }
  void write(const Block& block) {
    write_block_header(writer_, block.header);
    message_.body = block.media;
  }
  void write(const SharedBytes& body) { message_.body = body; }
  // Clamps to the range that ByteReader accepts, so that min() and max() can stand for an open interval.
  template <typename Clock>
  void write(const std::chrono::time_point<Clock, Duration>& time) {
    write(std::clamp(time.time_since_epoch(), kDistantPast.time_since_epoch(), -kDistantPast.time_since_epoch()));
  }
  template <typename T>
  void write(const std::optional<T>& value) {
    write(value.has_value());
    if (value) write(*value);
  }
  template <typename T>
  void write(const std::vector<T>& values) {
    write(static_cast<std::uint32_t>(values.size()));
    for (const T& value : values) write(value);
  }
  template <typename T>
  void write(const T& value) {
    if constexpr (WireScalar<T>) {
      writer_.write(value);
    } else {
      boost::pfr::for_each_field(value, [this](const auto& field) { this->write(field); });
    }
  }

 private:
  Message& message_;
  ByteWriter writer_;
};

class FieldReader {
 public:
  explicit FieldReader(const Message& message) : message_(message), reader_(message.header) {}

  void read(bool& value) { value = reader_.read_enum<std::uint8_t>(1) != 0; }
  void read(double& value) {
    value = std::bit_cast<double>(reader_.read<std::uint64_t>());
    reader_.require(std::isfinite(value));
  }
  void read(Duration& value) {
    value = reader_.read_time<Duration>();
    reader_.require(value >= Duration::zero());
  }
  // Later versions add reasons why a camera's source sends nothing.
  void read(GapCause& cause) {
    cause = reader_.read<GapCause>();
    if (cause > kLastGapCause) cause = GapCause::kCameraSilent;
  }
  void read(BlockId& value) { value = BlockId::from_number(reader_.read<std::uint64_t>()); }
  void read(std::string& text) {
    const ByteView bytes = reader_.read_bytes(reader_.read<std::uint32_t>());
    text.assign(bytes.begin(), bytes.end());
  }
  void read(Bytes& value) {
    const ByteView bytes = reader_.read_bytes(reader_.read<std::uint32_t>());
    value.assign(bytes.begin(), bytes.end());
  }
  void read(Block& block) {
    block = {read_block_header(reader_), message_.body};
    is_body_read_ = true;
  }
  void read(SharedBytes& body) {
    body = message_.body;
    is_body_read_ = true;
  }
  template <typename Clock>
  void read(std::chrono::time_point<Clock, Duration>& time) {
    time = reader_.read_time<std::chrono::time_point<Clock, Duration>>();
  }
  template <typename T>
  void read(std::optional<T>& value) {
    bool has_value = false;
    read(has_value);
    if (has_value) read(value.emplace());
  }
  // Grows with the input, so that a false count allocates nothing.
  template <typename T>
  void read(std::vector<T>& values) {
    for (auto count = reader_.read<std::uint32_t>(); count > 0 && reader_.is_valid(); --count) {
      read(values.emplace_back());
    }
  }
  template <typename T>
  void read(T& value) {
    if constexpr (std::is_enum_v<T>) {
      value = reader_.read_enum<T>(kLastEnumValue<T>);
    } else if constexpr (WireScalar<T>) {
      value = reader_.read<T>();
    } else {
      boost::pfr::for_each_field(value, [this](auto& field) { this->read(field); });
    }
  }

  [[nodiscard]] bool is_valid_and_complete() const {
    return reader_.is_valid_and_complete() && (is_body_read_ || message_.body.empty());
  }

 private:
  const Message& message_;
  ByteReader reader_;
  bool is_body_read_ = false;
};

// The type of a message is `first_type` plus the index of its alternative.
struct MessageFormat {
  std::uint8_t version = 0;
  std::uint8_t first_type = 0;
};

template <typename Variant>
Message encode_message(MessageFormat format, const Variant& value) {
  constexpr std::size_t kTypicalHeaderBytes = 80;
  Message message;
  message.header.reserve(kTypicalHeaderBytes);
  FieldWriter writer(message);
  writer.write(format.version);
  writer.write(static_cast<std::uint8_t>(format.first_type + value.index()));
  std::visit([&](const auto& alternative) { writer.write(alternative); }, value);
  return message;
}

template <typename Variant>
std::optional<Variant> parse_message(MessageFormat format, const Message& message) {
  constexpr std::size_t kTypeCount = std::variant_size_v<Variant>;
  FieldReader reader(message);
  MessageFormat actual;
  reader.read(actual);
  const auto index = static_cast<std::uint8_t>(actual.first_type - format.first_type);
  if (actual.version != format.version || index >= kTypeCount) return std::nullopt;
  Variant value;
  boost::mp11::mp_with_index<kTypeCount>(index, [&](auto type) { reader.read(value.template emplace<type>()); });
  if (!reader.is_valid_and_complete()) return std::nullopt;
  return value;
}

}  // namespace ridgeline
