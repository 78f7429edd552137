#pragma once

#include "camera/footage_store.h"
#include "camera/live_sender.h"
#include "camera/stream_capture.h"

namespace ridgeline {

// Keeps the substream's recent blocks, so that it can replace main video that was captured before its loss was known.
// When viewers' picture is stale, its keyframes are refresh keyframes; see LiveSender::Opening. A route that cannot
// carry all substreams carries those first.
class Substream final : private StreamCapture::Listener {
 public:
  Substream(const NodeContext& context, std::unique_ptr<VideoSource> source, Uplink& uplink, FootageStore& store);

  // Sends the video from `start_time` on, as far as it can still arrive. Without one, it only finishes the block that
  // is being sent. Returns when to call again.
  MonotonicTime poll(MonotonicTime now, std::optional<MonotonicTime> start_time);

  StreamCapture capture;
  LiveSender sender;

 private:
  struct RecentBlock {
    BlockHeader header;
    // The frames that have not been passed to the sender. MediaSegment::records refers to `records`.
    std::vector<MediaSegment> segments;
    std::vector<SharedBytes> records;
    bool is_sent = false;
    // Of a block that has closed without an epoch, for the observer.
    SharedBytes unlabeled_media;
  };

  bool handle_frame(MonotonicTime now, const CapturedFrame& frame) override;
  [[nodiscard]] Duration choose_block_duration(const CapturedFrame& frame) const override;
  void open_block(MonotonicTime now, BlockHeader header, const CapturedFrame& first_frame) override;
  void append_segment(const MediaSegment& segment) override;
  void close_block(MonotonicTime now, SharedBytes media) override;
  void label_early_blocks();
  void send_blocks(MonotonicTime now, MonotonicTime start_time);
  void send_block(MonotonicTime now, RecentBlock& block);
  // How long before `capture_time` the picture of both streams ends, as far as confirmations show.
  [[nodiscard]] Duration compute_picture_age(MonotonicTime capture_time) const;

  Observer& observer_;
  Uplink& uplink_;
  FootageStore& store_;
  // Oldest first, with consecutive frames.
  std::deque<RecentBlock> blocks_;
  // The argument of the latest poll().
  std::optional<MonotonicTime> start_time_;
  std::uint32_t next_sequence_ = 0;
  // One more than that of the newest block sent.
  std::uint32_t sent_end_sequence_ = 0;
};

}  // namespace ridgeline
