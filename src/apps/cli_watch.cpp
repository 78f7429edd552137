#include <fmt/format.h>

#include <map>

#include "apps/age_monitor.h"
#include "apps/cli_gateway.h"
#include "client/gap_filter.h"
#include "client/overload_policy.h"
#include "gateway/http/live_muxing.h"
#include "gateway/http/utc_text.h"

namespace ridgeline {
namespace {

constexpr Duration kReportInterval = 1s;
constexpr Duration kPlayInterval = 50ms;

struct WatchOptions {
  GatewayOptions gateway;
  std::vector<std::string> cameras;
  std::string stream = "main";
  double duration_s = 0;
  bool writes_video = false;
  bool needs_idr_keyframes = false;
  bool terminates_frames = false;
  bool prints_json = false;
  bool is_recording = false;
};

std::string describe_reduction(std::optional<GapCause> cause) {
  return cause ? fmt::format(" in reduced quality ({})", to_string(*cause)) : " in reduced quality";
}

// Prints each camera's state once a second, and every gap as it is reported.
class Watcher final : public ViewerClient::Listener {
 public:
  Watcher(const WatchOptions& options, const RemoteClient& host)
      : choice_(kStreamChoices.at(options.stream)),
        is_recording_(options.is_recording),
        prints_json_(options.prints_json),
        terminates_frames_(options.terminates_frames),
        report_file_(options.writes_video ? stderr : stdout),
        muxer_(options.writes_video
                   ? make_muxer(options.needs_idr_keyframes ? Container::kMpegTsWithIdrKeyframes : Container::kMpegTs)
                   : nullptr) {
    for (const std::string& text : options.cameras) {
      const CameraId camera = host.resolve_camera(text);
      cameras_[camera] = {.playout = Playout(choice_), .overload_policy = OverloadPolicy(host.has_substream(camera))};
    }
  }

  // A camera sends its substream only if the mesh needs it, so on a slow line the best stream has to request it.
  void update_subscriptions(MonotonicTime now, ViewerClient& client) {
    for (auto& [id, camera] : cameras_) {
      if (camera.stall_cause == GapCause::kSlowConnection) record_slow_connection(now, camera);
      const bool is_dark = camera.stall_cause == GapCause::kNoRoute || camera.stall_cause == GapCause::kGatewayFailover;
      OverloadPolicy& policy = camera.overload_policy;
      if (is_dark && camera.subscription == StreamChoice::kSubstream) policy.restart_substream_timeout(now);
      const bool requests_substream = policy.should_request_substream(now) && camera.playout.can_play_substream();
      const StreamChoice choice =
          requests_substream && policy.should_use_substream(now) ? StreamChoice::kSubstream : choice_;
      SubscriptionOptions options = Playout::make_options(choice);
      options.requests_substream = options.requests_substream || requests_substream;
      if (camera.subscription == choice && camera.requests_substream == requests_substream) {
        client.set_substream_request(now, id, options.requests_substream || camera.playout.needs_substream());
        continue;
      }
      camera.playout.handle_new_subscription();
      camera.subscription = choice;
      camera.requests_substream = requests_substream;
      camera.has_substream_started = false;
      options.is_recording = is_recording_;
      client.subscribe(now, id, options);
    }
  }

  void handle_live_block(MonotonicTime now, const Block& block, Duration age) override {
    CameraState& camera = cameras_[block.header.camera];
    camera.received_bytes += block.media.size();
    camera.latency = std::max(camera.latency, age);
    if (block.header.stream == StreamKind::kMain) camera.gap_filter.record_block(block.header.id);
    camera.playout.handle_live_block(now, block, age);
    play_live_frames(now, block.header);
  }

  void handle_early_frame(MonotonicTime now, const EarlyFrame& frame, Duration age) override {
    cameras_[frame.header.camera].playout.handle_early_frame(now, frame, age);
    play_live_frames(now, frame.header);
  }

  void handle_priming_block(MonotonicTime now, const Block& block, Duration age) override {
    CameraState& camera = cameras_[block.header.camera];
    if (block.header.stream == StreamKind::kMain) camera.gap_filter.record_block(block.header.id);
    camera.playout.handle_priming_block(now, block, age);
    play_frames(now, camera);
  }

  void handle_recovered_block(MonotonicTime now, const Block& block, Duration age) override {
    CameraState& camera = cameras_[block.header.camera];
    // Beside the main stream, a slow line makes the substream late too.
    if (block.header.stream == StreamKind::kSubstream) camera.overload_policy.restart_substream_timeout(now);
    camera.playout.handle_recovered_block(now, block, age);
    play_frames(now, camera);
  }

  void handle_missing(MonotonicTime now, CameraId camera, BlockId first, BlockId last, GapCause cause) override {
    if (cause == GapCause::kSlowConnection) record_slow_connection(now, cameras_[camera]);
    if (const std::optional<BlockId> first_unreported = cameras_[camera].gap_filter.admit_gap(first, last))
      print_gap(camera, StreamKind::kMain, *first_unreported, last, cause);
  }

