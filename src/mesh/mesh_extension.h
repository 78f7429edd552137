// Lets fleet management use a node's links and routes without being part of the mesh.
#pragma once

#include <optional>
#include <vector>

#include "core/bytes.h"
#include "core/ids.h"
#include "core/key.h"
#include "core/units.h"

namespace ridgeline {

// The first byte of a frame that bypasses the link layer and the mesh key. No radio format has the version 15.
inline constexpr std::uint8_t kUnkeyedFrameMarker = 0xF0;

struct NeighborSummary {
  NodeId id;
  double reception_rate = 0;
  bool is_nearer_to_gateway = false;
  // How long after a frame its ack is overdue.
  Duration ack_timeout{};
};

// Valid during MeshExtension::poll().
class MeshPort {
 public:
  virtual ~MeshPort() = default;

  [[nodiscard]] virtual bool has_route() const = 0;
  // The smoothed wait of packets in this node.
  [[nodiscard]] virtual Duration get_packet_wait() const = 0;
  // The relays and gateways whose links are up.
  [[nodiscard]] virtual std::vector<NeighborSummary> list_neighbors(MonotonicTime now) const = 0;
  // Whether an authentic frame of `neighbor` has arrived since `time`.
  [[nodiscard]] virtual bool has_heard(NodeId /*neighbor*/, MonotonicTime /*time*/) const { return true; }
  // Sends one aggregate, without link retries, and returns its airtime. Empty if the link or its radio has no room.
  virtual std::optional<Duration> send_to_neighbor(MonotonicTime now, NodeId neighbor,
                                                   std::span<const Bytes> payloads) = 0;
  // Sends a management reply to the nearest gateway, if there is one.
  virtual void send_to_gateway(MonotonicTime now, ByteView payload) = 0;
  // Until the node restarts, its neighbors route through it only if they have no other way.
  virtual void start_draining(MonotonicTime now) = 0;
  virtual void replace_mesh_keys(MonotonicTime now, const MeshKeys& keys) = 0;
};

// Runs on the thread of its node's radio.
class MeshExtension {
 public:
  virtual ~MeshExtension() = default;

  // `frame` starts with kUnkeyedFrameMarker, and is not authenticated.
  virtual void handle_unkeyed_frame(MonotonicTime now, ByteView frame) = 0;
  // From MeshPort::send_to_neighbor(). May be a duplicate.
  virtual void handle_neighbor_packet(MonotonicTime now, NodeId sender, ByteView payload) = 0;
  // Follows every batch of input. Returns when it must next be called.
  virtual MonotonicTime poll(MonotonicTime now, MeshPort& port) = 0;
};

}  // namespace ridgeline
