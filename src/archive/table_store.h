#pragma once

#include "archive/disk_task.h"
#include "replication/replicated_table.h"

namespace ridgeline::archive {

// An archive node's replica of the gateways' table of logouts and incidents. It outlasts every gateway, and carries
// records between gateways that do not run at the same time.
class TableStore {
 public:
  // `context` must outlive the store.
  explicit TableStore(const NodeContext& context);

  // Merges the file. Call it whenever the data directory has been opened. Blocks.
  void load_file();
  // Returns false unless `message` is about the table.
  bool handle_message(NodeId gateway, const Message& message) { return table_.handle_message(gateway, message); }
  // Starts to write any changes. Returns when to call again.
  MonotonicTime save_changes(MonotonicTime now);

 private:
  const NodeContext& context_;
  ReplicatedTable table_;
  DiskTaskPointer<bool> write_;
  MonotonicTime retry_time_ = kDistantPast;
};

}  // namespace ridgeline::archive
