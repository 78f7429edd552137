#include "archive/reconciler.h"

namespace ridgeline::archive {
namespace {

// An announced block is normally on its way from the gateway too.
constexpr Duration kAnnouncementDelay = 500ms;
constexpr Duration kInventoryRetryDelay = 100ms;
// Covers the drift between a gateway's clock and this node's.
constexpr Duration kAckLeaseMargin = 10ms;
constexpr std::size_t kMaxOffers = 65536;
constexpr std::size_t kMaxAnnouncedRanges = 16384;
constexpr int kRowsPerPoll = 8192;
// The fetch window, in blocks, with each request charged at least kMinFetchCost. Announced blocks may use twice as
// much. Small segments get a smaller window, so that one commit does not overfill them.
constexpr std::uint64_t kMaxWindowBlocks = 256;
constexpr std::uint64_t kSegmentBytesPerWindowBlock = 64 << 10;
constexpr std::uint64_t kMinFetchCost = 2;
constexpr std::uint64_t kMaxFetchBlocks = 32;
// Fetching pauses while the disk is behind by this much. Segments cannot be deleted, so under a quota a longer backlog
// would displace newer footage.
constexpr std::size_t kMaxUncommittedBytes = std::size_t{16} << 20;
constexpr std::size_t kMaxSealedSegments = 2;

}  // namespace

Reconciler::Reconciler(MonotonicTime now, ArchiveId self, ArchiveLinks& links, Storage& storage)
    : self_(self),
      links_(links),
      storage_(storage),
      first_pass_time_(now + kAckLease + kAckLeaseMargin),
      peers_(links.get_archive_count()) {}

Reconciler::Session& Reconciler::get_session(ArchiveId peer) {
  Session& session = peers_[peer].session;
  if (const std::uint64_t generation = links_.get_link(peer).generation; generation != session.generation) {
    session = {.generation = generation};
    std::erase_if(fetches_, [&](const auto& fetch) { return fetch.second.peer == peer; });
  }
  return session;
}

void Reconciler::announce_blocks(std::span<const BlockKey> keys) {
  std::map<ArchiveId, Announcement> announcements;
  for (const BlockKey& key : keys) {
    for (const ArchiveId peer : select_replicas(key.camera, links_.get_archive_count())) {
      if (peer == self_ || !links_.get_link(peer).is_connected) continue;
      std::vector<CameraRange>& ranges = announcements[peer].ranges;
      if (!ranges.empty() && BlockKey{ranges.back().camera, ranges.back().blocks.end} == key) {
        ++ranges.back().blocks.end;
        continue;
      }
      if (ranges.size() == kMaxAnnouncedRanges) links_.send_message(peer, Announcement{std::exchange(ranges, {})});
      ranges.push_back({key.camera, {key.number, key.number + 1}});
    }
  }
  for (auto& [peer, announcement] : announcements) links_.send_message(peer, std::move(announcement));
}

void Reconciler::handle_message(MonotonicTime now, ArchiveId peer, const Announcement& announcement) {
  Session& session = get_session(peer);
  if (session.recent_offers.size() >= kMaxOffers) {
    session.needs_another_pass = true;
    return;
  }
  for (const CameraRange& range : announcement.ranges)
    session.recent_offers.push_back({range, now + kAnnouncementDelay});
}

void Reconciler::handle_message(MonotonicTime now, ArchiveId peer, const InventoryReply& reply) {
  Session& session = get_session(peer);
  if (!std::exchange(session.is_awaiting_inventory, false)) return;
  for (const CameraRange& range : reply.ranges) session.pass_offers.push_back({range, now});
  // A peer that is rebuilding its index replies without progress.
  if (reply.next == session.inventory_cursor) session.inventory_time = now + kInventoryRetryDelay;
  session.inventory_cursor = reply.is_last ? std::nullopt : std::optional(reply.next);
}

void Reconciler::handle_message(MonotonicTime /*now*/, ArchiveId peer, const FetchEnd& end) {
  const auto fetch = fetches_.find(end.exchange);
  if (fetch != fetches_.end() && fetch->second.peer == peer) fetches_.erase(fetch);
}

bool Reconciler::handle_block(MonotonicTime now, ArchiveId peer, const FetchedBlock& fetched) {
  const auto& [header, media] = fetched.block;
  const auto fetch = fetches_.find(fetched.exchange);
  if (fetch == fetches_.end() || fetch->second.peer != peer) return false;
  const BlockKey key = get_key(header);
  const auto& [camera, blocks] = fetch->second.range;
  if (key.camera != camera || key.number < blocks.begin || key.number >= blocks.end ||
      fetched.age > kMaxWireDuration / 2 || !is_media_intact(media.view(), fetched.checksum)) {
    return false;
  }
  // A copy that a gateway delivered meanwhile may already be acked, so it stays.
  if (storage_.get_log().get_blocks().contains(key)) return true;
  storage_.get_log().add_block(
      {header, static_cast<std::uint32_t>(media.size()), fetched.checksum, storage_.get_time(now) - fetched.age},
      media);
  ++repaired_block_count_;
  return true;
}

MonotonicTime Reconciler::poll(MonotonicTime now) {
  request_lost_ranges();
  for (ArchiveId peer = 0; peer < peers_.size(); ++peer) get_session(peer);
  if (!storage_.is_index_complete()) return kNever;
  MonotonicTime deadline = kNever;
  for (ArchiveId peer = 0; peer < peers_.size(); ++peer) {
    int row_budget = kRowsPerPoll;
    if (links_.get_link(peer).is_connected) deadline = std::min(deadline, advance_peer(now, peer, row_budget));
  }
  return deadline;
}

void Reconciler::request_lost_ranges() {
  for (const CameraRange& range : storage_.get_store().take_lost_ranges()) {
    for (const ArchiveId peer : select_replicas(range.camera, links_.get_archive_count())) {
      if (peer == self_) continue;
      peers_[peer].is_reconciled = false;
      Session& session = get_session(peer);
      if (session.pass_offers.size() < kMaxOffers) {
        session.pass_offers.push_back({range, kDistantPast});
      } else {
        session.needs_another_pass = true;
      }
    }
  }
}

MonotonicTime Reconciler::advance_peer(MonotonicTime now, ArchiveId peer, int& row_budget) {
  const MonotonicTime recent_deadline = process_offers(now, peer, false, row_budget);
  const MonotonicTime deadline = std::min(recent_deadline, process_offers(now, peer, true, row_budget));
  Session& session = get_session(peer);
  if (!session.pass_offers.empty() || session.is_awaiting_inventory) return deadline;

  if (!session.inventory_cursor && std::exchange(session.needs_another_pass, false)) session.inventory_cursor.emplace();
  if (session.inventory_cursor) {
    const MonotonicTime request_time = std::max(first_pass_time_, session.inventory_time);
    if (now < request_time) return std::min(deadline, request_time);
    links_.send_message(peer, InventoryRequest{*session.inventory_cursor});
    session.is_awaiting_inventory = true;
  } else if (std::ranges::none_of(
                 fetches_, [&](const auto& fetch) { return fetch.second.peer == peer && fetch.second.is_for_pass; })) {
    peers_[peer].is_reconciled = true;
  }
  return deadline;
}

MonotonicTime Reconciler::process_offers(MonotonicTime now, ArchiveId peer, bool is_pass, int& row_budget) {
  Session& session = get_session(peer);
  std::deque<Offer>& offers = is_pass ? session.pass_offers : session.recent_offers;
  while (!offers.empty()) {
    CameraRange& range = offers.front().range;
    if (range.blocks.is_empty()) {
      offers.pop_front();
      continue;
    }
    if (now < offers.front().due_time) return offers.front().due_time;
    if (row_budget <= 0) return now;
    if (!can_fetch(is_pass)) break;
    const std::optional<BlockRange> missing = find_missing_blocks(range, row_budget);
    if (!missing) continue;

    // Blocks that are being fetched are not skipped, because that fetch may fail.
    const bool is_being_fetched = std::ranges::any_of(fetches_, [&](const auto& fetch) {
      const auto& [camera, blocks] = fetch.second.range;
      return camera == range.camera && blocks.begin < missing->end && missing->begin < blocks.end;
    });
    if (is_being_fetched) break;
    fetches_[++next_exchange_] = {peer, {range.camera, *missing}, is_pass};
    links_.send_message(peer, FetchRequest{next_exchange_, range.camera, {*missing}});
    range.blocks.begin = missing->end;
  }
  return kNever;
}

std::optional<BlockRange> Reconciler::find_missing_blocks(CameraRange& range, int& row_budget) {
  BlockRange& blocks = range.blocks;
  const std::optional<BlockRange> stored = storage_.get_store().find_first_run(range.camera, blocks, row_budget);
  const BlockNumber present_end = stored && stored->begin == blocks.begin
                                      ? stored->end
                                      : storage_.get_index().find_expired_end({range.camera, blocks.begin});
  if (present_end > blocks.begin) {
    blocks.begin = present_end;
    return std::nullopt;
  }
  const BlockNumber missing_end = stored ? stored->begin : blocks.end;
  return BlockRange{blocks.begin, blocks.begin + std::min(missing_end - blocks.begin, kMaxFetchBlocks)};
}

bool Reconciler::can_fetch(bool is_pass) const {
  std::uint64_t window_cost = 0;
  for (const auto& [exchange, fetch] : fetches_) {
    window_cost += std::max(fetch.range.blocks.end - fetch.range.blocks.begin, kMinFetchCost);
  }
  const SegmentLog& log = storage_.get_log();
  const std::uint64_t segment_bytes = log.get_limits().size_bytes;
  const std::uint64_t window_blocks = std::min(kMaxWindowBlocks, 1 + segment_bytes / kSegmentBytesPerWindowBlock);
  return window_cost < (is_pass ? window_blocks : 2 * window_blocks) &&
         log.get_uncommitted_bytes() < std::min(kMaxUncommittedBytes, segment_bytes / 2) &&
         log.get_sealed_segments().size() < kMaxSealedSegments;
}

bool Reconciler::is_reconciled_with(ArchiveId peer) const {
  if (peer != self_) return peers_[peer].is_reconciled;
  return storage_.is_index_complete() && !storage_.get_store().has_lost_ranges();
}

bool Reconciler::is_reconciled(CameraId camera) const {
  return is_reconciled_with(self_) && std::ranges::all_of(select_replicas(camera, links_.get_archive_count()),
                                                          [&](ArchiveId peer) { return is_reconciled_with(peer); });
}

bool Reconciler::is_reconciled_with_all() const {
  for (ArchiveId peer = 0; peer < peers_.size(); ++peer) {
    if (!is_reconciled_with(peer)) return false;
  }
  return true;
}

}  // namespace ridgeline::archive
