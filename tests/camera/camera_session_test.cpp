#include "gateway/radio/camera_session.h"

#include <gtest/gtest.h>

namespace ridgeline {
namespace {

constexpr BootId kGatewayBoot{99};
constexpr BootId kFirstBoot{1};
constexpr BootId kSecondBoot{2};

class CameraSessionTest : public testing::Test {
 protected:
  bool send_status(SealNonce nonce, std::uint32_t epoch, std::optional<ClockEcho> echo = std::nullopt) {
    return session.accept_status(nonce, {.has_epoch = epoch != 0, .next_block = {epoch, 0}, .echo = echo}, kGatewayBoot,
                                 utc);
  }

  // Uses status counters 1 and 2, and returns the granted epoch.
  std::uint32_t complete_handshake(BootId boot) {
    send_status({boot, 1}, 0);
    const std::uint32_t epoch = session.make_feedback().granted_epoch;
    send_status({boot, 2}, epoch);
    EXPECT_TRUE(session.is_current_boot());
    EXPECT_EQ(session.make_feedback().granted_epoch, 0U);
    return epoch;
  }

  CameraSession session;
  UtcTime utc = std::chrono::sys_days{std::chrono::June / 1 / 2027};
};

TEST_F(CameraSessionTest, RepeatsAnUnansweredGrant) {
  send_status({kFirstBoot, 1}, 0);
  const std::uint32_t epoch = session.make_feedback().granted_epoch;
  EXPECT_NE(epoch, 0U);
  EXPECT_FALSE(session.is_current_boot());
  utc += 10s;
  send_status({kFirstBoot, 2}, 0);
  EXPECT_EQ(session.make_feedback().granted_epoch, epoch);
}

TEST_F(CameraSessionTest, EpochsIncreaseAlthoughUtcStepsBack) {
  std::uint32_t previous_epoch = 2'000'000'000;
  session.observe_epoch(previous_epoch);
  for (std::uint64_t boot = 1; boot <= 10; ++boot) {
    const std::uint32_t epoch = complete_handshake(BootId{boot});
    EXPECT_GT(epoch, previous_epoch);
    previous_epoch = epoch;
    utc -= 1h;
  }
}

TEST_F(CameraSessionTest, ViewerRaisesNoEpochAtAStandbyGatewayOrOfABootThatAlreadyHadOne) {
  for (const bool is_primary : {false, true}) {
    session = {};
    if (!is_primary) send_status({kFirstBoot, 1}, 0);
    session.observe_viewer_epoch(convert_to_epoch(utc + 1h), utc);
    const StatusMessage status{.has_epoch = true, .is_primary = is_primary, .next_block = {convert_to_epoch(utc), 0}};
    session.accept_status({kFirstBoot, 2}, status, kGatewayBoot, utc);
    EXPECT_EQ(session.make_feedback().granted_epoch, 0U) << is_primary;
  }
}

TEST_F(CameraSessionTest, EpochsIncreaseAcrossAGatewayRestart) {
  const std::uint32_t epoch = complete_handshake(kFirstBoot);
  session = {};
  utc += 2s;
  EXPECT_GT(complete_handshake(kSecondBoot), epoch);
}

TEST_F(CameraSessionTest, ReplayedStatusesDoNotDisplaceTheRunningBoot) {
  const std::uint32_t old_epoch = complete_handshake(kFirstBoot);
  const std::uint32_t epoch = complete_handshake(kSecondBoot);
  EXPECT_FALSE(send_status({kSecondBoot, 1}, 0));
  EXPECT_FALSE(send_status({kSecondBoot, 2}, epoch));
  EXPECT_FALSE(send_status({kFirstBoot, 2}, old_epoch));
  for (std::uint64_t boot = 10; boot < 20; ++boot) {
    send_status({BootId{boot}, 5}, old_epoch - 1);
    EXPECT_FALSE(session.is_current_boot());
  }
  EXPECT_FALSE(send_status({kSecondBoot, 2}, epoch));
  EXPECT_TRUE(send_status({kSecondBoot, 3}, epoch));
  EXPECT_TRUE(session.is_current_boot());
}

TEST_F(CameraSessionTest, CaptureTimeRequiresAnEchoOfThisGatewayBoot) {
  const BlockHeader header{.boot_id = kFirstBoot, .capture_time = MonotonicTime{501s}};
  send_status({kFirstBoot, 1}, 5, ClockEcho{BootId{98}, MonotonicTime{10s}, MonotonicTime{500s}});
  EXPECT_FALSE(session.compute_capture_time(header));
  send_status({kFirstBoot, 2}, 5, ClockEcho{kGatewayBoot, MonotonicTime{10s}, MonotonicTime{500s}});
  EXPECT_LE(session.compute_capture_time(header).value(), MonotonicTime{11s});
  EXPECT_GT(session.compute_capture_time(header).value(), MonotonicTime{10'990ms});
  EXPECT_FALSE(session.compute_capture_time({.boot_id = kSecondBoot}));
}

TEST_F(CameraSessionTest, SavedRangesMergeButNeverCoverAnUnsavedBlock) {
  const std::uint32_t epoch = complete_handshake(kFirstBoot);
  for (const std::uint32_t sequence : {4, 0, 2, 1}) session.mark_saved({epoch, sequence});
  const std::vector<SavedRange> ranges = session.make_feedback().saved_ranges;
  ASSERT_EQ(ranges.size(), 2U);
  EXPECT_EQ(ranges[0].first, (BlockId{epoch, 0}));
  EXPECT_EQ(ranges[0].block_count, 3U);
  EXPECT_EQ(ranges[1].first, (BlockId{epoch, 4}));
  EXPECT_EQ(ranges[1].block_count, 1U);
}

}  // namespace
}  // namespace ridgeline
