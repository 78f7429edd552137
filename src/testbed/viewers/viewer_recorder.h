#pragma once

#include <map>

#include "testbed/history/history_writer.h"

namespace ridgeline {

// Records what one viewer's application gets. Consecutive early frames share a line, which is written before the next
// event of their stream. `writer` and `clock` must outlive the recorder.
class ViewerRecorder {
 public:
  ViewerRecorder(ViewerId viewer, BootId boot_id, HistoryWriter& writer, const HistoryClock& clock)
      : viewer_(viewer), boot_id_(boot_id), writer_(writer), clock_(clock) {}

  void record_subscribed(CameraId camera, bool has_early_frames);
  void record_unsubscribed(CameraId camera);
  // `age` is as of `now`. The history has the age as of the time in its line.
  void record_early_frame(MonotonicTime now, const EarlyFrame& frame, Duration age);
  void record_delivered(MonotonicTime now, const Block& block, Duration age);
  void record_recovered(const Block& block);
  void record_primed(const Block& block);
  // An empty `last` makes it a stall notice.
  void record_missing(CameraId camera, StreamKind stream, BlockId first, std::optional<BlockId> last, GapCause cause,
                      std::optional<GatewayId> gateway);
  void record_read_back(const Block& block) { writer_.write_read_back(clock_.get_testbed_time(), block); }

  // Writes the early frames that no event has followed for kLiveDeadline.
  void flush_stalled_frames();

 private:
  using StreamKey = std::pair<CameraId, StreamKind>;

  struct OpenBlock {
    EarlyFrameRun unwritten;
    // When each of the first frames of `unwritten.block` first arrived.
    std::vector<Duration> frame_times;
  };

  // The process can be descheduled, or wait for its history file, between `now` and the test bed's `time`.
  [[nodiscard]] Duration advance_age(MonotonicTime now, Duration age, Duration time) const {
    return age + (time - clock_.to_testbed_time(boot_id_, now));
  }
  void flush_frames(EarlyFrameRun& run);
  // Writes the stream's pending early frames, and returns the time of the event that follows them.
  Duration begin_event(CameraId camera, StreamKind stream);

  ViewerId viewer_;
  BootId boot_id_;
  HistoryWriter& writer_;
  const HistoryClock& clock_;
  bool has_frame_times_ = false;
  std::map<StreamKey, OpenBlock> open_blocks_;
  Duration next_flush_time_{};
};

}  // namespace ridgeline
