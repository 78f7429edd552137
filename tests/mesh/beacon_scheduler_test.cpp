#include "mesh/beacon_scheduler.h"

#include <gtest/gtest.h>

namespace ridgeline {
namespace {

// The time from a periodic beacon to the one that announces a rise of the price by `price_change`.
Duration measure_announcement_delay(Duration price_change) {
  MonotonicTime now{1h};
  BeaconScheduler scheduler(Role::kRelay, now, 1);
  RoutingTable::Routes routes(1);
  for (int count = 0; count < 10; ++count) {
    now = scheduler.get_deadline(now);
    scheduler.record_beacon(now, routes);
  }
  routes[0].price += price_change;
  scheduler.announce_changes(now, routes);
  return scheduler.get_deadline(now) - now;
}

TEST(BeaconSchedulerTest, AnnouncesOnlyALargeChangeOfPriceSoon) {
  EXPECT_GT(measure_announcement_delay(5ms), 3s);
  EXPECT_EQ(measure_announcement_delay(20ms), 1500ms);
  EXPECT_EQ(measure_announcement_delay(100ms), 250ms);
}

}  // namespace
}  // namespace ridgeline
