#include <fstream>

#include "analysis/sample_history.h"

namespace ridgeline {
namespace {

class ReportTest : public SampleHistoryTest {
 protected:
  // Expects the report to have each field of `expected`.
  void expect_fields(const json& expected, const ReportInputs& inputs = {}) {
    const json actual_fields = make_report(inputs).flatten();
    const json expected_fields = expected.flatten();
    for (const auto& [pointer, value] : expected_fields.items()) {
      ASSERT_TRUE(actual_fields.contains(pointer)) << pointer;
      if (value.is_number() && actual_fields[pointer].is_number()) {
        EXPECT_NEAR(actual_fields[pointer].get<double>(), value.get<double>(), 1e-9) << pointer;
      } else {
        EXPECT_EQ(actual_fields[pointer], value) << pointer;
      }
    }
  }
};

TEST_F(ReportTest, DescribesHealthyRun) {
  expect_fields(R"({"blocks_captured": 40, "captured_mbit_s": 2, "on_time_ratio": 1, "viewable_ratio": 1,
      "viewable_ratio_p1": 1, "viewable_ratio_min": 1, "watched_viewable_ratio": null, "saved_ratio": 1,
      "latency_ms": {"p50": 1200, "p99": 1200, "p999": 1200, "max": 1200}, "first_picture_ms": {"p50": null},
      "longest_gap_ms": 0, "recovery_ms": 0, "route_symbol_loss": {"p50": 0.1, "p99": 0.1}, "history_error": null,
      "diagnosis": {"decoded_to_saved_ms": {"p99": 300}, "captured_to_decoded_ms": {"p50": 1100}}})"_json);
}

TEST_F(ReportTest, WritesWhatItReturns) {
  const nlohmann::ordered_json report = write_report(write_history(), {});
  EXPECT_EQ(nlohmann::ordered_json::parse(std::ifstream(write_history() / "report.json")), report);
  EXPECT_FALSE(report.contains("cpu_cores"));
  EXPECT_THAT(format_report_summary(report), testing::HasSubstr("40 blocks, 2.0 Mbit/s"));
}

TEST_F(ReportTest, LossMakesRestOfGopUnviewable) {
  lose_blocks(kFirstRecorder, 0, 9, 9);
  expect_fields({{"on_time_ratio", 39.0 / 40},
                 {"viewable_ratio", 37.0 / 40},
                 {"viewable_ratio_p1", 17.0 / 20},
                 {"viewable_ratio_min", 17.0 / 20},
                 {"longest_gap_ms", 1000}});
}

TEST_F(ReportTest, LossInWarmUpCountsOnlyThroughItsGop) {
  lose_blocks(kFirstRecorder, 0, 3, 3);
  lose_blocks(kFirstRecorder, 0, 24, 26);
  expect_fields({{"on_time_ratio", 1}, {"viewable_ratio", 1}, {"longest_gap_ms", 0}});
  update_events(match_block("captured", 0, 4), {{"keyframe", false}});
  expect_fields({{"on_time_ratio", 1}, {"viewable_ratio", 36.0 / 40}});
}

TEST_F(ReportTest, WorseRecordingViewerCountsNotTheUnion) {
  lose_blocks(kFirstRecorder, 0, 11, 11);
  lose_blocks(kSecondRecorder, 1, 14, 15);
  expect_fields({{"on_time_ratio", 38.0 / 40}, {"viewable_ratio_min", 18.0 / 20}, {"longest_gap_ms", 2000}});
}

TEST_F(ReportTest, LateOrCorruptDeliveryIsNotOnTime) {
  update_events(match_delivery(kFirstRecorder, 0, 7), {{"time_us", to_us(9s + 1us)}});
  update_events(match_delivery(kFirstRecorder, 1, 7), {{"digest", "other"}});
  expect_fields({{"on_time_ratio", 38.0 / 40}});
}

TEST_F(ReportTest, WeighsRatiosByDuration) {
  update_events(match_block("captured", 0, 11), {{"duration_us", to_us(250ms)}});
  lose_blocks(kFirstRecorder, 0, 11, 11);
  remove_events(match_block("saved", 0, 11));
  update_events(match_block("saved", 0, 12), {{"time_us", to_us(29s + 1us)}});
  expect_fields({{"on_time_ratio", 39 / 39.25}, {"saved_ratio", 38 / 39.25}, {"longest_gap_ms", 250}});
}

TEST_F(ReportTest, HeadlineIsSecondWorstOfOneHundredAndOneCameras) {
  for (int camera = 2; camera < 100; ++camera) add_camera(camera);
  lose_blocks(kFirstRecorder, 70, 10, 11);
  lose_blocks(kFirstRecorder, 30, 11, 11);
  expect_fields({{"viewable_ratio_p1", 0.9}});
  add_camera(100);
  expect_fields(R"({"viewable_ratio_p1": 0.95, "viewable_ratio_min": 0.9,
                    "diagnosis": {"worst_cameras": [{"camera": 70}, {"camera": 30}]}})"_json);
}

