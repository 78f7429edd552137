#include "camera/spool_files.h"

#include <fmt/core.h>
#include <xxhash.h>

#include <algorithm>
#include <charconv>
#include <system_error>

#include "core/byte_io.h"
#include "wire/block_header.h"

namespace ridgeline {
namespace {

constexpr std::uint8_t kSpoolFormatVersion = 1;
constexpr std::size_t kFileTrailerBytes = 9;
constexpr std::string_view kBlockSuffix = ".block";
constexpr std::string_view kEpochSuffix = ".epoch";
constexpr std::string_view kGrantSuffix = ".grant";
constexpr std::string_view kCorrectionSuffix = ".correction";
constexpr std::string_view kUnverifiedSuffix = ".unverified";
constexpr std::string_view kLossSuffix = ".lost";
constexpr std::size_t kNumberDigitCount = 16;
constexpr int kListAttemptCount = 3;
// About 2,000 years. Keeps sums with a block's time from overflowing.
constexpr std::int64_t kMaxMicroseconds = std::int64_t{1} << 56;

std::string make_file_name(std::initializer_list<std::uint64_t> numbers, std::string_view suffix) {
  std::string name;
  for (const std::uint64_t number : numbers) name += fmt::format("{:016x}", number);
  return name.append(suffix);
}

std::string make_block_file_name(BlockId file_id) { return make_file_name({file_id.to_number()}, kBlockSuffix); }

// Empty unless `name` consists of `kCount` numbers and `suffix`.
template <std::size_t kCount>
std::optional<std::array<std::uint64_t, kCount>> parse_numbers(std::string_view name, std::string_view suffix) {
  if (name.find_first_not_of("0123456789abcdef") != kCount * kNumberDigitCount ||
      name.substr(kCount * kNumberDigitCount) != suffix) {
    return std::nullopt;
  }
  std::array<std::uint64_t, kCount> numbers{};
  for (std::uint64_t& number : numbers) {
    std::from_chars(name.data(), name.data() + kNumberDigitCount, number, 16);
    name.remove_prefix(kNumberDigitCount);
  }
  return numbers;
}

std::uint64_t encode_duration(Duration duration) { return static_cast<std::uint64_t>(duration.count()); }

Duration decode_duration(std::uint64_t number) {
  return Duration{std::clamp(static_cast<std::int64_t>(number), -kMaxMicroseconds, kMaxMicroseconds)};
}

// Returns the text of the I/O error, or nothing.
template <typename Operation>
std::string try_io(Operation operation) {
  try {
    operation();
    return {};
  } catch (const std::system_error& error) {
    return error.what();
  }
}

void sync_file(FileSystem& file_system, File& file, WriteResult& result) {
  result.is_sync_error = true;
  file.sync();
  file_system.sync_directory();
  result.is_sync_error = false;
}

SharedBytes encode_block_file(const Block& block) {
  Bytes content(block.media.view().begin(), block.media.view().end());
  ByteWriter writer(content);
  write_block_header(writer, block.header);
  writer.write(kSpoolFormatVersion);
  writer.write(XXH3_64bits(content.data(), content.size()));
  return SharedBytes(std::move(content));
}

std::optional<Block> decode_block_file(const SharedBytes& content) {
  if (content.size() < kBlockHeaderBytes + kFileTrailerBytes) return std::nullopt;
  ByteReader reader(content.view().last(kFileTrailerBytes));
  if (reader.read<std::uint8_t>() != kSpoolFormatVersion ||
      reader.read<std::uint64_t>() != XXH3_64bits(content.data(), content.size() - sizeof(std::uint64_t))) {
    return std::nullopt;
  }
  const std::size_t media_size = content.size() - kBlockHeaderBytes - kFileTrailerBytes;
  ByteReader header_reader(content.view().subspan(media_size));
  Block block{read_block_header(header_reader), content.slice(0, media_size)};
  return header_reader.is_valid() && media_size <= kMaxBlockBytes ? std::optional(std::move(block)) : std::nullopt;
}

}  // namespace

Duration DateCorrection::compute_offset(BlockId block, MonotonicTime capture_time) const {
  if (block < first || block >= BlockId{first.epoch, end_sequence}) return 0us;
  if (begin_time >= end_time) return offset;
  const Duration elapsed = std::clamp(capture_time, begin_time, end_time) - begin_time;
  return from_seconds(to_seconds(offset) * to_seconds(elapsed) / to_seconds(end_time - begin_time));
}

bool SpoolMetadata::parse_file_name(const std::string& name) {
  if (const auto epoch_fields = parse_numbers<1>(name, kEpochSuffix)) {
    epoch = std::max(epoch, BlockId::from_number(epoch_fields->front()).sequence);
  } else if (const auto grant_fields = parse_numbers<2>(name, kGrantSuffix)) {
    const BlockId end = BlockId::from_number(grant_fields->front());
    if (end.epoch == kPendingEpoch) return false;
    grants[end.epoch] = {end.sequence, decode_duration(grant_fields->back())};
    epoch = std::max(epoch, end.epoch);
  } else if (const auto correction_fields = parse_numbers<5>(name, kCorrectionSuffix)) {
    const auto [first, end_sequence, offset, begin_time, end_time] = *correction_fields;
    corrections.push_back({BlockId::from_number(first), static_cast<std::uint32_t>(end_sequence),
                           decode_duration(offset), MonotonicTime{decode_duration(begin_time)},
                           MonotonicTime{decode_duration(end_time)}});
  } else if (const auto unverified_fields = parse_numbers<1>(name, kUnverifiedSuffix)) {
    const BlockId end = BlockId::from_number(unverified_fields->front());
    unverified = {end.epoch, end.sequence};
  } else if (const auto loss_fields = parse_numbers<1>(name, kLossSuffix)) {
    lost_block_count = std::max(lost_block_count, loss_fields->front());
  } else {
    return false;
  }
  return true;
}

// A disk that recalled the epoch but not the grant would give the same blocks another epoch in the next boot.
std::vector<std::string> SpoolMetadata::list_file_names() const {
  std::vector<std::string> names;
  if (unverified) {
    const BlockId end{unverified->previous_epoch, unverified->end_sequence};
    names.push_back(make_file_name({end.to_number()}, kUnverifiedSuffix));
  }
  for (const auto& [granted_epoch, grant] : grants) {
    const BlockId end{granted_epoch, grant.end_sequence};
    names.push_back(make_file_name({end.to_number(), encode_duration(grant.utc_offset)}, kGrantSuffix));
  }
  for (const auto& [first, end_sequence, offset, begin_time, end_time] : corrections) {
    names.push_back(
        make_file_name({first.to_number(), end_sequence, encode_duration(offset),
                        encode_duration(begin_time.time_since_epoch()), encode_duration(end_time.time_since_epoch())},
                       kCorrectionSuffix));
  }
  if (epoch != 0) names.push_back(make_file_name({epoch}, kEpochSuffix));
  if (lost_block_count != 0) names.push_back(make_file_name({lost_block_count}, kLossSuffix));
  return names;
}

SpoolListing list_spool_files(FileSystem& file_system) {
  SpoolListing listing;
  std::vector<std::string> names;
  for (int attempt = 0; attempt < kListAttemptCount; ++attempt) {
    listing.error = try_io([&] { names = file_system.list_files(); });
    if (listing.error.empty()) break;
  }
  for (const std::string& name : names) {
    if (const auto fields = parse_numbers<1>(name, kBlockSuffix)) {
      const BlockId id = BlockId::from_number(fields->front());
      if (id.epoch != kPendingEpoch) listing.metadata.epoch = std::max(listing.metadata.epoch, id.epoch);
      std::uint64_t& size_bytes = listing.block_sizes[id];
      try_io([&] { size_bytes = file_system.open_file(name)->get_size(); });
    } else if (listing.metadata.parse_file_name(name)) {
      listing.metadata_names.insert(name);
    }
  }
  return listing;
}

WriteResult store_metadata(FileSystem& file_system, const SpoolMetadata& metadata,
                           std::set<std::string>& stored_names) {
  const std::vector<std::string> names = metadata.list_file_names();
  WriteResult result;
  result.error = try_io([&] {
    for (const std::string& name : names) {
      if (stored_names.contains(name)) continue;
      sync_file(file_system, *file_system.open_file(name), result);
      stored_names.insert(name);
    }
    for (auto name = stored_names.begin(); name != stored_names.end();) {
      if (std::ranges::find(names, *name) == names.end()) {
        file_system.remove_file(*name);
        name = stored_names.erase(name);
        file_system.sync_directory();
      } else {
        ++name;
      }
    }
  });
  return result;
}

std::uint64_t compute_block_file_size(const Block& block) {
  return block.media.size() + kBlockHeaderBytes + kFileTrailerBytes;
}

WriteResult write_block_file(FileSystem& file_system, BlockId file_id, const Block& block, bool owns_file) {
  const std::string name = make_block_file_name(file_id);
  if (owns_file) remove_block_file(file_system, file_id);
  WriteResult result{.owns_file = owns_file};
  result.error = try_io([&] {
    const auto file = file_system.open_file(name);
    if (file->get_size() != 0) throw std::system_error(std::make_error_code(std::errc::file_exists), "create " + name);
    result.owns_file = true;
    const SharedBytes content = encode_block_file(block);
    file->append({&content, 1});
  });
  if (!result.error.empty() && result.owns_file) remove_block_file(file_system, file_id);
  if (result.error.empty()) try_io([&] { result.free_bytes = file_system.get_free_bytes(); });
  return result;
}

WriteResult sync_block_files(FileSystem& file_system, const std::vector<BlockId>& file_ids) {
  const std::string error = try_io([&] {
    for (const BlockId file_id : file_ids) file_system.open_file(make_block_file_name(file_id))->sync();
    file_system.sync_directory();
  });
  return {.error = error, .is_sync_error = true};
}

BlockReadResult read_block_file(FileSystem& file_system, BlockId file_id) {
  BlockReadResult result;
  result.error = try_io([&] {
    const auto file = file_system.open_file(make_block_file_name(file_id));
    result.block = decode_block_file(file->read(0, std::min<std::size_t>(file->get_size(), 2 * kMaxBlockBytes)));
  });
  // Feedback could never name a block that is stored under another ID.
  const BlockId expected_id{file_id.epoch == kPendingEpoch ? 0 : file_id.epoch, file_id.sequence};
  if (result.block && result.block->header.id != expected_id) result.block.reset();
  return result;
}

void remove_block_file(FileSystem& file_system, BlockId file_id) {
  try_io([&] { file_system.remove_file(make_block_file_name(file_id)); });
}

}  // namespace ridgeline
