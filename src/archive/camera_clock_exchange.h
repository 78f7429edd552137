#pragma once

#include "archive/archive_links.h"
#include "archive/camera_clock_table.h"
#include "core/clock_bound.h"

namespace ridgeline::archive {

// A gateway's CameraClockTable, which it exchanges with every archive node. It converts the times in both directions.
class CameraClockExchange {
 public:
  explicit CameraClockExchange(WiredNetwork& network) : network_(network) {}

  // Call it when a connection opens, since the node may have restarted.
  void remove_node(ArchiveId node) { peers_.erase(node); }
  void handle_pong(MonotonicTime now, ArchiveId node, const Pong& pong);
  void handle_report(MonotonicTime now, ArchiveId node, const CameraClockReport& report);
  CameraClockTable& get_table() { return table_; }

 private:
  struct Peer {
    ClockBound clock;
    std::uint64_t sent_version = 0;
  };

  WiredNetwork& network_;
  CameraClockTable table_;
  std::map<ArchiveId, Peer> peers_;
};

}  // namespace ridgeline::archive
