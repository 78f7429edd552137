#include "testbed/simulator/campaign.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "runtime/text_file.h"
#include "testbed/analysis/checker.h"
#include "testbed/analysis/delivery.h"
#include "testbed/analysis/exemptions.h"
#include "testbed/analysis/violations.h"
#include "testbed/simulator/simulation.h"

namespace ridgeline {
namespace {

using analysis::BlockHistory;
using analysis::History;

bool has_weather(const History& history, analysis::Time time) {
  int active_count = 0;
  for (const analysis::Fault& fault : history.faults) {
    if (fault.action == "weather" && fault.time <= time) active_count += fault.is_undo ? -1 : 1;
  }
  return active_count > 0;
}

// Without link retries, promise 5 needs a route that loses at most 30% of the symbols. So a block is exempt
// if its route worked but lost more in weather. A block of which nothing arrived may have had no route, and
// counts.
bool has_gap_apart_from_weather_loss(History history) {
  for (auto& [id, camera] : history.cameras) {
    for (BlockHistory& block : camera.main.captured) {
      const std::uint64_t received_count = block.received_symbol_count.value_or(0);
      block.is_exempt = received_count > 0 && received_count * 100 < block.sent_symbol_count * 70 &&
                        has_weather(history, block.capture.get_period().end);
    }
  }
  return find_violations(history)[static_cast<std::size_t>(analysis::Violation::kSlowReroute)].count > 0;
}

// The promises forbid wrong answers. This adds that, once the faults have ended, video is live again and the archive
// gets what it missed.
std::optional<std::string> check_recovery(const History& history) {
  const analysis::Exemptions exemptions(history);
  const analysis::Period last_period{history.drain_end - 15s, history.drain_end - 5s};
  for (const auto& [id, camera] : history.cameras) {
    const auto outcomes =
        compute_outcomes(camera.main, camera.main.viewer_events.at(history.recording_viewers.front()));
    Duration live_duration{};
    for (std::size_t index = 0; index < outcomes.size(); ++index) {
      const BlockHistory& block = camera.main.captured[index];
      if (outcomes[index].is_on_time) live_duration += last_period.intersect(block.capture.get_period()).get_length();
      if (history.is_measured(block) && !block.saved_time && !exemptions.may_be_lost_with_camera(id, block)) {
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

std::optional<std::string> run_campaign_scenario(const std::string& text,
                                                 const std::filesystem::path& output_directory) {
  // The nodes would log every injected I/O error.
  spdlog::set_level(spdlog::level::off);
  const std::filesystem::path scenario_path = output_directory / "scenario.toml";
  std::filesystem::create_directories(output_directory);
  write_text_file(scenario_path, text);
  const Scenario scenario = load_scenario(scenario_path);
  const nlohmann::ordered_json report = run_simulation(scenario, {output_directory, 1});

  CheckResult result = check_history(output_directory);
  const bool has_retries = scenario.protocol.link_retry_limit != 0;
  Verdict& rerouting = result.verdicts[4];
  if (!has_retries && rerouting.status == Verdict::Status::kViolated &&
      !has_gap_apart_from_weather_loss(analysis::read_history(output_directory))) {
    rerouting = {Verdict::Status::kNotApplicable, "weather without link retries"};
  }
  if (!result.is_passed()) return format_check_result(result);
  if (const double drop_count = report["frame_drops"]["hop_limit"]; drop_count > 0) {
    return fmt::format("{} frames reached the hop limit, so a route had a loop\n", drop_count);
  }
  // A system that saves nothing would keep promise 3.
  if (report["saved_ratio"] == 0) return "no block was saved\n";
  if (scenario.drain < kRecoveryDrain) return std::nullopt;
  return check_recovery(analysis::read_history(output_directory));
}

std::optional<std::string> run_campaign_seed(std::uint64_t seed, const std::filesystem::path& output_directory) {
  for (const auto generate_scenario : {generate_campaign_scenario, generate_sparse_scenario, generate_radio_scenario}) {
    if (auto failure = run_campaign_scenario(generate_scenario(seed), output_directory)) return failure;
  }
  if (seed % 2 == 1) {
    const auto generate_scenario = seed % 4 == 3 ? generate_shortage_scenario : generate_steal_scenario;
    if (auto failure = run_campaign_scenario(generate_scenario(seed), output_directory)) return failure;
    return run_campaign_scenario(generate_uplink_scenario(seed), output_directory);
  }
  if (seed % 4 == 2) return run_campaign_scenario(generate_disk_scenario(seed), output_directory);
  return run_campaign_scenario(generate_membership_scenario(seed), output_directory);
}

}  // namespace ridgeline
