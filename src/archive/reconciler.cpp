#include "archive/reconciler.h"

namespace ridgeline::archive {
namespace {

constexpr Duration kInventoryRetryDelay = 100ms;
// Covers the drift between a gateway's clock and this node's.
constexpr Duration kAckLeaseMargin = 10ms;
constexpr std::size_t kMaxRangeCount = 262'144;
constexpr std::size_t kMaxAnnouncedRanges = 16384;
constexpr int kRowsPerPoll = 8192;

}  // namespace

Reconciler::Reconciler(MonotonicTime now, ArchiveId self, ArchiveLinks& links, Storage& storage, RepairFetcher& fetcher)
    : self_(self),
      links_(links),
      storage_(storage),
      fetcher_(fetcher),
      first_pass_time_(now + kAckLease + kAckLeaseMargin),
      peers_(links.get_archive_count()) {}

Reconciler::Session& Reconciler::get_session(ArchiveId peer) {
  Session& session = peers_[peer].session;
  if (const std::uint64_t generation = links_.get_link(peer).generation; generation != session.generation) {
    session = {.generation = generation};
    fetcher_.remove_source(peer);
  }
  return session;
}

void Reconciler::announce_blocks(std::span<const BlockKey> keys) {
  std::map<ArchiveId, Announcement> announcements;
  for (const BlockKey& key : keys) {
    for (const ArchiveId peer : links_.get_placement().list_replicas(key.camera)) {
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
  if (is_backlog_full(session)) {
    session.needs_another_pass = true;
    return;
  }
  for (const auto& [camera, blocks] : announcement.ranges) {
    session.new_offers.push_back({{camera, blocks, {peer}, storage_.get_time(now)}, now});
  }
}

void Reconciler::handle_message(MonotonicTime now, ArchiveId peer, const InventoryReply& reply) {
  Session& session = get_session(peer);
  if (!std::exchange(session.is_awaiting_inventory, false)) return;
  for (const auto& [camera, blocks, age, is_held] : reply.ranges) {
    session.new_offers.push_back(
        {{camera, blocks, {peer}, storage_.get_time(now) - age, is_held, /*is_required=*/true}, now});
  }
  // A peer that is rebuilding its index replies without progress.
  if (reply.next == session.inventory_cursor) session.inventory_time = now + kInventoryRetryDelay;
  session.inventory_cursor = reply.is_last ? std::nullopt : std::optional(reply.next);
}

void Reconciler::set_placement_conflict(bool has_conflict) {
  if (std::exchange(has_placement_conflict_, has_conflict) && !has_conflict) restart_passes();
}

void Reconciler::handle_new_hold(const Hold& hold) {
  const auto has_expired = [&](CameraId camera) {
    return storage_.get_index()->has_expired_after(camera, get_held_times(hold).begin);
  };
  if (std::ranges::any_of(hold.cameras, has_expired)) restart_passes();
}

void Reconciler::restart_passes() {
  for (ArchiveId peer = 0; peer < peers_.size(); ++peer) {
    Session& session = get_session(peer);
    session.needs_another_pass = session.is_awaiting_inventory || session.inventory_cursor != BlockKey{};
    peers_[peer].is_reconciled = false;
  }
}

MonotonicTime Reconciler::poll(MonotonicTime now, MonotonicTime drained_time) {
  if (storage_.take_regained_space()) restart_passes();
  // As after a boot, a lost block may still be on its way to the peer whose ack will save it.
  if (storage_.take_lost_files()) {
    restart_passes();
    first_pass_time_ = now + kAckLease + kAckLeaseMargin;
  }
  request_lost_ranges(now);
  for (ArchiveId peer = 0; peer < peers_.size(); ++peer) get_session(peer);
  if (storage_.get_index().is_busy() || !storage_.can_find_missing_blocks()) return kNever;
  MonotonicTime deadline = kNever;
  for (ArchiveId peer = 0; peer < peers_.size(); ++peer) {
    if (!links_.get_link(peer).is_connected) continue;
    deadline = std::min(deadline, process_offers(peers_[peer].session, drained_time) ? advance_pass(now, peer) : now);
  }
  return std::min(deadline, fetcher_.poll(now));
}

void Reconciler::request_lost_ranges(MonotonicTime now) {
  for (const auto& [camera, blocks] : storage_.get_store().take_lost_ranges()) {
    const bool may_be_held = !storage_.get_holds().list_held_times(camera).empty();
    for (const ArchiveId peer : links_.get_placement().list_holders(camera)) {
      if (peer == self_) continue;
      peers_[peer].is_reconciled = false;
      Session& session = get_session(peer);
      if (is_backlog_full(session)) {
        session.needs_another_pass = true;
      } else {
        session.new_offers.push_back(
            {{camera, blocks, {peer}, storage_.get_time(now), may_be_held, /*is_required=*/true}, now});
      }
    }
  }
}

bool Reconciler::process_offers(Session& session, MonotonicTime drained_time) {
  for (int row_budget = kRowsPerPoll; row_budget > 0 && !session.new_offers.empty();) {
    Offer& offer = session.new_offers.front();
    if (offer.repair.blocks.is_empty()) {
      session.new_offers.pop_front();
    } else if (const BlockRange missing = take_missing_blocks(storage_, offer.repair, row_budget);
               !missing.is_empty()) {
      session.missing_offers.emplace_back(offer).repair.blocks = missing;
    }
  }
  for (auto& offers = session.missing_offers; !offers.empty() && offers.front().time <= drained_time;
       offers.pop_front()) {
    fetcher_.add_repair(std::move(offers.front().repair));
  }
  return session.new_offers.empty();
}

MonotonicTime Reconciler::advance_pass(MonotonicTime now, ArchiveId peer) {
  auto& [session, is_reconciled] = peers_[peer];
  if (session.is_awaiting_inventory || is_backlog_full(session)) return kNever;
  if (!session.inventory_cursor && std::exchange(session.needs_another_pass, false)) session.inventory_cursor.emplace();
  if (session.inventory_cursor) {
    const MonotonicTime request_time = std::max(first_pass_time_, session.inventory_time);
    if (now < request_time) return request_time;
    links_.send_message(peer, InventoryRequest{*session.inventory_cursor});
    session.is_awaiting_inventory = true;
  } else if (!is_reconciled) {
    is_reconciled =
        !fetcher_.has_required_blocks(peer) &&
        std::ranges::none_of(session.missing_offers, [](const Offer& offer) { return offer.repair.is_required; });
  }
  return kNever;
}

bool Reconciler::is_backlog_full(const Session& session) const {
  return session.new_offers.size() + session.missing_offers.size() + fetcher_.get_queue().get_range_count() >=
         kMaxRangeCount;
}

bool Reconciler::is_reconciled_with(ArchiveId peer) const {
  if (peer != self_) return peers_[peer].is_reconciled;
  // No peer replaces the footage of a sole node's disk, which may return.
  if (links_.get_placement().get_nodes().size() == 1 && storage_.get_files().get_disks().has_offline_disk())
    return false;
  return !has_placement_conflict_ && storage_.is_index_complete() && !storage_.get_store().has_lost_ranges();
}

bool Reconciler::is_reconciled(CameraId camera) const {
  const Placement& placement = links_.get_placement();
  return placement.is_replica(self_, camera) &&
         std::ranges::all_of(placement.list_holders(camera), [&](ArchiveId peer) { return is_reconciled_with(peer); });
}

bool Reconciler::is_reconciled_with_all() const {
  return std::ranges::all_of(links_.get_placement().get_nodes(),
                             [&](ArchiveId peer) { return is_reconciled_with(peer); });
}

}  // namespace ridgeline::archive
