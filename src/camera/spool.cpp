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
constexpr std::string_view kGrantSuffix = ".grant";
constexpr std::size_t kNumberDigitCount = 16;
// Keeps the sum with a block's time from overflowing.
constexpr Duration kMaxUtcOffset{std::int64_t{1} << 60};
constexpr std::uint64_t kDiskBlockBytes = 4096;
// About three minutes of video.
constexpr std::uint64_t kMaxUnwrittenBytes = std::uint64_t{32} << 20;
constexpr Duration kWriteRetryDelay = 1s;
constexpr std::string_view kQuotaReason = "the unsaved footage exceeds video.spool_quota_mib";
constexpr int kReadAttemptCount = 3;
// Stands for the epoch 0 in keys and file names, so that those blocks sort as the newest.
constexpr std::uint32_t kPendingEpoch = 0xFFFFFFFF;

std::uint64_t compute_disk_usage(std::uint64_t file_bytes) {
  return (std::max<std::uint64_t>(file_bytes, 1) + kDiskBlockBytes - 1) / kDiskBlockBytes * kDiskBlockBytes;
}

std::string make_file_name(std::uint64_t number, std::string_view suffix) {
  return fmt::format("{:016x}{}", number, suffix);
}

std::string make_grant_file_name(BlockId end, Duration utc_offset) {
  return make_file_name(end.to_number(), make_file_name(static_cast<std::uint64_t>(utc_offset.count()), kGrantSuffix));
}

// Returns 0 if `name` has no number at `offset`.
std::uint64_t parse_number(std::string_view name, std::size_t offset = 0) {
  const std::string_view digits = name.substr(std::min(offset, name.size()), kNumberDigitCount);
  std::uint64_t number = 0;
  std::from_chars(digits.data(), digits.data() + digits.size(), number, 16);
  return number;
}

