#include "archive/repair_fetcher.h"

#include "core/random.h"

namespace ridgeline::archive {
namespace {

constexpr int kRowsPerPoll = 8192;
// One fetch is one seek on the source.
constexpr double kFetchBytes = 2 << 20;
constexpr double kMaxFetchBlocks = 32;
// A refill's fetch becomes one record, of about the size that compaction makes. Less is not worth a file.
constexpr double kRefillFetchBytes = 12 << 20;
constexpr BlockNumber kMinRefillBlocks = 100;
// The window bounds the burst that follows a stall of a source.
constexpr Duration kWindowDuration = 250ms;
constexpr std::size_t kMaxFetchCount = 256;
// Small segments get a smaller window, so that one commit does not overfill them.
constexpr std::uint64_t kSegmentBytesPerWindowBlock = 64 << 10;
constexpr double kAverageWeight = 0.05;

}  // namespace

BlockRange take_missing_blocks(Storage& storage, Repair& repair, int& row_budget) {
  BlockRange& blocks = repair.blocks;
  const std::optional<BlockRange> stored =
      storage.get_store().find_first_run(repair.camera, blocks, row_budget, /*skips_read_errors=*/true);
  BlockNumber present_end = 0;
  if (stored && stored->begin == blocks.begin) {
    present_end = stored->end;
  } else if (!repair.is_held) {
    present_end = storage.get_index()->find_expired_end({repair.camera, blocks.begin});
  }
  if (present_end > blocks.begin) {
    blocks.begin = present_end;
    return {0, 0};
  }
  const BlockNumber missing_end = stored ? stored->begin : blocks.end;
  return {std::exchange(blocks.begin, missing_end), missing_end};
}

void RepairFetcher::remove_source(ArchiveId source) {
  queue_.remove_source(source);
  for (auto position = fetches_.begin(); position != fetches_.end();) {
    position->second.repair.sources.erase(source);
    position = position->second.source == source ? finish_fetch(position) : std::next(position);
  }
}

bool RepairFetcher::handle_block(MonotonicTime now, ArchiveId source, const FetchedBlock& fetched) {
  const auto& [header, media] = fetched.block;
  const auto position = fetches_.find(fetched.exchange);
  if (position == fetches_.end()) return false;
  Fetch& fetch = position->second;
  const BlockKey key = get_key(header);
  if (fetch.source != source || fetch.pending_block_count == 0 || key.camera != fetch.repair.camera ||
      !fetch.repair.blocks.overlaps({key.number, key.number + 1}) || fetched.age > kMaxWireDuration / 2 ||
      !is_media_intact(media.view(), fetched.checksum)) {
    return false;
  }
  if (!fetch.blocks.empty() && key.number <= fetch.blocks.back().entry.get_number()) return false;
  --fetch.pending_block_count;
  const auto size_bytes = static_cast<double>(media.size() + sizeof(RecordEntry));
  pacer_.spend_tokens(size_bytes - fetch.block_bytes);
  pacer_.record_repaired_block(media.size());
  mean_block_bytes_ += kAverageWeight * (size_bytes - mean_block_bytes_);
  const StorageTime stored_at = storage_.get_time(now) - fetched.age;
  queue_.record_age(key, stored_at);
  const RecordEntry entry{header, static_cast<std::uint32_t>(media.size()), fetched.checksum, stored_at};
  if (fetch.is_refill) {
    fetch.blocks.push_back({entry, media});
  } else {
    add_to_log(entry, media);
  }
  return true;
}

void RepairFetcher::add_to_log(const RecordEntry& entry, const SharedBytes& media) {
  // A copy that a gateway delivered meanwhile may already be acked, so it stays.
  const auto logged = storage_.get_log().get_blocks().find(get_key(entry.header));
  if (logged != storage_.get_log().get_blocks().end() && !storage_.get_store().has_read_error(logged->second)) return;
  storage_.get_log().add_block(entry, media);
  ++repaired_block_count_;
}

void RepairFetcher::handle_end(MonotonicTime now, ArchiveId source, const FetchEnd& end) {
  const auto position = fetches_.find(end.exchange);
  if (position == fetches_.end() || position->second.source != source) return;
  Fetch& fetch = position->second;
  // The rest of an incomplete fetch is requested again, which needs these blocks to be stored already.
  if (fetch.is_refill && fetch.pending_block_count == 0 && storage_.get_refill_writer().is_usable()) {
    repaired_block_count_ += fetch.blocks.size();
    storage_.get_refill_writer().add_record(storage_.get_time(now), std::exchange(fetch.blocks, {}));
  }
  finish_fetch(position);
}

bool RepairFetcher::is_refill(const Repair& repair) const {
  return repair.is_required && !repair.is_held && repair.blocks.end - repair.blocks.begin >= kMinRefillBlocks &&
         storage_.get_refill_writer().is_usable();
}

RepairFetcher::Fetches::iterator RepairFetcher::finish_fetch(Fetches::iterator position) {
  Fetch& fetch = position->second;
  for (const auto& [entry, media] : fetch.blocks) add_to_log(entry, media);
  if (fetch.pending_block_count > 0) {
    pacer_.spend_tokens(-static_cast<double>(fetch.pending_block_count) * fetch.block_bytes);
    fetch.repair.sources.erase(fetch.source);
    queue_.add_repair(std::move(fetch.repair));
  }
  return fetches_.erase(position);
}

MonotonicTime RepairFetcher::poll(MonotonicTime now) {
  for (int row_budget = kRowsPerPoll; queue_.get_range_count() > 0;) {
    if (now < pacer_.get_ready_time()) return pacer_.get_ready_time();
    if (row_budget <= 0) return now;
    const bool has_room = is_refill(queue_.get_first())
                              ? storage_.get_refill_writer().has_room()
                              : storage_.has_room() && storage_.get_log().has_spare_capacity();
    if (is_window_full() || !has_room || !start_fetch(row_budget)) break;
  }
  return kNever;
}

bool RepairFetcher::is_window_full() const {
  std::uint64_t block_count = 0;
  for (const auto& [exchange, fetch] : fetches_) block_count += fetch.pending_block_count;
  const double max_bytes = std::max(2 * kFetchBytes, pacer_.get_bytes_per_second() * to_seconds(kWindowDuration));
  return fetches_.size() >= kMaxFetchCount || static_cast<double>(block_count) * mean_block_bytes_ >= max_bytes ||
         block_count > storage_.get_log().get_limits().size_bytes / kSegmentBytesPerWindowBlock;
}

// The queue changes only after the lookups, which may throw.
bool RepairFetcher::start_fetch(int& row_budget) {
  const Repair& first = queue_.get_first();
  BlockRange rest = first.blocks;
  if (!first.is_held) {
    rest.begin = std::clamp(storage_.get_index()->find_expired_end({first.camera, rest.end - 1}), rest.begin, rest.end);
  }
  Fetch fetch{select_source(first), first, 0, mean_block_bytes_, is_refill(first)};
  const auto max_count = static_cast<BlockNumber>(
      fetch.is_refill ? std::clamp(kRefillFetchBytes / mean_block_bytes_, 1.0, double{kMaxRecordEntries})
                      : std::clamp(kFetchBytes / mean_block_bytes_, 1.0, kMaxFetchBlocks));
  rest.end = fetch.repair.blocks.begin = rest.end - std::min(rest.end - rest.begin, max_count);
  // Blocks that are being fetched are not skipped, because that fetch may fail.
  const bool is_being_fetched = std::ranges::any_of(fetches_, [&](const auto& other) {
    return other.second.repair.camera == first.camera && other.second.repair.blocks.overlaps(fetch.repair.blocks);
  });
  if (is_being_fetched) return false;

  FetchRequest request{++last_exchange_, first.camera};
  --row_budget;
  for (Repair unchecked = fetch.repair; !unchecked.blocks.is_empty();) {
    const BlockRange missing = take_missing_blocks(storage_, unchecked, row_budget);
    if (!missing.is_empty()) request.ranges.push_back(missing);
    fetch.pending_block_count += missing.end - missing.begin;
  }
  queue_.shrink_first(rest);
  if (request.ranges.empty()) return true;
  pacer_.spend_tokens(static_cast<double>(fetch.pending_block_count) * fetch.block_bytes);
  links_.send_message(fetch.source, std::move(request));
  fetches_[last_exchange_] = std::move(fetch);
  return true;
}

ArchiveId RepairFetcher::select_source(const Repair& repair) const {
  return std::ranges::min(repair.sources, {}, [&](ArchiveId source) {
    const auto fetch_count =
        std::ranges::count(fetches_, source, [](const auto& fetch) { return fetch.second.source; });
    // The last term alternates between idle sources.
    return std::tuple(!links_.get_link(source).is_responsive(), fetch_count, mix_seed(last_exchange_, source));
  });
}

bool RepairFetcher::has_required_blocks(ArchiveId source) const {
  return storage_.get_refill_writer().has_unpublished_blocks() || queue_.has_required_blocks(source) ||
         std::ranges::any_of(fetches_, [&](const auto& fetch) {
           return fetch.second.repair.is_required && fetch.second.repair.sources.contains(source);
         });
}

}  // namespace ridgeline::archive
