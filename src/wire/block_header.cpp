#include "wire/block_header.h"

namespace ridgeline {

void write_block_header(ByteWriter& writer, const BlockHeader& header) {
  writer.write(header.camera);
  writer.write(header.id.to_number());
  writer.write(header.boot_id);
  writer.write_time(header.capture_time);
  writer.write_time(header.capture_utc);
  writer.write(static_cast<std::uint32_t>(header.duration.count()));
  writer.write(header.frame_count);
  writer.write<std::uint8_t>(header.is_keyframe ? 1 : 0);
  writer.write(header.skipped_count);
  writer.write(header.skipped_cause);
}

BlockHeader read_block_header(ByteReader& reader) {
  return {.camera = reader.read<CameraId>(),
          .id = BlockId::from_number(reader.read<std::uint64_t>()),
          .boot_id = reader.read<BootId>(),
          .capture_time = reader.read_time<MonotonicTime>(),
          .capture_utc = reader.read_time<UtcTime>(),
          .duration = Duration{reader.read<std::uint32_t>()},
          .frame_count = reader.read<std::uint16_t>(),
          .is_keyframe = reader.read<std::uint8_t>() != 0,
          .skipped_count = reader.read<std::uint16_t>(),
          .skipped_cause = reader.read_enum(kLastGapCause)};
}

}  // namespace ridgeline
