#include "apps/demo_video.h"

#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <map>

#include "testbed/up/child_process.h"

namespace ridgeline {
namespace {

constexpr int kVideoCount = 7;

// Draws one picture, colors it, and pans over it for 6 s with sensor noise. In geq, ld(0) counts from the nearest
// ridge, 5, down to the sky, 0; ld(1) is the position along that ridge, and ld(2) the row of its crest.
constexpr std::string_view kFilterGraph =
    "color=size=1360x720:rate=30,trim=end_frame=1,format=gray,geq='st(0,5);while(ld(0)*("
    "st(1,X/(110+45*ld(0))+7.3*{seed}+ld(0)*ld(0)*(3+{seed}));"
    "st(2,190+50*sin(2*{seed})+ld(0)*(30+9*ld(0))-ld(0)*ld(0)/4*abs(sin(X/2.9+2*sin(X/7)))+"
    "(11+6*ld(0))*(sin(0.6*ld(1))+0.6*sin(1.37*ld(1))-0.45*abs(sin(2.3*ld(1)))+0.09*sin(9.1*ld(1))));"
    "lt(Y,ld(2))),st(0,ld(0)-1));"
    "if(ld(0),200-37*ld(0)+min(Y-ld(2),150)/6+3*ld(0)*random(3),255-Y/7)',format=rgb24,"
    "curves=r='0/0.04 0.35/0.19 0.65/0.45 0.8/{horizon_red} 1/0.4':g='0/0.1 0.35/0.32 0.65/0.55 0.8/0.82 1/0.58':"
    "b='0/0.07 0.35/0.31 0.65/0.62 0.8/{horizon_blue} 1/0.8',format=yuv420p,"
    "loop=179:1,setpts=N/30/TB,crop=1280:720:40+40*sin(2*PI*t/6+{seed}):0,noise=c0s=5:c0f=t";
constexpr const char* kOutputOptions =
    "-c:v libx264 -preset superfast -b:v 1500k -maxrate 2000k -bufsize 2000k -g 60 -sc_threshold 0 -bf 0 -f mp4";
constexpr const char* kSubstreamOptions =
    "-vf fps=15,scale=320:180 -c:v libx264 -preset superfast -b:v 150k -maxrate 200k -bufsize 200k -g 15 -sc_threshold "
    "0 "
    "-bf 0 -f mp4";

std::string get_partial_path(const std::filesystem::path& path) { return path.string() + ".partial"; }

std::vector<std::string> make_command(int seed, const DemoVideo& video) {
  std::vector<std::string> command = CLI::detail::split("ffmpeg -nostdin -v error -y -f lavfi -i", ' ');
  command.push_back(fmt::format(kFilterGraph, fmt::arg("seed", seed), fmt::arg("horizon_red", 0.8 + 0.04 * (seed % 4)),
                                fmt::arg("horizon_blue", 0.88 - 0.06 * (seed % 4))));
  for (const auto& [options, path] :
       {std::pair(kOutputOptions, video.main_stream), {kSubstreamOptions, video.substream}}) {
    std::ranges::move(CLI::detail::split(options, ' '), std::back_inserter(command));
    command.push_back(get_partial_path(path));
  }
  return command;
}

}  // namespace

std::vector<DemoVideo> generate_demo_videos(const std::filesystem::path& directory, int max_count) {
  std::filesystem::create_directories(directory);
  std::vector<DemoVideo> videos;
  std::map<int, ChildProcess> encoders;
  for (int seed = 0; seed < std::min(max_count, kVideoCount); ++seed) {
    const std::string prefix = std::filesystem::absolute(directory / fmt::format("view-{}", seed));
    const DemoVideo& video = videos.emplace_back(DemoVideo{prefix + ".mp4", prefix + "-substream.mp4"});
    if (std::filesystem::exists(video.main_stream) && std::filesystem::exists(video.substream)) continue;
    encoders.try_emplace(seed, make_command(seed, video), STDERR_FILENO);
  }
  if (!encoders.empty()) fmt::print(stderr, "Generating the demo's video with ffmpeg...\n");
  for (auto& [seed, encoder] : encoders) {
    const std::string failure = encoder.wait_for_exit();
    if (!failure.empty()) throw std::runtime_error("ffmpeg " + failure);
    for (const auto& path : {videos[seed].main_stream, videos[seed].substream}) {
      std::filesystem::rename(get_partial_path(path), path);
    }
  }
  return videos;
}

}  // namespace ridgeline
