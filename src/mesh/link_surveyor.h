#pragma once

#include "mesh/neighbor.h"

namespace ridgeline {

// Keeps the airtime of a node's links known. Data measures a link by itself, and an idle link gets a train of probes.
class LinkSurveyor {
 public:
  // A train has one short probe, and then padded ones. Their spacing is measured three times, which survives a retry.
  static constexpr int kTrainProbeCount = 4;
  static constexpr std::size_t kTrainProbeBytes = 400;

  // An ack from `neighbor` has reported the airtime of the link to it.
  void record_report(MonotonicTime now, Neighbor& neighbor, Airtime frame_airtime, const NeighborList& neighbors);
  // This node has measured the link from `neighbor`.
  void record_measurement(MonotonicTime now, Neighbor& neighbor, Airtime frame_airtime, const NeighborList& neighbors);
  void record_new_link() { is_surveying_ = true; }
  void record_video(MonotonicTime now) { video_time_ = now; }
  // No train is due before `time`.
  void postpone_trains(MonotonicTime time) { train_time_ = time; }

  // The neighbor to which the caller must send a train now, if any.
  Neighbor* take_due_link(MonotonicTime now, const NeighborList& neighbors);
  [[nodiscard]] MonotonicTime get_deadline() const { return is_surveying_ ? train_time_ : kNever; }

 private:
  void detect_rate_change(MonotonicTime now, Airtime previous_airtime, Airtime airtime);

  // The earliest time of the next train.
  MonotonicTime train_time_ = kDistantPast;
  MonotonicTime video_time_ = kDistantPast;
  MonotonicTime rate_change_time_ = kDistantPast;
  // A link may not have been measured since `rate_change_time_`, so even an idle node wakes for trains.
  bool is_surveying_ = false;
};

}  // namespace ridgeline
