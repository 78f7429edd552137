#include "media/rtsp/login_gate.h"

#include <gmock/gmock.h>

namespace ridgeline {
namespace {

using Outcome = LoginGate::Outcome;

LoginGate make_gate(const std::string& url) { return LoginGate(make_rtsp_camera(url, "user", "password", "")); }

TEST(LoginGateTest, TwoStreamsTogetherFailAtMostFourTimesInHalfAnHour) {
  std::array gates{make_gate("rtsp://localhost/main"), make_gate("rtsp://localhost/sub")};
  std::vector<std::int64_t> attempt_minutes;
  for (MonotonicTime now; now < MonotonicTime{90min}; now += 100ms) {
    for (LoginGate& gate : gates) {
      if (!gate.try_begin_attempt(now)) continue;
      attempt_minutes.push_back(now.time_since_epoch() / 1min);
      gate.end_attempt(now, Outcome::kRejected);
    }
  }
  EXPECT_THAT(attempt_minutes, testing::ElementsAre(0, 2, 8, 26, 56, 86));
  EXPECT_TRUE(make_gate("rtsp://localhost:8554/main").try_begin_attempt(MonotonicTime{90min})) << "another camera";
}

TEST(LoginGateTest, AStreamWithoutPermissionDelaysTheOtherOnlyOnce) {
  LoginGate main_gate = make_gate("rtsp://localhost/main");
  LoginGate substream_gate = make_gate("rtsp://localhost/sub");
  MonotonicTime now;
  ASSERT_TRUE(substream_gate.try_begin_attempt(now));
  EXPECT_FALSE(main_gate.try_begin_attempt(now)) << "one attempt at a time";
  substream_gate.end_attempt(now, Outcome::kRejected);
  EXPECT_EQ(main_gate.get_remaining_backoff(now), 2min);

  now += 2min;
  EXPECT_FALSE(substream_gate.try_begin_attempt(now));
  ASSERT_TRUE(main_gate.try_begin_attempt(now));
  main_gate.end_attempt(now, Outcome::kAccepted);
  now += 1s;
  ASSERT_TRUE(substream_gate.try_begin_attempt(now));
  substream_gate.end_attempt(now, Outcome::kRejected);
  EXPECT_TRUE(main_gate.try_begin_attempt(now));
}

TEST(LoginGateTest, TwoPlayingStreamsThatAreRejectedTogetherBackOffOnce) {
  for (const bool do_attempts_overlap : {false, true}) {
    std::array gates{make_gate("rtsp://localhost/main"), make_gate("rtsp://localhost/sub")};
    MonotonicTime now;
    for (LoginGate& gate : gates) {
      ASSERT_TRUE(gate.try_begin_attempt(now));
      gate.end_attempt(now, Outcome::kAccepted);
    }
    ASSERT_TRUE(gates[0].try_begin_attempt(now));
    now += 5s;
    ASSERT_TRUE(!do_attempts_overlap || gates[1].try_begin_attempt(now));
    gates[0].end_attempt(now, Outcome::kRejected);
    if (do_attempts_overlap) gates[1].end_attempt(now, Outcome::kRejected);
    for (LoginGate& gate : gates) {
      EXPECT_FALSE(gate.try_begin_attempt(now + 119s));
      EXPECT_EQ(gate.get_remaining_backoff(now), 2min);
    }
    EXPECT_TRUE(gates[0].try_begin_attempt(now + 121s));
  }
}

TEST(LoginGateTest, ARejectedSecondSessionStartsNoBackoffButCountsAsAFailure) {
  for (const bool is_login_valid : {false, true}) {
    LoginGate gate = make_gate("rtsp://localhost/main");
    const MonotonicTime now;
    std::vector outcomes{Outcome::kAccepted, Outcome::kSecondSessionRejected};
    if (is_login_valid) outcomes.push_back(Outcome::kAccepted);
    outcomes.push_back(Outcome::kRejected);
    for (const Outcome outcome : outcomes) {
      ASSERT_TRUE(gate.try_begin_attempt(now));
      gate.end_attempt(now, outcome);
    }
    EXPECT_EQ(gate.get_remaining_backoff(now), is_login_valid ? 2min : 6min);
  }
}

}  // namespace
}  // namespace ridgeline
