#include "wire/camera_messages.h"

#include <algorithm>
#include <cmath>

#include "core/byte_io.h"
#include "wire/block_header.h"
#include "wire/telemetry.h"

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

template <typename Item>
void read_list_size(ByteReader& reader, std::size_t max_size, std::vector<Item>& list) {
  const std::size_t size = reader.read<std::uint8_t>();
  if (reader.require(size <= max_size)) list.resize(size);
}

// A message ends with any number of extensions, each a type, a size and that many bytes.
enum class ExtensionType : std::uint8_t { kUnused, kArchiveLookup, kRateAllocation = 3, kReserve = 6 };

void write_extension_prefix(ByteWriter& writer, ExtensionType type, std::size_t size_bytes) {
  writer.write(type);
  writer.write(size_bytes, 1);
}

std::optional<ByteReader> find_extension(ByteReader reader, ExtensionType expected_type) {
  while (true) {
    const auto type = reader.read<ExtensionType>();
    const ByteView content = reader.read_bytes(reader.read<std::uint8_t>());
    if (!reader.is_valid()) return std::nullopt;
    if (type == expected_type) return ByteReader(content);
  }
}

constexpr double kRateStepsPerDoubling = 2048;
constexpr double kStepsPerShortage = 4096;

// In two bytes, up to 4 GB/s.
void write_rate(ByteWriter& writer, double bytes_per_second) {
  writer.write(std::min<long>(std::lround(kRateStepsPerDoubling * std::log2(1 + bytes_per_second)), 0xFFFF), 2);
}

double read_rate(ByteReader& reader) { return std::exp2(reader.read<std::uint16_t>() / kRateStepsPerDoubling) - 1; }

void write_reserve_extension(ByteWriter& writer, const ReserveStatus& reserve) {
  Bytes content;
  ByteWriter content_writer(content);
  content_writer.write(pack_flags(reserve.duration.has_value(), reserve.still.has_value(), reserve.fault.has_value()));
  if (reserve.duration) content_writer.write(*reserve.duration / 1ms, 5);
  if (reserve.still) {
    content_writer.write_time(reserve.still->capture_utc);
    content_writer.write(reserve.still->age / 1ms, 5);
  }
  if (reserve.fault) content_writer.write(*reserve.fault);
  write_extension_prefix(writer, ExtensionType::kReserve, content.size());
  writer.write_bytes(content);
}

ReserveStatus read_reserve_status(ByteReader& reader) {
  const auto read_duration = [&] { return Duration{reader.read<std::uint64_t>(5) * 1000}; };
  const auto flags = reader.read<std::uint8_t>();
  ReserveStatus reserve;
  if (test_flag(flags, 0)) reserve.duration = read_duration();
  if (test_flag(flags, 1)) reserve.still = {reader.read_time<UtcTime>(), read_duration()};
  // A later version's fault must not invalidate the status.
  if (test_flag(flags, 2)) reserve.fault = reader.read<ReserveFault>();
  if (reserve.fault > kLastReserveFault) reserve.fault = ReserveFault::kHookFailed;
  return reserve;
}

constexpr std::uint32_t kBitmapSize = std::numeric_limits<decltype(Confirmations::bitmap)>::digits;

}  // namespace

Bytes encode_symbol(const Symbol& symbol) {
  ByteView data = symbol.data;
  while (!data.empty() && data.back() == 0) data = data.first(data.size() - 1);
  Bytes payload;
  payload.reserve(kSymbolHeaderBytes + data.size());
  ByteWriter writer(payload);
  const auto& [stream, block, attempt] = symbol.sealed_block;
  writer.write(block.to_number());
  writer.write(static_cast<int>(stream) << 7 | symbol.round << 4 | attempt, 1);
  writer.write(symbol.id);
  writer.write(symbol.symbol_size / kSymbolSizeUnit, 1);
  writer.write(symbol.source_count, 2);
  writer.write_bytes(data);
  return payload;
}

std::optional<Symbol> decode_symbol(ByteView payload) {
  ByteReader reader(payload);
  const BlockId block = BlockId::from_number(reader.read<std::uint64_t>());
  const auto bits = reader.read<std::uint8_t>();
  const Symbol symbol{
      .sealed_block = {static_cast<StreamKind>(bits >> 7), block, static_cast<std::uint8_t>(bits & kMaxAttempt)},
      .round = static_cast<std::uint8_t>((bits >> 4) % kSymbolRoundCount),
      .id = reader.read<std::uint16_t>(),
      .symbol_size = reader.read<std::uint8_t>() * kSymbolSizeUnit,
      .source_count = reader.read<std::uint16_t>(),
      .data = reader.read_remaining()};
  reader.require(symbol.symbol_size > 0 && symbol.data.size() <= symbol.symbol_size &&
                 symbol.symbol_size <= kMaxSymbolBytes);
  return reader.is_valid() ? std::optional(symbol) : std::nullopt;
}

