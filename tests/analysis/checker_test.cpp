#include <fstream>

#include "analysis/sample_history.h"

namespace ridgeline {
namespace {

using Status = Verdict::Status;
using testing::HasSubstr;
using testing::Optional;

class CheckerTest : public SampleHistoryTest {
 protected:
  // Expects exactly these nonzero counts in the report, and that `check` fails exactly their promises.
  void expect_violations(const std::map<std::string, int>& expected_counts) {
    const std::map<std::string, std::size_t> promise_numbers{
        {"corrupt", 1},      {"unreported_missing", 1}, {"duplicate", 2},  {"out_of_order", 2},
        {"late", 2},         {"held_back", 2},          {"saved_lost", 3}, {"saved_without_quorum", 3},
        {"slow_reroute", 5}, {"understated_age", 2},    {"wrong_date", 1}, {"never_saved", 3}};
    json expected_json;
    std::array<Status, 5> expected_statuses{Status::kHolds, Status::kHolds, Status::kHolds, Status::kNotApplicable,
                                            Status::kHolds};
    for (const auto& [name, number] : promise_numbers) expected_json[name] = 0;
    for (const auto& [name, count] : expected_counts) {
      expected_json[name] = count;
      expected_statuses[promise_numbers.at(name) - 1] = Status::kViolated;
    }
    EXPECT_EQ(make_report()["violations"], expected_json);

    const CheckResult result = run_check();
    SCOPED_TRACE(format_check_result(result));
    EXPECT_EQ(result.is_passed(), expected_counts.empty());
    for (std::size_t index = 0; index < 5; ++index) EXPECT_EQ(result.verdicts[index].status, expected_statuses[index]);
  }

  void set_time(const json& pattern, Duration time) { update_events(pattern, {{"time_us", to_us(time)}}); }
  void set_reachable(Duration time, bool is_reachable) {
    add_event("reachable", time, {{"camera", 0}, {"reachable", is_reachable}});
  }
};

TEST_F(CheckerTest, PassesHealthyHistory) { expect_violations({}); }

TEST_F(CheckerTest, JudgesHistoryWithoutOptionalFields) {
  remove_optional_fields();
  expect_violations({});
  remove_events(match_block("read_back", 0, 27));
  remove_events(match_delivery(kFirstRecorder, 1, 9));
  expect_violations({{"saved_lost", 1}, {"unreported_missing", 1}});
}

TEST_F(CheckerTest, FindsCorruptDeliveryPrimingAndReadBack) {
  update_events(match_delivery(kFirstRecorder, 0, 1), {{"digest", "other"}});
  add_delivery(5, 0, 8, 9500ms, "primed");
  update_events({{"event", "primed"}}, {{"digest", "other"}});
  update_events(match_block("read_back", 1, 7), {{"digest", "other"}});
  expect_violations({{"corrupt", 3}, {"saved_lost", 1}});
}

TEST_F(CheckerTest, FindsDeliveryOfBlockNeverCaptured) {
  add_delivery(kFirstRecorder, 0, 40, 28500ms);
  expect_violations({{"corrupt", 1}});
}

TEST_F(CheckerTest, PrintsEarliestCounterexample) {
  update_events(match_delivery(kFirstRecorder, 0, 9), {{"digest", "other"}});
  update_events(match_delivery(kSecondRecorder, 1, 6), {{"digest", "other"}});
  EXPECT_THAT(format_check_result(run_check()),
              HasSubstr("VIOLATED: 2 corrupt; first at time_us 7200000, camera 1: viewer 61 got block "
                        "429496729600000006, which differs"));
}

TEST_F(CheckerTest, FindsDuplicateAlsoAcrossSubscriptions) {
  add_delivery(kFirstRecorder, 0, 8, 9300ms);
  add_subscription(5, 0, 7500ms, 8, 8);
  add_event("unsubscribed", 9300ms, {{"viewer", 5}, {"camera", 0}});
  add_subscription(5, 0, 9400ms, 9, 27);
  add_delivery(5, 0, 8, 9500ms);
  expect_violations({{"duplicate", 2}});
}

TEST_F(CheckerTest, FindsOutOfOrderDelivery) {
  set_time(match_delivery(kFirstRecorder, 0, 8), 9900ms);
  set_time(match_delivery(kFirstRecorder, 0, 9), 9800ms);
  expect_violations({{"out_of_order", 1}});
}

TEST_F(CheckerTest, FindsReusedAndDecreasingBlockNumbers) {
  json capture = R"({"camera": 0, "capture_us": 28000000, "duration_us": 1, "bytes": 1, "keyframe": true,
                     "digest": "after a reboot", "block": 5})"_json;
  add_event("captured", 29s, capture);
  capture["block"] = get_block_number(3);
  add_event("captured", 29s, capture);
  expect_violations({{"out_of_order", 1}, {"duplicate", 1}});
}

TEST_F(CheckerTest, FindsLateDeliveryOnlyPastTwoSeconds) {
  set_time(match_delivery(kFirstRecorder, 0, 8), 10s);
  add_delivery(5, 0, 4, 20s, "primed");
  expect_violations({});
  set_time(match_delivery(kFirstRecorder, 0, 8), 10s + 1us);
  expect_violations({{"late", 1}});
}

TEST_F(CheckerTest, FindsHeldBackBlockOnlyInSimulation) {
  set_time(match_block("released", 0, 8), 9100ms + 1us);
  expect_violations({{"held_back", 1}});
  update_events({{"event", "interval"}}, {{"simulated", false}});
  expect_violations({});
}

