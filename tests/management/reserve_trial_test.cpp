#include <gtest/gtest.h>

#include "management/video_monitor.h"

namespace ridgeline {
namespace {

TEST(VideoMonitorTest, ReserveModeProvesVideoAndItsWakeUpOnlyDefersTheVerdict) {
  constexpr NodeId kCamera{Role::kCamera, 0};
  VideoMonitor monitor;
  MonotonicTime now{1h};
  const auto observe_cause = [&](GapCause cause) {
    for (int index = 0; index < 20; ++index) monitor.add_samples(now += VideoMonitor::kSampleInterval, {{0, cause}});
    return now;
  };
  const MonotonicTime reserve_time = observe_cause(GapCause::kReserve);
  const MonotonicTime wake_time = observe_cause(GapCause::kReserveWaking);
  observe_cause(GapCause::kCameraSilent);
  EXPECT_EQ(monitor.get_proof_time(kCamera, {0, true}), reserve_time);
  EXPECT_EQ(monitor.get_wake_time(0), wake_time);
}

}  // namespace
}  // namespace ridgeline
