// Little-endian serialization shared by every wire and disk format.
#pragma once

#include <array>
#include <bit>
#include <cstring>
#include <type_traits>

#include "core/bytes.h"
#include "core/units.h"

namespace ridgeline {

static_assert(std::endian::native == std::endian::little);

template <typename T>
concept WireScalar = (std::is_integral_v<T> && !std::is_same_v<T, bool>) || std::is_enum_v<T>;

// Appends to `output`.
class ByteWriter {
 public:
  explicit ByteWriter(Bytes& output) : output_(output) {}

  // Writes the low `size_bytes` bytes of `value`.
  template <WireScalar T>
  void write(T value, std::size_t size_bytes = sizeof(T)) {
    // Several times faster than a call to insert() for so few bytes.
    const auto bytes = std::bit_cast<std::array<std::uint8_t, sizeof(T)>>(value);
    for (std::size_t index = 0; index < size_bytes; ++index) output_.push_back(bytes[index]);
  }
  template <typename Clock>
  void write_time(std::chrono::time_point<Clock, Duration> time) {
    write<std::int64_t>(time.time_since_epoch().count());
  }
  void write_bytes(ByteView bytes) { output_.insert(output_.end(), bytes.begin(), bytes.end()); }

 private:
  Bytes& output_;
};

// A read past the end returns zeros and clears is_valid(), so that a parser checks once, at its end.
class ByteReader {
 public:
  explicit ByteReader(ByteView input) : input_(input) {}

  template <WireScalar T>
  T read(std::size_t size_bytes = sizeof(T)) {
    T value{};
    const ByteView bytes = read_bytes(size_bytes);
    if (!bytes.empty()) std::memcpy(&value, bytes.data(), size_bytes);
    return value;
  }
  // Rejects values above `last`.
  template <typename Enum>
  Enum read_enum(Enum last) {
    const Enum value = read<Enum>();
    return require(value <= last) ? value : Enum{};
  }
  // Rejects magnitudes at which sums and differences of times could overflow.
  template <typename Time>
  Time read_time() {
    constexpr std::int64_t kLimit = std::int64_t{1} << 60;
    const auto count = read<std::int64_t>();
    return Time{Duration{require(count >= -kLimit && count <= kLimit) ? count : 0}};
  }
  ByteView read_bytes(std::size_t size_bytes) {
    if (!require(size_bytes <= input_.size())) return {};
    const ByteView bytes = input_.first(size_bytes);
    input_ = input_.subspan(size_bytes);
    return bytes;
  }
  ByteView read_remaining() { return read_bytes(input_.size()); }

  // Marks the input invalid unless `condition` holds. Returns `condition`.
  bool require(bool condition) {
    is_valid_ = is_valid_ && condition;
    return condition;
  }
  [[nodiscard]] std::size_t get_remaining_size() const { return input_.size(); }
  [[nodiscard]] bool is_valid() const { return is_valid_; }
  [[nodiscard]] bool is_valid_and_complete() const { return is_valid_ && input_.empty(); }

 private:
  ByteView input_;
  bool is_valid_ = true;
};

}  // namespace ridgeline
