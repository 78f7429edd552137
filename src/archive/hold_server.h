#pragma once

#include <set>

#include "archive/archive_links.h"
#include "archive/disk_set.h"
#include "archive/hold_store.h"

namespace ridgeline::archive {

// Answers the gateways' hold requests, and floods each change to the peers. Peers exchange all holds on connecting.
class HoldServer {
 public:
  HoldServer(const NodeContext& context, ArchiveLinks& links, HoldStore& holds, DiskSet& disks)
      : network_(*context.network), links_(links), holds_(holds), disks_(disks) {}

  // Returns false if `message` is not a valid message about holds.
  bool handle_message(NodeId sender, const ArchiveMessage& message);
  void send_holds(NodeId receiver, std::uint64_t exchange);
  // Saves the changes, and then acks them. May be called again after it has thrown.
  void commit_changes();

 private:
  void finish_write();
  void send_end(NodeId receiver, std::uint64_t exchange);

  WiredNetwork& network_;
  ArchiveLinks& links_;
  HoldStore& holds_;
  DiskSet& disks_;
  DiskTaskPointer<> write_;
  std::set<NodeId> merged_peers_;
  // The exchanges to ack after the next save.
  std::set<std::pair<NodeId, std::uint64_t>> pending_acks_;
  // Those that `write_` covers.
  std::set<std::pair<NodeId, std::uint64_t>> committing_acks_;
};

}  // namespace ridgeline::archive