TEST_F(CheckerTest, AllowsReleaseAfterGatewayRestart) {
  set_time(match_block("released", 0, 8), 9180ms);
  add_fault(9110ms, "kill", "gateway:0");
  add_fault(9150ms, "kill", "gateway:0", true);
  expect_violations({});
}

TEST_F(CheckerTest, RequiresExactRangeBeforeLaterDelivery) {
  remove_events(match_delivery(kFirstRecorder, 0, 8));
  add_missing(kFirstRecorder, 0, 8, std::nullopt, 10s);
  add_missing(kFirstRecorder, 0, 8, 8, 10200ms + 1us);
  expect_violations({{"unreported_missing", 1}});
  add_missing(kFirstRecorder, 0, 8, 8, 10200ms);
  expect_violations({});
}

TEST_F(CheckerTest, RequiresRangeToCoverEveryLostBlock) {
  lose_blocks(kFirstRecorder, 0, 8, 11);
  update_events({{"last_block", get_block_number(11)}},
                {{"first_block", get_block_number(9)}, {"last_block", get_block_number(10)}});
  expect_violations({{"unreported_missing", 2}});
}

TEST_F(CheckerTest, IgnoresRangeThatPrecedesTheCapture) {
  remove_events(match_delivery(kFirstRecorder, 0, 8));
  add_missing(kFirstRecorder, 0, 8, 8, 8s - 1us);
  expect_violations({{"unreported_missing", 1}});
  add_missing(kFirstRecorder, 0, 8, 8, 8s);
  expect_violations({});
}

TEST_F(CheckerTest, AcceptsRangeThatSpansEpochs) {
  lose_blocks(kFirstRecorder, 0, 8, 9);
  update_events({{"last_block", get_block_number(9)}}, {{"first_block", 0}, {"last_block", UINT64_MAX}});
  expect_violations({});
}

TEST_F(CheckerTest, RequiresNoticeWithinThreeSeconds) {
  lose_blocks(kFirstRecorder, 0, 8, 11);
  set_time({{"last_block", nullptr}}, 11s);
  expect_violations({});
  set_time({{"last_block", nullptr}}, 11s + 1us);
  expect_violations({{"unreported_missing", 1}});
}

TEST_F(CheckerTest, DeliveryEndsStallNotice) {
  add_subscription(5, 0, 7500ms, 8, 20);
  add_missing(5, 0, 10, std::nullopt, 11s);
  expect_violations({{"unreported_missing", 3}});
  add_missing(5, 0, 21, std::nullopt, 23s);
  expect_violations({});
}

TEST_F(CheckerTest, SubscriptionStartsAtFirstBlockCapturedOrDelivered) {
  add_subscription(5, 0, 8100ms, 9, 27);
  expect_violations({});
  add_subscription(6, 0, 8s, 9, 27);
  add_delivery(6, 0, 8, 9200ms, "primed");
  expect_violations({{"unreported_missing", 1}});
  add_delivery(5, 0, 7, 8200ms);
  expect_violations({{"unreported_missing", 2}});
}

TEST_F(CheckerTest, SubscriptionEndsAtUnsubscribe) {
  add_subscription(5, 0, 7500ms, 8, 9);
  add_event("unsubscribed", 13s - 1us, {{"viewer", 5}, {"camera", 0}});
  expect_violations({});
  set_time({{"event", "unsubscribed"}}, 13s);
  expect_violations({{"unreported_missing", 1}});
}

TEST_F(CheckerTest, RecordingViewerWithoutEventsFails) {
  remove_events({{"viewer", kSecondRecorder}});
  expect_violations({{"unreported_missing", 40}, {"slow_reroute", 2}});
}

TEST_F(CheckerTest, BlockWithoutEpochMustBeReportedMissing) {
  remove_blocks(0, 8, 8);
  add_event("captured_without_epoch", 9s, R"({"camera": 0, "capture_us": 8000000, "duration_us": 1000000,
                                              "bytes": 1, "keyframe": true, "digest": "lost"})"_json);
  expect_violations({{"unreported_missing", 2}, {"never_saved", 1}});
  for (const int viewer : {kFirstRecorder, kSecondRecorder}) add_missing(viewer, 0, 8, 8, 10s);
  expect_violations({{"never_saved", 1}});
}

TEST_F(CheckerTest, BlockWithoutEpochMayBeRecordedAgainButOnlyUnderOneNumber) {
  json capture = R"({"camera": 0, "capture_us": 90000000, "duration_us": 1000000, "bytes": 1, "keyframe": true,
                     "digest": "pending"})"_json;
  capture["block"] = get_block_number(100);
  add_event("captured", 92s, capture);
  add_event("captured", 93s, capture);
  expect_violations({{"duplicate", 1}});
  add_event("captured_without_epoch", 91s, capture);
  expect_violations({});
  remove_events({{"event", "captured"}, {"time_us", to_us(93s)}});
  capture["block"] = get_block_number(200);
  add_event("captured", 94s, capture);
  expect_violations({{"duplicate", 1}});
}

