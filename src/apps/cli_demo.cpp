#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>

#include "apps/cli.h"
#include "apps/run_display.h"
#include "demo_scenario.h"
#include "testbed/up/child_process.h"
#include "testbed/up/host_capacity.h"

namespace ridgeline {
namespace {

constexpr double kCamerasPerCore = 3;
constexpr int kMaxDefaultCameraCount = 24;

struct DemoArguments {
  std::filesystem::path output_directory = "out/demo";
  int camera_count = 0;
};

// A 720p test pattern with a running timestamp, encoded as a lookout's camera would. Kept for later runs.
std::filesystem::path generate_video(const std::filesystem::path& directory) {
  std::filesystem::path path = std::filesystem::absolute(directory / "demo.mp4");
  if (std::filesystem::exists(path)) return path;
  fmt::print(stderr, "Generating the demo's video with ffmpeg...\n");
  std::filesystem::create_directories(directory);
  const std::string partial_path = path.string() + ".partial";
  std::vector<std::string> command = CLI::detail::split(
      "ffmpeg -nostdin -v error -y -f lavfi -i testsrc2=size=1280x720:rate=30:duration=20 -c:v libx264 -preset "
      "veryfast "
      "-pix_fmt yuv420p -b:v 1500k -maxrate 2000k -bufsize 2000k -g 60 -sc_threshold 0 -bf 0 -f mp4",
      ' ');
  command.push_back(partial_path);
  const std::string failure = ChildProcess(command, STDERR_FILENO).wait_for_exit();
  if (!failure.empty()) throw std::runtime_error("ffmpeg " + failure);
  std::filesystem::rename(partial_path, path);
  return path;
}

void print_instructions(const Scenario& scenario, const UpOptions& options, const Endpoints& endpoints) {
  const TopologySettings& topology = scenario.topology;
  fmt::print("{} cameras, {} relays, {} gateways and {} archive nodes are running, each as its own process.\n\n",
             topology.camera_count, topology.relay_count, topology.gateway_positions.size(), topology.archive_count);
  const std::string& url = endpoints.gateway_urls.front();
  if (std::filesystem::is_directory(options.get_console_directory())) {
    fmt::print("  Console:  {}/#token={}\n", url, endpoints.token);
  }
  fmt::print("  Watch:    ffplay '{}/api/v1/cameras/0/live.ts?token={}'\n", url, endpoints.token);
  fmt::print("  Status:   {} status --endpoints {}\n\nCtrl-C stops everything.\n",
             (options.program_directory / "ridgeline").string(),
             (options.output_directory / "endpoints.json").string());
  std::fflush(stdout);
}

int run_demo(const DemoArguments& arguments) {
  const int default_count =
      std::clamp(static_cast<int>(kCamerasPerCore * count_usable_cores()), 2, kMaxDefaultCameraCount);
  const int camera_count = arguments.camera_count > 0 ? arguments.camera_count : default_count;
  Scenario scenario =
      parse_scenario(kDemoScenarioText, "demo.toml", {fmt::format("topology.camera_count={}", camera_count)});
  scenario.video.source = generate_video(arguments.output_directory);

  RunDisplay display;
  UpOptions options = display.make_options();
  options.output_directory = arguments.output_directory;
  options.records_history = false;
  options.on_ready = [&](const Endpoints& endpoints) { print_instructions(scenario, options, endpoints); };
  run_scenario(scenario, options);
  return 0;
}

Subcommand::Action define_demo(CLI::App& app) {
  auto arguments = std::make_shared<DemoArguments>();
  app.add_option("--output", arguments->output_directory, "Where to keep the demo's files [out/demo]")
      ->type_name("DIR");
  app.add_option("--cameras", arguments->camera_count, "Camera count [by core count]")->check(CLI::Range(1, 64));
  return [arguments] { return run_demo(*arguments); };
}

const Subcommand kDemo("demo", "Carry H.264 through a small emulated valley until Ctrl-C (the default)", define_demo);

}  // namespace
}  // namespace ridgeline
