#include "wire/archive_messages.h"

#include "wire/block_header.h"

namespace ridgeline::archive {
namespace {

constexpr std::uint8_t kVersion = 1;

template <typename T>
concept Vector = std::is_same_v<T, std::vector<typename T::value_type>>;

template <typename T>
concept TimePoint = std::is_same_v<T, UtcTime> || std::is_same_v<T, MonotonicTime>;

template <typename T>
void write_field(ByteWriter& writer, const T& value) {
  if constexpr (std::is_same_v<T, bool>) {
    writer.write<std::uint8_t>(value ? 1 : 0);
  } else if constexpr (WireScalar<T>) {
    writer.write(value);
  } else if constexpr (std::is_same_v<T, Duration>) {
    writer.write_time(MonotonicTime{value});
  } else if constexpr (TimePoint<T>) {
    writer.write_time(value);
  } else if constexpr (std::is_same_v<T, BlockHeader>) {
    write_block_header(writer, value);
  } else if constexpr (Vector<T>) {
    writer.write(static_cast<std::uint32_t>(value.size()));
    for (const auto& element : value) write_field(writer, element);
  } else {
    std::apply([&](const auto&... fields) { (write_field(writer, fields), ...); }, T::get_fields(value));
  }
}

template <typename T>
void read_field(ByteReader& reader, T& value) {
  if constexpr (std::is_same_v<T, bool>) {
    value = reader.read_enum<std::uint8_t>(1) != 0;
  } else if constexpr (WireScalar<T>) {
    value = reader.read<T>();
  } else if constexpr (std::is_same_v<T, Duration>) {
    value = reader.read_time<MonotonicTime>().time_since_epoch();
    reader.require(value >= Duration::zero());
  } else if constexpr (TimePoint<T>) {
    value = reader.read_time<T>();
  } else if constexpr (std::is_same_v<T, BlockHeader>) {
    value = read_block_header(reader);
    reader.require(value.id.to_number() != kEndBlockNumber);
  } else if constexpr (Vector<T>) {
    for (auto count = reader.read<std::uint32_t>(); count > 0 && reader.is_valid(); --count) {
      read_field(reader, value.emplace_back());
    }
  } else {
    std::apply([&](auto&... fields) { (read_field(reader, fields), ...); }, T::get_fields(value));
  }
}

template <std::size_t... Types>
ArchiveMessage make_empty_message(std::size_t type, std::index_sequence<Types...> /*types*/) {
  ArchiveMessage message;
  ((type == Types ? static_cast<void>(message.emplace<Types>()) : static_cast<void>(0)), ...);
  return message;
}

}  // namespace

Message encode_message(const ArchiveMessage& message, SharedBytes body) {
  Message encoded{.body = std::move(body)};
  ByteWriter writer(encoded.header);
  writer.write(kVersion);
  writer.write(static_cast<std::uint8_t>(message.index()));
  std::visit([&](const auto& fields) { write_field(writer, fields); }, message);
  return encoded;
}

std::optional<ArchiveMessage> parse_message(ByteView header) {
  constexpr std::size_t kTypeCount = std::variant_size_v<ArchiveMessage>;
  ByteReader reader(header);
  reader.require(reader.read<std::uint8_t>() == kVersion);
  ArchiveMessage message =
      make_empty_message(reader.read_enum<std::uint8_t>(kTypeCount - 1), std::make_index_sequence<kTypeCount>{});
  std::visit([&](auto& fields) { read_field(reader, fields); }, message);
  if (!reader.is_valid_and_complete()) return std::nullopt;
  return message;
}

}  // namespace ridgeline::archive
