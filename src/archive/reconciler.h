#pragma once

#include <deque>

#include "archive/repair_fetcher.h"

namespace ridgeline::archive {

// Anti-entropy. A node pulls what a peer holds and it lacks. It learns what the peer holds from one pass over the
// peer's inventory per connection, and from the peer's announcement of each commit after that.
class Reconciler {
 public:
  Reconciler(MonotonicTime now, ArchiveId self, ArchiveLinks& links, Storage& storage, RepairFetcher& fetcher);

  // Tells each peer which of the newly committed `keys`, which are sorted, belong to its cameras.
  void announce_blocks(std::span<const BlockKey> keys);
  void handle_message(MonotonicTime now, ArchiveId peer, const Announcement& announcement);
  void handle_message(MonotonicTime now, ArchiveId peer, const InventoryReply& reply);
  // While a gateway or a peer has another placement, peers' inventories omit cameras, and blocks go to other nodes.
  void set_placement_conflict(bool has_conflict);
  [[nodiscard]] bool has_placement_conflict() const { return has_placement_conflict_; }
  // Call after sending a new hold to the peers.
  void handle_new_hold(const Hold& hold);
  // A missing block is fetched once it was offered by `drained_time`, since until then a gateway may be sending it.
  // Returns when to call again if no message arrives and no commit happens meanwhile.
  MonotonicTime poll(MonotonicTime now, MonotonicTime drained_time);

  // Whether this node holds every block of `camera` that was saved with one of its acks, in any boot.
  [[nodiscard]] bool is_reconciled(CameraId camera) const;
  [[nodiscard]] bool is_reconciled_with_all() const;

 private:
  struct Offer {
    Repair repair;
    MonotonicTime time;
  };
  // The state of one connection.
  struct Session {
    std::uint64_t generation = 0;
    // Where the pass continues; empty after its last page.
    std::optional<BlockKey> inventory_cursor = BlockKey{};
    MonotonicTime inventory_time = kDistantPast;
    bool is_awaiting_inventory = false;
    bool needs_another_pass = false;
    // Offers pass through both: before they are compared with the local blocks, and after.
    std::deque<Offer> new_offers;
    std::deque<Offer> missing_offers;
  };
  struct Peer {
    Session session;
    // Survives the connection: only a restart, damage or restart_passes() ends it.
    bool is_reconciled = false;
  };

  Session& get_session(ArchiveId peer);
  // Withdraws what the passes so far have shown, since blocks that they skipped may be needed now.
  void restart_passes();
  void request_lost_ranges(MonotonicTime now);
  // Returns false if offers remain to be compared.
  bool process_offers(Session& session, MonotonicTime drained_time);
  MonotonicTime advance_pass(MonotonicTime now, ArchiveId peer);
  [[nodiscard]] bool is_backlog_full(const Session& session) const;
  [[nodiscard]] bool is_reconciled_with(ArchiveId peer) const;

  ArchiveId self_;
  ArchiveLinks& links_;
  Storage& storage_;
  RepairFetcher& fetcher_;
  MonotonicTime first_pass_time_;
  std::vector<Peer> peers_;
  bool has_placement_conflict_ = false;
};

}  // namespace ridgeline::archive
