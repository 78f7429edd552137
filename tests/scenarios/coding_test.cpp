// Promise 4 and the coding switches, on a 12-hop chain without retransmission.
#include <fmt/format.h>

#include "scenarios/scenario_run.h"

namespace ridgeline {
namespace {

constexpr const char* kChain = R"(
duration_s = 30
topology = {layout = "chain", hop_count = 12, camera_count = 3}
protocol.link_retry_limit = 0
video.bitrate_kbit_s = 500
viewers.count = 0
)";

std::string format_links(int burst_ms, double link_loss) {
  return fmt::format("radio={{burst_ms = [{0}, {0}], loss = [{1}, {1}], drift_period_s = 0}}", burst_ms, link_loss);
}

TEST(Coding, DecodesAtThirtyPercentSymbolLossWithoutRetransmission) {
  // A sender pauses during a fade, so longer bursts need a higher link loss for the same symbol loss on the route.
  for (const auto& [burst_ms, link_loss] : {std::pair{5, 0.028}, {25, 0.046}, {100, 0.07}}) {
    SCOPED_TRACE(burst_ms);
    const ScenarioRun run(kChain, {format_links(burst_ms, link_loss), "duration_s=200"});
    EXPECT_EQ(run.get_check_result().verdicts[3].status, Verdict::Status::kHolds);
    EXPECT_GE(run.get_figure("/route_symbol_loss/p50"), 0.26);
    // The verdict leaves out any camera whose loss exceeds 30%. This ratio covers them all.
    EXPECT_GE(run.get_figure("/on_time_ratio"), 0.99);
    EXPECT_LE(run.get_figure("/camera_send_ratio"), 2.6);
  }
}

// Most cameras lose over 30% here, so promise 4 may not apply. Its limit holds all the same.
TEST(Coding, DecodesJustAboveThirtyPercentSymbolLossInLongFades) {
  const ScenarioRun run(kChain, {format_links(100, 0.078), "duration_s=200"});
  EXPECT_NE(run.get_check_result().verdicts[3].status, Verdict::Status::kViolated);
  EXPECT_GE(run.get_figure("/route_symbol_loss/p50"), 0.26);
  EXPECT_GE(run.get_figure("/on_time_ratio"), 0.99);
  EXPECT_LE(run.get_figure("/camera_send_ratio"), 2.6);
}

TEST(Coding, DecodesWithTheWholeLossOnTwoLinks) {
  for (const int burst_ms : {100, 250}) {
    for (const char* seed : {"seed=1", "seed=2", "seed=3"}) {
      SCOPED_TRACE(fmt::format("{} ms, {}", burst_ms, seed));
      const ScenarioRun run(kChain, {format_links(burst_ms, 0.35), seed, "duration_s=300", "topology.hop_count=2",
                                     "topology.camera_count=4", "topology.gateway_count=1"});
      EXPECT_EQ(run.get_check_result().verdicts[3].status, Verdict::Status::kHolds);
      EXPECT_GE(run.get_figure("/route_symbol_loss/p50"), 0.17);
    }
  }
}

TEST(Coding, DecodesInFadesOf250Milliseconds) {
  const ScenarioRun run(kChain, {format_links(250, 0.1), "duration_s=300"});
  EXPECT_EQ(run.get_check_result().verdicts[3].status, Verdict::Status::kHolds);
  EXPECT_GE(run.get_figure("/route_symbol_loss/p50"), 0.26);
}

// Such fades also freeze pictures for as long as they last, so only promise 4 is judged. Its verdict counts only the
// blocks that were sent, so this returns the highest share of shed video.
double expect_decode_ratio(std::vector<std::string> overrides, int seed_count) {
  double max_shed_ratio = 0;
  overrides.emplace_back();
  for (int seed = 1; seed <= seed_count; ++seed) {
    overrides.back() = fmt::format("seed={}", seed);
    const TemporaryDirectory directory;
    const auto report = run_simulation(parse_scenario(kChain, "scenario.toml", overrides), {directory.get_path(), 1});
    max_shed_ratio = std::max(max_shed_ratio, report.at("shed_ratio").get<double>());
    const CheckResult result = check_history(directory.get_path());
    EXPECT_EQ(result.verdicts[3].status, Verdict::Status::kHolds)
        << "seed " << seed << ": " << format_check_result(result);
  }
  return max_shed_ratio;
}

TEST(Coding, DecodesInFadesOfOneSecond) { expect_decode_ratio({format_links(1000, 0.05), "duration_s=100"}, 16); }

TEST(Coding, DecodesInLongFadesOnARadioWithLittleSpareAirtime) {
  const double max_shed_ratio =
      expect_decode_ratio({format_links(250, 0.37), "radio.rate_mbit_s=5", "video.bitrate_kbit_s=400", "duration_s=90",
                           "topology.hop_count=2", "topology.camera_count=1", "topology.gateway_count=1"},
                          12);
  EXPECT_LE(max_shed_ratio, 0.01);
}

// One test for all seeds would come near the timeout under the sanitizers.
class CodingSeed : public testing::TestWithParam<int> {};

INSTANTIATE_TEST_SUITE_P(OtherSeeds, CodingSeed, testing::Range(77, 89), testing::PrintToStringParamName());

TEST_P(CodingSeed, KeepsTheSendRatioInLongFades) {
  const ScenarioRun run(kChain, {format_links(100, 0.078), "duration_s=200", fmt::format("seed={}", GetParam())});
  EXPECT_LE(run.get_figure("/camera_send_ratio"), 2.6);
}

// A camera sends less repair here, so the cases above do not imply these.
TEST(Coding, DecodesAtLowerSymbolLossWithoutRetransmission) {
  for (const int burst_ms : {5, 25, 100}) {
    SCOPED_TRACE(burst_ms);
    const ScenarioRun run(kChain, {format_links(burst_ms, 0.025), "duration_s=100"});
    EXPECT_EQ(run.get_check_result().verdicts[3].status, Verdict::Status::kHolds);
    EXPECT_GE(run.get_figure("/route_symbol_loss/p50"), 0.1);
    EXPECT_LE(run.get_figure("/route_symbol_loss/p99"), 0.3);
  }
}

TEST(Coding, SpendsLittleOnACleanRoute) {
  const ScenarioRun run(kChain, {format_links(25, 0.001), "video.bitrate_kbit_s=1500", "warmup_s=20"});
  EXPECT_GE(run.get_figure("/on_time_ratio"), 0.99);
  EXPECT_LE(run.get_figure("/camera_send_ratio"), 1.3);
}

TEST(Coding, LossDrivenRedundancyDelivers) {
  const ScenarioRun run(kChain, {format_links(25, 0.04), "protocol.redundancy=total_loss"});
  EXPECT_GE(run.get_figure("/on_time_ratio"), 0.99);
}

}  // namespace
}  // namespace ridgeline
