// A node that has missed a key rotation gets the mesh key from a neighbor, as a ticket: the key, sealed with that
// node's management key. A removed node is nobody's neighbor, and no ticket is made for it.
#pragma once

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "core/key.h"
#include "core/radio.h"
#include "mesh/mesh_extension.h"

namespace ridgeline {

struct NeighborTicket {
  NodeId neighbor;
  Bytes ticket;
};

// One `serial` must always go with the same `mesh_key`.
Bytes seal_ticket(const Key& management_key, std::uint64_t serial, const Key& mesh_key);

// Who holds a ticket. Its owner may not list that node yet, if its links have changed while it was cut off.
struct Introduction {
  NodeId holder;
  // As in node.toml.
  std::string address;
};

// Appends `introduction`, which is not authenticated. A false one only delays a node that has no route.
Bytes add_introduction(Bytes ticket, const Introduction& introduction);

// Hands out the neighbors' tickets.
class TicketServer {
 public:
  void set_tickets(const std::vector<NeighborTicket>& tickets);
  // Sends the tickets that neighbors have lately asked for, and that this node lacked then.
  void answer_recent_requests(MonotonicTime now, Radio& radio);
  // Now and then sends each silent neighbor its ticket, since one that does not list this node cannot ask. The node's
  // other timers suffice to call it.
  void offer_tickets(MonotonicTime now, const MeshPort& port, Radio& radio);
  // Ignores any frame but a request from a neighbor whose keys are older than its ticket.
  void answer_request(MonotonicTime now, ByteView frame, Radio& radio);

 private:
  struct Entry {
    Bytes ticket;
    MonotonicTime answer_time = kDistantPast;
  };
  struct Request {
    NodeId sender;
    std::uint64_t serial = 0;
    MonotonicTime time;
  };

  void send_ticket(MonotonicTime now, const Request& request, Radio& radio);

  std::map<NodeId, Entry> tickets_;
  std::vector<Request> recent_requests_;
  MonotonicTime offer_time_ = kDistantPast;
};

// Asks for a ticket while its node has no route. The ticket's key is held in memory only, until the node has new files.
class TicketClient {
 public:
  TicketClient(NodeId self, const Key& management_key, MonotonicTime now);

  // Those of the node's files. `serial` is 0 for the installed files.
  void set_own_keys(MonotonicTime now, std::uint64_t serial, const MeshKeys& keys);
  // Returns true if `frame` has a newer mesh key.
  bool handle_frame(MonotonicTime now, ByteView frame);
  // The keys that the node must use from now on, if a ticket has changed them or has expired.
  std::optional<MeshKeys> take_new_keys();
  // Of the last ticket that handle_frame() has accepted.
  std::optional<Introduction> take_introduction() { return std::exchange(introduction_, std::nullopt); }
  MonotonicTime poll(MonotonicTime now, bool has_route, Radio& radio);

 private:
  [[nodiscard]] std::uint64_t get_serial() const { return std::max(own_serial_, ticket_serial_); }

  NodeId self_;
  Key management_key_;
  std::uint64_t own_serial_ = 0;
  MeshKeys own_keys_;
  // 0 while the node uses its own keys.
  std::uint64_t ticket_serial_ = 0;
  std::optional<MeshKeys> new_keys_;
  std::optional<Introduction> introduction_;
  // Since when the node has had no route with its present keys, or kNever.
  MonotonicTime outage_time_;
  MonotonicTime request_time_ = kDistantPast;
};

}  // namespace ridgeline
