// One viewer of the test bed. Only `ridgeline up` starts it: ridgeline-viewer SPEC_FILE ENDPOINTS_FILE SLOT.
#include <fmt/format.h>

#include <cstring>

#include "client/websocket/websocket_network.h"
#include "runtime/program.h"
#include "runtime/text_file.h"
#include "testbed/node/testbed_platform.h"
#include "testbed/node/viewer_spec.h"

namespace ridgeline {
namespace {

constexpr Duration kControlInterval = 50ms;

ViewerSpec read_viewer_spec(const std::filesystem::path& path) {
  const std::string bytes = read_text_file(path);
  ViewerSpec spec;
  if (bytes.size() != sizeof(spec)) throw ConfigError(path.string() + ": malformed viewer specification");
  std::memcpy(&spec, bytes.data(), sizeof(spec));
  return spec;
}

// Passes the changes in the cameras' focus faults to a viewer.
class FocusTracker {
 public:
  FocusTracker(const ControlBlock& control, std::uint32_t camera_count)
      : control_(control), is_focused_(camera_count) {}

  void update_viewer(EventLoop& loop, WorkloadViewer& viewer) {
    const ControlHeader& header = control_.get_header();
    const std::uint32_t version = header.focus_version;
    if (std::exchange(version_, version) == version) return;
    for (CameraId camera = 0; camera < is_focused_.size(); ++camera) {
      if (control_.get_slots()[header.first_camera_slot + camera].get_faults().is_focused == is_focused_[camera])
        continue;
      is_focused_[camera].flip();
      viewer.set_focus(loop.get_now(), {&camera, 1}, is_focused_[camera]);
    }
    loop.request_poll();
  }

 private:
  const ControlBlock& control_;
  std::uint32_t version_ = 0;
  std::vector<bool> is_focused_;
};

int run_viewer(const ViewerSpec& spec, const Endpoints& endpoints, std::size_t slot) {
  const NodeId id{Role::kViewer, spec.viewer};
  const bool has_parts = spec.kind != ViewerSpec::Kind::kWorkload;
  TestbedPlatform platform(id, slot, {},
                           make_recorder_name(id) + (has_parts ? fmt::format("-{}", spec.recorder.part_index) : ""));
  const TestbedClock& clock = platform.get_clock();
  HistoryWriter& writer = platform.get_history_writer();
  boost::asio::io_context io_context{1};
  EventLoop loop(io_context, clock);
  WebSocketOptions options;
  if (spec.read_rate.bits_per_second > 0) options.get_read_rate_limit = [&] { return spec.read_rate; };
  const std::unique_ptr<WiredNetwork> network = make_websocket_network(loop, endpoints, options);
  NodeContext context = platform.make_context(id);
  context.network = network.get();

  const auto run_while = [&](Node& node, const auto& should_continue) {
    loop.start(platform.wrap_node(node));
    const auto work = boost::asio::make_work_guard(io_context);
    while (should_continue()) io_context.run_for(kControlInterval);
    return 0;
  };
  if (spec.kind == ViewerSpec::Kind::kRecording) {
    return run_while(*make_recording_viewer(context, spec.viewer, spec.recorder, writer, clock), [] { return true; });
  }
  if (spec.kind == ViewerSpec::Kind::kSeeking)
    return run_while(*make_seeking_viewer(context, spec.recorder, writer, clock), [] { return true; });
  if (spec.kind == ViewerSpec::Kind::kReadBack) {
    const std::unique_ptr<ArchiveReadBack> reader = make_archive_read_back(context, spec.recorder, writer, clock);
    return run_while(*reader, [&] { return !reader->is_finished(); });
  }
  const std::unique_ptr<WorkloadViewer> viewer = make_workload_viewer(context, spec.workload, writer, clock);
  FocusTracker focus(platform.get_control_block(), spec.workload.camera_count);
  return run_while(*viewer, [&] {
    focus.update_viewer(loop, *viewer);
    return true;
  });
}

}  // namespace
}  // namespace ridgeline

int main(int argument_count, char** arguments) {
  using namespace ridgeline;
  return run_program("ridgeline-viewer", [&] {
    if (argument_count != 4) throw ConfigError("only `ridgeline up` starts this program; see `ridgeline watch`");
    return run_viewer(read_viewer_spec(arguments[1]), read_endpoints_file(arguments[2]), std::stoul(arguments[3]));
  });
}
