#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "core/node.h"
#include "mesh/mesh_config.h"
#include "wire/camera_messages.h"
#include "wire/telemetry.h"

namespace ridgeline {

// More watchers give a camera no more priority. A pinned camera counts as having this many.
inline constexpr int kMaxWatcherCount = 255;

// What a camera says about itself, about twice a second to the gateway that it sends video to.
struct CameraStatus {
  CameraId camera = 0;
  // The block that is filling. Every earlier one has been captured.
  BlockId next_block;
  // Set while the camera sends no video: kCongestion, or VideoSource::get_pause_cause().
  std::optional<GapCause> pause_cause;
  // The relays that this status crossed, starting at the camera.
  std::vector<NodeId> route;
  double symbol_loss = 0;
  // The measured keyframe interval; 0 until two keyframes have been captured.
  Duration gop_duration{};
  std::uint64_t unsaved_bytes = 0;
  // Footage that the spool has discarded or failed to write in this boot, or in earlier ones that could not report it.
  std::uint64_t lost_block_count = 0;
  bool has_substream = false;
  // The expected interval between frames of the main stream; 0 until a frame has been captured.
  Duration frame_interval{};
  NodeInfo info;
  // The video source states no clock, so its video may be older than it seems.
  bool is_age_unverified = false;
  ReserveStatus reserve;
};

// A gateway's radio side: the mesh endpoint, camera handshakes, decoding, verification and feedback.
// Reports a relay's metrics, and symbols_delivered_hops_<N>_total for each hop count N that occurred.
class CameraReceiver : public Node {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;

    // A verified block of either stream, in decode order. Backfill may repeat one. `capture_time` is on this gateway's
    // clock and never later than the truth. It is empty for backfill and for blocks of unknown age, which go only to
    // the archive.
    virtual void handle_block(MonotonicTime now, const Block& block, std::optional<MonotonicTime> capture_time) = 0;
    // As handle_block(), for a live block that must not be archived: the camera may still correct its date, or
    // handle_block() has had it while its age was unknown.
    virtual void handle_provisional_block(MonotonicTime /*now*/, const Block& /*block*/,
                                          MonotonicTime /*capture_time*/) {}
    // A verified frame of a live block of either stream that has not decoded yet. A block's early frames come in order
    // from its first, without gaps or repeats, but may interleave with those of other blocks. `capture_time` is that of
    // the block's first frame, as in handle_block(). Only watched cameras need to produce them.
    virtual void handle_early_frame(MonotonicTime /*now*/, const EarlyFrame& /*frame*/,
                                    MonotonicTime /*capture_time*/) {}
    virtual void handle_camera_status(MonotonicTime now, const CameraStatus& status) = 0;
    // The clock of that boot of `camera`, which times its blocks' capture, read `camera_time` at or after
    // `gateway_time`.
    virtual void handle_camera_clock(MonotonicTime /*now*/, CameraId /*camera*/, BootId /*boot_id*/,
                                     MonotonicTime /*camera_time*/, MonotonicTime /*gateway_time*/) {}
    // The camera recalls being pinned, and set_pinned() has not been called for it.
    virtual void handle_recalled_pin(MonotonicTime /*now*/, CameraId /*camera*/) {}
    // Repeats with each status until set_archive_answer() is called; see StatusMessage::archive_query.
    virtual void handle_archive_query(MonotonicTime /*now*/, CameraId /*camera*/, BlockId /*query*/) {}
    // `payload` has not been verified.
    virtual void handle_steering_report(MonotonicTime /*now*/, CameraId /*camera*/, ByteView /*payload*/) {}
    virtual void handle_management_reply(MonotonicTime /*now*/, NodeId /*node*/, ByteView /*payload*/) {}
    virtual void handle_relay_telemetry(MonotonicTime now, const RelayTelemetry& telemetry) = 0;
  };

  // Replaces the set of accepted cameras. Streams whose key is unchanged are not interrupted.
  virtual void set_camera_keys(const std::map<CameraId, Key>& camera_keys) = 0;
  // Whether a dispatcher watches `camera` through any gateway, or an operator has pinned it.
  virtual void set_watcher_count(MonotonicTime now, CameraId camera, int watcher_count) = 0;
  // Whether a viewer needs the substream even while the main stream gets through.
  virtual void set_substream_requested(MonotonicTime /*now*/, CameraId /*camera*/, bool /*is_requested*/) {}
  // The camera recalls this for Listener::handle_recalled_pin(). It has no effect on priority.
  virtual void set_pinned(CameraId camera, bool is_pinned) = 0;
  // Sends a sealed command once. Successive calls take the routes of the camera's recent statuses in turn.
  virtual void send_steering_command(MonotonicTime /*now*/, CameraId /*camera*/, ByteView /*payload*/) {}
  // Sends a packet of the control channel once, if `node` has lately sent to this gateway.
  virtual void send_management_request(MonotonicTime /*now*/, NodeId /*node*/, ByteView /*payload*/) {}
  // Two archive nodes hold the block, so the camera may delete its copy.
  virtual void mark_saved(CameraId camera, BlockId block) = 0;
  virtual void set_archive_answer(MonotonicTime /*now*/, CameraId /*camera*/, const ArchiveAnswer& /*answer*/) {}
  // Another gateway or the archive has seen `epoch`. Later grants exceed it.
  virtual void observe_epoch(CameraId camera, std::uint32_t epoch) = 0;
  // A viewer claims to have seen `epoch`. See CameraSession::observe_viewer_epoch().
  virtual void observe_viewer_epoch(MonotonicTime /*now*/, CameraId /*camera*/, std::uint32_t /*epoch*/) {}
  // Later grants to every camera exceed `epoch`.
  virtual void set_epoch_floor(std::uint32_t /*epoch*/) {}
  // Whether most wired nodes have agreed with context.wall_clock. Initially true.
  virtual void set_clock_confirmed(bool /*is_confirmed*/) {}
  // The cameras of which this gateway reaches too few writable archive nodes to save a block. Initially none.
  virtual void set_cameras_without_quorum(const std::set<CameraId>& /*cameras*/) {}
  // Handshakes wait for this call. Make it once the epochs of reachable peers are known, or after a timeout.
  virtual void enable_epoch_grants() = 0;

  // Retracts the routes to a gateway that is down or has lost its radio. A gateway that still works refutes it.
  virtual void retract_gateway(MonotonicTime now, GatewayId gateway) = 0;
  virtual void set_isolation(MonotonicTime now, Isolation isolation) = 0;
  // The video, live and backfill, that the wired link can carry. Empty if no limit is known.
  virtual void set_uplink_capacity(MonotonicTime /*now*/, std::optional<DataRate> /*capacity*/) {}
  // The cameras that should use another gateway if they can. Initially none.
  virtual void set_turned_away_cameras(const std::set<CameraId>& /*cameras*/) {}
  // False once the neighbors have stopped answering.
  [[nodiscard]] virtual bool is_radio_working(MonotonicTime now) const = 0;
};

using CameraReceiverFactory =
    std::function<std::unique_ptr<CameraReceiver>(const NodeContext&, const MeshConfig&, CameraReceiver::Listener&)>;

// Uses context.radio and context.wall_clock, and reports on_received() and on_decoded(). `listener` must outlive it.
std::unique_ptr<CameraReceiver> make_camera_receiver(const NodeContext& context, const MeshConfig& config,
                                                     CameraReceiver::Listener& listener);

}  // namespace ridgeline