TEST_F(ReportTest, CameraWithoutVideoCountsAsZeroUnlessItWasDown) {
  remove_blocks(1, 0, 27);
  expect_fields({{"viewable_ratio", 1}, {"viewable_ratio_min", 0}});
  add_fault(0s, "kill", "camera:1");
  expect_fields({{"viewable_ratio_min", 1}});
}

TEST_F(ReportTest, BlockWithoutEpochIsLostUnlessItGetsOne) {
  remove_blocks(0, 11, 11);
  for (const Duration capture_time : {11s, 12s}) {
    add_event("captured_without_epoch", 13s,
              {{"camera", 0},
               {"capture_us", to_us(capture_time)},
               {"duration_us", to_us(1s)},
               {"bytes", 125'000},
               {"keyframe", false},
               {"digest", capture_time == 12s ? "0/12" : "lost"}});
  }
  expect_fields({{"blocks_captured", 40}, {"on_time_ratio", 39.0 / 40}, {"saved_ratio", 39.0 / 40}});
}

TEST_F(ReportTest, GapIncludesShedVideoButNotUnreachableTime) {
  lose_blocks(kFirstRecorder, 0, 8, 15);
  update_events(match_block("sent", 0, 15), {{"shed", true}});
  expect_fields({{"longest_gap_ms", 8000}});
  add_event("reachable", 8500ms, {{"camera", 0}, {"reachable", false}});
  add_event("reachable", 14300ms, {{"camera", 0}, {"reachable", true}});
  expect_fields({{"longest_gap_ms", 1700}, {"on_time_ratio", 32.0 / 40}});
}

TEST_F(ReportTest, WatchedRatioRunsFromFirstKeyframeToUnsubscribe) {
  // Blocks 8 to 17 count, and the lost keyframe makes 8 to 11 unviewable.
  add_subscription(5, 0, 5500ms, 6, 17);
  lose_blocks(5, 0, 6, 8);
  add_event("unsubscribed", 19500ms, {{"viewer", 5}, {"camera", 0}});
  // Viewer 9 is slow.
  add_subscription(9, 0, 5500ms, 6, 6);
  expect_fields({{"watched_viewable_ratio", 0.6}});
}

TEST_F(ReportTest, LatencyCoversAllButSlowViewers) {
  // With the recording viewers' 80, there are 100 samples.
  add_subscription(5, 0, 3500ms, 4, 23);
  update_events(match_delivery(5, 0, 8), {{"time_us", to_us(9500ms)}});
  update_events(match_delivery(5, 0, 9), {{"time_us", to_us(10700ms)}});
  add_delivery(9, 0, 8, 9900ms);
  expect_fields(R"({"latency_ms": {"p50": 1200, "p99": 1500, "p999": 1700, "max": 1700}})"_json);
}

TEST_F(ReportTest, FrameLatencyCountsFromEachFramesCapture) {
  expect_fields(R"({"frame_latency_ms": {"p50": null}})"_json);
  add_subscription(5, 0, 7500ms, 8, 8);
  add_subscription(9, 0, 7500ms, 8, 8);
  expect_fields(R"({"frame_latency_ms": {"p50": 700, "max": 1200}})"_json);
  update_events(match_delivery(5, 0, 8), {{"frame_times_us", {8'090'000, 8'360'000, 8'620'000, 9'200'000}}});
  expect_fields(R"({"frame_latency_ms": {"p50": 110, "p99": 450, "p999": 450, "max": 450}})"_json);
}

TEST_F(ReportTest, RecoveredBlockShortensFreezeButIsNotShown) {
  lose_blocks(kFirstRecorder, 0, 9, 9);
  expect_fields({{"live_ratio", 37.0 / 40}, {"live_ratio_p1", 17.0 / 20}, {"longest_freeze_ms", 3000}});
  add_delivery(kFirstRecorder, 0, 9, 12s + 1us, "recovered");
  expect_fields({{"live_ratio", 38.0 / 40}, {"longest_freeze_ms", 2000}});
  update_events(match_block("recovered", 0, 9), {{"time_us", to_us(12s)}});
  expect_fields({{"live_ratio", 39.0 / 40}, {"longest_freeze_ms", 1000}, {"viewable_ratio", 37.0 / 40}});
  update_events(match_block("recovered", 0, 9), {{"digest", "other"}});
  expect_fields({{"live_ratio", 37.0 / 40}});
}

TEST_F(ReportTest, SubstreamCoversShedVideo) {
  add_substream(0);
  add_subscription(5, 0, 3500ms, 4, 27);
  for (int index = 9; index <= 14; ++index) update_events(match_block("sent", 0, index), {{"shed", true}});
  for (const int viewer : {5, kFirstRecorder}) {
    lose_blocks(viewer, 0, 9, 14);
    add_substream_deliveries(viewer, 0, 9, 13);
  }
  // The substream covers 9.5 s to 14.5 s, and the main stream resumes at 16 s.
  expect_fields(R"({"live_ratio": 0.95, "live_ratio_p1": 0.9, "watched_live_ratio": 0.9, "longest_freeze_ms": 1500,
      "viewable_ratio": 0.825, "longest_gap_ms": 6000, "shed_ratio": 0.15, "shown_mbit_s": 1.675, "diagnosis": {
        "worst_live_cameras": [{"camera": 0, "viewer": 60, "live_ratio": 0.9, "longest_freeze_at_s": 10.5}],
        "longest_freezes": [{"camera": 0, "longest_freeze_ms": 1500}],
        "live_ratio_per_second": [1, 1, 1, 1, 1, 0.75, 1], "viewable_ratio_per_second": [1, 1, 1, 1, 1, 0.5, 0.5],
        "shed_ratio_per_second": [0, 0, 0, 0, 0, 0.5, 0.5]}})"_json);
}

