#include "management/gateway_extension.h"

namespace ridgeline {

GatewayExtension::GatewayExtension(NodeId self, Radio* radio)
    : self_(self), radio_(radio), image_server_(std::bind_front(&GatewayExtension::read_chunk, this)) {}

void GatewayExtension::set_desired_state(const DesiredState& state) {
  set_tickets(state.bundle ? list_gateway_tickets(*state.bundle, self_.index) : std::vector<NeighborTicket>());
  const std::scoped_lock lock(mutex_);
  release_ = state.release;
}

void GatewayExtension::set_tickets(const std::vector<NeighborTicket>& tickets) {
  const std::scoped_lock lock(mutex_);
  ticket_server_.set_tickets(tickets);
}

void GatewayExtension::handle_unkeyed_frame(MonotonicTime now, ByteView frame) {
  const std::scoped_lock lock(mutex_);
  ticket_server_.answer_request(now, frame, *radio_);
}

MonotonicTime GatewayExtension::poll(MonotonicTime now, MeshPort& port) {
  if (radio_ != nullptr) {
    const std::scoped_lock lock(mutex_);
    ticket_server_.offer_tickets(now, port, *radio_);
  }
  return image_server_.poll(now, port);
}

SharedBytes GatewayExtension::read_chunk(std::uint64_t serial, std::uint32_t chunk_index) {
  const std::scoped_lock lock(mutex_);
  if (!release_ || release_->manifest.serial != serial || chunk_index >= release_->manifest.count_chunks()) return {};
  return release_->image.slice(chunk_index * kChunkBytes, release_->manifest.get_chunk_bytes(chunk_index));
}

}  // namespace ridgeline
