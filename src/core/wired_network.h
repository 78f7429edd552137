#pragma once

#include "core/bytes.h"
#include "core/ids.h"

namespace ridgeline {

inline constexpr std::size_t kMaxMessageHeaderBytes = std::size_t{1} << 20;
inline constexpr std::size_t kMaxMessageBodyBytes = std::size_t{4} << 20;

// The transport keeps the boundary between the two parts, so that block media travels in `body` without a copy.
// On a WebSocket, a message is one binary frame: u32 header size, header, body.
struct Message {
  Bytes header;
  SharedBytes body;
};

// Authenticated, ordered, reliable message connections, at most one per peer. A gateway sees each client connection
// as a peer with Role::kViewer. Methods never call back into the Node. A hung or partitioned peer causes no event, so
// protocols need their own heartbeat.
class WiredNetwork {
 public:
  virtual ~WiredNetwork() = default;

  // Dials `peer`, and redials after every failure until disconnect(). Only one side of a pair dials: viewers dial
  // gateways, gateways dial archive nodes, and within a role the lower index dials.
  virtual void connect(NodeId peer) = 0;
  // Closes the connection, discards its backlog and stops dialing. No handle_disconnected() follows on this side.
  virtual void disconnect(NodeId peer) = 0;
  // Discards `message` if `peer` is not connected.
  virtual void send(NodeId peer, Message message) = 0;
  // Bytes passed to send() that the transport has not yet handed to the peer or to the kernel.
  [[nodiscard]] virtual std::size_t get_backlog_bytes(NodeId peer) const = 0;
};

}  // namespace ridgeline
