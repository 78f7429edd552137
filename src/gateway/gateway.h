#pragma once

#include <map>
#include <memory>
#include <set>

#include "core/node.h"
#include "gateway/peer_messages.h"
#include "gateway/radio/camera_receiver.h"
#include "gateway/snapshots.h"
#include "steering/steering_router.h"

namespace ridgeline {

class ChannelClient;
struct DesiredState;
struct FleetProgress;

struct GatewayConfig {
  MeshConfig mesh;
  // Every camera of the installation.
  std::map<CameraId, Key> camera_keys;
  // Gateways and archive nodes are numbered from 0. `gateway_count` includes this one.
  std::uint32_t gateway_count = 1;
  std::uint32_t archive_count = 0;
  // The counts include these gateways and archive nodes, which are gone.
  std::set<NodeId> retired_nodes;
  archive::PlacementConfig placement;
  // False for a viewer gateway, which serves the video that others decode. Of `mesh`, it uses only the position.
  bool has_radio = true;
  // Without it, the gateway calls no node, but still carries the calls of its peers.
  std::optional<Key> management_secret;
};

// Lets another layer exchange its own messages with the peer gateways and the archive nodes. They have no body.
class PeerExtension {
 public:
  virtual ~PeerExtension() = default;

  // Earlier messages to and from `peer` may have been lost.
  virtual void handle_peer_connected(NodeId peer) = 0;
  // Returns false if `message` is not one of the extension's.
  virtual bool handle_peer_message(NodeId peer, const Message& message) = 0;
  // The same for an archive node.
  virtual void handle_archive_connected(NodeId archive) = 0;
  virtual bool handle_archive_message(NodeId archive, const Message& message) = 0;
};

// Joins the radio side to the archive, the peer gateways and the viewers. Holds only soft state.
// Uses context.network, context.wall_clock and any context.radio. Call poll() after any set_ method.
class Gateway final : public Node {
 public:
  Gateway(const NodeContext& context, const GatewayConfig& config,
          const CameraReceiverFactory& make_receiver = make_camera_receiver);
  ~Gateway() override;

  void handle_frame(MonotonicTime now, MonotonicTime arrival_time, ByteView frame) override;
  void handle_connected(MonotonicTime now, NodeId peer) override;
  void handle_disconnected(MonotonicTime now, NodeId peer) override;
  void handle_message(MonotonicTime now, NodeId peer, const Message& message) override;
  MonotonicTime poll(MonotonicTime now) override;
  void set_mesh_keys(const MeshKeys& keys) override;
  void visit_metrics(const MetricVisitor& visitor) const override;

  // Replaces the set of accepted cameras. Streams whose key is unchanged are not interrupted.
  void set_camera_keys(MonotonicTime now, const std::map<CameraId, Key>& camera_keys);
  // What the relays and camera nodes are to run.
  void set_desired_state(MonotonicTime now, const DesiredState& state);
  // A pinned camera counts as watched, on every gateway. Returns false if `camera` is unknown.
  bool set_pinned(MonotonicTime now, CameraId camera, bool is_pinned);
  // For dispatchers that watch `camera` through another viewer's subscription. `count` is negative when they leave.
  void add_shared_viewers(MonotonicTime now, CameraId camera, int count);
  // These rank as pinned cameras do, at this gateway, whatever their pins.
  void set_incident_cameras(MonotonicTime now, std::set<CameraId> cameras);

  // What a gateway with a disk stores, and restores before any peer or camera connects.
  [[nodiscard]] std::uint64_t get_pin_version(CameraId camera) const;
  [[nodiscard]] std::vector<PinReport> list_pins() const;
  void restore_pin(MonotonicTime now, const PinReport& pin);
  // An epoch that later grants to any camera should exceed, even if the wall clock has gone back.
  [[nodiscard]] std::uint32_t get_epoch_floor(MonotonicTime now) const;
  void restore_epoch_floor(std::uint32_t epoch);

  // Call before any peer connects. `extension` must exist whenever the gateway runs.
  void set_peer_extension(PeerExtension& extension);
  void send_to_peer(NodeId peer, Message message);

  // For incident holds. Call poll() after any request.
  ArchiveClient& get_archive();
  SteeringRouter& get_steering();
  ChannelClient& get_control_channel();

  // Sorted by camera.
  [[nodiscard]] std::vector<CameraSnapshot> get_cameras(MonotonicTime now) const;
  [[nodiscard]] std::set<CameraId> list_camera_ids() const;
  [[nodiscard]] std::optional<CameraSnapshot> get_camera(MonotonicTime now, CameraId camera) const;
  // The latest report of each relay to any gateway, sorted by relay.
  [[nodiscard]] std::vector<RelaySnapshot> get_relays(MonotonicTime now) const;
  [[nodiscard]] HealthSnapshot get_health(MonotonicTime now) const;
  [[nodiscard]] FleetProgress get_fleet_progress(MonotonicTime now) const;
  // The time by which footage is dated. Empty until a majority of the wired nodes has agreed on it.
  [[nodiscard]] std::optional<UtcTime> find_confirmed_utc(MonotonicTime now) const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace ridgeline