void Confirmations::add_block(std::uint32_t sequence) {
  if (sequence > newest_sequence) {
    const std::uint32_t shift = sequence - newest_sequence;
    newest_sequence = sequence;
    bitmap = shift < kBitmapSize ? bitmap << shift : 0;
  }
  if (newest_sequence - sequence < kBitmapSize) bitmap |= 1U << (newest_sequence - sequence);
}

bool Confirmations::contains(std::uint32_t sequence) const {
  const std::uint32_t index = newest_sequence - sequence;
  return index < kBitmapSize && (bitmap >> index & 1) != 0;
}

Bytes encode_status(const StatusMessage& status) {
  Bytes plaintext;
  ByteWriter writer(plaintext);
  writer.write(pack_flags(status.has_epoch, status.is_primary, status.is_watched, status.pause_cause.has_value(),
                          status.echo.has_value(), status.is_pinned, status.has_substream, status.is_age_unverified));
  writer.write(status.next_block.to_number());
  writer.write(std::lround(std::clamp(status.symbol_loss, 0.0, 1.0) * 255), 1);
  writer.write(std::min<std::int64_t>(status.gop_duration / 10ms, 0xFFFF), 2);
  writer.write(std::min<std::uint64_t>(status.unsaved_bytes >> 10, 0xFFFFFFFF), 4);
  writer.write(std::min<std::uint64_t>(status.lost_block_count, 0xFFFFFFFF), 4);
  writer.write(std::min<std::int64_t>(status.frame_interval / 1ms, 0xFFFF), 2);
  write_node_info(writer, status.info);
  if (status.pause_cause) writer.write(*status.pause_cause);
  if (status.echo) {
    writer.write(status.echo->gateway_boot_id);
    writer.write_time(status.echo->gateway_time);
    writer.write_time(status.echo->camera_time);
  }
  if (status.archive_query) {
    write_extension_prefix(writer, ExtensionType::kArchiveLookup, sizeof(std::uint64_t));
    writer.write(status.archive_query->to_number());
  }
  if (status.is_primary) {
    write_extension_prefix(writer, ExtensionType::kRateAllocation, 6);
    write_rate(writer, status.demand.main_bytes_per_second);
    write_rate(writer, status.demand.floor_bytes_per_second);
    writer.write(std::min<std::int64_t>(status.demand.queue_delay / 1ms, 0xFFFF), 2);
  }
  if (status.reserve != ReserveStatus{}) write_reserve_extension(writer, status.reserve);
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
                       .is_pinned = test_flag(flags, 5),
                       .lost_block_count = reader.read<std::uint32_t>(),
                       .has_substream = test_flag(flags, 6),
                       .frame_interval = reader.read<std::uint16_t>() * 1ms};
  status.info = read_node_info(reader);
  status.is_age_unverified = test_flag(flags, 7);
  if (test_flag(flags, 3)) status.pause_cause = reader.read_enum(kLastGapCause);
  if (test_flag(flags, 4)) {
    status.echo = {reader.read<BootId>(), reader.read_time<MonotonicTime>(), reader.read_time<MonotonicTime>()};
  }
  if (auto extension = find_extension(reader, ExtensionType::kArchiveLookup)) {
    status.archive_query = BlockId::from_number(extension->read<std::uint64_t>());
    reader.require(extension->is_valid());
  }
  if (auto extension = find_extension(reader, ExtensionType::kRateAllocation)) {
    status.demand = {read_rate(*extension), read_rate(*extension), extension->read<std::uint16_t>() * 1ms};
    reader.require(extension->is_valid());
  }
  if (auto extension = find_extension(reader, ExtensionType::kReserve)) {
    status.reserve = read_reserve_status(*extension);
    reader.require(extension->is_valid());
  }
  return reader.is_valid() ? std::optional(status) : std::nullopt;
}

