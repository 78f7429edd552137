#include "management/fleet_bundle.h"

#include "management/channel_packets.h"
#include "management/record_codec.h"

namespace ridgeline {

std::uint64_t compute_files_digest(const NodeConfigText& text) {
  return compute_short_hash(view_bytes(text.node + '\0' + text.keys));
}

BundleNode make_bundle_node(const FleetKeys& keys, const DesiredFiles& files, std::uint32_t key_generation) {
  if (files.node.role == Role::kGateway) return {files.node};
  return {.id = files.node,
          .files_digest = compute_files_digest(files.text),
          .files = keys.signer.sign_content(SignaturePurpose::kNodeFiles, encode_record(RecordType::kNodeFiles, files)),
          .ticket = seal_ticket(derive_management_key(keys.management_secret, files.node, key_generation), files.serial,
                                keys.mesh_key)};
}

std::optional<DesiredFiles> parse_desired_files(ByteView content) {
  return parse_record<DesiredFiles>(RecordType::kNodeFiles, content);
}

std::vector<NeighborTicket> list_neighbor_tickets(const FleetBundle& bundle, const BundleNode& node) {
  std::vector<NeighborTicket> tickets;
  for (const std::uint32_t index : node.neighbors) {
    const BundleNode& neighbor = bundle.nodes[index];
    if (!neighbor.ticket.empty())
      tickets.push_back({neighbor.id, add_introduction(neighbor.ticket, {node.id, node.address})});
  }
  return tickets;
}

Bytes encode_fleet_bundle(const FleetBundle& bundle) { return encode_record(RecordType::kFleetBundle, bundle); }

std::optional<FleetBundle> parse_fleet_bundle(ByteView bytes) {
  std::optional<FleetBundle> bundle = parse_record<FleetBundle>(RecordType::kFleetBundle, bytes);
  if (!bundle || bundle->serial == 0) return std::nullopt;
  const auto is_valid = [&](const BundleNode& node) {
    return has_radio(node.id.role) &&
           std::ranges::all_of(node.neighbors, [&](std::uint32_t index) { return index < bundle->nodes.size(); });
  };
  return std::ranges::all_of(bundle->nodes, is_valid) ? std::move(bundle) : std::nullopt;
}

void advance_mesh_key_rotation(Key& mesh_key, std::optional<Key>& next_key, std::optional<Key>& previous_key,
                               const Key& fresh_key) {
  if (next_key) {
    previous_key = std::exchange(mesh_key, *next_key);
    next_key.reset();
  } else if (previous_key) {
    previous_key.reset();
  } else {
    next_key = fresh_key;
  }
}

}  // namespace ridgeline