  void handle_missing_substream(MonotonicTime /*now*/, CameraId camera, BlockId first, BlockId last,
                                GapCause cause) override {
    const CameraState& state = cameras_[camera];
    const bool is_played = state.subscription == StreamChoice::kSubstream || state.stream == StreamKind::kSubstream;
    if (is_played && state.has_substream_started) print_gap(camera, StreamKind::kSubstream, first, last, cause);
  }

  void handle_stall(MonotonicTime /*now*/, CameraId camera, BlockId /*first*/, GapCause cause) override {
    cameras_[camera].stall_cause = cause;
  }

  // Plays the pieces whose delay has ended.
  void play_due_frames(MonotonicTime now) {
    for (auto& [id, camera] : cameras_) {
      if (camera.playout.get_release_time() <= now) play_frames(now, camera);
    }
  }

  void report_cameras(MonotonicTime now, std::optional<GatewayId> gateway, const AgeMonitor& ages) {
    for (auto& [id, camera] : cameras_) {
      const double bitrate_kbit_s =
          static_cast<double>(std::exchange(camera.received_bytes, 0)) * 8e-3 / to_seconds(kReportInterval);
      const double latency_ms = to_milliseconds(std::exchange(camera.latency, {}));
      const auto age = camera.last_capture_time ? std::optional(now - *camera.last_capture_time) : std::nullopt;
      const bool is_live = age && *age <= kLiveDeadline;
      const bool is_reduced = is_live && camera.stream == StreamKind::kSubstream;
      std::string_view state = is_live ? "live" : "waiting_for_keyframe";
      if (camera.stall_cause && !is_reduced) state = to_string(*camera.stall_cause);
      if (!gateway) state = "no_gateway";
      const auto still_time = is_reserve_cause(camera.stall_cause) ? ages.find_still_time(id) : std::nullopt;
      std::string age_text = age ? fmt::format("picture {:.2f} s old", to_seconds(*age)) : "no picture yet";
      if (still_time) age_text = fmt::format("archived still {:.0f} s old", to_seconds(now - *still_time));
      const auto reduction_cause = camera.requests_substream ? GapCause::kSlowConnection : camera.stall_cause;
      print_event({{"event", "state"},
                   {"camera", id},
                   {"state", state},
                   {"stream", camera.stream == StreamKind::kMain ? "main" : "substream"},
                   {"bitrate_kbit_s", std::lround(bitrate_kbit_s)},
                   {"max_latency_ms", latency_ms},
                   {"picture_age_ms", age ? nlohmann::ordered_json(to_milliseconds(*age)) : nullptr},
                   {"still_age_ms", still_time ? nlohmann::ordered_json(to_milliseconds(now - *still_time)) : nullptr},
                   {"age_unverified", ages.is_age_unverified(id)}},
                  fmt::format("camera {}: {}{}, {:.0f} kbit/s, {}{}", id, state,
                              is_reduced ? describe_reduction(reduction_cause) : "", bitrate_kbit_s, age_text,
                              ages.is_age_unverified(id) ? ", age unverified" : ""));
    }
  }

 private:
  struct CameraState {
    Playout playout;
    OverloadPolicy overload_policy;
    // Of the main stream.
    GapFilter gap_filter;
    // Empty before the first.
    std::optional<StreamChoice> subscription;
    // Because of an overload.
    bool requests_substream = false;
    // Since the subscription. A camera skips a substream that nobody requests, so the range before its start is no gap.
    bool has_substream_started = false;
    std::optional<GapCause> stall_cause;
    // Of the newest frames that decode.
    StreamKind stream = StreamKind::kMain;
    std::optional<MonotonicTime> last_capture_time;
    // The total and the maximum since the last report.
    std::size_t received_bytes = 0;
    Duration latency{};
  };

  void record_slow_connection(MonotonicTime now, CameraState& camera) const {
    if (choice_ == StreamChoice::kBest && camera.subscription == choice_) camera.overload_policy.record_overload(now);
  }

  void print_gap(CameraId camera, StreamKind stream, BlockId first, BlockId last, GapCause cause) const {
    const bool is_main = stream == StreamKind::kMain;
    // Block numbers exceed what JavaScript's numbers hold exactly.
    print_event({{"event", "missing"},
                 {"camera", camera},
                 {"stream", is_main ? "main" : "substream"},
                 {"first_block", std::to_string(first.to_number())},
                 {"last_block", std::to_string(last.to_number())},
                 {"cause", to_string(cause)}},
                fmt::format("camera {}: {} missing ({})", camera, is_main ? "video" : "substream", to_string(cause)));
  }

