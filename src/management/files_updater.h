#pragma once

#include "management/fleet_bundle.h"
#include "management/operations.h"
#include "management/trial_slots.h"

namespace ridgeline {

// The part of a node's files that decides whom it can talk to.
struct LinkSettings {
  NodeKeys keys;
  // With their addresses.
  std::map<NodeId, std::string> neighbors;
};

// What a node's configuration files mean. A process implements it, and so does the simulator.
class FilesHost {
 public:
  virtual ~FilesHost() = default;

  // Throws std::exception if the node could not start with `text`.
  [[nodiscard]] virtual LinkSettings check_files(const NodeConfigText& text) const = 0;
  [[nodiscard]] virtual bool needs_restart(const NodeConfigText& running, const NodeConfigText& text) const = 0;
  // Applies checked files that need no restart, except for their keys.
  virtual void reload_files(const NodeConfigText& text) = 0;
  // The node must answer calls with this key from now on, and with no other.
  virtual void replace_management_key(const Key& /*key*/) {}
  // Lets the node send to a neighbor at this address, until its next files. It may be invalid.
  virtual void add_neighbor(const Introduction& /*introduction*/) {}
};

// Decides which files a relay or camera node runs: the installed ones, or signed ones that came through the mesh.
class FilesUpdater {
 public:
  struct Files {
    // 0 for the installed files.
    std::uint64_t serial = 0;
    NodeConfigText text;
    std::uint64_t digest = 0;
    LinkSettings links;
    std::vector<NeighborTicket> tickets;
  };

  // Counts a start, and selects its files. The references must outlive the updater. `installed_text` must be valid.
  FilesUpdater(NodeId self, const Key& public_key, const Key& provisioning_key, FileSystem& file_system,
               FilesHost& host, NodeConfigText installed_text);

  [[nodiscard]] const Files& get_running_files() const { return running_; }
  [[nodiscard]] const NodeConfigText& get_installed_files() const { return installed_text_; }
  [[nodiscard]] const TrialSlots::State& get_slots() const { return slots_.get_state(); }
  [[nodiscard]] SlotStatus get_status() const;
  // Those of the newest authentic files, even if the node has refused, reverted or only staged them.
  [[nodiscard]] const std::vector<NeighborTicket>& get_tickets() const {
    return offered_tickets_ ? *offered_tickets_ : running_.tickets;
  }
  // Whether the running files have changed since the last call.
  bool take_change() { return std::exchange(has_changed_, false); }

  // Call regularly, so that a trial's baseline has the neighbors that work.
  void record_heard_neighbors(MonotonicTime now, const MeshPort& port);
  // Somebody on the host may have changed its files, and has reloaded them. A change replaces the signed files.
  void set_installed_files(NodeConfigText text);
  // These throw std::exception, with the reason, if they refuse.
  void stage_files(const SignedBytes& signed_files, const std::vector<NeighborTicket>& tickets, TrialTerms terms);
  // Returns true if the node must restart.
  bool activate_files(std::uint64_t serial, TrialTerms terms);
  void confirm_files(std::uint64_t serial);
  // Returns true if the node must restart.
  bool revert_files(std::string reason);

 private:
  [[nodiscard]] Files check_files(std::uint64_t serial, const NodeConfigText& text,
                                  const std::vector<NeighborTicket>& tickets) const;
  // The newest that the node can start with.
  Files select_files();
  [[nodiscard]] Files load_slot(const TrialSlots::Slot& slot) const;
  void start_trial(const Files& files, TrialTerms terms);
  void reload_files(Files files);

  NodeId self_;
  Key public_key_;
  Key provisioning_key_;
  FilesHost& host_;
  TrialSlots slots_;
  NodeConfigText installed_text_;
  Files running_;
  NodeConfigText boot_text_;
  std::optional<Files> staged_;
  std::optional<std::vector<NeighborTicket>> offered_tickets_;
  std::vector<NodeId> heard_neighbors_;
  MonotonicTime neighbor_check_time_ = kDistantPast;
  bool has_changed_ = true;
};

}  // namespace ridgeline
