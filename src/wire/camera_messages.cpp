#include "wire/camera_messages.h"

#include <algorithm>
#include <cmath>

#include "core/byte_io.h"
#include "wire/block_header.h"

namespace ridgeline {
namespace {

template <typename... Flags>
std::uint8_t pack_flags(Flags... flags) {
  unsigned bits = 0;
  unsigned index = 0;
  ((bits |= unsigned{flags} << index++), ...);
  return static_cast<std::uint8_t>(bits);
}

bool test_flag(std::uint8_t flags, int index) { return (flags >> index & 1) != 0; }

}  // namespace

Bytes encode_symbol(const Symbol& symbol) {
  Bytes payload;
  payload.reserve(kSymbolHeaderBytes + symbol.data.size());
  ByteWriter writer(payload);
  writer.write(symbol.block.to_number());
  writer.write(symbol.code << 6 | symbol.attempt, 1);
  writer.write(symbol.id);
  writer.write(symbol.symbol_size / kSymbolSizeUnit, 1);
  writer.write(symbol.sealed_size, 3);
  writer.write_bytes(symbol.data);
  return payload;
}

std::optional<Symbol> decode_symbol(ByteView payload) {
  ByteReader reader(payload);
  const BlockId block = BlockId::from_number(reader.read<std::uint64_t>());
  const auto code_and_attempt = reader.read<std::uint8_t>();
  const Symbol symbol{.block = block,
                      .attempt = static_cast<std::uint8_t>(code_and_attempt & kMaxAttempt),
                      .code = static_cast<std::uint8_t>(code_and_attempt >> 6),
                      .id = reader.read<std::uint16_t>(),
                      .symbol_size = reader.read<std::uint8_t>() * kSymbolSizeUnit,
                      .sealed_size = reader.read<std::size_t>(3),
                      .data = reader.read_remaining()};
  reader.require(!symbol.data.empty() && symbol.data.size() <= symbol.symbol_size &&
                 symbol.symbol_size <= kMaxSymbolBytes);
  return reader.is_valid() ? std::optional(symbol) : std::nullopt;
}

Bytes encode_block_trailer(const BlockHeader& header) {
  Bytes trailer;
  ByteWriter writer(trailer);
  write_block_header(writer, header);
  return trailer;
}

std::optional<Block> decode_block(const SharedBytes& plaintext) {
  if (plaintext.size() < kBlockHeaderBytes || plaintext.size() - kBlockHeaderBytes > kMaxBlockBytes) {
    return std::nullopt;
  }
  ByteReader reader(plaintext.view().last(kBlockHeaderBytes));
  Block block{read_block_header(reader), plaintext.slice(0, plaintext.size() - kBlockHeaderBytes)};
  return reader.is_valid() ? std::optional(std::move(block)) : std::nullopt;
}

Bytes encode_status(const StatusMessage& status) {
  Bytes plaintext;
  ByteWriter writer(plaintext);
  writer.write(pack_flags(status.has_epoch, status.is_primary, status.is_watched, status.pause_cause.has_value(),
                          status.echo.has_value(), status.is_pinned));
  writer.write(status.next_block.to_number());
  writer.write(std::lround(std::clamp(status.symbol_loss, 0.0, 1.0) * 255), 1);
  writer.write(std::min<std::int64_t>(status.gop_duration / 10ms, 0xFFFF), 2);
  writer.write(std::min<std::uint64_t>(status.unsaved_bytes >> 10, 0xFFFFFFFF), 4);
  if (status.pause_cause) writer.write(*status.pause_cause);
  if (status.echo) {
    writer.write(status.echo->gateway_boot_id);
    writer.write_time(status.echo->gateway_time);
    writer.write_time(status.echo->camera_time);
  }
  return plaintext;
}

std::optional<StatusMessage> decode_status(ByteView plaintext) {
  ByteReader reader(plaintext);
  const auto flags = reader.read<std::uint8_t>();
  StatusMessage status{.has_epoch = test_flag(flags, 0),
                       .is_primary = test_flag(flags, 1),
                       .is_watched = test_flag(flags, 2),
                       .next_block = BlockId::from_number(reader.read<std::uint64_t>()),
                       .symbol_loss = reader.read<std::uint8_t>() / 255.0,
                       .gop_duration = reader.read<std::uint16_t>() * 10ms,
                       .unsaved_bytes = reader.read<std::uint64_t>(4) << 10,
                       .is_pinned = test_flag(flags, 5)};
  if (test_flag(flags, 3)) status.pause_cause = reader.read_enum(kLastGapCause);
  if (test_flag(flags, 4)) {
    status.echo = {reader.read<BootId>(), reader.read_time<MonotonicTime>(), reader.read_time<MonotonicTime>()};
  }
  return reader.is_valid_and_complete() ? std::optional(status) : std::nullopt;
}

Bytes encode_feedback(const FeedbackMessage& feedback) {
  RIDGELINE_CHECK(feedback.reports.size() <= kMaxReceptionReports && feedback.saved_ranges.size() <= kMaxSavedRanges);
  Bytes plaintext;
  ByteWriter writer(plaintext);
  writer.write(pack_flags(feedback.is_watched, feedback.has_clock_bound, feedback.is_disk_outdated,
                          feedback.is_pinned.has_value(), feedback.is_pinned.value_or(false), feedback.is_video_late));
  writer.write(feedback.status_counter);
  writer.write(feedback.granted_epoch);
  writer.write_time(feedback.gateway_time);
  writer.write_time(feedback.gateway_utc);
  writer.write(feedback.delivered_sequence);
  writer.write(feedback.saved_ranges.size() << 4 | feedback.reports.size(), 1);
  for (const ReceptionReport& report : feedback.reports) {
    writer.write(report.sequence);
    writer.write(int{report.is_congested} << 15 | std::min<int>(report.received_count, 0x7FFF), 2);
    writer.write(report.isolated_loss_count);
    writer.write(report.sole_link_wait.count());
  }
  for (const SavedRange& range : feedback.saved_ranges) {
    writer.write(range.first.to_number());
    writer.write(range.block_count);
  }
  return plaintext;
}

std::optional<FeedbackMessage> decode_feedback(ByteView plaintext) {
  ByteReader reader(plaintext);
  const auto flags = reader.read<std::uint8_t>();
  FeedbackMessage feedback{.status_counter = reader.read<std::uint32_t>(),
                           .granted_epoch = reader.read<std::uint32_t>(),
                           .gateway_time = reader.read_time<MonotonicTime>(),
                           .gateway_utc = reader.read_time<UtcTime>(),
                           .is_watched = test_flag(flags, 0),
                           .has_clock_bound = test_flag(flags, 1),
                           .is_disk_outdated = test_flag(flags, 2)};
  if (test_flag(flags, 3)) feedback.is_pinned = test_flag(flags, 4);
  feedback.is_video_late = test_flag(flags, 5);
  feedback.delivered_sequence = reader.read<std::uint16_t>();
  const auto counts = reader.read<std::uint8_t>();
  reader.require((counts & 15U) <= kMaxReceptionReports && counts >> 4U <= int{kMaxSavedRanges});
  feedback.reports.resize(counts & 15);
  for (ReceptionReport& report : feedback.reports) {
    report.sequence = reader.read<std::uint16_t>();
    const auto count_and_flag = reader.read<std::uint16_t>();
    report.received_count = count_and_flag & 0x7FFF;
    report.is_congested = count_and_flag >> 15 != 0;
    report.isolated_loss_count = reader.read<std::uint8_t>();
    report.sole_link_wait = SoleLinkWait{reader.read<std::uint8_t>()};
  }
  feedback.saved_ranges.resize(counts >> 4);
  for (SavedRange& range : feedback.saved_ranges) {
    range = {BlockId::from_number(reader.read<std::uint64_t>()), reader.read<std::uint32_t>()};
  }
  return reader.is_valid_and_complete() ? std::optional(std::move(feedback)) : std::nullopt;
}

}  // namespace ridgeline