TEST_F(CheckerTest, BlockWithAProvisionalEpochMayBeArchivedUnderAHigherNumberButOnlyOnceAndInOrder) {
  const auto add_block = [&](Duration capture_time, int live_index, int archive_index) {
    json capture{{"camera", 0},
                 {"capture_us", to_us(capture_time)},
                 {"duration_us", to_us(1s)},
                 {"bytes", 1},
                 {"keyframe", true},
                 {"digest", std::to_string(live_index)},
                 {"block", get_block_number(live_index)}};
    for (const char* event : {"captured_without_epoch", "captured"}) add_event(event, capture_time + 1s, capture);
    capture["block"] = get_block_number(archive_index);
    add_event("captured", 95s, capture);
    add_event("durable", 96s, {{"camera", 0}, {"block", get_block_number(archive_index)}, {"archive", 0}});
  };
  add_block(90s, 100, 200);
  expect_violations({});
  add_event("durable", 92s, {{"camera", 0}, {"block", get_block_number(100)}, {"archive", 0}});
  expect_violations({{"duplicate", 1}});
  remove_events({{"event", "durable"}, {"time_us", to_us(92s)}});
  add_event("saved", 92s, {{"camera", 0}, {"block", get_block_number(100)}});
  expect_violations({{"duplicate", 1}, {"saved_without_quorum", 1}});
  remove_events({{"event", "saved"}, {"time_us", to_us(92s)}});
  add_block(91s, 101, 199);
  expect_violations({{"out_of_order", 1}});
}

TEST_F(CheckerTest, PendingBlockMayBeSentLiveLaterWhileItsEpochIsProvisional) {
  json capture = R"({"camera": 0, "capture_us": 90000000, "duration_us": 1000000, "bytes": 1, "keyframe": true,
                     "digest": "caught up"})"_json;
  add_event("captured_without_epoch", 91s, capture);
  for (const auto& [time, index] : {std::pair(92s, 100), std::pair(99s, 200)}) {
    capture["block"] = get_block_number(index);
    add_event("captured", time, capture);
  }
  add_event("durable", 99s, {{"camera", 0}, {"block", get_block_number(200)}, {"archive", 0}});
  capture.update({{"capture_us", to_us(91s)}, {"digest", "provisional"}, {"block", get_block_number(101)}});
  for (const char* event : {"captured_without_epoch", "captured"}) add_event(event, 92s, capture);
  expect_violations({});

  add_event("durable", 93s, {{"camera", 0}, {"block", get_block_number(100)}, {"archive", 0}});
  EXPECT_EQ(make_report()["violations"]["duplicate"], 1);
  remove_events(match_block("durable", 0, 100));
  set_time(match_block("captured", 0, 100), 93s);
  EXPECT_EQ(make_report()["violations"]["duplicate"], 1);
}

// The block captured at 90 s is pending until 95 s, and is archived as block 200. The next one is live as block 100.
class ArchiveOnlyBlockTest : public CheckerTest {
 protected:
  ArchiveOnlyBlockTest() {
    add_event("captured_without_epoch", 91s, make_capture(90s, 200));
    add_archived_block(90s, 200, 95s);
    add_event("captured", 92s, make_capture(91s, 100));
  }

  static json make_capture(Duration capture_time, int index) {
    return {{"camera", 0},
            {"capture_us", to_us(capture_time)},
            {"duration_us", to_us(1s)},
            {"bytes", 1},
            {"keyframe", true},
            {"digest", std::to_string(to_us(capture_time))},
            {"block", get_block_number(index)}};
  }
  void add_durable_copy(int index) {
    add_event("durable", 96s, {{"camera", 0}, {"block", get_block_number(index)}, {"archive", 0}});
  }
  void add_archived_block(Duration capture_time, int index, Duration numbering_time) {
    add_event("captured", numbering_time, make_capture(capture_time, index));
    add_durable_copy(index);
  }
};

TEST_F(ArchiveOnlyBlockTest, MayHaveAHigherNumberThanALaterBlockThatIsNotArchived) { expect_violations({}); }

TEST_F(ArchiveOnlyBlockTest, MustPrecedeALaterBlockInTheArchive) {
  add_durable_copy(100);
  expect_violations({{"out_of_order", 1}});
  remove_events(match_block("durable", 0, 200));
  expect_violations({{"out_of_order", 1}});
}

TEST_F(ArchiveOnlyBlockTest, MustPrecedeALaterBlockThatIsOnlyReadBack) {
  add_event("read_back", 97s, {{"camera", 0}, {"block", get_block_number(100)}, {"digest", "91000000"}});
  expect_violations({{"out_of_order", 1}});
}

TEST_F(ArchiveOnlyBlockTest, MustPrecedeTheArchiveNumberOfALaterProvisionalBlock) {
  add_event("captured_without_epoch", 92s, make_capture(91s, 100));
  add_archived_block(91s, 201, 95s);
  expect_violations({});
  update_events({{"block", get_block_number(201)}}, {{"block", get_block_number(199)}});
  expect_violations({{"out_of_order", 1}});
}

TEST_F(ArchiveOnlyBlockTest, MustFollowAnEarlierPendingBlock) {
  add_event("captured_without_epoch", 90s, make_capture(89s, 201));
  add_archived_block(89s, 201, 95s);
  expect_violations({{"out_of_order", 1}});
}

TEST_F(ArchiveOnlyBlockTest, DoesNotHideTheOrderOfTheLiveBlocksAroundIt) {
  add_event("captured", 90s, make_capture(89s, 101));
  expect_violations({{"out_of_order", 1}});
}

