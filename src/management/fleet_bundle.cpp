#include "management/fleet_bundle.h"

#include "management/channel_packets.h"
#include "management/record_codec.h"

namespace ridgeline {
namespace {

SealScope make_gateway_scope(const Key& management_secret) {
  return make_management_scope(derive_management_key(management_secret, {Role::kGateway, 0}),
                               ManagementPurpose::kGatewayTicket);
}

}  // namespace

std::uint64_t compute_files_digest(const NodeConfigText& text) {
  return compute_short_hash(view_bytes(text.node + '\0' + text.keys));
}

BundleNode make_bundle_node(const FleetKeys& keys, const DesiredFiles& files, std::uint32_t key_generation) {
  if (files.node.role == Role::kGateway) return {files.node};
  const Key key = keys.signer.derive_provisioning_key(files.node, key_generation);
  // One serial always has the same files, so it is a nonce.
  Bytes sealed = seal_message(make_management_scope(key, ManagementPurpose::kFiles), {BootId{files.serial}},
                              encode_record(RecordType::kNodeFiles, files));
  return {
      .id = files.node,
      .files_digest = compute_files_digest(files.text),
      .files = keys.signer.sign_content(SignaturePurpose::kNodeFiles, std::move(sealed)),
      .ticket = seal_ticket(key, files.serial, keys.mesh_keys.key,
                            derive_management_key(keys.management_secret, files.node, key_generation), keys.key_epoch)};
}

std::optional<DesiredFiles> open_desired_files(const Key& provisioning_key, ByteView content) {
  const auto opened = open_message(make_management_scope(provisioning_key, ManagementPurpose::kFiles), content);
  return opened ? parse_record<DesiredFiles>(RecordType::kNodeFiles, opened->plaintext) : std::nullopt;
}

Bytes seal_gateway_ticket(const Key& management_secret, const GatewayTicket& ticket) {
  Bytes keys(ticket.mesh_keys.key.begin(), ticket.mesh_keys.key.end());
  if (ticket.mesh_keys.accepted_key) ByteWriter(keys).write_bytes(*ticket.mesh_keys.accepted_key);
  return seal_message(make_gateway_scope(management_secret), {BootId{ticket.serial}}, keys);
}

std::optional<GatewayTicket> open_gateway_ticket(const Key& management_secret, ByteView sealed) {
  const auto opened = open_message(make_gateway_scope(management_secret), sealed);
  if (!opened) return std::nullopt;
  GatewayTicket ticket{static_cast<std::uint64_t>(opened->nonce.sender_boot_id)};
  ByteReader reader(opened->plaintext);
  std::ranges::copy(reader.read_bytes(sizeof(Key)), ticket.mesh_keys.key.begin());
  if (!reader.is_valid_and_complete())
    std::ranges::copy(reader.read_bytes(sizeof(Key)), ticket.mesh_keys.accepted_key.emplace().begin());
  return reader.is_valid_and_complete() ? std::optional(ticket) : std::nullopt;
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

std::vector<NeighborTicket> list_gateway_tickets(const FleetBundle& bundle, GatewayId gateway) {
  const auto node = std::ranges::find(bundle.nodes, NodeId{Role::kGateway, gateway}, &BundleNode::id);
  return node == bundle.nodes.end() ? std::vector<NeighborTicket>() : list_neighbor_tickets(bundle, *node);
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
