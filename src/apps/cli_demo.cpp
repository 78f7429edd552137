#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>

#include "apps/cli.h"
#include "apps/demo_detector.h"
#include "apps/run_display.h"
#include "config/node_config.h"
#include "demo_scenario.h"
#include "runtime/program.h"
#include "runtime/text_file.h"
#include "testbed/up/child_process.h"

namespace ridgeline {
namespace {

constexpr double kCamerasPerCore = 2;
constexpr int kMaxDefaultCameraCount = 24;
// Long enough to watch a failover.
constexpr Duration kRestartDelay = 10s;

struct DemoArguments {
  std::filesystem::path output_directory = "out/demo";
  int camera_count = 0;
  bool skips_browser = false;
  bool skips_detector = false;
};

void name_cameras(NodeConfig& config) {
  static constexpr std::array kAdjectives{"Bald", "Cedar", "Eagle", "Granite", "Juniper", "Lone", "Signal", "Timber"};
  static constexpr std::array kLandforms{"Butte", "Peak", "Ridge", "Knob", "Saddle", "Point", "Mesa", "Bluff"};
  for (MapSite& site : config.http.directory.sites) {
    if (site.id.role != Role::kCamera) continue;
    const std::size_t index = site.id.index;
    site.name = fmt::format("{} {}", kAdjectives[index % kAdjectives.size()],
                            kLandforms[(index + index / kAdjectives.size()) % kLandforms.size()]);
  }
}

std::string make_console_url(const Endpoints& endpoints) {
  return fmt::format("{}/#token={}", endpoints.gateway_urls.front(), endpoints.token);
}

// The browser gets a private page that redirects, because any user can read a process's arguments.
void open_console(const std::filesystem::path& output_directory, const Endpoints& endpoints) {
  const std::filesystem::path path = std::filesystem::absolute(output_directory / "console.html");
  write_secret_file(path,
                    fmt::format(R"(<meta http-equiv="refresh" content="0; url={}">)", make_console_url(endpoints)));
  // setsid detaches the browser, which would otherwise end with the demo.
  ChildProcess({"setsid", "--fork", "xdg-open", path}, STDERR_FILENO).wait_for_exit();
}

bool has_display() { return std::getenv("DISPLAY") != nullptr || std::getenv("WAYLAND_DISPLAY") != nullptr; }

void print_instructions(const Scenario& scenario, const UpOptions& options, const Endpoints& endpoints,
                        bool has_detector) {
  const TopologySettings& topology = scenario.topology;
  fmt::print("{} cameras, {} relays, {} gateways and {} archive nodes are running, each as its own process.\n\n",
             topology.camera_count, topology.relay_count, topology.gateway_positions.size(), topology.archive_count);
  const std::string& url = endpoints.gateway_urls.front();
  if (std::filesystem::is_directory(options.get_console_directory())) {
    fmt::print("  Console:  {}\n", make_console_url(endpoints));
  }
  fmt::print("  Watch:    ffplay -analyzeduration 1 -threads 1 '{}/api/v1/cameras/0/live.ts?token={}'\n", url,
             endpoints.token);
  fmt::print("  Status:   {} status --endpoints {}\n", (options.program_directory / "ridgeline").string(),
             (options.output_directory / "endpoints.json").string());
  if (has_detector) fmt::print("  Smoke:    a simulated detection raises an alarm in the console within a minute\n");
  fmt::print("  Failover: pkill -f '{}'   (any killed node restarts after {:g} s)\n\nCtrl-C stops everything.\n",
             (std::filesystem::absolute(options.output_directory) / "nodes/gateway-0/").string(),
             to_seconds(kRestartDelay));
  std::fflush(stdout);
}

int run_demo(const DemoArguments& arguments) {
  const int default_count =
      std::clamp(static_cast<int>(kCamerasPerCore * count_usable_cores()), 2, kMaxDefaultCameraCount);
  const int camera_count = arguments.camera_count > 0 ? arguments.camera_count : default_count;
  Scenario scenario =
      parse_scenario(kDemoScenarioText, "demo.toml", {fmt::format("topology.camera_count={}", camera_count)});

  RunDisplay display;
  UpOptions options = display.make_options();
  options.output_directory = arguments.output_directory;
  options.records_history = false;
  options.restart_delay = kRestartDelay;
  std::map<CameraId, Position> camera_positions;
  options.adjust_node_config = [&](NodeConfig& config) {
    name_cameras(config);
    if (config.id.role == Role::kCamera) camera_positions[config.id.index] = config.mesh.position;
  };
  std::jthread detector;
  options.on_ready = [&](const Endpoints& endpoints) {
    print_instructions(scenario, options, endpoints, !arguments.skips_detector);
    if (!arguments.skips_detector) detector = start_demo_detector(endpoints, camera_positions);
    if (!arguments.skips_browser && has_display() && std::filesystem::is_directory(options.get_console_directory())) {
      open_console(options.output_directory, endpoints);
    }
  };
  run_scenario(scenario, options);
  return 0;
}

Subcommand::Action define_demo(CLI::App& app) {
  auto arguments = std::make_shared<DemoArguments>();
  app.add_option("--output", arguments->output_directory, "Where to keep the demo's files [out/demo]")
      ->type_name("DIR");
  app.add_option("--cameras", arguments->camera_count, "Camera count [by core count]")->check(CLI::Range(1, 64));
  app.add_flag("--no-browser", arguments->skips_browser, "Do not open the console in a browser");
  app.add_flag("--no-detector", arguments->skips_detector, "Post no simulated detections");
  return [arguments] { return run_demo(*arguments); };
}

const Subcommand kDemo("demo", "Carry H.264 through a small emulated valley until Ctrl-C (the default)", define_demo);

}  // namespace
}  // namespace ridgeline
