#include "workload.h"

#include <fstream>

#include "media/ffmpeg/open_source.h"
#include "media/frame_record.h"

namespace ridgeline {
namespace {

// 1.5 Mbit/s, with a quarter of each 2 s GOP in its keyframe block, and the cameras' keyframes staggered.
Block make_block(const Workload& workload, CameraId camera, std::uint32_t sequence, const SharedBytes& noise) {
  constexpr std::size_t kGopBytes = 375'000;
  const std::uint32_t gop_block_count = 2000 / workload.block_ms;
  const bool is_keyframe = sequence == 0 || (sequence + camera) % gop_block_count == 0;
  const std::size_t size_bytes = kGopBytes * 3 / 4 / gop_block_count + (is_keyframe ? kGopBytes / 4 : 0);
  return {{.camera = camera,
           .id = {1, sequence},
           .duration = workload.block_ms * 1ms,
           .frame_count = 1,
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
  for (std::uint32_t index = 0; index < block_count * workload.camera_count; ++index) {
    std::this_thread::sleep_until(start_time + Duration{workload.block_ms * 1ms} * index / workload.camera_count);
    Block block = make_block(workload, index % workload.camera_count, index / workload.camera_count, noise);
    block.header.capture_time = gateway.clock.get_now();
    gateway.inject_live_block(block);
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
