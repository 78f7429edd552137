#include "allocation/rate_allocator.h"

#include <gtest/gtest.h>

#include <cmath>
#include <deque>

#include "allocation/camera_allocation.h"

namespace ridgeline {
namespace {

constexpr double kMainRate = 100'000;
constexpr double kFloorRate = 10'000;
constexpr Duration kStep = 200ms;

// Cameras behind one fluid queue. A grant takes effect over a GOP of 2 s.
class RateAllocatorTest : public testing::Test {
 protected:
  void run_for(Duration duration) {
    for (const MonotonicTime end_time = now_ + duration; now_ < end_time; now_ += kStep) {
      double offered = 0;
      for (CameraId id = 0; id < camera_count; ++id) {
        const int watcher_count = id < watched_count ? 1 : 0;
        const Duration delay = id < bypass_count ? 0us : get_delay();
        CameraAllocation& camera = cameras_.try_emplace(id, /*is_gateway_in_control=*/true).first->second;
        camera.set_grant(now_, allocator.get_grant());
        camera.update(now_, {.live_delay = delay, .total_delay = delay, .watcher_count = watcher_count});
        allocator.set_camera(
            now_, id, {{kMainRate, kFloorRate, camera.get_queue_delay()}, watcher_count, /*has_backlog=*/id < 2});
        offered += std::lerp(kFloorRate, kMainRate, camera.get().main_share);
      }
      recent_offers_.push_back(offered);
      if (std::ssize(recent_offers_) > 2s / kStep) recent_offers_.pop_front();
      for (const double offer : recent_offers_)
        queue_bytes_ += offer * to_seconds(kStep) / static_cast<double>(recent_offers_.size());
      const double served_bytes = std::min(queue_bytes_, capacity * to_seconds(kStep));
      queue_bytes_ = std::min(queue_bytes_ - served_bytes, 1.5 * capacity);
      allocator.record_live_bytes(static_cast<std::size_t>(served_bytes));
      allocator.update_grant(now_, last_hop_share * served_bytes / (capacity * to_seconds(kStep)));
    }
  }

  double measure_mean_share(int watcher_count = 0) {
    double sum = 0;
    for (int count = 0; count < 30; ++count) {
      run_for(1s);
      sum += get_share(watcher_count);
      max_delay = std::max(max_delay, get_delay());
      mean_delay += get_delay() / 30;
    }
    return sum / 30;
  }

  [[nodiscard]] double get_share(int watcher_count = 0) const {
    return compute_main_share(allocator.get_grant().shortage, watcher_count);
  }
  [[nodiscard]] Duration get_delay() const { return from_seconds(queue_bytes_ / capacity); }

  RateAllocator allocator{/*controls_mesh=*/true};
  double capacity = 1e9;
  CameraId camera_count = 100;
  CameraId watched_count = 0;
  CameraId bypass_count = 0;
  // The last hops' utilization over the bottleneck's.
  double last_hop_share = 0;
  // In measure_mean_share().
  Duration max_delay{};
  Duration mean_delay{};

 private:
  MonotonicTime now_{100s};
  double queue_bytes_ = 0;
  std::map<CameraId, CameraAllocation> cameras_;
  std::deque<double> recent_offers_;
};

TEST_F(RateAllocatorTest, FillsTheMeshAndKeepsItsQueueShort) {
  capacity = 55 * kMainRate;
  run_for(30s);
  EXPECT_NEAR(measure_mean_share(), 0.5, 0.04);
  EXPECT_LT(mean_delay, 340ms);
  EXPECT_LT(max_delay, 400ms);
}

TEST_F(RateAllocatorTest, WatchedCamerasYieldOnlyAfterAllOthers) {
  watched_count = 20;
  capacity = 46 * kMainRate;
  run_for(30s);
  EXPECT_EQ(get_share(1), 1);
  EXPECT_NEAR(measure_mean_share(), 0.25, 0.04);
  capacity = 19 * kMainRate;
  run_for(30s);
  EXPECT_EQ(get_share(), 0);
  EXPECT_NEAR(measure_mean_share(1), 0.5, 0.07);
  EXPECT_GT(get_share(2), get_share(1));
}

TEST_F(RateAllocatorTest, KeepsItsCapacityWhenCamerasArrive) {
  capacity = 55 * kMainRate;
  run_for(30s);
  const double allocated_rate = 100 * std::lerp(kFloorRate, kMainRate, get_share());
  camera_count = 200;
  run_for(kStep);
  EXPECT_NEAR(200 * std::lerp(kFloorRate, kMainRate, get_share()), allocated_rate, 0.05 * allocated_rate);
}

TEST_F(RateAllocatorTest, ReleasesTheCamerasSoonAfterTheCapacityReturns) {
  capacity = 55 * kMainRate;
  run_for(30s);
  capacity = 1e9;
  run_for(4s);
  EXPECT_EQ(get_share(), 1);
}

TEST_F(RateAllocatorTest, ReleasesTheCamerasAtOnceWhenTheLastHopsBecomeIdle) {
  last_hop_share = 1;
  capacity = 55 * kMainRate;
  run_for(30s);
  EXPECT_NEAR(measure_mean_share(), 0.5, 0.04);
  capacity *= 4;
  run_for(600ms);
  EXPECT_EQ(get_share(), 1);
}

// Returns the factor by which the estimate grows in 3 s without a queue, at a fifth more than the overload's rate.
double measure_capacity_growth(double last_hop_utilization) {
  MeshCapacityEstimator estimator;
  const auto add_samples = [&](Duration queue_delay, double received_rate) {
    for (Duration elapsed{}; elapsed < 3s; elapsed += kStep) {
      estimator.add_sample({.elapsed_s = to_seconds(kStep),
                            .queue_delays = std::vector(100, queue_delay),
                            .received_rate = received_rate,
                            .last_hop_utilization = last_hop_utilization,
                            .max_demand = 1000 * kMainRate});
    }
    return estimator.get_capacity();
  };
  const double overload_capacity = add_samples(600ms, 50 * kMainRate);
  return add_samples(0ms, 60 * kMainRate) / overload_capacity;
}

TEST(MeshCapacityEstimatorTest, ProbesQuicklyOnlyWhileTheLastHopsHaveSpareAirtime) {
  EXPECT_GT(measure_capacity_growth(0.2), 2);
  EXPECT_LT(measure_capacity_growth(0.85), 1.2);
}

TEST_F(RateAllocatorTest, LeavesAQueueThatHalfOfItsCamerasBypassToTheOthers) {
  bypass_count = 50;
  capacity = 55 * kMainRate;
  run_for(10s);
  EXPECT_EQ(get_share(), 1);
}

TEST_F(RateAllocatorTest, AWiredLinkLimitsBackfillBeforeLiveVideo) {
  allocator.set_wired_capacity(DataRate{8 * 110 * static_cast<std::int64_t>(kMainRate)});
  run_for(5s);
  EXPECT_EQ(get_share(), 1);
  EXPECT_NEAR(allocator.get_grant().max_backfill_bytes_per_second.value(), 5 * kMainRate, 1000);
  allocator.set_wired_capacity(DataRate{8 * 55 * static_cast<std::int64_t>(kMainRate)});
  run_for(kStep);
  EXPECT_NEAR(get_share(), 0.5, 0.01);
  EXPECT_EQ(allocator.get_grant().max_backfill_bytes_per_second, 0);
}

}  // namespace
}  // namespace ridgeline