// Returns false on an I/O error, whose text it stores in `error_text` unless that is null.
template <typename Operation>
bool try_io(Operation operation, std::string* error_text = nullptr) {
  try {
    operation();
    return true;
  } catch (const std::system_error& error) {
    if (error_text != nullptr) *error_text = error.what();
    return false;
  }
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

Spool::Spool(FileSystem& file_system, std::uint64_t quota_bytes, BlockHandler on_numbered)
    : file_system_(file_system), quota_bytes_(quota_bytes), on_numbered_(std::move(on_numbered)) {
  recover_files();
  for (const auto& grant : grants_) apply_grant(grant);
  while (size_bytes_ > quota_bytes_) discard(entries_.begin(), kQuotaReason);

  std::erase_if(grants_, [&](const auto& item) {
    const auto& [epoch, grant] = item;
    const bool is_used = entries_.lower_bound({epoch, 0}) != entries_.lower_bound({epoch, grant.end_sequence});
    const std::string name = make_grant_file_name({epoch, grant.end_sequence}, grant.utc_offset);
    return !is_used && try_io([&] { file_system_.remove_file(name); });
  });
  for (const auto& [epoch, grant] : grants_) first_sequence_ = std::max(first_sequence_, grant.end_sequence);
  // The unused sequence number makes viewers and the archive show the reboot as a gap.
  if (const auto last = entries_.rbegin(); last != entries_.rend() && last->first.epoch == kPendingEpoch) {
    first_sequence_ = last->first.sequence + 2;
  }
}

void Spool::recover_files() {
  std::vector<std::string> names;
  try_io([&] { names = file_system_.list_files(); });
  for (const std::string& name : names) {
    const std::uint64_t number = parse_number(name);
    const BlockId id = BlockId::from_number(number);
    const Duration utc_offset{static_cast<std::int64_t>(parse_number(name, kNumberDigitCount))};
    if (name == make_file_name(number, kEpochSuffix)) {
      epoch_ = std::max(epoch_, id.sequence);
    } else if (name == make_grant_file_name(id, utc_offset) && id.epoch != kPendingEpoch) {
      grants_[id.epoch] = {id.sequence, std::clamp(utc_offset, -kMaxUtcOffset, kMaxUtcOffset)};
      epoch_ = std::max(epoch_, id.epoch);
    } else if (name == make_file_name(number, kBlockSuffix)) {
      if (id.epoch != kPendingEpoch) epoch_ = std::max(epoch_, id.epoch);
      std::uint64_t file_bytes = 0;
      try_io([&] { file_bytes = file_system_.open_file(name)->get_size(); });
      size_bytes_ +=
          entries_.emplace_hint(entries_.end(), id, Entry{compute_disk_usage(file_bytes)})->second.size_bytes;
    }
  }
}

// A disk that recalled the epoch but not the grant would give the same blocks another epoch in the next boot.
void Spool::store_epoch(std::uint32_t epoch) {
  const std::uint32_t previous_epoch = std::exchange(epoch_, epoch);
  is_epoch_stored_ = try_io([&] {
    if (!unwritten_grant_name_.empty()) {
      file_system_.open_file(unwritten_grant_name_);
      // This blocks only after an outage, and before the boot's live video starts.
      if (entries_.size() > unwritten_.size()) file_system_.sync_directory();
      unwritten_grant_name_.clear();
    }
    const std::string name = make_file_name(epoch, kEpochSuffix);
    file_system_.open_file(name);
    file_system_.sync_file_in_background(name);
    if (previous_epoch != 0 && previous_epoch != epoch) {
      file_system_.remove_file(make_file_name(previous_epoch, kEpochSuffix));
    }
  });
}

std::optional<UtcTime> Spool::find_pending_end_time() {
  for (auto end = entries_.end(); end != entries_.begin() && std::prev(end)->first.epoch == kPendingEpoch;) {
    const BlockId key = std::prev(end)->first;
    if (const auto block = load_block(std::prev(end))) return block->header.capture_utc + block->header.duration;
    end = entries_.lower_bound(key);
  }
  return std::nullopt;
}

void Spool::discard_pending_blocks_of_earlier_boots() {
  auto position = entries_.lower_bound({kPendingEpoch, 0});
  if (position == entries_.end() || position->first.sequence >= first_sequence_) return;
  while (position != entries_.end() && position->first.sequence < first_sequence_) {
    discard(position++, "the disk has been restored from a backup");
  }
  // Otherwise a power loss could bring the files back under the next grant.
  try_io([&] { file_system_.sync_directory(); });
}

void Spool::assign_epoch(std::uint32_t epoch, Duration utc_offset) {
  if (const auto last = entries_.rbegin(); last != entries_.rend() && last->first.epoch == kPendingEpoch) {
    const Grant grant{last->first.sequence + 1, utc_offset};
    unwritten_grant_name_ = make_grant_file_name({epoch, grant.end_sequence}, utc_offset);
    apply_grant(*grants_.emplace(epoch, grant).first);
  }
  store_epoch(epoch);
}

void Spool::apply_grant(const Grants::value_type& grant) {
  auto position = entries_.lower_bound({kPendingEpoch, 0});
  while (position != entries_.end() && position->first.sequence < grant.second.end_sequence) {
    auto node = entries_.extract(position++);
    const BlockId key{grant.first, node.key().sequence};
    if (unwritten_.erase(node.key()) > 0) unwritten_.insert(key);
    node.key() = key;
    node.mapped().retry_time = kDistantPast;
    // Only a foreign file can have the same key.
    if (const auto result = entries_.insert(std::move(node)); !result.inserted)
      size_bytes_ -= result.node.mapped().size_bytes;
  }
}

const Spool::Grant* Spool::find_grant(BlockId key) const {
  const auto match = grants_.find(key.epoch);
  return match != grants_.end() && key.sequence < match->second.end_sequence ? &match->second : nullptr;
}

std::string Spool::make_block_file_name(BlockId key) const {
  return make_file_name(BlockId{find_grant(key) ? kPendingEpoch : key.epoch, key.sequence}.to_number(), kBlockSuffix);
}

void Spool::add(const Block& block, MonotonicTime retry_time) {
  const BlockId id = block.header.id;
  const BlockId key{id.epoch == 0 ? kPendingEpoch : id.epoch, id.sequence};
  const std::uint64_t size_bytes = compute_disk_usage(block.media.size() + kBlockHeaderBytes + kFileTrailerBytes);
  if (!entries_.emplace(key, Entry{size_bytes, retry_time, block}).second) return;
  unwritten_.insert(key);
  unwritten_bytes_ += size_bytes;
  size_bytes_ += size_bytes;
  while (unwritten_bytes_ > kMaxUnwrittenBytes) {
    discard(entries_.find(*unwritten_.begin()), "too many blocks wait for the disk");
  }
  while (size_bytes_ > quota_bytes_) discard(entries_.begin(), kQuotaReason);
}

bool Spool::remove_saved(const SavedRange& range) {
  const std::size_t previous_count = entries_.size();
  auto position = entries_.lower_bound(range.first);
  while (position != entries_.end() && range.contains(position->first)) {
    position = erase(position);
  }
  return entries_.size() < previous_count;
}

void Spool::flush(MonotonicTime now) {
  for (auto key = unwritten_.begin(); key != unwritten_.end() && now >= write_retry_time_;) {
    const auto position = entries_.find(*key++);
    // A blocking sync would stall live video.
    if (now >= position->second.retry_time && !write_block(position, /*must_wait=*/false)) {
      write_retry_time_ = now + kWriteRetryDelay;
    }
  }
  for (std::string& error : file_system_.take_sync_errors()) {
    ++losses_.failed_sync_count;
    ++losses_.block_count;
    losses_.last_reason = std::move(error);
  }
}

void Spool::flush_all() {
  while (!unwritten_.empty()) {
    const auto position = entries_.find(*unwritten_.begin());
    if (!write_block(position, /*must_wait=*/true)) discard(position, std::string(losses_.last_reason));
  }
}

std::optional<Block> Spool::take_due_block(MonotonicTime now, MonotonicTime retry_time) {
  const auto end = entries_.lower_bound({kPendingEpoch, 0});
  const auto find_due = [&](Entries::iterator begin) {
    return std::find_if(begin, end, [&](const auto& entry) { return now >= entry.second.retry_time; });
  };
  is_cursor_turn_ = !is_cursor_turn_;
  auto position = is_cursor_turn_ ? find_due(entries_.upper_bound(cursor_)) : end;
  if (position == end) position = find_due(entries_.begin());
  if (position == end) return std::nullopt;
  if (is_cursor_turn_) cursor_ = position->first;
  position->second.retry_time = retry_time;
  std::optional<Block> block = load_block(position);
  const Grant* const grant = block ? find_grant(position->first) : nullptr;
  if (!grant) return block;
  block->header.id = position->first;
  block->header.capture_utc += grant->utc_offset;
  if (!std::exchange(position->second.was_taken, true) && on_numbered_) on_numbered_(*block);
  return block;
}

void Spool::set_retry_time(BlockId block, MonotonicTime retry_time) {
  if (const auto position = entries_.find(block); position != entries_.end()) position->second.retry_time = retry_time;
}

bool Spool::write_block(Entries::iterator position, bool must_wait) {
  const std::string name = make_block_file_name(position->first);
  const SharedBytes content = encode_block_file(position->second.block.value());
  bool is_written = false;
  std::string error_text = "the file " + name + " already exists";
  const auto write_file = [&] {
    const auto file = file_system_.open_file(name);
    file->append({&content, 1});
    if (must_wait) {
      file->sync();
      file_system_.sync_directory();
    } else {
      file_system_.sync_file_in_background(name);
    }
    is_written = file->get_size() == content.size();
  };
  try_io(write_file, &error_text);
  if (is_written) {
    release_memory(position);
    if (!is_epoch_stored_) store_epoch(epoch_);
  } else {
    try_io([&] { file_system_.remove_file(name); });
    ++losses_.failed_write_count;
    count_loss(position->second, error_text);
  }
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
  const bool lacks_epoch = key.epoch == kPendingEpoch || find_grant(key);
  if (block && block->header.id != BlockId{lacks_epoch ? 0 : key.epoch, key.sequence}) block.reset();
  if (!block && (is_read || ++entry.failed_read_count == kReadAttemptCount)) {
    discard(position, "a block's file is damaged or unreadable");
  }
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

void Spool::discard(Entries::iterator position, std::string_view reason) {
  ++losses_.discarded_count;
  count_loss(position->second, reason);
  erase(position);
}

void Spool::count_loss(Entry& entry, std::string_view reason) {
  losses_.block_count += std::exchange(entry.is_counted_as_lost, true) ? 0 : 1;
  losses_.last_reason = reason;
}

}  // namespace ridgeline
