#include "testbed/viewers/viewer_recorder.h"

#include <utility>

namespace ridgeline {

void ViewerRecorder::record_subscribed(CameraId camera, bool has_early_frames) {
  has_frame_times_ |= has_early_frames;
  writer_.write_subscribed(clock_.get_testbed_time(), viewer_, camera);
}

void ViewerRecorder::record_unsubscribed(CameraId camera) {
  for (const StreamKind stream : kStreamKinds) {
    if (auto entry = open_blocks_.extract({camera, stream})) flush_frames(entry.mapped().unwritten);
  }
  writer_.write_unsubscribed(clock_.get_testbed_time(), viewer_, camera);
}

void ViewerRecorder::record_early_frame(MonotonicTime now, const EarlyFrame& frame, Duration age) {
  const BlockHeader& header = frame.header;
  auto& [run, frame_times] = open_blocks_[{header.camera, header.stream}];
  if (run.block != header.id) frame_times.clear();
  if (run.times.empty() || run.block != header.id || frame.get_index() != run.first_index + std::ssize(run.times)) {
    flush_frames(run);
    run = {header.camera, header.stream, header.id, frame.get_index()};
  }
  run.times.push_back(clock_.get_testbed_time());
  run.last_age = advance_age(now, age, run.times.back());
  run.digests.push_back(compute_frame_digest(frame.record.view()));
  if (frame.get_index() == std::ssize(frame_times)) frame_times.push_back(run.times.back());
}

void ViewerRecorder::record_delivered(MonotonicTime now, const Block& block, Duration age) {
  const BlockHeader& header = block.header;
  const Duration time = begin_event(header.camera, header.stream);
  std::vector<Duration> frame_times;
  if (has_frame_times_) {
    OpenBlock& open_block = open_blocks_[{header.camera, header.stream}];
    if (open_block.unwritten.block == header.id) frame_times = std::exchange(open_block.frame_times, {});
    frame_times.resize(header.frame_count, time);
  }
  writer_.write_delivered(time, viewer_, block, advance_age(now, age, time), frame_times);
}

void ViewerRecorder::record_recovered(const Block& block) {
  writer_.write_recovered(begin_event(block.header.camera, block.header.stream), viewer_, block);
}

void ViewerRecorder::record_primed(const Block& block) {
  writer_.write_primed(begin_event(block.header.camera, block.header.stream), viewer_, block);
}

void ViewerRecorder::record_missing(CameraId camera, StreamKind stream, BlockId first, std::optional<BlockId> last,
                                    GapCause cause, std::optional<GatewayId> gateway) {
  writer_.write_missing(begin_event(camera, stream), viewer_, camera, first, last, cause, stream, gateway);
}

void ViewerRecorder::flush_stalled_frames() {
  const Duration now = clock_.get_testbed_time();
  if (now < next_flush_time_) return;
  next_flush_time_ = now + 1s;
  for (auto& [key, open_block] : open_blocks_) {
    EarlyFrameRun& run = open_block.unwritten;
    if (!run.times.empty() && now - run.times.back() >= kLiveDeadline) flush_frames(run);
  }
}

void ViewerRecorder::flush_frames(EarlyFrameRun& run) {
  if (run.times.empty()) return;
  writer_.write_early_frames(viewer_, run);
  run.times.clear();
  run.digests.clear();
}

Duration ViewerRecorder::begin_event(CameraId camera, StreamKind stream) {
  const auto entry = open_blocks_.find({camera, stream});
  if (entry != open_blocks_.end()) flush_frames(entry->second.unwritten);
  return clock_.get_testbed_time();
}

}  // namespace ridgeline
