#include "media/aspect_ratio_variant.h"

#include <algorithm>
#include <array>

#include "media/h264_header_parser.h"
#include "media/nal_unit.h"

namespace ridgeline {
namespace {

using Ratio = std::pair<std::uint32_t, std::uint32_t>;

// By aspect_ratio_idc (table E-1).
constexpr std::array<Ratio, 17> kRatios{{{0, 0},
                                         {1, 1},
                                         {12, 11},
                                         {10, 11},
                                         {16, 11},
                                         {40, 33},
                                         {24, 11},
                                         {20, 11},
                                         {32, 11},
                                         {80, 33},
                                         {18, 11},
                                         {15, 11},
                                         {64, 33},
                                         {160, 99},
                                         {4, 3},
                                         {3, 2},
                                         {2, 1}}};
constexpr std::uint32_t kExtendedIndex = 255;
constexpr std::uint32_t kMaxTerm = 0xFFFF;
// The flags of a VUI after its aspect ratio, if all are 0 (E.1.1).
constexpr int kEmptyVuiBits = 8;

// 0:0 if it is unspecified.
Ratio read_ratio(BitReader& reader) {
  if (!reader.read_flag()) return {};
  const std::uint32_t index = reader.read_bits(8);
  if (index != kExtendedIndex) return index < kRatios.size() ? kRatios.at(index) : Ratio{};
  const std::uint32_t width = reader.read_bits(16);
  return {width, reader.read_bits(16)};
}

// Players show an unspecified ratio as square.
Ratio vary_ratio(Ratio ratio) {
  if (ratio.first == 0 || ratio.second == 0) return {1, 1};
  if (ratio.first == ratio.second) return {};
  const std::uint32_t factor = kMaxTerm / std::max(ratio.first, ratio.second);
  return {ratio.first * factor - 1, ratio.second * factor};
}

}  // namespace

Bytes vary_aspect_ratio(ByteView sequence_set) {
  BitReader reader(sequence_set);
  H264HeaderParser::read_sequence_parameters(reader);
  const std::size_t begin_offset = reader.get_bit_offset();
  const bool has_vui = reader.read_flag();
  const Ratio ratio = vary_ratio(has_vui ? read_ratio(reader) : Ratio{});
  if (!reader.is_valid()) return {sequence_set.begin(), sequence_set.end()};

  const Bytes payload = remove_emulation_prevention(sequence_set);
  Bytes output;
  std::size_t bit_count = 0;
  const auto write_bits = [&](std::uint32_t value, int count) {
    for (; count > 0; --count, ++bit_count) {
      if (bit_count % 8 == 0) output.push_back(0);
      output.back() |= (value >> (count - 1) & 1) << (7 - bit_count % 8);
    }
  };
  const auto copy_bits = [&](std::size_t offset, std::size_t end_offset) {
    for (; offset < end_offset; ++offset) write_bits(payload.at(offset / 8) >> (7 - offset % 8), 1);
  };
  copy_bits(0, begin_offset);
  write_bits(ratio == Ratio{} ? 0b10 : 0b11, 2);
  if (ratio != Ratio{}) {
    write_bits(kExtendedIndex, 8);
    write_bits(ratio.first << 16 | ratio.second, 32);
  }
  write_bits(0, has_vui ? 0 : kEmptyVuiBits);
  copy_bits(reader.get_bit_offset(), 8 * payload.size());
  while (output.back() == 0) output.pop_back();
  return add_emulation_prevention(output);
}

}  // namespace ridgeline
