#include "camera/spool.h"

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
constexpr std::uint64_t kDiskBlockBytes = 4096;
// About three minutes of video.
constexpr std::uint64_t kMaxUnwrittenBytes = std::uint64_t{32} << 20;
constexpr Duration kWriteRetryDelay = 1s;
constexpr int kReadAttemptCount = 3;
// Stands for the epoch 0 in keys and file names, so that those blocks sort as the newest.
constexpr std::uint32_t kPendingEpoch = 0xFFFFFFFF;

std::uint64_t compute_disk_usage(std::uint64_t file_bytes) {
  return (std::max<std::uint64_t>(file_bytes, 1) + kDiskBlockBytes - 1) / kDiskBlockBytes * kDiskBlockBytes;
}

std::string make_file_name(std::uint64_t number, std::string_view suffix) {
  return fmt::format("{:016x}{}", number, suffix);
}

std::string make_block_file_name(BlockId key) { return make_file_name(key.to_number(), kBlockSuffix); }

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
  std::vector<std::string> names;
  try_io([&] { names = file_system_.list_files(); });
  for (const std::string& name : names) {
    if (const auto epoch = parse_file_name(name, kEpochSuffix)) {
      epoch_ = std::max(epoch_, static_cast<std::uint32_t>(*epoch));
    } else if (const auto number = parse_file_name(name, kBlockSuffix)) {
      std::uint64_t file_bytes = 0;
      try_io([&] { file_bytes = file_system_.open_file(name)->get_size(); });
      const auto position =
          entries_.emplace_hint(entries_.end(), BlockId::from_number(*number), Entry{compute_disk_usage(file_bytes)});
      size_bytes_ += position->second.size_bytes;
      if (position->first.epoch == kPendingEpoch) discard(position);
    }
  }
  while (size_bytes_ > quota_bytes_) discard(entries_.begin());
}

void Spool::store_epoch(std::uint32_t epoch) {
  const std::uint32_t previous_epoch = std::exchange(epoch_, epoch);
  try_io([&] {
    const std::string name = make_file_name(epoch, kEpochSuffix);
    file_system_.open_file(name);
    file_system_.sync_file_in_background(name);
    if (previous_epoch != 0 && previous_epoch != epoch) {
      file_system_.remove_file(make_file_name(previous_epoch, kEpochSuffix));
    }
  });
}

void Spool::add(const Block& block, MonotonicTime retry_time) {
  const BlockId id = block.header.id;
  const BlockId key{id.epoch == 0 ? kPendingEpoch : id.epoch, id.sequence};
  const std::uint64_t size_bytes = compute_disk_usage(block.media.size() + kBlockHeaderBytes + kFileTrailerBytes);
  if (!entries_.emplace(key, Entry{size_bytes, retry_time, block}).second) return;
  unwritten_.insert(key);
  unwritten_bytes_ += size_bytes;
  size_bytes_ += size_bytes;
  while (unwritten_bytes_ > kMaxUnwrittenBytes) discard(entries_.find(*unwritten_.begin()));
  while (size_bytes_ > quota_bytes_) discard(entries_.begin());
}

std::optional<Block> Spool::take_block_without_epoch() {
  const auto position = entries_.lower_bound({kPendingEpoch, 0});
  if (position == entries_.end()) return std::nullopt;
  std::optional<Block> block = load_block(position);
  if (block) erase(position);
  return block;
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
  for (auto key = unwritten_.begin(); key != unwritten_.end() && now >= write_retry_time_;) {
    const auto position = entries_.find(*key++);
    if (now < position->second.retry_time) continue;
    if (write_block(position->first, *position->second.block)) {
      release_memory(position);
    } else {
      write_retry_time_ = now + kWriteRetryDelay;
    }
  }
}

std::optional<Block> Spool::take_due_block(MonotonicTime now, MonotonicTime retry_time) {
  const auto position =
      std::ranges::find_if(entries_, [&](const auto& entry) { return now >= entry.second.retry_time; });
  if (position == entries_.end() || position->first.epoch == kPendingEpoch) return std::nullopt;
  position->second.retry_time = retry_time;
  return load_block(position);
}

// A blocking sync would stall live video.
bool Spool::write_block(BlockId key, const Block& block) {
  const std::string name = make_block_file_name(key);
  const SharedBytes content = encode_block_file(block);
  bool is_written = false;
  try_io([&] {
    const auto file = file_system_.open_file(name);
    file->append({&content, 1});
    file_system_.sync_file_in_background(name);
    is_written = file->get_size() == content.size();
  });
  if (!is_written) try_io([&] { file_system_.remove_file(name); });
  return is_written;
}

// Discards the entry if its file is invalid or stays unreadable.
std::optional<Block> Spool::load_block(Entries::iterator position) {
  Entry& entry = position->second;
  std::optional<Block> block = entry.block;
  if (block) return block;
  const bool is_read = try_io([&] {
    const auto file = file_system_.open_file(make_block_file_name(position->first));
    block = decode_block_file(file->read(0, std::min<std::size_t>(file->get_size(), 2 * kMaxBlockBytes)));
  });
  const BlockId key = position->first;
  // Feedback could never name a block that is stored under another ID.
  if (block && block->header.id != BlockId{key.epoch == kPendingEpoch ? 0 : key.epoch, key.sequence}) block.reset();
  if (!block && (is_read || ++entry.failed_read_count == kReadAttemptCount)) discard(position);
  return block;
}

void Spool::release_memory(Entries::iterator position) {
  position->second.block.reset();
  unwritten_.erase(position->first);
  unwritten_bytes_ -= position->second.size_bytes;
}

Spool::Entries::iterator Spool::erase(Entries::iterator position) {
  if (position->second.block) {
    release_memory(position);
  } else {
    try_io([&] { file_system_.remove_file(make_block_file_name(position->first)); });
  }
  size_bytes_ -= position->second.size_bytes;
  return entries_.erase(position);
}

void Spool::discard(Entries::iterator position) {
  erase(position);
  ++discarded_count_;
}

}  // namespace ridgeline
