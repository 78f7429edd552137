#pragma once

#include <deque>

#include "archive/archive_links.h"
#include "archive/storage.h"

namespace ridgeline::archive {

// Anti-entropy. A node pulls what a peer holds and it lacks. It learns what the peer holds from one pass over the
// peer's inventory per connection, and from the peer's announcement of each commit after that.
class Reconciler {
 public:
  Reconciler(MonotonicTime now, ArchiveId self, ArchiveLinks& links, Storage& storage);

  // Tells each peer which of the newly committed `keys`, which are sorted, belong to its cameras.
  void announce_blocks(std::span<const BlockKey> keys);
  void handle_message(MonotonicTime now, ArchiveId peer, const Announcement& announcement);
  void handle_message(MonotonicTime now, ArchiveId peer, const InventoryReply& reply);
  void handle_message(MonotonicTime now, ArchiveId peer, const FetchEnd& end);
  // Returns false if the block was not requested or is damaged.
  bool handle_block(MonotonicTime now, ArchiveId peer, const FetchedBlock& fetched);
  // Returns when to call again if no message arrives and no commit happens meanwhile.
  MonotonicTime poll(MonotonicTime now);

  // Whether this node holds every block of `camera` that was saved with one of its acks, in any boot.
  [[nodiscard]] bool is_reconciled(CameraId camera) const;
  [[nodiscard]] bool is_reconciled_with_all() const;
  [[nodiscard]] std::uint64_t get_repaired_block_count() const { return repaired_block_count_; }

 private:
  // Blocks that a peer holds, to be compared with the local ones at or after `due_time`.
  struct Offer {
    CameraRange range;
    MonotonicTime due_time;
  };
  // The state of one connection.
  struct Session {
    std::uint64_t generation = 0;
    // Where the pass continues; empty after its last page.
    std::optional<BlockKey> inventory_cursor = BlockKey{};
    MonotonicTime inventory_time = kDistantPast;
    bool is_awaiting_inventory = false;
    bool needs_another_pass = false;
    // From the pass and from local damage; and from announcements.
    std::deque<Offer> pass_offers;
    std::deque<Offer> recent_offers;
  };
  struct Peer {
    Session session;
    // Survives the connection: only a restart or damage makes a node lose blocks.
    bool is_reconciled = false;
  };
  struct Fetch {
    ArchiveId peer = 0;
    CameraRange range;
    bool is_for_pass = false;
  };

  Session& get_session(ArchiveId peer);
  void request_lost_ranges();
  MonotonicTime advance_peer(MonotonicTime now, ArchiveId peer, int& row_budget);
  MonotonicTime process_offers(MonotonicTime now, ArchiveId peer, bool is_pass, int& row_budget);
  // Advances `range` past blocks that are stored or expired. Returns the missing blocks at its start, if any.
  std::optional<BlockRange> find_missing_blocks(CameraRange& range, int& row_budget);
  [[nodiscard]] bool can_fetch(bool is_pass) const;
  [[nodiscard]] bool is_reconciled_with(ArchiveId peer) const;

  ArchiveId self_;
  ArchiveLinks& links_;
  Storage& storage_;
  MonotonicTime first_pass_time_;
  std::vector<Peer> peers_;
  std::map<std::uint64_t, Fetch> fetches_;
  std::uint64_t next_exchange_ = 0;
  std::uint64_t repaired_block_count_ = 0;
};

}  // namespace ridgeline::archive
