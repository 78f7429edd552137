#include "camera/spool.h"

#include <fmt/core.h>
#include <xxhash.h>

#include <charconv>
#include <system_error>

#include "core/byte_io.h"

namespace ridgeline {
namespace {

constexpr std::uint8_t kSpoolFormatVersion = 1;
constexpr std::size_t kFileTrailerBytes = 9;
constexpr std::string_view kBlockSuffix = ".block";
constexpr std::string_view kEpochSuffix = ".epoch";

std::string make_file_name(std::uint64_t number, std::string_view suffix) {
  return fmt::format("{:016x}{}", number, suffix);
}

std::optional<std::uint64_t> parse_file_name(const std::string& name, std::string_view suffix) {
  std::uint64_t number = 0;
  std::from_chars(name.data(), name.data() + name.size(), number, 16);
  return name == make_file_name(number, suffix) ? std::optional(number) : std::nullopt;
}

// Returns false on an I/O error.
template <typename Operation>
bool try_io(Operation operation) {
  try {
    operation();
    return true;
  } catch (const std::system_error&) {
    return false;
  }
}

SharedBytes encode_block_file(const Block& block) {
  Bytes content(block.media.view().begin(), block.media.view().end());
  ByteWriter writer(content);
  writer.write_bytes(encode_block_trailer(block.header));
  writer.write(kSpoolFormatVersion);
  writer.write(XXH3_64bits(content.data(), content.size()));
  return SharedBytes(std::move(content));
}

std::optional<Block> decode_block_file(const SharedBytes& content) {
  if (content.size() < kFileTrailerBytes) return std::nullopt;
  ByteReader reader(content.view().last(kFileTrailerBytes));
  if (reader.read<std::uint8_t>() != kSpoolFormatVersion ||
      reader.read<std::uint64_t>() != XXH3_64bits(content.data(), content.size() - sizeof(std::uint64_t))) {
    return std::nullopt;
  }
  return decode_block(content.slice(0, content.size() - kFileTrailerBytes));
}

}  // namespace

Spool::Spool(FileSystem& file_system, std::uint64_t quota_bytes)
    : file_system_(file_system), quota_bytes_(quota_bytes) {
  try_io([&] {
    for (const std::string& name : file_system_.list_files()) {
      if (const auto epoch = parse_file_name(name, kEpochSuffix))
        epoch_ = std::max(epoch_, static_cast<std::uint32_t>(*epoch));
      if (const auto number = parse_file_name(name, kBlockSuffix)) {
        size_bytes_ += entries_[BlockId::from_number(*number)].size_bytes = file_system_.open_file(name)->get_size();
      }
    }
  });
}

void Spool::store_epoch(std::uint32_t epoch) {
  try_io([&] {
    file_system_.open_file(make_file_name(epoch, kEpochSuffix));
    if (epoch_ != 0 && epoch_ != epoch) file_system_.remove_file(make_file_name(epoch_, kEpochSuffix));
  });
  epoch_ = epoch;
}

void Spool::add(const Block& block, MonotonicTime retry_time) {
  if (!entries_.emplace(block.header.id, Entry{block.media.size(), retry_time, block}).second) return;
  unwritten_.push_back(block.header.id);
  size_bytes_ += block.media.size();
  for (; size_bytes_ > quota_bytes_; ++discarded_count_) erase(entries_.begin());
}

Spool::Entries::iterator Spool::erase(Entries::iterator position) {
  if (position->second.block) {
    std::erase(unwritten_, position->first);
  } else {
    try_io([&] { file_system_.remove_file(make_file_name(position->first.to_number(), kBlockSuffix)); });
  }
  size_bytes_ -= position->second.size_bytes;
  return entries_.erase(position);
}

bool Spool::remove_saved(const SavedRange& range) {
  const std::size_t previous_count = entries_.size();
  auto position = entries_.lower_bound(range.first);
  while (position != entries_.end() && position->first.to_number() - range.first.to_number() < range.block_count) {
    position = erase(position);
  }
  return entries_.size() < previous_count;
}

void Spool::flush(MonotonicTime now) {
  std::erase_if(unwritten_, [&](BlockId id) {
    Entry& entry = entries_.at(id);
    if (now < entry.retry_time) return false;
    const SharedBytes content = encode_block_file(*std::exchange(entry.block, std::nullopt));
    // After a failed write, take_due_block() finds the file invalid and counts the loss.
    try_io([&] { file_system_.open_file(make_file_name(id.to_number(), kBlockSuffix))->append({&content, 1}); });
    return true;
  });
}

std::optional<Block> Spool::take_due_block(MonotonicTime now, MonotonicTime retry_time) {
  for (auto position = entries_.begin(); position != entries_.end(); ++position) {
    Entry& entry = position->second;
    if (now < entry.retry_time) continue;
    entry.retry_time = retry_time;
    std::optional<Block> block = entry.block;
    if (!block) {
      try_io([&] {
        const auto file = file_system_.open_file(make_file_name(position->first.to_number(), kBlockSuffix));
        block = decode_block_file(file->read(0, std::min<std::size_t>(file->get_size(), 2 * kMaxBlockBytes)));
      });
    }
    if (!block) {
      erase(position);
      ++discarded_count_;
    }
    return block;
  }
  return std::nullopt;
}

}  // namespace ridgeline
