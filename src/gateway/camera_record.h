#pragma once

#include "gateway/peer_messages.h"
#include "gateway/peer_monitor.h"

namespace ridgeline {

// The newest of what any gateway has received from a camera, and what follows from it.
struct CameraRecord {
  std::optional<PictureReport> picture;
  std::optional<StatusReport> status;
  // When the camera last reported that it sheds video.
  MonotonicTime congestion_time = kDistantPast;
  // When the camera last reported GapCause::kSourceLate.
  MonotonicTime source_late_time = kDistantPast;
  // The cause of the last pause that has ended, and when a status first said so.
  GapCause ended_pause_cause = GapCause::kCameraSilent;
  MonotonicTime resume_time = kDistantPast;
  // The next block in the first status of the latest epoch.
  BlockId epoch_start_block;
  // When that status arrived: the camera node or this gateway had just started.
  MonotonicTime start_time = kDistantPast;
  // The last picture when the camera's gateway found no route to it.
  std::optional<BlockId> unreachable_block;

  // These ignore what is older than the record.
  void merge_picture(const PictureReport& report);
  void merge_status(const StatusReport& report);

  // The gateway that the camera sends its main stream to.
  [[nodiscard]] std::optional<GatewayId> find_gateway() const;
  // Why the main stream does not arrive; empty while it does. Requires that the record is current.
  [[nodiscard]] std::optional<GapCause> find_stall_cause(MonotonicTime now, const PeerMonitor& monitor) const;
  // The most likely reason why a block that the camera sent is lost now.
  [[nodiscard]] GapCause find_loss_cause(MonotonicTime now, const PeerMonitor& monitor) const;
  // Replaces radio loss or congestion during the first GOP after `start_time`, of which part predates the route.
  // `decode_time` is when the main stream last gave a picture.
  [[nodiscard]] std::optional<GapCause> correct_start_cause(MonotonicTime now, std::optional<GapCause> cause,
                                                            MonotonicTime decode_time) const;
};

}  // namespace ridgeline
