// Dates across restarts of the host, in which the monotonic clock starts again and the wall clock may stop.
#include <gtest/gtest.h>

#include <cmath>

#include "camera/clock_recorder.h"
#include "testbed/simulator/simulated_file_system.h"
#include "wire/block_header.h"

namespace ridgeline {
namespace {

constexpr UtcTime kFirstBootUtc{1'800'000'000s};
constexpr MonotonicTime kHostBootTime{20s};

class ClockHistoryTest : public testing::Test, public WallClock {
 protected:
  struct Footage {
    BlockHeader header;
    UtcTime true_utc;
  };

  ClockHistoryTest() { start_process(); }

  [[nodiscard]] UtcTime get_utc(MonotonicTime time) const override { return wall_clock + (time - now); }

  void start_process() {
    boot_id = BootId{++boot_count};
    recorder.emplace(NodeContext{.boot_id = boot_id, .boot_time = now, .file_system = &disk, .wall_clock = this},
                     host_boot_id, newest_block);
    recorder->poll(now);
  }

  // Without a real-time clock, the wall clock continues where it has stopped.
  void restart_host(Duration downtime, bool has_real_time_clock) {
    disk.lose_power();
    true_utc += downtime;
    if (has_real_time_clock) wall_clock += downtime;
    now = kHostBootTime;
    host_boot_id += "+";
    start_process();
  }

  void run_offline(Duration duration) {
    const Duration local_duration = from_seconds(to_seconds(duration) / (1 + drift));
    true_utc += duration;
    now += local_duration;
    wall_clock += local_duration;
    recorder->poll(now);
  }

  void run_online(Duration duration, std::optional<Duration> unconfirmed_error = std::nullopt) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 10s) {
      run_offline(10s);
      sample = {now, true_utc + unconfirmed_error.value_or(0s)};
      recorder->add_sample(now, sample.utc, !unconfirmed_error, !unconfirmed_error);
      recorder->poll(now);
    }
  }

  Footage capture_block() {
    newest_block = {.boot_id = boot_id, .capture_time = now, .capture_utc = sample.utc + (now - sample.time)};
    return {*newest_block, true_utc};
  }

  // The date's error in tenths of a second, and whether it is marked.
  [[nodiscard]] std::pair<int, bool> map_date(Footage footage) const {
    recorder.value().map_date(footage.header, /*was_pending=*/true);
    return {static_cast<int>(std::lround(10 * to_seconds(footage.header.capture_utc - footage.true_utc))),
            has_estimated_date(footage.header)};
  }