TEST_F(ReportTest, EarlyKeyframeIsAFirstPicture) {
  add_subscription(5, 0, 7900ms, 8, 27);
  add_early_frames(5, 0, 8, 0, 3);
  expect_fields(R"({"first_picture_ms": {"p99": 200}})"_json);
}

TEST_F(ReportTest, FirstPictureNeedsAKeyframe) {
  add_subscription(4, 0, 9500ms, 9, 27);
  add_delivery(4, 0, 8, 9540ms, "primed");
  add_subscription(5, 0, 9500ms, 9, 27);
  expect_fields(R"({"first_picture_ms": {"p50": 40, "p99": 3700}})"_json);
  add_event("subscribed", 20s, {{"viewer", 6}, {"camera", 0}});
  expect_fields(R"({"first_picture_ms": {"p50": 3700, "p99": 9000}})"_json);
}

TEST_F(ReportTest, RecoveryRunsFromLastFaultToEndOfLastBadSecond) {
  add_fault(6s, "throttle", "relay:1");
  add_fault(10s, "throttle", "relay:1", true);
  add_fault(25s, "kill", "relay:2");
  lose_blocks(kFirstRecorder, 0, 7, 9);
  expect_fields({{"recovery_ms", 0}});
  lose_blocks(kSecondRecorder, 1, 12, 12);
  expect_fields({{"recovery_ms", 3000}});
  lose_blocks(kSecondRecorder, 1, 23, 23);
  expect_fields({{"recovery_ms", nullptr}});
}

TEST_F(ReportTest, CombinesCountersWithHistory) {
  lose_blocks(kFirstRecorder, 0, 8, 8);
  const ReportInputs inputs{.rate_mbit_s = 60,
                            .capacity_bound_mbit_s = 4,
                            .cost_floor = 8,
                            .link_loss = {0.05, 0.2, 0.4},
                            .airtime_bytes = std::uint64_t{39} * 125'000 * 10,
                            .sent_frame_count = 1000,
                            .lost_frame_count = 210,
                            .kernel_drop_count = 7,
                            .node_counters = {{"symbol_bytes_sent_total", 5e6},
                                              {"backfill_bytes_sent_total", 1e6},
                                              {"frames_dropped_queue_total", 1},
                                              {"frames_dropped_expired_total", 2},
                                              {"frames_dropped_no_route_total", 3},
                                              {"frames_dropped_hop_limit_total", 4},
                                              {"symbols_delivered_hops_2_total", 0},
                                              {"symbols_delivered_hops_6_total", 30},
                                              {"symbols_delivered_hops_9_total", 30},
                                              {"symbols_delivered_hops_12_total", 40}},
                            .cpu_cores = {{"relay", 1.5}},
                            .pss_mib = {{"relay", 900}},
                            .extra_fields = {{"seed", 5}}};
  expect_fields(R"({"rate_mbit_s": 60, "capacity_bound_mbit_s": 4, "goodput_over_bound": 0.45,
      "radio_bytes_per_video_byte": 10, "radio_cost_over_floor": 1.25, "camera_send_ratio": 1.2,
      "link_loss": {"min": 0.05, "mean": 0.2, "max": 0.4, "realized": 0.21}, "hop_count": {"min": 6, "p50": 9, "max": 12},
      "frame_drops": {"radio": 210, "queue": 1, "expired": 2, "no_route": 3, "hop_limit": 4, "kernel": 7},
      "cpu_cores": {"relay": 1.5}, "pss_mib": {"relay": 900}, "seed": 5})"_json,
                inputs);
}

