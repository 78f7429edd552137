// How many cameras leave a link that can save their video, but not also show it.
#include <gtest/gtest.h>

#include "gateway/camera_offload.h"
#include "gateway/viewer_budget.h"

namespace ridgeline {
namespace {

constexpr MonotonicTime kStart{1000s};
constexpr CameraId kCameraCount = 20;
constexpr double kCameraRate = 10'000;

NodeContext make_context() {
  return {.log_warning = [](std::string_view /*line*/) {}};
}

TEST(WatchableRate, MeanLinkRateOmitsTheTimeBeforeASuddenShortage) {
  ViewerBudget budget(make_context());
  MonotonicTime now = kStart;
  ViewerBudget::Sample sample;
  const auto carry_bytes = [&](std::uint64_t rate, Duration queue_delay, int interval_count) {
    sample.subscriber_queue_delay = queue_delay;
    for (int index = 0; index < interval_count; ++index) {
      sample.subscriber_bytes += rate / 5;
      budget.poll(now += 200ms, sample);
    }
  };
  carry_bytes(1'000'000, 0ms, 50);
  carry_bytes(250'000, 1s, 3);
  EXPECT_NEAR(budget.get_mean_link_rate(), 250'000, 1);
}

class WatchableRateTest : public testing::Test {
 protected:
  WatchableRateTest() { run_for(5s, std::nullopt); }

  // Cameras that are turned away stop sending at once. Returns their count.
  std::size_t run_for(Duration duration, std::optional<double> watchable_rate) {
    offload_.set_watchable_rate(watchable_rate);
    for (const MonotonicTime end_time = now_ + duration; now_ < end_time; now_ += 500ms) {
      for (CameraId camera = 0; camera < kCameraCount; ++camera) {
        if (offload_.get_turned_away_cameras().contains(camera)) continue;
        const Block block{{.camera = camera, .duration = 500ms}, SharedBytes(Bytes(5000))};
        offload_.record_live_block(now_, block, /*hop_count=*/1);
      }
      offload_.poll(now_, /*saved_bytes=*/0, /*is_link_busy=*/false, /*is_lagging=*/false, /*can_move_cameras=*/true);
    }
    return offload_.get_turned_away_cameras().size();
  }

 private:
  CameraOffload offload_{make_context()};
  MonotonicTime now_ = kStart;
};

TEST_F(WatchableRateTest, AnEstimateThatWasTooHighIsCorrectedAfterASecond) {
  EXPECT_EQ(run_for(1s, 18 * kCameraRate), 8);
  EXPECT_EQ(run_for(1s, 9 * kCameraRate), 14);
  EXPECT_EQ(run_for(10s, 9 * kCameraRate), 14) << "the same estimate moves no further camera";
}

TEST_F(WatchableRateTest, CamerasLeaveOnlyALinkWithoutRoomForHeadersAndSubstreams) {
  EXPECT_EQ(run_for(2s, 25 * kCameraRate), 0);
  EXPECT_EQ(run_for(2s, 21 * kCameraRate), 6);
}

}  // namespace
}  // namespace ridgeline
