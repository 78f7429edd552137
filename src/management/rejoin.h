// A node that has missed a change of keys gets them from a neighbor, as a ticket: the mesh key and its management key,
// sealed with its provisioning key. A removed node is nobody's neighbor, and no ticket is made for it.
#pragma once

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "core/byte_io.h"
#include "core/key.h"
#include "core/radio.h"
#include "mesh/mesh_extension.h"

namespace ridgeline {

struct NeighborTicket {
  NodeId neighbor;
  Bytes ticket;
};

// What a node needs to be called.
struct NodeKeys {
  MeshKeys mesh;
  Key management_key{};
  // Rises when the gateways' keys are replaced. Installed files have no serial, so only this shows that a ticket from a
  // stolen gateway is older than they are.
  std::uint32_t epoch = 0;
};

// They fit one frame.
inline constexpr std::size_t kMaxRegionTicketCount = 14;

// One `serial` must always go with the same keys.
Bytes seal_ticket(const Key& provisioning_key, std::uint64_t serial, const Key& mesh_key, const Key& management_key,
                  std::uint32_t key_epoch = 0);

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
  // Region tickets are those of the unreachable nodes behind this one, without introductions. Each owner passes them
  // on, so the whole region rejoins without waiting for a gateway at each hop.
  void set_region_tickets(const std::vector<NeighborTicket>& tickets);
  // Call when there are new tickets. poll() then sends those that neighbors have lately asked for.
  void schedule_recent_answers(MonotonicTime now);
  MonotonicTime poll(MonotonicTime now, Radio& radio);
  // Now and then sends each silent neighbor its ticket, since one that does not list this node cannot ask. The node's
  // other timers suffice to call it.
  void offer_tickets(MonotonicTime now, const MeshPort& port, Radio& radio);
  // Ignores any frame but a request from a neighbor whose keys are older than its ticket.
  void answer_request(MonotonicTime now, ByteView frame, Radio& radio);

 private:
  struct Entry {
    // Either may be empty.
    Bytes ticket;
    Bytes region_ticket;
    MonotonicTime answer_time = kDistantPast;
  };
  struct Request {
    NodeId sender;
    std::uint64_t serial = 0;
    // kDistantPast if the neighbor has not asked.
    MonotonicTime time = kDistantPast;
  };

  void send_ticket(MonotonicTime now, const Request& request, Radio& radio);

  std::map<NodeId, Entry> tickets_;
  Bytes region_frame_;
  std::vector<Request> recent_requests_;
  MonotonicTime answer_time_ = kNever;
  int answer_round_count_ = 0;
  MonotonicTime offer_time_ = kDistantPast;
};

// Asks for a ticket while its node has no route, and after its start. Its keys are held in memory only, until the node
// has new files.
class TicketClient {
 public:
  TicketClient(NodeId self, const Key& provisioning_key, MonotonicTime now);

  // Those of the node's files. `serial` is 0 for the installed files.
  void set_own_keys(MonotonicTime now, std::uint64_t serial, const NodeKeys& keys);
  // Returns true if `frame` has newer keys.
  bool handle_frame(MonotonicTime now, ByteView frame);
  // The keys that the node must use from now on, if a ticket has changed them or has expired.
  std::optional<NodeKeys> take_new_keys();
  // Of the last ticket that handle_frame() has accepted.
  std::optional<Introduction> take_introduction() { return std::exchange(introduction_, std::nullopt); }
  // The other nodes' tickets that came with this one's.
  std::vector<NeighborTicket> take_region_tickets() { return std::exchange(region_tickets_, {}); }
  MonotonicTime poll(MonotonicTime now, bool has_route, Radio& radio);

 private:
  [[nodiscard]] std::uint64_t get_serial() const { return std::max(own_serial_, ticket_serial_); }
  // Empty if `ticket` is not this node's, is outdated, or is not needed. Otherwise whether its keys are new.
  std::optional<bool> accept_ticket(MonotonicTime now, ByteView ticket);
  bool handle_region_frame(MonotonicTime now, ByteReader reader);

  NodeId self_;
  Key provisioning_key_;
  std::uint64_t own_serial_ = 0;
  NodeKeys own_keys_;
  // 0 while the node uses its own keys.
  std::uint64_t ticket_serial_ = 0;
  std::uint64_t region_serial_ = 0;
  std::vector<NeighborTicket> region_tickets_;
  std::optional<NodeKeys> new_keys_;
  std::optional<Introduction> introduction_;
  // Since when the node has had no route with its present keys, or kNever.
  MonotonicTime outage_time_;
  MonotonicTime boot_time_;
  MonotonicTime request_time_ = kDistantPast;
};

}  // namespace ridgeline
