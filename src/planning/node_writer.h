#pragma once

#include <mutex>

#include "management/signing.h"
#include "planning/network_map.h"
#include "planning/pending_actions.h"

namespace ridgeline {

// Writes each node's node.toml and keys.toml. What lists every site or camera is formatted and compared once, so the
// time grows with the number of sites, and not with its product with the number of gateways.
class NodeWriter {
 public:
  using ChangeRecorder = std::function<void(NodeId id, const PendingAction& change)>;

  // The references must outlive the writer.
  NodeWriter(const Plan& plan, const Registry& registry, const NetworkMap& network, HttpDirectory accounts,
             std::filesystem::path output_directory);

  // Indexed like plan.sites, and empty for wired nodes.
  [[nodiscard]] const std::vector<NodeConfigText>& get_radio_texts() const { return radio_texts_; }
  // After write_nodes(): the relays and cameras whose new files omit a neighbor, or have one at another address.
  [[nodiscard]] const std::set<NodeId>& get_relinked_nodes() const { return relinked_nodes_; }
  // Calls `record_change` for every node before it writes its files, so that an interrupted run loses no action.
  void write_nodes(const std::function<bool(NodeId)>& was_registered, const ChangeRecorder& record_change);

 private:
  struct KeysChange {
    bool needs_restart = false;
    bool has_revocation = false;
  };

  [[nodiscard]] NodeConfig make_config(const PlannedSite& site) const;
  [[nodiscard]] Position compute_position(const PlannedSite& site) const;
  void add_radio(const PlannedSite& site, NodeConfig& config) const;
  void add_gateway(NodeConfig& config) const;
  [[nodiscard]] NodeConfigText format_files(const PlannedSite& site) const;
  [[nodiscard]] std::filesystem::path get_directory(NodeId id) const;
  // Thread-safe.
  [[nodiscard]] KeysChange compare_keys(NodeId id, const std::string& before, const std::string& after) const;
  [[nodiscard]] PendingAction compare_files(NodeId id, const NodeConfigText& text, bool was_registered) const;
  void write_files(NodeId id, const NodeConfigText& text) const;

  const Plan& plan_;
  const Registry& registry_;
  const NetworkMap& network_;
  std::filesystem::path output_directory_;
  std::optional<Signer> signer_;
  // Without the sites.
  HttpDirectory http_directory_;
  std::set<NodeId> retired_nodes_;
  std::map<NodeId, std::uint32_t> key_generations_;
  std::string sites_text_;
  std::string placement_text_;
  std::string camera_keys_text_;
  std::vector<NodeConfigText> radio_texts_;
  std::set<NodeId> relinked_nodes_;
  // Indexed like plan.sites. A lookup in the address book for each link would take a fifth of the CPU time.
  std::vector<SocketAddress> radio_addresses_;
  // By the texts before and after. They list every camera, and most gateways have the same.
  mutable std::map<std::pair<std::string, std::string>, KeysChange> gateway_keys_changes_;
  mutable std::mutex gateway_keys_mutex_;
};

}  // namespace ridgeline
