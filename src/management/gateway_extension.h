#pragma once

#include <mutex>

#include "management/desired_state.h"
#include "management/image_transfer.h"
#include "management/rejoin.h"

namespace ridgeline {

// Gives a gateway's neighbors the release's image and their tickets, as any node does.
class GatewayExtension final : public MeshExtension {
 public:
  // `radio` is null for a gateway without one.
  GatewayExtension(NodeId self, Radio* radio);

  // These may be called on any thread.
  void set_desired_state(const DesiredState& state);
  void set_tickets(const std::vector<NeighborTicket>& tickets);

  void handle_unkeyed_frame(MonotonicTime now, ByteView frame) override;
  void handle_neighbor_packet(MonotonicTime now, NodeId sender, ByteView payload) override {
    image_server_.handle_packet(now, sender, payload);
  }
  MonotonicTime poll(MonotonicTime now, MeshPort& port) override;

 private:
  SharedBytes read_chunk(std::uint64_t serial, std::uint32_t chunk_index);

  NodeId self_;
  Radio* radio_;
  ImageServer image_server_;
  // Guards the following.
  std::mutex mutex_;
  std::shared_ptr<const Release> release_;
  TicketServer ticket_server_;
};

}  // namespace ridgeline
