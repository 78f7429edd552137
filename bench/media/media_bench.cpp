// Usage: media_bench VIDEO_FILE [Google Benchmark options]

#include <benchmark/benchmark.h>
#include <fmt/format.h>

#include "media/ffmpeg/muxer.h"
#include "media/ffmpeg/open_source.h"
#include "media/ffmpeg/snapshot.h"
#include "media/frame_record.h"
#include "media/synthetic_source.h"

namespace ridgeline {
namespace {

CapturedFrame read_next_frame(VideoSource& source) {
  return source.read_frame(source.get_next_read_time(MonotonicTime{})).value();
}

// Blocks of about 200 ms.
std::vector<Block> capture_blocks(VideoSource& source, Duration duration) {
  std::vector<Block> blocks;
  BlockHeader header;
  Bytes media;
  while (duration > 0s) {
    const CapturedFrame captured = read_next_frame(source);
    if (!media.empty() && (captured.frame.is_keyframe || header.duration >= 199ms)) {
      blocks.push_back({std::exchange(header, {}), SharedBytes::copy_from(media)});
      media.clear();
    }
    append_frame_record(captured.frame, media);
    header.duration += captured.duration;
    duration -= captured.duration;
  }
  return blocks;
}

void measure_source(benchmark::State& state, VideoSource* source) {
  std::int64_t size_bytes = 0;
  while (state.KeepRunning()) size_bytes += std::ssize(read_next_frame(*source).frame.data);
  state.SetBytesProcessed(size_bytes);
}

void measure_remux(benchmark::State& state, const std::vector<Block>* blocks, Container container) {
  double media_bytes = 0;
  double output_bytes = 0;
  Bytes output;
  while (state.KeepRunning()) {
    const auto muxer = make_muxer(container);
    for (const Block& block : *blocks) {
      output.clear();
      muxer->write_block(block, output);
      media_bytes += static_cast<double>(block.media.size());
      output_bytes += static_cast<double>(output.size());
    }
    muxer->finish(output);
  }
  state.counters["output_over_input"] = output_bytes / media_bytes;
}

void measure_snapshot(benchmark::State& state, const Block* block) {
  while (state.KeepRunning()) benchmark::DoNotOptimize(make_jpeg_snapshot({block, 1}));
}

void run_benchmarks(const std::string& path) {
  SyntheticSource synthetic_source({});
  const auto file_source = open_video_source({.location = path});
  const std::vector<Block> blocks = capture_blocks(*file_source, 1h);
  const auto add_benchmark = [](const char* name, auto... arguments) {
    benchmark::RegisterBenchmark(name, arguments...)->Unit(benchmark::kMillisecond);
  };
  add_benchmark("synthetic_frame", measure_source, &synthetic_source);
  add_benchmark("file_frame", measure_source, file_source.get());
  add_benchmark("remux_hour_mpeg_ts", measure_remux, &blocks, Container::kMpegTs);
  add_benchmark("remux_hour_mp4", measure_remux, &blocks, Container::kMp4);
  add_benchmark("snapshot", measure_snapshot, &blocks.front());
  benchmark::RunSpecifiedBenchmarks();
}

}  // namespace
}  // namespace ridgeline

int main(int argc, char** argv) try {
  benchmark::Initialize(&argc, argv);
  if (argc != 2) throw ridgeline::ConfigError("usage: media_bench VIDEO_FILE [benchmark options]");
  ridgeline::run_benchmarks(argv[1]);
} catch (const std::exception& error) {
  std::fputs(fmt::format("{}\n", error.what()).c_str(), stderr);
  return 2;
}
