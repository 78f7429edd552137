#include "archive/keyframe_list.h"

#include "core/byte_io.h"

namespace ridgeline::archive {
namespace {

// SQLite moves a row of over a quarter of a page to an overflow page.
constexpr std::size_t kMaxListBytes = 900;
constexpr std::uint64_t kSizeUnitBytes = 1024;
// Enough for the 2 h of an extent, and few enough that sums cannot overflow.
constexpr int kMaxVarintBits = 42;

void write_varint(ByteWriter& writer, std::uint64_t value) {
  for (; value >= 0x80; value >>= 7) writer.write(static_cast<std::uint8_t>(value | 0x80));
  writer.write(static_cast<std::uint8_t>(value));
}

std::uint64_t read_varint(ByteReader& reader) {
  std::uint64_t value = 0;
  for (int shift = 0; reader.require(shift < kMaxVarintBits); shift += 7) {
    const std::uint64_t byte = reader.read<std::uint8_t>();
    value |= (byte & 0x7F) << shift;
    if (byte < 0x80) break;
  }
  return value;
}

}  // namespace

// A camera's GOP is regular, so most keyframes take two bytes.
std::optional<Bytes> encode_keyframes(std::span<const ListedBlock> keyframes, BlockNumber first_number,
                                      UtcTime first_utc) {
  Bytes bytes;
  ByteWriter writer(bytes);
  std::uint64_t total_bytes = 0;
  for (const ListedBlock& keyframe : keyframes) total_bytes += keyframe.media_size;
  write_varint(writer, total_bytes / std::max<std::size_t>(keyframes.size(), 1) / kSizeUnitBytes);
  ListedBlock previous{first_number, first_utc};
  BlockNumber block_step = 0;
  Duration time_step{};
  for (const ListedBlock& keyframe : keyframes) {
    const Duration new_time_step = keyframe.capture_utc - previous.capture_utc;
    const std::int64_t change_us = (new_time_step - std::exchange(time_step, new_time_step)).count();
    const bool is_new_step =
        std::exchange(block_step, keyframe.number - previous.number) != keyframe.number - previous.number;
    write_varint(writer, std::abs(change_us) << 2 | (change_us < 0 ? 2 : 0) | (is_new_step ? 1 : 0));
    if (is_new_step) write_varint(writer, block_step);
    previous = keyframe;
  }
  return bytes.size() <= kMaxListBytes ? std::optional(std::move(bytes)) : std::nullopt;
}

std::optional<std::vector<ListedBlock>> parse_keyframes(ByteView bytes, BlockNumber first_number, UtcTime first_utc) {
  ByteReader reader(bytes);
  reader.require(bytes.size() <= kMaxListBytes);
  const auto media_size = static_cast<std::uint32_t>(read_varint(reader) * kSizeUnitBytes + kSizeUnitBytes / 2);
  ListedBlock keyframe{first_number, first_utc, media_size, true};
  BlockNumber block_step = 0;
  Duration time_step{};
  std::vector<ListedBlock> keyframes;
  while (reader.is_valid() && reader.get_remaining_size() > 0) {
    const std::uint64_t code = read_varint(reader);
    time_step += Duration{code >> 2} * ((code & 2) != 0 ? -1 : 1);
    if ((code & 1) != 0) block_step = read_varint(reader);
    keyframe.number += block_step;
    keyframe.capture_utc += time_step;
    keyframes.push_back(keyframe);
  }
  return reader.is_valid() ? std::optional(std::move(keyframes)) : std::nullopt;
}

}  // namespace ridgeline::archive