TEST_F(ReportTest, ExplainsEachUndeliveredBlock) {
  for (const int index : {5, 7, 9, 11, 14}) lose_blocks(kSecondRecorder, 0, index, index);
  update_events(match_block("sent", 0, 5), {{"shed", true}});
  remove_events(match_block("decoded", 0, 7));
  update_events(match_block("decoded", 0, 9), {{"time_us", to_us(11001ms)}});
  update_events(match_block("decoded", 0, 11), {{"time_us", to_us(12900ms)}});
  update_events(match_block("decoded", 0, 12), {{"time_us", to_us(12800ms)}});
  expect_fields(R"({"diagnosis": {"on_time_ratio_per_second": [1, 0.5, 1, 0.5], "undelivered_blocks":
      {"no_epoch": 0, "shed": 1, "never_decoded": 1, "late": 1, "overtaken": 1, "lost_after_decoding": 1}}})"_json);
}

TEST_F(ReportTest, LocatesLossesAfterDecodingAndTracesViolations) {
  lose_blocks(kSecondRecorder, 0, 8, 15);
  lose_blocks(kFirstRecorder, 0, 8, 8);
  update_events({{"event", "missing"}, {"camera", 0}}, {{"cause", "congestion"}, {"gateway", 7}});
  expect_fields(R"({"diagnosis": {
      "lost_after_decoding": {"by_cause": {"congestion": 9}, "blocks_lost_by_any_viewer": 8, "blocks_lost_by_all_viewers": 1},
      "gateways": [{"gateway": 0, "undelivered_as_decoder": {"lost_after_decoding": 9}},
                   {"gateway": 7, "lost_as_server": {"congestion": 9}}]}})"_json);
  const json diagnosis = write_report(write_history(), {}).at("diagnosis");
  EXPECT_THAT(
      diagnosis["violation_examples"]["slow_reroute"][0]["blocks"][4].get<std::string>(),
      testing::ContainsRegex("decoded by gateway 0 .1100 ms; viewer 60: delivered .*61: congestion .* at gateway 7"));
}

TEST_F(ReportTest, SplitsTheTimeIntoPhasesAndExplainsTheLastCamera) {
  add_camera(2);
  add_subscription(5, 0, 0s, 0, kBlockCount - 1);
  update_events(match_block("decoded", 1, 9), {{"time_us", to_us(10'150ms)}});
  lose_blocks(kFirstRecorder, 2, 9, 9);
  add_fault(5s, "throttle", "relay:7");
  add_event("congested", 9s,
            R"({"start_us": 7000000, "node": "relay:3", "radio": 1, "busy_ratio": 0.9, "cameras": [2]})"_json);
  const IdealRoute route{{{Role::kGateway, 0}}, 10ms, {50'000'000}, {50'000'000}};
  ReportInputs inputs{.routes = {{0, route}, {1, route}, {2, route}}};
  inputs.routes[2].nodes = {{Role::kRelay, 7}, {Role::kGateway, 0}};
  expect_fields(R"({"time_budget": {
      "frame_latency_limit_ms": {"p50": 16},
      "phases_ms": {"last_frame_to_decoded": {"p50": 350, "camera_p99": {"p50": 350, "max": 400}},
                    "released_to_viewer": {"p99": 100}, "decoded_to_saved": {"p50": 300}, "frame_to_viewer": {"p99": 1200}},
      "last_cameras": [{"camera": 2, "faults": ["throttle relay:7"], "causes": ["fault", "waiting_for_airtime", "longer_route"],
                        "bottleneck": {"node": "relay:3", "radio": 1, "duration_s": 2, "busy_ratio": 0.9}},
                       {"camera": 1, "bottleneck": null}]}})"_json,
                inputs);
  EXPECT_THAT(format_time_budget(write_report(write_history(), inputs)),
              testing::HasSubstr(
                  "| fault (throttle relay:7); waiting for airtime (relay:3 was 90% busy for 2 s); longer route |"));
}

}  // namespace
}  // namespace ridgeline
