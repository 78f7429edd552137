// The desired state of every radio node, which `provision` gives to the gateways.
#pragma once

#include <optional>

#include "core/ids.h"
#include "core/units.h"
#include "management/node_config_text.h"
#include "management/rejoin.h"
#include "management/signing.h"

namespace ridgeline {

// Beside a gateway's node.toml.
inline constexpr const char* kFleetBundleFileName = "fleet.bin";

struct ManagementSettings {
  // How long each wave of a release must work before the next one starts.
  Duration soak = 600s;
  // How long a changed node may lack a gateway before it reverts.
  Duration revert_timeout = 300s;
  // For files that are meant to stop video or to cut a node off: any answer confirms their trial.
  bool accepts_outage = false;
};

// What is sealed and signed for one node.
struct DesiredFiles {
  NodeId node;
  // That of the bundle. A node refuses a lower one than it has had.
  std::uint64_t serial = 0;
  NodeConfigText text;
};

struct BundleNode {
  NodeId id;
  // Indexes into FleetBundle::nodes.
  std::vector<std::uint32_t> neighbors;
  // Of its radio.
  std::string address;
  // The remaining fields are empty for a gateway.
  std::uint64_t files_digest = 0;
  SignedBytes files;
  // Its neighbors hold this for it; see rejoin.h.
  Bytes ticket;
};

struct FleetBundle {
  // Above 0, and rises with every change.
  std::uint64_t serial = 0;
  ManagementSettings settings;
  std::vector<BundleNode> nodes;
  // The mesh keys, for a gateway that has missed this bundle.
  Bytes gateway_ticket;
};

// What a bundle has in common for all nodes.
struct FleetKeys {
  Signer signer;
  Key management_secret{};
  MeshKeys mesh_keys;
  // As NodeKeys::epoch.
  std::uint32_t key_epoch = 0;
};

std::uint64_t compute_files_digest(const NodeConfigText& text);
// Leaves `neighbors` empty. Ignores `files.text` for a gateway.
BundleNode make_bundle_node(const FleetKeys& keys, const DesiredFiles& files, std::uint32_t key_generation = 0);
// Does not verify the signature. Empty for another node's files.
std::optional<DesiredFiles> open_desired_files(const Key& provisioning_key, ByteView content);

struct GatewayTicket {
  std::uint64_t serial = 0;
  MeshKeys mesh_keys;
};

Bytes seal_gateway_ticket(const Key& management_secret, const GatewayTicket& ticket);
std::optional<GatewayTicket> open_gateway_ticket(const Key& management_secret, ByteView sealed);

std::vector<NeighborTicket> list_neighbor_tickets(const FleetBundle& bundle, const BundleNode& node);
// Those of its neighbors. Empty for a gateway that is not in `bundle`.
std::vector<NeighborTicket> list_gateway_tickets(const FleetBundle& bundle, GatewayId gateway);

Bytes encode_fleet_bundle(const FleetBundle& bundle);
std::optional<FleetBundle> parse_fleet_bundle(ByteView bytes);

// Takes the next of three steps: accept `fresh_key`, send with it, and refuse the previous key.
void advance_mesh_key_rotation(Key& mesh_key, std::optional<Key>& next_key, std::optional<Key>& previous_key,
                               const Key& fresh_key);

}  // namespace ridgeline
