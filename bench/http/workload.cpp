#include "workload.h"

#include <fstream>

#include "media/ffmpeg/open_source.h"
#include "media/frame_record.h"

namespace ridgeline {
namespace {

std::uint16_t count_frames(const Workload& workload) {
  return workload.has_early_frames ? std::max(workload.block_ms * 30 / 1000, 1) : 1;
}

// Does not wait for the gateway, since cameras do not either. The last frame is sent as the whole block.
void post_frame(TestGateway& gateway, const Block& block, std::uint32_t frame_index) {
  boost::asio::post(gateway.io_context, [&gateway, block, frame_index] {
    const MonotonicTime now = gateway.loop.get_now();
    const std::size_t frame_bytes = block.media.size() / block.header.frame_count;
    EarlyFrame frame{block.header, block.media.slice(frame_index * frame_bytes, frame_bytes)};
    frame.header.frame_count = frame_index + 1;
    if (frame.header.frame_count < block.header.frame_count) {
      gateway.radio_listener->handle_early_frame(now, frame, block.header.capture_time);
    } else {
      gateway.radio_listener->handle_block(now, block, block.header.capture_time);
    }
    gateway.loop.request_poll();
  });
}

// 1.5 Mbit/s, with a quarter of each 2 s GOP in its keyframe block, and the cameras' keyframes staggered.
Block make_block(const Workload& workload, CameraId camera, std::uint32_t sequence, const SharedBytes& noise) {
  constexpr std::size_t kGopBytes = 375'000;
  const std::uint32_t gop_block_count = 2000 / workload.block_ms;
  const bool is_keyframe = sequence == 0 || (sequence + camera) % gop_block_count == 0;
  const std::size_t size_bytes = kGopBytes * 3 / 4 / gop_block_count + (is_keyframe ? kGopBytes / 4 : 0);
  return {{.camera = camera,
           .id = {1, sequence},
           .duration = workload.block_ms * 1ms,
           .frame_count = count_frames(workload),
           .is_keyframe = is_keyframe},
          noise.slice((camera * 7919 + sequence) * 4096 % (noise.size() - size_bytes), size_bytes)};
}

}  // namespace

double read_cpu_seconds(const std::string& name) {
  double total_s = 0;
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
    std::string task_name;
    double run_time_ns = 0;
    std::ifstream(task.path() / "comm") >> task_name;
    std::ifstream(task.path() / "schedstat") >> run_time_ns;
    if (task_name == name) total_s += run_time_ns / 1e9;
  }
  return total_s;
}

std::uint32_t inject_blocks(const Workload& workload, TestGateway& gateway) {
  // Larger than the processor's cache, as a gateway's blocks are.
  const SharedBytes noise(Bytes(std::size_t{256} << 20, 0x5A));
  const std::uint32_t block_count = workload.duration_s * 1000 / workload.block_ms;
  const auto start_time = std::chrono::steady_clock::now();
  const std::uint32_t frame_count = count_frames(workload);
  const Duration frame_interval = Duration{workload.block_ms * 1ms} / frame_count;
  std::vector<Block> blocks(workload.camera_count);
  for (std::uint32_t index = 0; index < ((block_count + 1) * frame_count - 1) * workload.camera_count; ++index) {
    const CameraId camera = index % workload.camera_count;
    // Staggers the cameras' blocks. It wraps around until the camera has started.
    const std::uint32_t frame_number = index / workload.camera_count - camera % frame_count;
    if (frame_number >= block_count * frame_count) continue;
    std::this_thread::sleep_until(start_time + frame_interval * index / workload.camera_count);
    if (frame_number % frame_count == 0) {
      blocks[camera] = make_block(workload, camera, frame_number / frame_count, noise);
      blocks[camera].header.capture_time = gateway.clock.get_now();
    }
    post_frame(gateway, blocks[camera], frame_number % frame_count);
  }
  return block_count;
}

void fill_archive(const Workload& workload, TestGateway& gateway) {
  constexpr std::uint32_t kMaxUnsavedCount = 1000;
  const Duration block_duration = workload.block_ms * 1ms;
  const std::uint32_t block_count = workload.duration_s * 1s / block_duration;
  const auto source = open_video_source({.location = workload.export_video_file});
  std::size_t injected_count = 0;
  for (std::uint32_t index = 0; index < block_count; ++index) {
    BlockHeader header{.id = {1, index}, .capture_utc = UtcTime{index * block_duration}, .duration = block_duration};
    header.capture_time = MonotonicTime{1s + index * block_duration};
    Bytes media;
    for (MonotonicTime now = header.capture_time; now < header.capture_time + block_duration;
         now = source->get_next_read_time(now)) {
      const std::optional<CapturedFrame> frame = source->read_frame(now);
      if (!frame) continue;
      if (header.frame_count++ == 0) header.is_keyframe = frame->frame.is_keyframe;
      append_frame_record(frame->frame, media);
    }
    Block block{header, SharedBytes(std::move(media))};
    for (; block.header.camera < workload.export_camera_count; ++block.header.camera) {
      gateway.inject_backfill_block(block);
      ++injected_count;
    }
    while (gateway.get_saved_count() + kMaxUnsavedCount < injected_count) std::this_thread::sleep_for(1ms);
  }
  while (gateway.get_saved_count() < injected_count) std::this_thread::sleep_for(1ms);
}

}  // namespace ridgeline
