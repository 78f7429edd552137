#include "camera/spool.h"

#include <algorithm>
#include <limits>
#include <utility>

namespace ridgeline {
namespace {

constexpr std::uint64_t kDiskBlockBytes = 4096;
// About three minutes of video.
constexpr std::uint64_t kMaxUnwrittenBytes = std::uint64_t{32} << 20;
// Bounds the memory that a stalled disk holds beyond that.
constexpr std::size_t kMaxWriteCount = 8;
// More than a disk that keeps up leaves unsynced. Bounds the time that a slow one takes to stop.
constexpr std::size_t kMaxFinalSyncCount = 16;
constexpr Duration kWriteRetryDelay = 1s;
constexpr Duration kDiskPollInterval = 10ms;
constexpr std::string_view kQuotaReason = "the unsaved footage exceeds video.spool_quota_mib";
// Of the spool's size plus the free space. The rest remains for the system.
constexpr double kMaxDiskShare = 0.8;
// By default, ext4 has one inode per this many bytes, so smaller files would exhaust the inodes first.
constexpr std::uint64_t kBytesPerInode = 16'384;
constexpr std::string_view kDiskShareReason = "the unsaved footage exceeds 80% of the available disk space";
// After this many read errors, a block counts as lost and is read less often. Its file stays.
constexpr int kReadAttemptCount = 3;
constexpr Duration kUnreadableRetryDelay = 60s;
// Follows the pending blocks of a directory that cannot be listed, which a later boot finds.
constexpr std::uint32_t kUnlistedFirstSequence = 1U << 30;
constexpr BlockId kFirstPendingKey{kPendingEpoch, 0};

std::uint64_t compute_disk_usage(std::uint64_t file_bytes) {
  return (std::max<std::uint64_t>(file_bytes, 1) + kDiskBlockBytes - 1) / kDiskBlockBytes * kDiskBlockBytes;
}

EpochGrants::const_iterator find_grant(const EpochGrants& grants, std::uint32_t sequence) {
  return std::ranges::find_if(grants, [&](const auto& item) { return sequence < item.second.end_sequence; });
}

}  // namespace

Spool::Spool(FileSystem& file_system, std::uint64_t quota_bytes, BlockHandler on_numbered,
             BackgroundRunner run_in_background)
    : file_system_(file_system),
      quota_bytes_(quota_bytes),
      on_numbered_(std::move(on_numbered)),
      disk_(std::move(run_in_background)) {
  SpoolListing listing = list_spool_files(file_system_);
  if (!listing.error.empty()) {
    losses_ = {.block_count = 1, .last_reason = listing.error};
    first_sequence_ = kUnlistedFirstSequence;
  }
  metadata_ = std::move(listing.metadata);
  stored_names_ = std::move(listing.metadata_names);
  for (const auto& [id, file_bytes] : listing.block_sizes) {
    size_bytes_ += entries_.emplace(id, Entry{id, compute_disk_usage(file_bytes)}).first->second.size_bytes;
  }
  apply_grants();
  while (size_bytes_ > quota_bytes_) discard(entries_.begin(), kQuotaReason);
  remove_unused_metadata();
  disk_.wait_until_idle();

  // A grant that could not be removed would cover this boot's blocks too.
  SpoolMetadata stored;
  for (const std::string& name : stored_names_) stored.parse_file_name(name);
  for (const auto& [epoch, grant] : stored.grants) first_sequence_ = std::max(first_sequence_, grant.end_sequence);
  // The unused sequence number makes viewers and the archive show the reboot as a gap.
  if (const auto last = entries_.rbegin(); last != entries_.rend() && last->first.epoch == kPendingEpoch) {
    first_sequence_ = last->first.sequence + 2;
  }
  find_earlier_boots();
}

void Spool::apply_grants() {
  for (auto position = entries_.begin(); position != entries_.end();) {
    const auto current = position++;
    const auto [file_epoch, sequence] = current->second.file_id;
    const auto grant = file_epoch == kPendingEpoch ? find_grant(metadata_.grants, sequence) : metadata_.grants.cend();
    if (grant == metadata_.grants.end() || grant->first == current->first.epoch) continue;
    const BlockId key{grant->first, sequence};
    // Only a foreign file can have the same key.
    if (const auto foreign = entries_.find(key); foreign != entries_.end()) {
      if (foreign == position) ++position;
      discard(foreign, "a block's file has the ID of a pending block");
    }
    auto node = entries_.extract(current);
    if (unwritten_.erase(node.key()) > 0) unwritten_.insert(key);
    node.key() = key;
    node.mapped().retry_time = kDistantPast;
    entries_.insert(std::move(node));
  }
}

void Spool::remove_unused_metadata() {
  const auto is_unused = [&](BlockId first, std::uint32_t end_sequence) {
    const auto position = entries_.lower_bound(first);
    return position == entries_.end() || position->first >= BlockId{first.epoch, end_sequence};
  };
  const std::vector<std::string> previous_names = metadata_.list_file_names();
  std::erase_if(metadata_.grants, [&](const auto& item) {
    return is_unused({item.first, 0}, item.second.end_sequence);
  });
  std::erase_if(metadata_.corrections, [&](const auto& item) { return is_unused(item.first, item.end_sequence); });
  if (std::ranges::none_of(entries_, [&](const auto& entry) { return is_unverified(entry); })) {
    metadata_.unverified.reset();
  }
  if (metadata_.list_file_names() != previous_names) request_metadata_write();
}

// Reads one block of each run of consecutive ones, since a reboot skips a sequence number or changes the epoch.
void Spool::find_earlier_boots() {
  std::optional<BlockId> next_key;
  for (const auto& entry : entries_) {
    const BlockId key = entry.first;
    if (key.epoch != kPendingEpoch && !is_unverified(entry)) continue;
    if (key != next_key) {
      const std::optional<Block> block = read_block_file(file_system_, entry.second.file_id).block;
      if (!block) continue;
      if (earlier_boots_.empty() || earlier_boots_.back().header.boot_id != block->header.boot_id) {
        earlier_boots_.push_back({.first_sequence = key.sequence, .header = block->header});
      }
    }
    earlier_boots_.back().end_sequence = key.sequence + 1;
    next_key = key.get_successor();
  }
}

void Spool::store_epoch(std::uint32_t epoch) {
  metadata_.epoch = epoch;
  request_metadata_write();
}

// A disk that is restored to this moment does not recall the grant, so the archive lookup must include `epoch`.
void Spool::store_provisional_epoch(std::uint32_t epoch) {
  metadata_.unverified = {metadata_.unverified ? metadata_.unverified->previous_epoch : metadata_.epoch,
                          std::numeric_limits<std::uint32_t>::max()};
  store_epoch(epoch);
}

void Spool::store_loss_count(std::uint64_t count) {
  if (std::exchange(metadata_.lost_block_count, count) != count) request_metadata_write();
}

void Spool::correct_dates(const DateCorrection& correction) {
  metadata_.corrections.push_back(correction);
  request_metadata_write();
}

std::optional<BlockHeader> Spool::find_newest_header() {
  disk_.wait_until_idle();
  int read_count = 0;
  for (auto position = entries_.rbegin(); position != entries_.rend(); ++position) {
    const Entry& entry = position->second;
    // An unreadable disk must not delay the boot by a read of every file.
    if (entry.file_id.epoch != kPendingEpoch && ++read_count > kReadAttemptCount) break;
    const std::optional<Block> block = entry.block ? entry.block : read_block_file(file_system_, entry.file_id).block;
    if (block) return block->header;
  }
  return std::nullopt;
}

std::optional<UtcTime> Spool::find_pending_end_time() {
  const std::optional<BlockHeader> header = find_newest_header();
  if (!header || header->id.epoch != 0 || !entries_.contains({kPendingEpoch, header->id.sequence})) return std::nullopt;
  return header->capture_utc + header->duration;
}

void Spool::assign_epoch(std::uint32_t epoch, Duration utc_offset) {
  if (const auto last = entries_.rbegin(); last != entries_.rend() && last->first.epoch == kPendingEpoch) {
    metadata_.grants.emplace(epoch, EpochGrant{last->first.sequence + 1, utc_offset});
    apply_grants();
  }
  store_epoch(epoch);
}

void Spool::require_verification() {
  if (earlier_boots_.empty()) return metadata_.unverified.reset();
  metadata_.unverified = {metadata_.unverified ? metadata_.unverified->previous_epoch : metadata_.epoch,
                          earlier_boots_.back().end_sequence};
}

bool Spool::is_unverified(const Entries::value_type& entry) const {
  const std::optional<UnverifiedRange>& range = metadata_.unverified;
  return range && entry.second.file_id.epoch == kPendingEpoch && entry.first.epoch > range->previous_epoch &&
         entry.first.sequence < range->end_sequence;
}

std::vector<Spool::UnverifiedBoot> Spool::list_unverified_boots() const {
  std::vector<UnverifiedBoot> boots;
  for (UnverifiedBoot boot : earlier_boots_) {
    const auto grant = find_grant(metadata_.grants, boot.first_sequence);
    if (grant == metadata_.grants.end()) continue;
    boot.epoch = grant->first;
    boot.utc_offset = compute_utc_offset({boot.epoch, boot.first_sequence}, true, boot.header.capture_time);
    boots.push_back(boot);
  }
  return boots;
}

void Spool::finish_verification(const EpochGrants& grants) {
  for (const auto& grant : grants) {
    // The disk has blocks of that epoch, so it recalls what became of the pending ones.
    const auto known = entries_.lower_bound({grant.first, 0});
    if (known == entries_.end() || known->first.epoch != grant.first) metadata_.grants.insert(grant);
  }
  apply_grants();
  metadata_.unverified.reset();
  earlier_boots_.clear();
  request_metadata_write();
}

Duration Spool::compute_utc_offset(BlockId key, bool is_granted, MonotonicTime capture_time) const {
  Duration offset = is_granted ? metadata_.grants.at(key.epoch).utc_offset : 0us;
  for (const DateCorrection& correction : metadata_.corrections) offset += correction.compute_offset(key, capture_time);
  return offset;
}

void Spool::add(const Block& block, MonotonicTime retry_time) {
  const BlockId id = block.header.id;
  const BlockId key{id.epoch == 0 ? kPendingEpoch : id.epoch, id.sequence};
  const std::uint64_t size_bytes = compute_disk_usage(compute_block_file_size(block));
  if (!entries_.emplace(key, Entry{key, size_bytes, retry_time, block}).second) return;
  unwritten_.insert(key);
  unwritten_bytes_ += size_bytes;
  size_bytes_ += size_bytes;
  while (unwritten_bytes_ > kMaxUnwrittenBytes) evict_oldest_block("too many blocks wait for the disk");
  while (size_bytes_ > quota_bytes_) discard(entries_.begin(), kQuotaReason);
}

bool Spool::remove_saved(const SavedRange& range) {
  const std::size_t previous_count = entries_.size();
  auto position = entries_.lower_bound(range.first);
  while (position != entries_.end() && range.contains(position->first)) position = erase(position);
  return entries_.size() < previous_count;
}

void Spool::flush(MonotonicTime now) {
  flush_time_ = now;
  disk_.poll();
  if (now >= metadata_retry_time_) start_metadata_write();
  for (auto key = unwritten_.begin();
       key != unwritten_.end() && now >= write_retry_time_ && writes_.size() < kMaxWriteCount;) {
    const Entry& entry = entries_.at(*key++);
    if (now >= entry.retry_time && !entry.is_written && !writes_.contains(entry.file_id)) start_write(entry);
  }
  for (const BlockId file_id : list_unsynced_files()) {
    if (is_syncing_ || !writes_.empty() || now < sync_retry_time_) break;
    start_sync({file_id});
  }
}

MonotonicTime Spool::get_deadline() const { return disk_.is_idle() ? kNever : flush_time_ + kDiskPollInterval; }

void Spool::flush_all() {
  disk_.wait_until_idle();
  start_metadata_write();
  for (const BlockId key : unwritten_) {
    if (const Entry& entry = entries_.at(key); !entry.is_written) start_write(entry);
  }
  disk_.wait_until_idle();
  std::vector<BlockId> file_ids = list_unsynced_files();
  if (file_ids.size() > kMaxFinalSyncCount) file_ids.erase(file_ids.begin(), file_ids.end() - kMaxFinalSyncCount);
  if (!file_ids.empty()) start_sync(file_ids);
  disk_.wait_until_idle();
  // One failed sync invalidates all of these files.
  for (const BlockId file_id : file_ids) {
    if (const auto position = find_unwritten_entry(file_id); position != entries_.end()) start_write(position->second);
  }
  disk_.wait_until_idle();
  while (!unwritten_.empty()) evict_oldest_block(std::string(losses_.last_reason));
}

// The kernel's writeback makes a written file durable without a sync.
void Spool::evict_oldest_block(std::string_view reason) {
  const auto position = entries_.find(*unwritten_.begin());
  position->second.is_written ? release_memory(position) : discard(position, reason);
}

void Spool::request_metadata_write() {
  is_metadata_stale_ = true;
  start_metadata_write();
}

void Spool::start_metadata_write() {
  if (!is_metadata_stale_ || is_writing_metadata_) return;
  is_metadata_stale_ = false;
  is_writing_metadata_ = true;
  disk_.push([this, metadata = metadata_, names = stored_names_]() mutable {
    const WriteResult result = store_metadata(file_system_, metadata, names);
    return [this, result, names] {
      stored_names_ = names;
      is_writing_metadata_ = false;
      if (result.error.empty()) return start_metadata_write();
      count_failure(result);
      is_metadata_stale_ = true;
      metadata_retry_time_ = flush_time_ + kWriteRetryDelay;
    };
  });
}

void Spool::start_write(const Entry& entry) {
  // A block's file implies its epoch, which must not become durable before its grant.
  start_metadata_write();
  writes_.insert(entry.file_id);
  disk_.push([this, file_id = entry.file_id, block = entry.block.value(), owns_file = entry.owns_file] {
    return [this, file_id, result = write_block_file(file_system_, file_id, block, owns_file)] {
      finish_write(file_id, result);
    };
  });
}

// The block may have been saved, discarded or numbered since its write or sync began.
Spool::Entries::iterator Spool::find_unwritten_entry(BlockId file_id) {
  const auto key = std::ranges::find(unwritten_, file_id, [&](BlockId id) { return entries_.at(id).file_id; });
  return key == unwritten_.end() ? entries_.end() : entries_.find(*key);
}

void Spool::finish_write(BlockId file_id, const WriteResult& result) {
  writes_.erase(file_id);
  const auto position = find_unwritten_entry(file_id);
  if (position == entries_.end()) {
    if (result.error.empty()) remove_file(file_id);
    return;
  }
  position->second.owns_file = result.owns_file;
  position->second.is_written = true;
  if (!result.error.empty()) handle_failed_write(position->second, result);
  if (result.free_bytes) limit_disk_share(position->second.size_bytes, *result.free_bytes);
}

// The spool only stops growing. If it shrank, another program that keeps filling the disk would delete all footage.
void Spool::limit_disk_share(std::uint64_t written_bytes, std::uint64_t free_bytes) {
  const double limit_bytes = kMaxDiskShare * (static_cast<double>(size_bytes_) + static_cast<double>(free_bytes));
  if (static_cast<double>(std::max<std::uint64_t>(size_bytes_, entries_.size() * kBytesPerInode)) <= limit_bytes)
    return;
  excess_bytes_ += static_cast<std::int64_t>(written_bytes);
  while (excess_bytes_ > 0 && !entries_.empty()) {
    excess_bytes_ -= static_cast<std::int64_t>(entries_.begin()->second.size_bytes);
    discard(entries_.begin(), kDiskShareReason);
  }
}

std::vector<BlockId> Spool::list_unsynced_files() const {
  std::vector<BlockId> file_ids;
  for (const BlockId key : unwritten_) {
    if (const Entry& entry = entries_.at(key); entry.is_written) file_ids.push_back(entry.file_id);
  }
  return file_ids;
}

void Spool::start_sync(std::vector<BlockId> file_ids) {
  is_syncing_ = true;
  disk_.push([this, file_ids = std::move(file_ids)] {
    return [this, file_ids, result = sync_block_files(file_system_, file_ids)] {
      is_syncing_ = false;
      for (const BlockId file_id : file_ids) finish_sync(file_id, result);
    };
  });
}

void Spool::finish_sync(BlockId file_id, const WriteResult& result) {
  const auto position = find_unwritten_entry(file_id);
  if (position == entries_.end()) return;
  if (result.error.empty()) return release_memory(position);
  // The kernel may have dropped the pages, so the block is written again.
  handle_failed_write(position->second, result);
}

void Spool::handle_failed_write(Entry& entry, const WriteResult& result) {
  entry.is_written = false;
  count_failure(result);
  count_loss(entry, result.error);
  (result.is_sync_error ? sync_retry_time_ : write_retry_time_) = flush_time_ + kWriteRetryDelay;
}

void Spool::count_failure(const WriteResult& result) {
  ++(result.is_sync_error ? losses_.failed_sync_count : losses_.failed_write_count);
  losses_.last_reason = result.error;
}

std::optional<Block> Spool::take_due_block(MonotonicTime now, MonotonicTime retry_time) {
  if (!load_) start_load(now, retry_time);
  if (!load_ || !load_->result) return std::nullopt;
  const auto position = entries_.find(load_->key);
  auto [block, error] = *std::move(load_->result);
  load_.reset();
  if (position == entries_.end()) return std::nullopt;

  Entry& entry = position->second;
  if (!block) {
    if (error.empty()) {
      discard(position, "a block's file is damaged");
    } else if (++entry.failed_read_count >= kReadAttemptCount) {
      entry.retry_time = now + kUnreadableRetryDelay;
      count_loss(entry, error);
    }
    return std::nullopt;
  }
  const bool is_granted = entry.file_id.epoch == kPendingEpoch;
  block->header.id = position->first;
  block->header.capture_utc += compute_utc_offset(position->first, is_granted, block->header.capture_time);
  if (date_mapper_) date_mapper_(block->header, is_granted);
  if (is_granted && !std::exchange(entry.was_taken, true) && on_numbered_) on_numbered_(*block);
  return block;
}

void Spool::start_load(MonotonicTime now, MonotonicTime retry_time) {
  const auto end = entries_.lower_bound(kFirstPendingKey);
  const auto find_due = [&](Entries::iterator begin) {
    return std::find_if(begin, end,
                        [&](const auto& entry) { return now >= entry.second.retry_time && !is_unverified(entry); });
  };
  is_cursor_turn_ = !is_cursor_turn_;
  auto position = is_cursor_turn_ ? find_due(entries_.upper_bound(cursor_)) : end;
  if (position == end) position = find_due(entries_.begin());
  if (position == end) return;
  if (is_cursor_turn_) cursor_ = position->first;
  Entry& entry = position->second;
  entry.retry_time = retry_time;
  load_ = {position->first};
  if (entry.block) {
    load_->result = {entry.block};
    return;
  }
  disk_.push([this, file_id = entry.file_id] {
    return [this, result = read_block_file(file_system_, file_id)] { load_.value().result = result; };
  });
}

void Spool::set_retry_time(BlockId block, MonotonicTime retry_time) {
  if (const auto position = entries_.find(block); position != entries_.end()) position->second.retry_time = retry_time;
}

void Spool::remove_file(BlockId file_id) {
  disk_.push([this, file_id] {
    remove_block_file(file_system_, file_id);
    return [] {};
  });
}

void Spool::release_memory(Entries::iterator position) {
  position->second.block.reset();
  unwritten_.erase(position->first);
  unwritten_bytes_ -= position->second.size_bytes;
}

Spool::Entries::iterator Spool::erase(Entries::iterator position) {
  if (!position->second.block || position->second.owns_file) remove_file(position->second.file_id);
  if (position->second.block) release_memory(position);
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
