#include "archive/record.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <utility>

#include "wire/block_header.h"

namespace ridgeline::archive {
namespace {

// The last byte is the format version.
constexpr std::array<std::uint8_t, 6> kMagic = {'R', 'L', 'R', 'E', 'C', 1};
constexpr std::size_t kPrefixBytes = kMagic.size() + 2;
constexpr std::size_t kEntryBytes = kBlockHeaderBytes + 20;
constexpr std::size_t kChecksumBytes = 8;
constexpr std::size_t kSearchWindowBytes = std::size_t{256} << 10;

// Seeded with the offset, so that a directory is valid only where it was written, not as a copy inside media.
std::uint64_t compute_directory_checksum(ByteView directory, std::uint64_t offset) {
  return XXH3_64bits_withSeed(directory.data(), directory.size(), offset);
}

std::size_t compute_directory_size(std::size_t entry_count) {
  return kPrefixBytes + entry_count * kEntryBytes + kChecksumBytes;
}

void assign_media_offsets(Record& record) {
  std::uint64_t media_offset = record.offset + compute_directory_size(record.entries.size());
  for (RecordEntry& entry : record.entries) {
    entry.media_offset = media_offset;
    media_offset += entry.media_size;
  }
}

// Returns the entry count.
std::size_t read_prefix(ByteReader& reader) {
  reader.require(std::ranges::equal(reader.read_bytes(kMagic.size()), kMagic));
  const std::size_t entry_count = reader.read<std::uint16_t>();
  reader.require(entry_count >= 1 && entry_count <= kMaxRecordEntries);
  return entry_count;
}

RecordEntry read_entry(ByteReader& reader) {
  const RecordEntry entry{.header = read_block_header(reader),
                          .media_size = reader.read<std::uint32_t>(),
                          .checksum = reader.read<std::uint64_t>(),
                          .stored_at = reader.read_time<StorageTime>()};
  reader.require(entry.media_size <= kMaxBlockBytes && entry.get_number() != kEndBlockNumber);
  return entry;
}

}  // namespace

std::uint64_t compute_checksum(ByteView media) { return XXH3_64bits(media.data(), media.size()); }

bool is_media_intact(ByteView media, std::uint64_t checksum) {
  return media.size() <= kMaxBlockBytes && compute_checksum(media) == checksum;
}

SharedBytes encode_directory(Record& record) {
  RIDGELINE_CHECK(!record.entries.empty() && record.entries.size() <= kMaxRecordEntries);
  Bytes bytes;
  bytes.reserve(compute_directory_size(record.entries.size()));
  ByteWriter writer(bytes);
  writer.write_bytes(kMagic);
  writer.write(static_cast<std::uint16_t>(record.entries.size()));
  for (const RecordEntry& entry : record.entries) {
    write_block_header(writer, entry.header);
    writer.write(entry.media_size);
    writer.write(entry.checksum);
    writer.write_time(entry.stored_at);
  }
  writer.write(compute_directory_checksum(bytes, record.offset));
  assign_media_offsets(record);
  return SharedBytes(std::move(bytes));
}

std::optional<Record> read_directory(const ReadFunction& read, std::uint64_t offset) {
  const SharedBytes prefix = read(offset, kPrefixBytes);
  ByteReader prefix_reader(prefix.view());
  const std::size_t entry_count = read_prefix(prefix_reader);
  if (!prefix_reader.is_valid()) return std::nullopt;

  const SharedBytes directory = read(offset, compute_directory_size(entry_count));
  ByteReader reader(directory.view());
  reader.require(read_prefix(reader) == entry_count);
  Record record{.offset = offset, .entries = std::vector<RecordEntry>(entry_count)};
  for (RecordEntry& entry : record.entries) entry = read_entry(reader);
  const auto checksum = reader.read<std::uint64_t>();
  if (!reader.is_valid_and_complete() ||
      checksum != compute_directory_checksum(directory.view().first(directory.size() - kChecksumBytes), offset)) {
    return std::nullopt;
  }
  assign_media_offsets(record);
  return record;
}

std::optional<Record> RecordScanner::scan_next() {
  if (std::optional<Record> record = read_directory(read_, offset_)) {
    offset_ = record->entries.back().get_media_end();
    damaged_bytes_ += std::exchange(damaged_tail_bytes_, offset_ - std::min(offset_, file_size_));
    std::erase_if(record->entries, [&](const RecordEntry& entry) { return entry.get_media_end() > file_size_; });
    return record;
  }
  const SharedBytes window = read_(offset_ + 1, kSearchWindowBytes + kMagic.size() - 1);
  const ByteView bytes = window.view();
  const auto match = std::ranges::search(bytes, kMagic);
  const std::size_t skipped_bytes = match.empty() ? kSearchWindowBytes : match.begin() - bytes.begin();
  damaged_tail_bytes_ += std::ranges::count_if(bytes.first(std::min(skipped_bytes, bytes.size())),
                                               [](std::uint8_t byte) { return byte != 0; });
  offset_ += 1 + skipped_bytes;
  return std::nullopt;
}

RecordScanner make_memory_scanner(const SharedBytes& file) {
  const auto read = [file](std::uint64_t offset, std::size_t size_bytes) {
    return offset < file.size() ? file.slice(offset, std::min(size_bytes, file.size() - offset)) : SharedBytes();
  };
  return {read, file.size()};
}

}  // namespace ridgeline::archive
