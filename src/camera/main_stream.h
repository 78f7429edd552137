#pragma once

#include <map>

#include "camera/footage_store.h"
#include "camera/live_sender.h"
#include "camera/stream_capture.h"

namespace ridgeline {

// Numbers the main stream's blocks, sends those that are admitted, and stores them all.
class MainStream final : private StreamCapture::Listener {
 public:
  MainStream(const NodeContext& context, std::unique_ptr<VideoSource> source, Uplink& uplink, FootageStore& store);

  // Returns when to call again.
  MonotonicTime poll(MonotonicTime now);

  // As LiveSender::find_break_time(), but a silent source is a break too.
  [[nodiscard]] std::optional<MonotonicTime> find_break_time(MonotonicTime now) const;
  // Why viewers get no video, as far as the camera knows.
  [[nodiscard]] std::optional<GapCause> find_pause_cause(MonotonicTime now) const;
  // That of the block that is filling, or else of the next one.
  [[nodiscard]] std::uint32_t get_sequence() const { return sequence_; }
  [[nodiscard]] std::uint64_t get_captured_bytes() const { return captured_bytes_; }
  // The date of the newest still, by which clients request it from the archive.
  [[nodiscard]] UtcTime get_still_utc() const { return still_utc_; }

  StreamCapture capture;
  LiveSender sender;

 private:
  bool handle_frame(MonotonicTime now, const CapturedFrame& frame) override;
  [[nodiscard]] Duration choose_block_duration(const CapturedFrame& frame) const override;
  void open_block(MonotonicTime now, BlockHeader header, const CapturedFrame& first_frame) override;
  void append_segment(const MediaSegment& segment) override;
  void close_block(MonotonicTime now, SharedBytes media) override;
  void send_unsent_blocks(MonotonicTime now);

  Observer& observer_;
  Uplink& uplink_;
  FootageStore& store_;
  std::uint32_t sequence_;
  // Of the newest frame. Empty if it is shed or has no route.
  std::optional<SendJob> job_;
  bool has_route_ = false;
  Duration source_latency_{};
  // Of the block that is filling.
  BlockHeader header_;
  // Why that block is not sent.
  std::optional<GapCause> skip_cause_;
  // The blocks since the last one that was sent.
  std::map<GapCause, std::uint64_t> skipped_counts_;
  // The current GOP's blocks that had no route. Empty if sending them would not let viewers decode the rest.
  std::optional<std::vector<Block>> unsent_blocks_;
  std::uint64_t captured_bytes_ = 0;
  UtcTime still_utc_;
};

}  // namespace ridgeline
