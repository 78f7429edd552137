#pragma once

#include <vector>

#include "archive/placement.h"
#include "archive/send_window.h"
#include "core/node.h"
#include "core/path_estimator.h"
#include "core/random.h"
#include "wire/archive_messages.h"

namespace ridgeline::archive {

// A gateway counts a node's ack only if all acks of the block arrived before this time had passed since a ping that the
// same boot answered. A restarted node waits it out before it reconciles, so every block saved with an ack of its
// previous boot is on a peer by then.
inline constexpr Duration kAckLease = 1s;

constexpr NodeId to_node_id(ArchiveId node) { return {Role::kArchive, node}; }

// How much less often than a link in use an idle one is pinged.
Duration get_idle_ping_delay(std::size_t archive_count);

// The position, among a camera's holders, of the one that a gateway fetches block `key` from if all are equally near.
constexpr std::size_t select_preferred_holder(BlockKey key, std::size_t holder_count) {
  return mix_seed(key.camera, key.number) % holder_count;
}

// The connections of a gateway or an archive node to the archive nodes, with heartbeats.
class ArchiveLinks {
 public:
  struct Link {
    static constexpr int kMaxResponsivePingCount = 5;
    static constexpr std::size_t kMinFetchWindowBytes = 256 << 10;

    bool is_connected = false;
    // Changes whenever a connection opens or closes.
    std::uint64_t generation = 0;
    // The latest of this connection.
    std::optional<Pong> pong;
    std::vector<DiskStatus> disks;
    // When `pong` arrived.
    MonotonicTime pong_time;
    // Of the pings.
    PathEstimator round_trip;
    // Their way there alone, on two clocks.
    PathEstimator outbound_path;
    int unanswered_ping_count = 0;
    // Ping intervals for which the link still counts as in use.
    int busy_interval_count = 0;
    // When the link last stopped being established.
    MonotonicTime down_time;
    // A gateway's unfinished fetches, by exchange. Acks wait behind their blocks.
    SendWindow<std::uint64_t, kMinFetchWindowBytes> fetch_window;

    // The peer has answered on this connection.
    [[nodiscard]] bool is_established() const { return pong.has_value(); }
    [[nodiscard]] bool is_responsive() const {
      return is_established() && unanswered_ping_count <= kMaxResponsivePingCount;
    }
    [[nodiscard]] bool has_ack_lease(MonotonicTime ack_time) const {
      return pong && ack_time < pong->ping_time + kAckLease;
    }
  };

  using QueueDelayFunction = std::function<Duration(ArchiveId node)>;

  // Throws ConfigError.
  ArchiveLinks(const NodeContext& context, std::uint32_t archive_count, const PlacementConfig& placement);

  // Whether `peer` is an archive node other than this one. The methods below require it.
  [[nodiscard]] bool is_peer(NodeId peer) const;
  void handle_connected(MonotonicTime now, ArchiveId node);
  void handle_disconnected(MonotonicTime now, ArchiveId node);
  void handle_message(MonotonicTime now, ArchiveId node, const ArchiveMessage& message);
  // Closes the connection, and dials again if this side dials.
  void reset_connection(MonotonicTime now, ArchiveId node);
  // Dials, sends heartbeats, and resets connections that have timed out. Returns when to call again. A gateway passes
  // `get_queue_delay`, which tells for how long blocks have been waiting to be sent to a node.
  MonotonicTime poll(MonotonicTime now, const QueueDelayFunction& get_queue_delay = {});

  // The link is pinged at every interval for a while. Sending a message does the same.
  void mark_busy(ArchiveId node);
  void send_message(ArchiveId node, const ArchiveMessage& message);
  // Also adds the `size_bytes` of the requested blocks to the link's fetch window.
  void send_fetch(ArchiveId node, const FetchRequest& request, std::size_t size_bytes);
  // A connected node that reports another placement. If there is one, saved blocks may be on any node.
  [[nodiscard]] std::optional<ArchiveId> find_placement_conflict() const;
  [[nodiscard]] std::uint64_t get_ping_count() const { return ping_count_; }
  [[nodiscard]] const Placement& get_placement() const { return placement_; }
  [[nodiscard]] const Link& get_link(ArchiveId node) const { return links_[node]; }
  [[nodiscard]] std::uint32_t get_archive_count() const { return static_cast<std::uint32_t>(links_.size()); }

 private:
  void dial_peer(ArchiveId node);
  void send_ping(MonotonicTime now, ArchiveId node, const QueueDelayFunction& get_queue_delay);

  WiredNetwork& network_;
  NodeId self_;
  Placement placement_;
  std::vector<Link> links_;
  // Indexes Placement::get_nodes().
  std::size_t next_idle_index_ = 0;
  std::uint64_t ping_count_ = 0;
  std::optional<MonotonicTime> next_ping_time_;
};

}  // namespace ridgeline::archive