  double drift = 0;
  UtcTime true_utc = kFirstBootUtc;
  UtcTime wall_clock = kFirstBootUtc - 1000h;
  MonotonicTime now = kHostBootTime;
  UtcSample sample;
  std::uint64_t boot_count = 0;
  BootId boot_id{};
  std::string host_boot_id = "host";
  std::optional<BlockHeader> newest_block;
  SimulatedFileSystem disk;
  std::optional<ClockRecorder> recorder;
};

TEST_F(ClockHistoryTest, DriftIsRemovedFromEveryBootOfAnOutageIfOnlyTheProcessRestarts) {
  drift = 40e-6;
  run_online(1min);
  std::vector<Footage> blocks;
  for (int count = 0; count < 3; ++count) {
    if (count > 0) start_process();
    run_offline(12h);
    blocks.push_back(capture_block());
  }
  run_offline(12h);
  run_online(10s);
  for (const Footage& block : blocks) EXPECT_EQ(map_date(block), std::pair(0, false));
}

TEST_F(ClockHistoryTest, MeasuredDriftIsRemovedAfterAPowerLossButOnlyNearbyDatesCountAsExact) {
  drift = 40e-6;
  run_online(7h);
  run_offline(1h);
  const Footage early = capture_block();
  run_offline(23h);
  const Footage late = capture_block();
  restart_host(8h, /*has_real_time_clock=*/false);
  run_online(10s);
  EXPECT_EQ(map_date(early), std::pair(0, false));
  EXPECT_EQ(map_date(late), std::pair(0, true));
}

TEST_F(ClockHistoryTest, RealTimeClockThatAgreesWithBothConfirmedTimesOverrulesAWrongGateway) {
  run_online(1min);
  restart_host(8h, /*has_real_time_clock=*/true);
  run_online(1min, -1h);
  const Footage block = capture_block();
  restart_host(8h, /*has_real_time_clock=*/true);
  run_online(10s);
  // The same files result if the wall clock has stopped, and has been set during the last downtime.
  EXPECT_EQ(map_date(block), std::pair(0, true));
}

TEST_F(ClockHistoryTest, RealTimeClockAndAGatewayThatAgreeGiveAnExactDate) {
  run_online(1min);
  restart_host(8h, /*has_real_time_clock=*/true);
  run_online(1min, 0s);
  const Footage block = capture_block();
  restart_host(8h, /*has_real_time_clock=*/true);
  run_online(10s);
  EXPECT_EQ(map_date(block), std::pair(0, false));
}

TEST_F(ClockHistoryTest, WrongGatewayDoesNotConfirmItsOwnDateAcrossARestartOfTheProcess) {
  run_online(1min);
  restart_host(8h, /*has_real_time_clock=*/false);
  run_online(1min, -1h);
  const Footage first = capture_block();
  run_offline(1s);
  start_process();
  run_online(1min, -1h);
  const Footage second = capture_block();
  restart_host(8h, /*has_real_time_clock=*/false);
  run_online(10s);
  EXPECT_EQ(map_date(first), std::pair(-36'000, true));
  EXPECT_EQ(map_date(second), std::pair(-36'000, true));
}

TEST_F(ClockHistoryTest, EveryBootOfAnOutageIsMarkedEvenIfTheHistoryOverflows) {
  run_online(1min);
  std::vector<Footage> blocks;
  for (int count = 0; count < 300; ++count) {
    restart_host(1h, /*has_real_time_clock=*/false);
    run_offline(1min);
    blocks.push_back(capture_block());
  }
  restart_host(1h, /*has_real_time_clock=*/false);
  run_online(10s);
  for (const Footage& block : blocks) ASSERT_TRUE(map_date(block).second);
}

TEST_F(ClockHistoryTest, PendingBlockOfAnEarlierBootIsMarkedIfTheHistoryIsLost) {
  run_offline(1min);
  const Footage block = capture_block();
  disk.wipe();
  restart_host(1h, /*has_real_time_clock=*/false);
  run_online(10s);
  EXPECT_TRUE(map_date(block).second);
}

TEST_F(ClockHistoryTest, StoppedWallClockThatIsSetBeforeTheNextBootDoesNotOverruleAGateway) {
  wall_clock = true_utc;
  start_process();
  run_online(1min);
  restart_host(8h, /*has_real_time_clock=*/false);
  run_online(1min, 0s);
  const Footage block = capture_block();
  wall_clock = true_utc;
  restart_host(1h, /*has_real_time_clock=*/true);
  run_online(10s);
  EXPECT_EQ(map_date(block), std::pair(0, true));
}

TEST_F(ClockHistoryTest, StoppedWallClockThatIsSetAfterAnOfflineBootGivesAnEstimate) {
  wall_clock = true_utc;
  start_process();
  run_online(1min);
  restart_host(8h, /*has_real_time_clock=*/false);
  run_offline(1min);
  const Footage block = capture_block();
  wall_clock = true_utc;
  restart_host(1h, /*has_real_time_clock=*/true);
  run_online(10s);
  const auto [error, is_marked] = map_date(block);
  ASSERT_TRUE(error == 0 || error == -288'000) << error;
  EXPECT_TRUE(is_marked);
}

TEST_F(ClockHistoryTest, WallClockThatIsRightOnlyInTheLastBootGivesAnEstimate) {
  struct Case {
    Duration wall_clock_error;
    std::optional<Duration> gateway_error;
    std::pair<int, bool> expected;
  };
  for (const Case& each :
       {Case{-1h, std::nullopt, {-36'000, true}}, {-1h, 0s, {0, true}}, {0s, -1h, {0, true}}, {0s, 0s, {0, false}}}) {
    recorder.reset();
    disk.wipe();
    wall_clock = true_utc + each.wall_clock_error;
    restart_host(1h, /*has_real_time_clock=*/true);
    each.gateway_error ? run_online(1min, each.gateway_error) : run_offline(1min);
    const Footage block = capture_block();
    wall_clock = true_utc;
    restart_host(1h, /*has_real_time_clock=*/true);
    run_online(10s);
    EXPECT_EQ(map_date(block), each.expected);
  }
}

TEST_F(ClockHistoryTest, FinalTimeThatIsNotConfirmedMarksTheDistantDatesOfItsBoot) {
  drift = 40e-6;
  const Footage early = capture_block();
  run_offline(12h);
  Footage late = capture_block();
  late.header.capture_utc = true_utc;
  run_offline(1min);
  recorder.value().add_sample(now, true_utc, /*is_confirmed=*/false, /*is_final=*/true);
  EXPECT_EQ(map_date(early), std::pair(17, true));
  EXPECT_EQ(map_date(late), std::pair(0, false));
}

TEST_F(ClockHistoryTest, StoppedWallClockLeavesAnEstimateBetweenTheConfirmedTimes) {
  run_online(1min);
  std::vector<Footage> blocks;
  for (const Duration error : {0h, 100h, -100h}) {
    restart_host(1h, /*has_real_time_clock=*/false);
    run_online(1min, error);
    blocks.push_back(capture_block());
  }
  restart_host(1h, /*has_real_time_clock=*/false);
  run_online(10s);
  // A gateway's date is kept if it is possible. The other boots are joined end to end.
  EXPECT_EQ(map_date(blocks[0]), std::pair(0, true));
  EXPECT_EQ(map_date(blocks[1]), std::pair(72'000, true));
  EXPECT_EQ(map_date(blocks[2]), std::pair(36'000, true));
}

TEST_F(ClockHistoryTest, OfflineBootIsDatedByTheEarlierBootOnTheSameHost) {
  run_online(1min);
  start_process();
  run_offline(10min);
  const Footage block = capture_block();
  restart_host(8h, /*has_real_time_clock=*/false);
  run_online(10s);
  EXPECT_EQ(map_date(block), std::pair(0, false));
}

class ResetWallClockTest : public ClockHistoryTest {
 protected:
  // Every boot of the host has the same wall clock. After a confirmed boot of `uptime`, an offline one starts its node
  // 15 s later. Returns the result of map_date() for that boot.
  std::pair<int, bool> map_date_after_boot(Duration uptime) {
    const UtcTime boot_wall_clock = wall_clock;
    const auto boot_host = [&](Duration start_delay) {
      true_utc += 1h + start_delay;
      now = kHostBootTime + start_delay;
      wall_clock = boot_wall_clock + start_delay;
      if (!host_boot_id.empty()) host_boot_id += "+";
      start_process();
    };
    run_online(uptime);
    boot_host(15s);
    run_offline(10min);
    const Footage block = capture_block();
    boot_host(0s);
    run_online(10s);
    return map_date(block);
  }
};

TEST_F(ResetWallClockTest, RestartedHostIsNotTakenForOneThatKeptRunning) {
  host_boot_id.clear();
  EXPECT_TRUE(map_date_after_boot(50s).second);
}

TEST_F(ResetWallClockTest, BootIdShowsARestartAfterABootOfSeconds) {
  const auto [error, is_marked] = map_date_after_boot(10s);
  ASSERT_LE(std::abs(error), 37'000);
  EXPECT_TRUE(is_marked);
}

TEST_F(ClockHistoryTest, DatesSurviveFurtherBootsBeforeTheirBackfill) {
  run_offline(10min);
  const Footage block = capture_block();
  restart_host(1h, /*has_real_time_clock=*/false);
  run_online(10s);
  ASSERT_EQ(map_date(block), std::pair(36'000, true));
  for (int count = 0; count < 300; ++count) restart_host(1h, /*has_real_time_clock=*/false);
  run_online(10s);
  EXPECT_EQ(map_date(block), std::pair(36'000, true));
}

TEST(ClockHistoryFile, EveryFlippedBitIsDetected) {
  ClockHistory history;
  history.add_boot(BootId{1}, kHostBootTime, kFirstBootUtc, std::nullopt, /*may_share_host_boot=*/true);
  history.resolve_dates({kHostBootTime + 1s, kFirstBootUtc, true}, false);
  const SharedBytes content = encode_clock_history(history);
  ASSERT_EQ(parse_clock_history(content.view()).value().mappings.size(), 1U);
  for (std::size_t bit = 0; bit < 8 * content.size(); ++bit) {
    Bytes damaged(content.view().begin(), content.view().end());
    damaged[bit / 8] ^= 1U << (bit % 8);
    EXPECT_FALSE(parse_clock_history(damaged)) << bit;
  }
}

}  // namespace
}  // namespace ridgeline