TEST_F(ArchiveOnlyBlockTest, MustBeArchivedUnderOneNumber) {
  add_archived_block(90s, 300, 97s);
  EXPECT_EQ(make_report()["violations"]["duplicate"], 1);
}

TEST_F(ArchiveOnlyBlockTest, MustHaveBeenPending) {
  remove_events({{"event", "captured_without_epoch"}});
  expect_violations({{"out_of_order", 1}});
}

TEST_F(ArchiveOnlyBlockTest, MustBeNumberedAfterTheLaterBlock) {
  set_time(match_block("captured", 0, 200), 92s);
  expect_violations({{"out_of_order", 1}});
}

TEST_F(ArchiveOnlyBlockTest, MustNotReachAViewer) {
  add_event("primed", 96s, {{"viewer", 5}, {"camera", 0}, {"block", get_block_number(200)}, {"digest", "90000000"}});
  expect_violations({{"corrupt", 1}});
  add_event("released", 96s, {{"camera", 0}, {"block", get_block_number(200)}, {"gateway", 0}});
  expect_violations({{"out_of_order", 1}});
}

TEST_F(ArchiveOnlyBlockTest, MustBeReadBackOnceSaved) {
  add_event("durable", 96s, {{"camera", 0}, {"block", get_block_number(200)}, {"archive", 1}});
  add_event("saved", 97s, {{"camera", 0}, {"block", get_block_number(200)}});
  update_events({{"event", "finished"}}, {{"drain_end_us", to_us(98s)}});
  EXPECT_EQ(make_report()["violations"]["saved_lost"], 1);
}

TEST_F(CheckerTest, ArchiveOnlyBlockMustBeReportedMissing) {
  remove_blocks(0, 8, 8);
  json capture = R"({"camera": 0, "capture_us": 8000000, "duration_us": 1000000, "bytes": 1, "keyframe": true,
                     "digest": "pending"})"_json;
  add_event("captured_without_epoch", 9s, capture);
  capture["block"] = get_block_number(200);
  add_event("captured", 29s, capture);
  remove_events({{"event", "durable"}, {"camera", 0}});
  EXPECT_EQ(make_report()["violations"]["unreported_missing"], 2);
  for (const int viewer : {kFirstRecorder, kSecondRecorder}) add_missing(viewer, 0, 8, 8, 10s);
  EXPECT_EQ(make_report()["violations"]["unreported_missing"], 0);
}

TEST_F(CheckerTest, FindsSavedBlockNotReadBack) {
  remove_events(match_block("read_back", 0, 2));
  expect_violations({{"saved_lost", 1}});
}

TEST_F(CheckerTest, AllowsLossOfBlocksSavedAfterDrainOrPastRetention) {
  remove_events(match_block("read_back", 0, 27));
  set_time(match_block("saved", 0, 27), 29s + 1us);
  remove_events(match_block("read_back", 0, 2));
  update_events({{"event", "finished"}}, {{"retention_start_us", to_us(4300ms)}});
  expect_violations({});
  remove_events(match_block("read_back", 0, 3));
  expect_violations({{"saved_lost", 1}});
}

TEST_F(CheckerTest, FindsLossOfBlockSavedBetweenDrainAndReadBack) {
  remove_events(match_block("read_back", 0, 27));
  set_time(match_block("saved", 0, 27), 29500ms);
  update_events({{"event", "finished"}}, {{"read_back_start_us", to_us(29500ms)}});
  expect_violations({{"saved_lost", 1}});
}

TEST_F(CheckerTest, AllowsEarlySavedOnlyWithinTheHostsClockError) {
  set_time(match_block("durable", 0, 2), 20s);
  set_time(match_block("saved", 0, 2), 20s - 2ms);
  update_events({{"event", "finished"}}, {{"clock_error_us", 2000}});
  expect_violations({});
  update_events({{"event", "finished"}}, {{"clock_error_us", 1999}});
  expect_violations({{"saved_without_quorum", 1}});
}

