#include "testbed/simulator/campaign.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "runtime/text_file.h"
#include "testbed/analysis/checker.h"
#include "testbed/analysis/delivery.h"
#include "testbed/simulator/simulation.h"

namespace ridgeline {
namespace {

using analysis::BlockHistory;
using analysis::History;

// Whether the block's only copy may have been in the camera's memory when it stopped, or on its disk when that failed.
bool is_lost_with_camera(const History& history, CameraId camera, const BlockHistory& block) {
  constexpr Duration kMaxTimeInMemory = 5s;
  static const std::set<std::string> kStopActions{"kill", "power_loss", "pause"};
  static const std::set<std::string> kDiskActions{"wipe", "rollback", "bit_rot", "disk_full", "fsync_failure"};
  return !block.has_epoch || std::ranges::any_of(history.faults, [&](const analysis::Fault& fault) {
    const Duration age = fault.time - block.capture.time;
    return age >= 0s && std::ranges::count(fault.nodes, NodeId{Role::kCamera, camera}) > 0 &&
           (kDiskActions.contains(fault.action) || (kStopActions.contains(fault.action) && age < kMaxTimeInMemory));
  });
}

// The promises forbid wrong answers. This adds that, once the faults have ended, video is live again and the archive
// gets what it missed.
std::optional<std::string> check_recovery(const History& history) {
  const analysis::Period last_period{history.drain_end - 15s, history.drain_end - 5s};
  for (const auto& [id, camera] : history.cameras) {
    const auto outcomes = compute_outcomes(camera, camera.viewer_events.at(history.recording_viewers.front()));
    Duration live_duration{};
    for (std::size_t index = 0; index < outcomes.size(); ++index) {
      const BlockHistory& block = camera.captured[index];
      if (outcomes[index].is_on_time) live_duration += last_period.intersect(block.capture.get_period()).get_length();
      if (history.is_measured(block) && !block.saved_time && !is_lost_with_camera(history, id, block)) {
        return fmt::format("camera {}: block {}, captured at time_us {}, was never saved\n", id, block.number,
                           block.capture.time.count());
      }
    }
    if (live_duration < last_period.get_length() * 9 / 10) {
      return fmt::format("camera {}: only {} of {} s were live long after the faults\n", id, to_seconds(live_duration),
                         to_seconds(last_period.get_length()));
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::string> run_campaign_seed(std::uint64_t seed, const std::filesystem::path& output_directory) {
  // The nodes would log every injected I/O error.
  spdlog::set_level(spdlog::level::off);
  const std::filesystem::path scenario_path = output_directory / "scenario.toml";
  std::filesystem::create_directories(output_directory);
  write_text_file(scenario_path, generate_campaign_scenario(seed));
  const Scenario scenario = load_scenario(scenario_path);
  const nlohmann::ordered_json report = run_simulation(scenario, {output_directory, 1});

  CheckResult result = check_history(output_directory);
  // Without retries, weather loses over half of a route's symbols. That is a gap although no relay has failed.
  const bool has_retries = scenario.protocol.link_retry_limit != 0;
  if (!has_retries && std::ranges::count(scenario.events, Action::kWeather, &Event::action) > 0) {
    result.verdicts[4] = {Verdict::Status::kNotApplicable, "weather without link retries"};
  }
  if (!result.is_passed()) return format_check_result(result);
  if (const double drop_count = report["frame_drops"]["hop_limit"]; drop_count > 0) {
    return fmt::format("{} frames reached the hop limit, so a route had a loop\n", drop_count);
  }
  // A system that saves nothing would keep promise 3.
  if (report["saved_ratio"] == 0) return "no block was saved\n";
  if (scenario.drain < kRecoveryDrain || !has_retries) return std::nullopt;
  return check_recovery(analysis::read_history(output_directory));
}

}  // namespace ridgeline
