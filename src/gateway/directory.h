#pragma once

#include <map>

#include "gateway/camera_record.h"
#include "gateway/decodable_chain.h"
#include "gateway/snapshots.h"

namespace ridgeline {

// The state of every camera and relay, whichever gateway they report to. A gateway that has lately received from a
// camera is one of its *sources*, and the one that it sends to now judges whether it is stalled. A source reports to
// its peers when that changes. Everything else is refreshed at a total rate that does not grow with the installation.
class Directory {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;

    // A peer has become a source of `camera`, or has ceased to be one.
    virtual void handle_source_change(CameraId camera) = 0;
    // Whether a viewer of this gateway, or of a peer that subscribes here, counts as demand for `camera`.
    [[nodiscard]] virtual bool has_demand(CameraId camera) const = 0;
    [[nodiscard]] virtual bool is_popular(CameraId camera) const = 0;
    // As in SourceState.
    [[nodiscard]] virtual std::optional<GatewayId> find_local_server(CameraId camera) const = 0;
  };

  Directory(GatewayId self, const PeerMonitor& monitor) : self_(self), monitor_(monitor) {}

  // These record what this gateway has received.
  void record_media(MonotonicTime now, const BlockHeader& header);
  void record_status(MonotonicTime now, const CameraStatus& status);
  void record_relay(MonotonicTime now, const RelayTelemetry& telemetry);
  // From any gateway.
  void record_picture(const PictureReport& picture);
  // A block or an early frame, from any gateway, that this gateway offers to its viewers.
  void record_forwarded_media(MonotonicTime now, const BlockHeader& header, MonotonicTime capture_time,
                              bool is_complete);
  // The first block of a subscription that starts within a GOP, whose subscribers have had the earlier ones.
  void record_takeover(const BlockHeader& header) {
    cameras_[header.camera].chains[header.stream].add_block(
        kDistantPast, BlockId::from_number(header.id.to_number() - 1), /*is_keyframe=*/true);
  }
  // An early frame of the main stream, from any gateway. If it is decodable, the camera is live until `timeout_time`.
  void record_frame(const BlockHeader& header, MonotonicTime timeout_time);
  // Call regularly. `is_subscribed` says that the peers must send this gateway every block of the main stream.
  void check_forwarding(MonotonicTime now, CameraId camera, bool is_subscribed);
  void set_pinned(CameraId camera, bool is_pinned, UtcTime utc);
  // Ignores a change that is older than the known one.
  void merge_pin(const PinReport& pin);
  // Pins `camera`, unless any change by an operator is or becomes known.
  void restore_pin(CameraId camera);

  // Adding `clock_offset` converts the times in `update` to this gateway's clock.
  void merge_update(GatewayId peer, const DirectoryUpdate& update, Duration clock_offset, Listener& listener);
  // Call when a connection to `peer` ends. The next one starts with make_initial_updates().
  void remove_source(GatewayId peer);

  // Whether the peers must have take_updates() at once, because they subscribe only at sources.
  [[nodiscard]] bool has_new_camera() const { return has_new_camera_; }
  // At least one.
  std::vector<DirectoryUpdate> take_updates(MonotonicTime now, const Listener& listener);
  [[nodiscard]] std::vector<DirectoryUpdate> make_initial_updates(const Listener& listener) const;

  [[nodiscard]] std::vector<GatewayId> list_peer_sources(CameraId camera) const;
  // Whether a peer that is a source says so.
  [[nodiscard]] bool is_popular(CameraId camera) const;
  // SourceState::server of the peer that decodes the camera.
  [[nodiscard]] std::optional<GatewayId> find_remote_server(CameraId camera) const;
  [[nodiscard]] bool is_local_source(CameraId camera) const { return local_sources_.contains(camera); }
  [[nodiscard]] const CameraRecord& get_record(CameraId camera) const { return find_camera(camera).record; }
  // Empty while the camera's main stream arrives at some gateway.
  [[nodiscard]] std::optional<GapCause> find_stall_cause(MonotonicTime now, CameraId camera) const;
  // Set if the wired link from the camera's gateway delivers no live picture, which that peer's verdict does not
  // cover.
  [[nodiscard]] std::optional<GapCause> find_withheld_cause(MonotonicTime now, CameraId id) const;
  // The most likely reason for a gap before the block that this gateway has just decoded.
  [[nodiscard]] GapCause find_gap_cause(MonotonicTime now, const BlockHeader& next_header) const;
  // Empty if no change to the pin is known.
  [[nodiscard]] std::optional<bool> find_pin(CameraId camera) const;
  // Of the cameras that are or have been pinned.
  [[nodiscard]] std::vector<PinReport> list_pins() const;
  [[nodiscard]] std::uint64_t get_pin_version(CameraId camera) const { return find_camera(camera).pin_version; }
  // Of any camera, in a status to any gateway.
  [[nodiscard]] std::uint32_t get_highest_epoch() const { return highest_epoch_; }
  // Leaves out this gateway's own demand.
  [[nodiscard]] CameraSnapshot get_camera(MonotonicTime now, CameraId camera) const;
  [[nodiscard]] std::vector<RelaySnapshot> get_relays(MonotonicTime now) const;

 private:
  struct Camera {
    CameraRecord record;
    // The last report of each peer that is a source.
    std::map<GatewayId, SourceState> peer_sources;
    // The most specific cause seen during the current stall.
    std::optional<GapCause> gap_cause;
    // As given to record_frame().
    MonotonicTime frame_timeout_time = kDistantPast;
    // When substream video last arrived that a viewer can show.
    MonotonicTime substream_time = kDistantPast;
    PerStream<DecodableChain> chains;
    // Since when a peer that must send every block has had a later one than the last that was live here.
    MonotonicTime withheld_since = kNever;
    std::uint64_t pin_version = 0;
    // As its primary source last reported.
    bool is_watched = false;
    // In the last report without a stall of the peer with the newest block. It outlasts that peer's stall or failure.
    bool was_undecodable_at_peer = false;

    void remember_cause(std::optional<GapCause> stall_cause);
  };
  // This gateway as a source.
  struct LocalSource {
    MonotonicTime input_time;
    MonotonicTime report_time = kDistantPast;
    std::optional<SourceState> reported_state;
  };
  struct Relay {
    RelayReport report;
    MonotonicTime publish_time = kDistantPast;
  };

  [[nodiscard]] const Camera& find_camera(CameraId camera) const;
  LocalSource& record_input(MonotonicTime now, CameraId camera);
  void merge_status(Camera& camera, const StatusReport& report);
  // The state of the peer that judges the camera; null if this gateway must.
  [[nodiscard]] const SourceState* find_remote_verdict(const Camera& camera) const;
  [[nodiscard]] SourceState compute_state(MonotonicTime now, const Camera& camera, const LocalSource& source) const;
  // Whether the main stream arrives, but after a lost block.
  [[nodiscard]] bool is_undecodable(MonotonicTime now, CameraId id) const;
  [[nodiscard]] bool has_substream_video(MonotonicTime now, CameraId camera) const;

  GatewayId self_;
  const PeerMonitor& monitor_;
  std::map<CameraId, Camera> cameras_;
  std::map<CameraId, LocalSource> local_sources_;
  std::map<NodeId, Relay> relays_;
  std::vector<DirectoryUpdate> pending_{1};
  std::uint32_t highest_epoch_ = 0;
  bool has_new_camera_ = false;
};

}  // namespace ridgeline