TEST_F(CheckerTest, AllowsLossPastTheQuotaInOrderOfArrival) {
  remove_events(match_block("read_back", 0, 2));
  update_events({{"event", "finished"}}, {{"retention_bytes", (kBlockCount - 3) * 2 * 125'000}});
  expect_violations({});
  // As after a backfill.
  set_time(match_block("durable", 0, 2), 20s);
  set_time(match_block("saved", 0, 2), 21s);
  expect_violations({{"saved_lost", 1}});
}

TEST_F(CheckerTest, AllowsLossOnlyWhileEveryCopyIsDown) {
  remove_events(match_block("read_back", 0, 2));
  add_fault(20s, "kill", "archive:0");
  expect_violations({{"saved_lost", 1}});
  add_fault(21s, "pause", "archive:1");
  expect_violations({});
  add_fault(22s, "pause", "archive:1", true);
  expect_violations({{"saved_lost", 1}});
}

TEST_F(CheckerTest, FindsSavedBeforeTwoDifferentNodesAreDurable) {
  set_time(match_block("saved", 0, 7), 8300ms);
  expect_violations({});
  set_time(match_block("saved", 0, 7), 8300ms - 1us);
  update_events(match_block("durable", 0, 8), {{"archive", 0}});
  remove_events(match_block("durable", 0, 9));
  expect_violations({{"saved_without_quorum", 3}});
}

// Blocks 8 and 12 are keyframes, so the picture is absent from block 7 or 6 until block 12.
TEST_F(CheckerTest, FindsSlowRerouteOnlyPastFiveSeconds) {
  lose_blocks(kSecondRecorder, 0, 7, 11);
  expect_violations({});
  lose_blocks(kFirstRecorder, 0, 6, 11);
  expect_violations({{"slow_reroute", 1}});
  lose_blocks(kSecondRecorder, 0, 6, 6);
  expect_violations({{"slow_reroute", 1}});
}

TEST_F(CheckerTest, ReserveModeExcusesAGapOnlyWhileNobodyWatches) {
  remove_blocks(0, 8, 15);
  expect_violations({{"slow_reroute", 1}});
  add_fault(8s, "camera_off", "camera:0");
  add_fault(16s, "camera_off", "camera:0", /*is_undo=*/true);
  expect_violations({});
  add_subscription(0, 0, 10s, 16, kBlockCount - 1);
  expect_violations({{"slow_reroute", 1}});
}

TEST_F(CheckerTest, BlocksWithoutTheirKeyframeAreNoPicture) {
  lose_blocks(kFirstRecorder, 0, 8, 8);
  expect_violations({});
  lose_blocks(kFirstRecorder, 0, 12, 12);
  expect_violations({{"slow_reroute", 1}});
}

TEST_F(CheckerTest, ShedVideoExcusesNoGap) {
  lose_blocks(kFirstRecorder, 0, 10, 15);
  for (int index = 10; index <= 15; ++index) update_events(match_block("sent", 0, index), {{"shed", true}});
  expect_violations({{"slow_reroute", 1}});
  add_substream(0);
  expect_violations({{"slow_reroute", 1}});
  add_substream_deliveries(kFirstRecorder, 0, 12, 12);
  expect_violations({});
}

TEST_F(CheckerTest, FindsFootageThatIsNeverSavedDespiteSpareCapacity) {
  remove_events(match_block("saved", 0, 6));
  expect_violations({{"never_saved", 1}});
  update_events(match_block("sent", 1, 20), {{"shed", true}});
  expect_violations({});
  update_events(match_block("sent", 1, 20), {{"shed", false}});
  set_time(match_block("saved", 0, 5), 20s);
  expect_violations({});
}

TEST_F(CheckerTest, SheddingExcusesUnsavedFootageOnlyOnTheSameRoute) {
  remove_events(match_block("saved", 0, 6));
  update_events(match_block("sent", 1, 20), {{"shed", true}});
  const auto move_shedding_camera = [&](int old_gateway, int new_gateway) {
    update_events({{"camera", 1}, {"gateway", old_gateway}}, {{"gateway", new_gateway}});
  };
  move_shedding_camera(0, 2);
  expect_violations({{"never_saved", 1}});

  move_shedding_camera(2, 0);
  add_event("congested", 20s,
            R"({"start_us": 19000000, "node": "relay:3", "radio": 0, "busy_ratio": 0.9, "cameras": [1]})"_json);
  expect_violations({{"never_saved", 1}});
  update_events({{"event", "congested"}}, {{"cameras", {0, 1}}});
  expect_violations({});
  update_events({{"event", "congested"}}, {{"cameras", {1}}});
  add_fault(18s, "throttle_wired", "gateway:0");
  expect_violations({});
}

TEST_F(CheckerTest, ACameraFaultExcusesOnlyTheFootageThatItCanLose) {
  remove_events(match_block("saved", 0, 4));
  for (const char* action : {"disk_full", "pause"}) {
    add_fault(5s, action, "camera:0");
    add_fault(6s, action, "camera:0", true);
  }
  add_fault(12s, "kill", "camera:0");
  add_fault(12s, "kill", "camera:0", true);
  expect_violations({{"never_saved", 1}});
  add_fault(7s, "fsync_failure", "camera:0");
  expect_violations({});
}

TEST_F(CheckerTest, APauseExcusesOnlyFootageThatHadNoTimeToBeWritten) {
  remove_events(match_block("saved", 0, 4));
  add_fault(10s, "pause", "camera:0");
  add_fault(14s, "pause", "camera:0", true);
  add_fault(14s, "kill", "camera:0");
  add_fault(14s, "kill", "camera:0", true);
  expect_violations({{"never_saved", 1}});
  add_fault(6s, "pause", "camera:0");
  add_fault(9s, "pause", "camera:0", true);
  expect_violations({});
}

TEST_F(CheckerTest, FindsARunThatSavesNothing) {
  remove_events({{"event", "saved"}});
  expect_violations({{"never_saved", 1}});
}

TEST_F(CheckerTest, JudgesSubstreamByItsOwnBlocks) {
  add_substream(0);
  add_substream_deliveries(kFirstRecorder, 0, 8, 13);
  expect_violations({});
  remove_events(match_block("delivered_substream", 0, 11));
  expect_violations({{"unreported_missing", 1}});
  add_missing(kFirstRecorder, 0, 11, 11, 13s, "missing_substream");
  expect_violations({});
  set_time({{"event", "missing_substream"}, {"first_block", get_block_number(14)}}, 17501ms);
  expect_violations({{"unreported_missing", 1}});
  set_time({{"event", "missing_substream"}, {"first_block", get_block_number(14)}}, 17500ms);
  add_delivery(kFirstRecorder, 0, 13, 15501ms, "delivered_substream");
  update_events(match_block("captured_substream", 0, 9), {{"digest", "other"}});
  expect_violations({{"corrupt", 1}, {"duplicate", 1}, {"late", 1}});
}

TEST_F(CheckerTest, RecoveredBlockMustBeExactNewAndReportedMissing) {
  lose_blocks(kFirstRecorder, 0, 9, 9);
  add_delivery(kFirstRecorder, 0, 9, 12500ms, "recovered");
  expect_violations({});
  add_delivery(kFirstRecorder, 0, 10, 12600ms, "recovered");
  expect_violations({{"duplicate", 1}});
  update_events(match_block("recovered", 0, 9), {{"digest", "other"}});
  remove_events({{"event", "missing"}});
  expect_violations({{"duplicate", 1}, {"corrupt", 1}, {"unreported_missing", 1}});
}

TEST_F(CheckerTest, VerifiesBytesAndAgeOfEarlyFrames) {
  lose_blocks(kFirstRecorder, 0, 9, 10);
  add_early_frames(kFirstRecorder, 0, 9, 0, 2, 200ms);
  add_early_frames(kFirstRecorder, 0, 9, 2, 1, 1400ms);
  expect_violations({});
  add_early_frames(kFirstRecorder, 0, 9, 3, 1, 1150ms + 1us);
  expect_violations({{"late", 1}});
  update_events({{"event", "early_frames"}, {"first_frame", 0}}, {{"frame_digests", {36, 0}}});
  expect_violations({{"late", 1}, {"corrupt", 1}});
}

TEST_F(CheckerTest, FindsRepeatedEarlyFrames) {
  add_early_frames(kFirstRecorder, 0, 9, 0, 2, 200ms);
  add_early_frames(kFirstRecorder, 0, 9, 1, 2, 300ms);
  expect_violations({{"duplicate", 1}});
  add_early_frames(kFirstRecorder, 0, 9, 3, 1, 400ms);
  expect_violations({{"duplicate", 2}});
}

TEST_F(CheckerTest, FindsEarlyFramesOutOfOrder) {
  add_early_frames(kFirstRecorder, 0, 9, 1, 2);
  expect_violations({{"out_of_order", 1}});
  // Before the delivery of block 11.
  add_early_frames(kFirstRecorder, 0, 12, 0, 1);
  expect_violations({{"out_of_order", 2}});
  add_early_frames(kFirstRecorder, 0, 11, 0, 1, 1050ms);
  expect_violations({{"out_of_order", 3}});
}

TEST_F(CheckerTest, BlockWithEarlyFramesMustBeDeliveredOrReported) {
  add_subscription(5, 0, 9050ms, 10, 27);
  expect_violations({});
  add_early_frames(5, 0, 9, 0, 2);
  expect_violations({{"unreported_missing", 1}});
}

TEST_F(CheckerTest, EarlyFramesOfUnrecordedBlockNeedACameraFault) {
  remove_blocks(0, 9, 9);
  add_early_frames(kFirstRecorder, 0, 9, 0, 2, 200ms);
  expect_violations({{"corrupt", 1}});
  add_fault(9400ms, "kill", "camera:0");
  add_fault(10s, "kill", "camera:0", true);
  expect_violations({});
}

TEST_F(CheckerTest, BlockWithoutEpochFollowsABlockThatWasNeverClosed) {
  remove_blocks(0, 9, 12);
  add_fault(9400ms, "kill", "camera:0");
  add_fault(11s, "kill", "camera:0", true);
  add_event("captured_without_epoch", 13s,
            {{"camera", 0},
             {"capture_us", to_us(12s)},
             {"duration_us", to_us(1s)},
             {"bytes", 125'000},
             {"keyframe", true},
             {"digest", "lost"}});
  for (const int viewer : {kFirstRecorder, kSecondRecorder}) {
    add_early_frames(viewer, 0, 9, 0, 1, 200ms);
    add_missing(viewer, 0, 9, 9, 11s);
    add_missing(viewer, 0, 10, 12, 14s);
  }
  expect_violations({});
}

TEST_F(CheckerTest, FindsUnderstatedAge) {
  update_events(match_delivery(kFirstRecorder, 0, 8), {{"age_us", to_us(1100ms)}});
  update_events(match_delivery(kFirstRecorder, 0, 9), {{"age_us", to_us(1900ms)}});
  expect_violations({});
  update_events(match_delivery(kFirstRecorder, 0, 10), {{"age_us", to_us(1100ms - 1us)}});
  add_early_frames(kFirstRecorder, 0, 11, 0, 2, 200ms);
  update_events({{"event", "early_frames"}}, {{"age_us", to_us(200ms)}});
  expect_violations({{"understated_age", 2}});
}

TEST_F(CheckerTest, FindsWrongDateUnlessNoHealthyMajorityCouldOutvoteAClock) {
  update_events({{"event", "interval"}}, {{"origin_utc_us", to_us(1000s)}});
  update_events(match_block("read_back", 0, 8), {{"capture_utc_us", to_us(1007s)}});
  expect_violations({});
  update_events(match_block("read_back", 0, 9), {{"capture_utc_us", to_us(1008s - 1us)}});
  update_events(match_delivery(kFirstRecorder, 0, 14), {{"capture_utc_us", to_us(1014s + 2h)}});
  add_fault(5s, "clock_step", "gateway:0");
  add_fault(6s, "clock_step", "gateway:1");
  expect_violations({{"wrong_date", 2}});
  add_fault(12s, "isolate", "archive:1");
  expect_violations({{"wrong_date", 1}});
}

TEST_F(CheckerTest, AWrongClockExcusesDatesOnlyWhileItCannotBeOutvoted) {
  update_events({{"event", "interval"}}, {{"origin_utc_us", 0}});
  for (const int index : {7, 20}) update_events(match_block("read_back", 0, index), {{"capture_utc_us", to_us(1h)}});
  add_fault(5s, "clock_step", "gateway:0");
  for (const char* action : {"kill", "isolate"}) add_fault(6s, action, "archive:2");
  expect_violations({{"wrong_date", 2}});
  add_fault(6s, "isolate_wired", "gateway:0");
  add_fault(8s, "isolate_wired", "gateway:0", true);
  expect_violations({{"wrong_date", 1}});
}

// The clock cannot be outvoted from 2 to 3 s, which excuses dates until 8 s.
class UncorrectedCameraTest : public CheckerTest {
 protected:
  UncorrectedCameraTest() {
    update_events({{"event", "interval"}}, {{"origin_utc_us", 0}});
    add_fault(1s, "clock_step", "gateway:0");
    add_fault(2s, "isolate_wired", "gateway:0");
    add_fault(3s, "isolate_wired", "gateway:0", true);
    misdate(match_delivery(kFirstRecorder, 0, 15));
  }

  void misdate(const json& pattern) { update_events(pattern, {{"capture_utc_us", to_us(1h)}}); }
  void add_outage(Duration start, Duration end) {
    set_reachable(start, false);
    set_reachable(end, true);
  }
};

TEST_F(UncorrectedCameraTest, MayMisdateOnlyItsLiveVideoUntilItHasHadContactForFiveSeconds) {
  expect_violations({{"wrong_date", 1}});
  add_outage(4s, 7s);
  expect_violations({{"wrong_date", 1}});
  add_fault(6s, "pause", "camera:0");
  add_fault(12s, "pause", "camera:0", true);
  expect_violations({});
  misdate(match_delivery(kFirstRecorder, 0, 16));
  misdate(match_delivery(kFirstRecorder, 1, 15));
  misdate(match_block("read_back", 0, 15));
  expect_violations({{"wrong_date", 3}});
}

TEST_F(UncorrectedCameraTest, IsExcusedOnlyForTheDurationOfItsOutages) {
  for (const Duration start : {7s, 11s}) add_outage(start, start + 1ms);
  expect_violations({{"wrong_date", 1}});
}

TEST_F(UncorrectedCameraTest, IsNotExcusedByALaterOutage) {
  add_outage(8s, 14s);
  expect_violations({{"wrong_date", 1}});
}

TEST_F(UncorrectedCameraTest, IsNotExcusedByAnOutageThatCoversTheWrongTime) {
  add_outage(1s, 14s);
  expect_violations({{"wrong_date", 1}});
}

TEST_F(CheckerTest, BootWithoutAHandshakeCannotKnowTheDate) {
  update_events({{"event", "interval"}}, {{"origin_utc_us", 0}});
  update_events(match_block("read_back", 0, 8), {{"capture_utc_us", to_us(2s)}});
  add_event("captured_without_epoch", 9s,
            {{"camera", 0},
             {"capture_us", to_us(8s)},
             {"duration_us", to_us(1s)},
             {"bytes", 125'000},
             {"keyframe", true},
             {"digest", "0/8"}});
  expect_violations({{"wrong_date", 1}});
  add_fault(9100ms, "kill", "camera:0");
  add_fault(9200ms, "kill", "camera:0", true);
  expect_violations({});
}

TEST_F(CheckerTest, LateSourceExcusesAGapWhileItLasts) {
  lose_blocks(kFirstRecorder, 0, 8, 17);
  add_fault(8s, "slow_source", "camera:0");
  expect_violations({});
  add_fault(12s, "slow_source", "camera:0", true);
  expect_violations({{"slow_reroute", 1}});
}

TEST_F(CheckerTest, ARestartThatTheProductOrdersExcusesNoGap) {
  lose_blocks(kFirstRecorder, 0, 8, 17);
  add_fault(8s, "restart", "camera:0");
  expect_violations({{"slow_reroute", 1}});
}

TEST_F(CheckerTest, OneCopyIsAQuorumOnlyOfOneArchiveNode) {
  remove_events({{"event", "durable"}, {"archive", 1}, {"block", get_block_number(8)}});
  update_events({{"event", "interval"}}, {{"archive_count", 2}});
  expect_violations({{"saved_without_quorum", 2}});
  update_events({{"event", "interval"}}, {{"archive_count", 1}});
  expect_violations({});
}

TEST_F(CheckerTest, RerouteTimeStartsWhenCameraIsReachableAgain) {
  lose_blocks(kFirstRecorder, 0, 6, 19);
  set_reachable(7s, false);
  set_reachable(15s, true);
  expect_violations({});
  set_time({{"reachable", true}}, 15s - 1us);
  expect_violations({{"slow_reroute", 1}});
}

TEST_F(CheckerTest, CameraThatStopsCapturingNeedsAFault) {
  remove_blocks(0, 8, 27);
  add_fault(8s, "throttle", "camera:0");
  expect_violations({{"slow_reroute", 1}});
  add_fault(8s, "kill", "camera:0");
  add_fault(9s, "pause", "camera:0");
  add_fault(10s, "kill", "camera:0", true);
  expect_violations({});
  add_fault(12s, "pause", "camera:0", true);
  expect_violations({{"slow_reroute", 1}});
}

TEST_F(CheckerTest, CameraWithoutAnyEventFails) {
  update_events({{"event", "interval"}}, {{"camera_count", 3}});
  expect_violations({{"slow_reroute", 1}});
}

// 100 blocks are measured, without retransmission.
class DecodePromiseTest : public CheckerTest {
 protected:
  DecodePromiseTest() {
    for (int camera = 2; camera < 5; ++camera) add_camera(camera);
    update_events({{"event", "interval"}}, {{"link_retry_limit", 0}});
    update_events({{"event", "received"}}, {{"symbols", 70}});
  }

  void fail_decoding(int camera, int index) {
    remove_events(match_block("decoded", camera, index));
    for (const int viewer : {kFirstRecorder, kSecondRecorder}) lose_blocks(viewer, camera, index, index);
  }
  Verdict judge_promise() { return run_check().verdicts[3]; }
};

TEST_F(DecodePromiseTest, RequiresNinetyNinePercentAtThirtyPercentLoss) {
  fail_decoding(1, 9);
  EXPECT_TRUE(run_check().is_passed());
  EXPECT_EQ(judge_promise().detail, "99 of 100 blocks decoded");
  fail_decoding(2, 6);
  EXPECT_FALSE(run_check().is_passed());
  EXPECT_EQ(judge_promise().status, Status::kViolated);
  EXPECT_THAT(judge_promise().detail, HasSubstr("camera 2: block 429496729600000006"));
}

TEST_F(DecodePromiseTest, IgnoresLossierCamerasAndShedBlocks) {
  fail_decoding(1, 9);
  update_events(match_block("received", 1, 9), {{"symbols", 69}});
  fail_decoding(2, 6);
  update_events(match_block("sent", 2, 6), {{"shed", true}});
  EXPECT_EQ(judge_promise().detail, "79 of 79 blocks decoded");
}

TEST_F(DecodePromiseTest, MissingReceivedEventsExemptNoCamera) {
  fail_decoding(1, 9);
  for (int index = 10; index < 24; ++index) remove_events(match_block("received", 1, index));
  EXPECT_EQ(judge_promise().detail, "99 of 100 blocks decoded");
}

TEST_F(DecodePromiseTest, DoesNotApplyWithEvents) {
  add_fault(8s, "kill", "relay:3");
  EXPECT_EQ(judge_promise().status, Status::kNotApplicable);
}

class BadHistoryTest : public SampleHistoryTest {
 protected:
  static void expect_history_error(const std::filesystem::path& output_directory, const std::string& expected_text) {
    const CheckResult result = check_history(output_directory);
    EXPECT_FALSE(result.is_passed());
    EXPECT_THAT(result.history_error, Optional(HasSubstr(expected_text)));
    EXPECT_THAT(format_check_result(result), testing::Not(HasSubstr("holds")));
  }
};

TEST_F(BadHistoryTest, RejectsAbsentOrEmptyHistory) {
  expect_history_error(write_history() / "absent", "cannot read");
  remove_events(json::object());
  expect_history_error(write_history(), "no \"interval\" event");
}

TEST_F(BadHistoryTest, RejectsHistoryWithoutMeasuredBlocks) {
  remove_optional_fields();
  for (const int camera : {0, 1}) remove_events({{"camera", camera}});
  expect_history_error(write_history(), "no block was captured");
}

TEST_F(BadHistoryTest, RejectsUnfinishedRun) {
  remove_events({{"event", "finished"}});
  expect_history_error(write_history(), "no \"finished\" event");
  EXPECT_TRUE(make_report()["history_error"].is_string());
}

TEST_F(BadHistoryTest, RejectsTruncatedGatewayFile) {
  for (const char* event : {"decoded", "released", "saved"}) remove_events(match_block(event, 1, 27));
  expect_history_error(write_history(), "camera 1 block 429496729600000027 was delivered");
}

TEST_F(BadHistoryTest, NamesFileLineAndFieldOfMalformedLine) {
  const std::map<std::string, std::string> expected_errors{
      {R"({"event":"saved","time_us":1,"came)", "the line is not a complete JSON object"},
      {"[1]", "the line is not a complete JSON object"},
      {R"({"event":"saved","time_us":1,"camera":0})", "\"block\" is missing"},
      {R"({"event":"saved","time_us":1,"camera":0,"block":4.3e17})", "\"block\" is missing or has the wrong type"},
      {R"({"event":"saved","time_us":9223372036854775807})", "\"time_us\" is out of range"},
      {R"({"event":"fault","time_us":1,"action":"kill","undo":false,"nodes":["x"]})", "\"nodes\" has the invalid"},
      {R"({"event":"interval","time_us":1,"start_us":0,"end_us":1,"recording_viewers":[1],"version":2})",
       "\"version\" must be 1, got 2"}};
  const std::filesystem::path& output_directory = write_history();
  for (const auto& [line, expected_error] : expected_errors) {
    std::ofstream(output_directory / "history/bad.jsonl") << "{\"event\":\"custom\",\"time_us\":0}  \r\n\n" << line;
    expect_history_error(output_directory, "bad.jsonl:3: " + expected_error);
  }
  EXPECT_THROW(write_report(output_directory, {}), std::runtime_error);
}

}  // namespace
}  // namespace ridgeline
