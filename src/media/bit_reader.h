#pragma once

#include "core/byte_io.h"

namespace ridgeline {

// Reads a NAL unit's bits, without its emulation prevention bytes. A read past the end clears is_valid().
class BitReader {
 public:
  explicit BitReader(ByteView nal_unit) : bytes_(nal_unit) {}

  // Returns the last 32 of the `bit_count` bits.
  std::uint32_t read_bits(std::size_t bit_count) {
    std::uint32_t value = 0;
    bit_offset_ += bit_count;
    for (; bit_count > 0; --bit_count) {
      if (remaining_bit_count_ == 0) load_byte();
      value = value << 1 | (recent_bytes_ >> --remaining_bit_count_ & 1);
    }
    return value;
  }
  std::uint32_t read_exp_golomb() {
    std::size_t zero_count = 0;
    while (read_bits(1) == 0 && bytes_.require(zero_count < 31)) ++zero_count;
    return (1U << zero_count) - 1 + read_bits(zero_count);
  }
  bool read_flag() { return read_bits(1) != 0; }
  // Signed and unsigned codes have the same length.
  void skip_exp_golomb(std::size_t count) {
    for (; count > 0 && is_valid(); --count) read_exp_golomb();
  }
  // Clears is_valid() and returns 0 if the value exceeds `max_value`.
  std::uint32_t read_bounded(std::uint32_t max_value) {
    const std::uint32_t value = read_exp_golomb();
    return bytes_.require(value <= max_value) ? value : 0;
  }
  [[nodiscard]] std::size_t get_bit_offset() const { return bit_offset_; }
  [[nodiscard]] bool is_valid() const { return bytes_.is_valid(); }

 private:
  void load_byte() {
    const auto shift_in_byte = [this] { recent_bytes_ = recent_bytes_ << 8 | bytes_.read<std::uint8_t>(); };
    shift_in_byte();
    if ((recent_bytes_ & 0xFFFFFF) == 3) shift_in_byte();
    remaining_bit_count_ = 8;
  }

  ByteReader bytes_;
  std::uint32_t recent_bytes_ = 0xFFFFFFFF;
  int remaining_bit_count_ = 0;
  std::size_t bit_offset_ = 0;
};

}  // namespace ridgeline
