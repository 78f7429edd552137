#pragma once

#include <set>

#include "core/node.h"
#include "wire/ended_sessions.h"

namespace ridgeline::archive {

// Carries logouts between gateways that do not run at the same time. Each gateway sends its own again when it connects,
// so a file that is lost or damaged is ignored.
class EndedSessionStore {
 public:
  // `context` and `gateways`, which are the connected ones, must outlive the store.
  EndedSessionStore(const NodeContext& context, const std::set<NodeId>& gateways)
      : context_(context), gateways_(gateways) {}

  // Merges the file. Call it whenever the data directory has been opened.
  void load_file(MonotonicTime now);
  void handle_gateway_connected(NodeId gateway) const;
  // Returns false if `message` is not a list of ended sessions from a gateway.
  bool handle_message(MonotonicTime now, NodeId sender, const Message& message);
  // Writes the file if it has changed, and the last attempt is not recent. Blocks. Returns when to call again.
  MonotonicTime save_changes(MonotonicTime now);
  // As save_changes(), but at once.
  void write_changes();

 private:
  // Returns those that are new.
  std::vector<EndedSession> merge_sessions(MonotonicTime now, std::vector<EndedSession> sessions);
  [[nodiscard]] Message encode_sessions() const;

  const NodeContext& context_;
  const std::set<NodeId>& gateways_;
  // By expiry and token hash.
  std::set<std::pair<UtcTime, std::string>> sessions_;
  bool has_changes_ = false;
  MonotonicTime next_save_time_ = kDistantPast;
};

}  // namespace ridgeline::archive