  void play_live_frames(MonotonicTime now, const BlockHeader& header) {
    CameraState& camera = cameras_[header.camera];
    if (header.stream == StreamKind::kMain || camera.subscription == StreamChoice::kSubstream)
      camera.stall_cause.reset();
    if (header.stream == StreamKind::kSubstream) {
      camera.has_substream_started = true;
      camera.overload_policy.restart_substream_timeout(now);
    }
    play_frames(now, camera);
  }

  void play_frames(MonotonicTime now, CameraState& camera) {
    Bytes output;
    while (const std::optional<Playout::Piece> piece = camera.playout.take_piece(now)) {
      camera.stream = piece->frames.header.stream;
      camera.last_capture_time = piece->capture_time;
      if (muxer_) mux_live_piece(*muxer_, *piece, output);
    }
    if (terminates_frames_) terminate_last_frame(output);
    if (!output.empty()) write_all(STDOUT_FILENO, output);
  }

  void print_event(nlohmann::ordered_json event, const std::string& text) const {
    const std::string time = format_utc(std::chrono::floor<Duration>(std::chrono::system_clock::now()));
    event["time"] = time;
    fmt::print(report_file_, "{}\n", prints_json_ ? event.dump() : fmt::format("{:.19}Z {}", time, text));
    std::fflush(report_file_);
  }

  StreamChoice choice_;
  bool is_recording_;
  bool prints_json_;
  bool terminates_frames_;
  std::FILE* report_file_;
  std::unique_ptr<Muxer> muxer_;
  std::map<CameraId, CameraState> cameras_;
};

Task<> report_periodically(RemoteClient& host, Watcher& watcher, AgeMonitor& ages, Duration duration) {
  const ClientHost::Action report = [&](ViewerClient& client, MonotonicTime now) {
    watcher.report_cameras(now, client.get_active_gateway(), ages);
  };
  asio::steady_timer timer(host.get_executor());
  const ClientHost::Action play = [&](ViewerClient& client, MonotonicTime now) {
    watcher.update_subscriptions(now, client);
    watcher.play_due_frames(now);
    if (const std::optional<GatewayId> gateway = client.get_active_gateway()) ages.poll(now, *gateway);
  };
  host.use_client(play);
  for (Duration elapsed{}; duration == Duration::zero() || elapsed < duration; elapsed += kReportInterval) {
    const auto report_time = std::chrono::steady_clock::now() + kReportInterval;
    for (auto time = std::chrono::steady_clock::now(); time < report_time; time = std::chrono::steady_clock::now()) {
      co_await wait_for_timer(timer, std::min(time + kPlayInterval, report_time));
      host.use_client(play);
    }
    host.use_client(report);
  }
}

int watch_cameras(const WatchOptions& options) {
  if (options.writes_video && options.cameras.size() > 1) throw ConfigError("--video takes one CAMERA");
  if (options.writes_video && ::isatty(STDOUT_FILENO) != 0) {
    throw ConfigError("--video writes MPEG-TS to standard output; pipe it to a player, as in `| vlc -`");
  }
  const Endpoints endpoints = options.gateway.resolve_endpoints();
  RemoteClient host(endpoints);
  Watcher watcher(options, host);
  AgeMonitor ages(endpoints, options.cameras.size() == 1 ? std::optional(host.resolve_camera(options.cameras.front()))
                                                         : std::nullopt);
  host.start(watcher);
  try {
    host.run_task(report_periodically(host, watcher, ages, from_seconds(options.duration_s)));
  } catch (const std::system_error& error) {
    // Closing the player is the usual way to stop.
    if (error.code() != std::errc::broken_pipe) throw;
  }
  return 0;
}

const Subcommand kWatch("watch", "Follow live cameras, failing over between gateways", [](CLI::App& app) {
  auto options = std::make_shared<WatchOptions>();
  app.add_option("CAMERA", options->cameras, "Camera ids or names")->required();
  CLI::Option* const video =
      app.add_flag("--video", options->writes_video, "Write MPEG-TS to standard output, and reports to standard error");
  app.add_flag("--idr-keyframes", options->needs_idr_keyframes, "Transcode H.264 with open GOPs, as HLS requires")
      ->needs(video);
  app.add_flag("--terminate-frames", options->terminates_frames, "Mark the end of each frame for FFmpeg's demuxer")
      ->needs(video);
  app.add_option("--stream", options->stream, "main, substream, or best: the substream in an outage or on a slow line")
      ->check(CLI::IsMember(kStreamChoices))
      ->capture_default_str();
  app.add_flag("--recording", options->is_recording, "Do not give the cameras a watched camera's priority");
  app.add_option("--duration-s", options->duration_s, "Stop after this many seconds; 0 runs until Ctrl-C")
      ->check(CLI::Range(0.0, 1e9));
  app.add_flag("--json", options->prints_json, "Print one JSON object per line");
  options->gateway.add_options(app);
  return Subcommand::Action([options] { return watch_cameras(*options); });
});

}  // namespace
}  // namespace ridgeline