Bytes encode_feedback(const FeedbackMessage& feedback) {
  RIDGELINE_CHECK(feedback.reports.size() <= kMaxReceptionReports && feedback.saved_ranges.size() <= kMaxSavedRanges &&
                  feedback.overdue_blocks.size() <= kMaxOverdueBlocks);
  Bytes plaintext;
  ByteWriter writer(plaintext);
  writer.write(pack_flags(feedback.watcher_count > 0, feedback.has_clock_bound, feedback.is_turned_away,
                          feedback.is_pinned.has_value(), feedback.is_pinned.value_or(false),
                          feedback.is_substream_requested, feedback.is_utc_confirmed, feedback.lacks_archive_quorum));
  writer.write(feedback.status_counter);
  writer.write(feedback.granted_epoch);
  writer.write_time(feedback.gateway_time);
  writer.write_time(feedback.gateway_utc);
  if (feedback.watcher_count > 0) writer.write(feedback.watcher_count);
  for (const StreamKind stream : kStreamKinds) {
    const Confirmations& confirmations = feedback.confirmations[stream];
    writer.write(confirmations.newest_sequence);
    writer.write(confirmations.bitmap);
  }
  writer.write(feedback.overdue_blocks.size(), 1);
  for (const OverdueBlock& block : feedback.overdue_blocks) {
    writer.write(block.stream);
    writer.write(block.sequence);
    writer.write(block.received_count);
  }
  writer.write(feedback.reports.size(), 1);
  for (const ReceptionReport& report : feedback.reports) {
    writer.write(report.sequence);
    writer.write(int{report.is_congested} << 15 | std::min<int>(report.received_count, 0x7FFF), 2);
    writer.write(report.isolated_loss_count);
  }
  writer.write(feedback.saved_ranges.size(), 1);
  for (const SavedRange& range : feedback.saved_ranges) {
    writer.write(range.first.to_number());
    writer.write(range.block_count);
  }
  if (const std::optional<ArchiveAnswer>& answer = feedback.archive_answer) {
    write_extension_prefix(writer, ExtensionType::kArchiveLookup,
                           sizeof(std::uint64_t) + (answer->header ? kBlockHeaderBytes : 0));
    writer.write(answer->query.to_number());
    if (answer->header) write_block_header(writer, *answer->header);
  }
  if (const auto& [shortage, backfill_rate] = feedback.grant; shortage > 0 || backfill_rate) {
    write_extension_prefix(writer, ExtensionType::kRateAllocation, backfill_rate ? 4 : 2);
    writer.write(std::lround(kStepsPerShortage * shortage), 2);
    if (backfill_rate) write_rate(writer, *backfill_rate);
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
                           .watcher_count = test_flag(flags, 0) ? reader.read<std::uint8_t>() : std::uint8_t{0},
                           .has_clock_bound = test_flag(flags, 1)};
  feedback.is_turned_away = test_flag(flags, 2);
  if (test_flag(flags, 3)) feedback.is_pinned = test_flag(flags, 4);
  feedback.is_substream_requested = test_flag(flags, 5);
  feedback.is_utc_confirmed = test_flag(flags, 6);
  feedback.lacks_archive_quorum = test_flag(flags, 7);
  for (const StreamKind stream : kStreamKinds) {
    Confirmations& confirmations = feedback.confirmations[stream];
    confirmations = {reader.read<std::uint32_t>(), reader.read<std::uint32_t>()};
  }
  read_list_size(reader, kMaxOverdueBlocks, feedback.overdue_blocks);
  for (OverdueBlock& block : feedback.overdue_blocks) {
    block = {reader.read_enum(StreamKind::kSubstream), reader.read<std::uint16_t>(), reader.read<std::uint16_t>()};
  }
  read_list_size(reader, kMaxReceptionReports, feedback.reports);
  for (ReceptionReport& report : feedback.reports) {
    report.sequence = reader.read<std::uint16_t>();
    const auto count_and_flag = reader.read<std::uint16_t>();
    report.received_count = count_and_flag & 0x7FFF;
    report.is_congested = count_and_flag >> 15 != 0;
    report.isolated_loss_count = reader.read<std::uint8_t>();
  }
  read_list_size(reader, kMaxSavedRanges, feedback.saved_ranges);
  for (SavedRange& range : feedback.saved_ranges) {
    range = {BlockId::from_number(reader.read<std::uint64_t>()), reader.read<std::uint32_t>()};
  }
  if (auto extension = find_extension(reader, ExtensionType::kArchiveLookup)) {
    ArchiveAnswer& answer =
        feedback.archive_answer.emplace(ArchiveAnswer{BlockId::from_number(extension->read<std::uint64_t>())});
    if (extension->get_remaining_size() > 0) answer.header = read_block_header(*extension);
    reader.require(extension->is_valid());
  }
  if (auto extension = find_extension(reader, ExtensionType::kRateAllocation)) {
    feedback.grant.shortage = extension->read<std::uint16_t>() / kStepsPerShortage;
    if (extension->get_remaining_size() > 0) feedback.grant.max_backfill_bytes_per_second = read_rate(*extension);
    reader.require(extension->is_valid());
  }
  return reader.is_valid() ? std::optional(std::move(feedback)) : std::nullopt;
}

}  // namespace ridgeline
