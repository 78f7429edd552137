// A wall of cameras whose frames reach one gateway at their frame rate, and a viewer with a Playout per camera.
#pragma once

#include "client/playout.h"
#include "gateway/test_cluster.h"
#include "media/frame_record.h"
#include "testbed/simulator/step.h"

namespace ridgeline {

class PacedWall final : public ViewerClient::Listener {
 public:
  static constexpr Duration kBlockDuration = 500ms;
  static constexpr Duration kFrameInterval = 50ms;
  static constexpr Duration kTransitTime = 60ms;
  static constexpr int kBlockFrameCount = kBlockDuration / kFrameInterval;

  struct Delivery {
    Duration time;
    BlockHeader header;
    bool is_complete = true;
  };
  struct Camera {
    Duration start_time{};
    bool has_substream = true;
    int frame_count = 0;
    PerStream<Bytes> open_media;
    Playout playout;
    std::vector<Delivery> deliveries;
    // Of the pieces that `playout` has returned.
    std::vector<BlockHeader> played_headers;
    // Of the main stream, without the range that precedes a subscription's first block.
    std::vector<ViewerRecord> missing_ranges;
    // That range has been reported.
    bool has_unbounded_gap = false;
  };

  // The cameras' keyframes are spread evenly over `keyframe_spread`.
  explicit PacedWall(CameraId camera_count, Duration keyframe_spread = 2s) : cameras(camera_count) {
    for (CameraId id = 0; id < camera_count; ++id) cameras[id].start_time = id * keyframe_spread / camera_count;
  }

  void set_read_rate(DataRate rate) { viewer.host.endpoint->status.read_rate = rate; }
  void subscribe_cameras(CameraId begin, CameraId end, StreamChoice choice) {
    for (CameraId id = begin; id < end; ++id) {
      cameras[id].playout = Playout(choice);
      viewer.subscribe(id, Playout::make_options(choice));
    }
  }
  void run_for(Duration duration) {
    for (const Duration end = cluster.get_time() + duration; cluster.get_time() < end; cluster.run_for(kStep)) {
      for (CameraId id = 0; id < cameras.size(); ++id) {
        Camera& camera = cameras[id];
        if (cluster.get_time() < camera.start_time + camera.frame_count * kFrameInterval + kTransitTime) continue;
        decode_frame(id, StreamKind::kMain);
        if (camera.has_substream) decode_frame(id, StreamKind::kSubstream);
        ++camera.frame_count;
      }
    }
  }

  std::vector<Camera> cameras;
  TestCluster cluster{1};
  TestViewer& viewer = cluster.add_viewer({0}, this);

 private:
  // The main stream has 1.5 Mbit/s and a 2 s GOP, and the substream 0.15 Mbit/s and a 1 s GOP.
  void decode_frame(CameraId id, StreamKind stream) {
    Camera& camera = cameras[id];
    const bool is_main = stream == StreamKind::kMain;
    const auto sequence = static_cast<std::uint32_t>(camera.frame_count / kBlockFrameCount);
    const int index = camera.frame_count % kBlockFrameCount;
    const Duration capture_time = camera.start_time + sequence * kBlockDuration;
    const BlockHeader header{.camera = id,
                             .id = {7, sequence},
                             .capture_time = MonotonicTime{capture_time},
                             .capture_utc = TestCluster::kStartUtc + capture_time,
                             .duration = (index + 1) * kFrameInterval,
                             .frame_count = static_cast<std::uint16_t>(index + 1),
                             .is_keyframe = sequence % (is_main ? 4 : 2) == 0,
                             .stream = stream};
    const bool is_keyframe = header.is_keyframe && index == 0;
    const std::size_t size_bytes = is_main ? (is_keyframe ? 90'000 : 7300) : (is_keyframe ? 6000 : 670);
    const std::int64_t ticks = camera.frame_count * std::int64_t{4500};
    Bytes record;
    append_frame_record({Codec::kH264, is_keyframe, ticks, ticks, SharedBytes(Bytes(size_bytes))}, record);
    Bytes& media = camera.open_media[stream];
    media.insert(media.end(), record.begin(), record.end());
    auto& listener = cluster.get_receiver(0).listener;
    const MonotonicTime now = cluster.get_time(0);
    const MonotonicTime local_capture_time = now - (cluster.get_time() - capture_time);
    listener.handle_early_frame(now, {header, SharedBytes(std::move(record)), index * kFrameInterval},
                                local_capture_time);
    if (index + 1 == kBlockFrameCount)
      listener.handle_block(now, {header, SharedBytes(std::exchange(media, {}))}, local_capture_time);
  }

  void record_delivery(MonotonicTime now, const BlockHeader& header, bool is_complete) {
    Camera& camera = cameras[header.camera];
    camera.deliveries.push_back({cluster.get_time(), header, is_complete});
    while (const auto piece = camera.playout.take_piece(now)) camera.played_headers.push_back(piece->frames.header);
  }
  void handle_live_block(MonotonicTime now, const Block& block, Duration age) override {
    cameras[block.header.camera].playout.handle_live_block(now, block, age);
    record_delivery(now, block.header, true);
  }
  void handle_priming_block(MonotonicTime now, const Block& block, Duration age) override {
    handle_live_block(now, block, age);
  }
  void handle_early_frame(MonotonicTime now, const EarlyFrame& frame, Duration age) override {
    cameras[frame.header.camera].playout.handle_early_frame(now, frame, age);
    record_delivery(now, frame.header, false);
  }
  void handle_missing(MonotonicTime /*now*/, CameraId id, BlockId first, BlockId last, GapCause cause) override {
    if (first == BlockId{}) {
      cameras[id].has_unbounded_gap = true;
      return;
    }
    cameras[id].missing_ranges.push_back({ViewerRecord::Kind::kMissing, cluster.get_time(), id, first, last, cause});
  }
};

}  // namespace ridgeline
