#include "mesh/beacon_scheduler.h"

#include <gtest/gtest.h>

namespace ridgeline {
namespace {

// The time from a periodic beacon to the next one, if the route has become `route` in between.
Duration measure_beacon_interval(const Route& route, std::size_t neighbor_count = 20) {
  MonotonicTime now{1h};
  BeaconScheduler scheduler(Role::kRelay, now, 1);
  scheduler.set_neighbor_count(neighbor_count);
  for (int count = 0; count < 10; ++count) {
    now = scheduler.get_deadline(now);
    scheduler.record_beacon(now, RoutingTable::Routes(1));
  }
  scheduler.announce_changes(now, {route});
  return scheduler.get_deadline(now) - now;
}

TEST(BeaconSchedulerTest, CongestionCausesNoBeacon) {
  EXPECT_EQ(measure_beacon_interval({{.price = 1s, .congestion_surcharge_m = 1e5, .shortage = {5, 5}}}),
            measure_beacon_interval({}));
}

TEST(BeaconSchedulerTest, AnnouncesOnlyALargeChangeOfAirtimeSoon) {
  EXPECT_GT(measure_beacon_interval({{.airtime_surcharge_m = 500}}), 3s);
  EXPECT_EQ(measure_beacon_interval({{.airtime_surcharge_m = 5000}}), 1s);
}

TEST(BeaconSchedulerTest, ANodeWithFewNeighborsBeaconsMoreOften) { EXPECT_LT(measure_beacon_interval({}, 4), 1300ms); }

}  // namespace
}  // namespace ridgeline
