#pragma once

#include <deque>
#include <list>

#include "archive/storage.h"

namespace ridgeline::archive {

// Streams requested blocks to gateways and peers, no faster than each connection drains. Requests are served
// side by side, so that one waits only for its own disk.
class FetchServer {
 public:
  FetchServer(WiredNetwork& network, Storage& storage) : network_(network), storage_(storage) {}

  // Returns false if `peer` has too many requests queued.
  bool add_request(NodeId peer, FetchRequest request);
  void remove_peer(NodeId peer) { queues_.erase(peer); }
  [[nodiscard]] std::vector<NodeId> list_waiting_peers() const;
  // Sends blocks to `peer`, up to the one that reaches `max_bytes`. Returns when to call again if no read completes.
  MonotonicTime serve_peer(MonotonicTime now, NodeId peer, std::size_t max_bytes);
  [[nodiscard]] std::uint64_t get_sent_bytes() const { return sent_bytes_; }

 private:
  struct Prefetch {
    DiskTasks tasks;
    std::size_t size_bytes = 0;
    BlockNumber end = 0;
  };
  struct Fetch {
    // Its ranges are reversed, so that the next one is at the back.
    FetchRequest request;
    // The end of those ranges, for which no read has been started.
    std::vector<BlockRange> unread_ranges;
    bool is_sequential = false;
    std::deque<Prefetch> prefetches;
    ReadWaiter waiter;
    bool is_new = true;
  };

  void prefetch_blocks(NodeId peer, Fetch& fetch);
  // Sends the next block of `request`, if there is one, and removes it from the ranges. Returns the bytes read.
  std::size_t send_next_block(MonotonicTime now, NodeId peer, FetchRequest& request);

  WiredNetwork& network_;
  Storage& storage_;
  std::map<NodeId, std::list<Fetch>> queues_;
  std::uint64_t sent_bytes_ = 0;
};

}  // namespace ridgeline::archive
