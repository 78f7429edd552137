#include "steering/patrol.h"

#include <gmock/gmock.h>

#include "steering/steering_messages.h"
#include "wire/radio_frame.h"

namespace ridgeline {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

const PatrolPlan kPlan{{{0, 0, 60}, {60, -2, 60}, {120, 0, 30}}, 10s, 60s};

class PatrolTest : public testing::Test {
 protected:
  PatrolTest() { patrol.set_orders({1, kPlan}); }

  // Returns the bearings that it turns to.
  std::vector<double> run_for(Duration duration) {
    std::vector<double> bearings_deg;
    for (const MonotonicTime end_time = now + duration; now < end_time;) {
      const UtcTime utc{now.time_since_epoch()};
      if (const std::optional<Pose> target = patrol.take_target(now, utc)) bearings_deg.push_back(target->bearing_deg);
      now = std::min(end_time, patrol.get_deadline(now, utc));
    }
    return bearings_deg;
  }

  MonotonicTime now{3000s};
  Patrol patrol;
};

TEST_F(PatrolTest, ToursOnTheScheduleThatAGatewayComputes) {
  EXPECT_THAT(run_for(45s), ElementsAre(0, 60, 120, 0, 60));
  EXPECT_EQ(kPlan.get_last_visit_end(0, UtcTime{3045s}), UtcTime{3040s});
  EXPECT_EQ(kPlan.get_last_visit_end(1, UtcTime{3045s}), UtcTime{3020s});
  patrol.set_orders({2});
  EXPECT_THAT(run_for(1h), IsEmpty());
}

TEST_F(PatrolTest, ResumesOnlyAfterTheLeaseAndTheDelay) {
  run_for(1s);
  patrol.yield_to_operator(now + 30s);
  EXPECT_THAT(run_for(90s), IsEmpty());
  EXPECT_THAT(run_for(10s), ElementsAre(0, 60));
}

TEST_F(PatrolTest, StaysOnAnIncidentAndLeavesAnOperatorsViewOfIt) {
  patrol.set_orders({2, kPlan, true, 75});
  EXPECT_THAT(run_for(1h), ElementsAre(60));
  patrol.set_orders({3, kPlan, true, 200});
  EXPECT_THAT(run_for(1h), ElementsAre(200));
  patrol.yield_to_operator(now + 30s);
  EXPECT_THAT(run_for(1h), IsEmpty());
  patrol.set_orders({4, kPlan, true, 210});
  EXPECT_THAT(run_for(1h), IsEmpty());
  patrol.set_orders({1, kPlan});
  EXPECT_THAT(run_for(15s), ElementsAre(0, 60));
}

TEST_F(PatrolTest, RepeatsATurnThatHasFailed) {
  run_for(1s);
  patrol.record_failure(now);
  EXPECT_THAT(run_for(10s), ElementsAre(0, 60));
}

TEST(PatrolOrders, FitIntoOnePacket) {
  const PatrolOrders orders{1, {std::vector<Pose>(kMaxPatrolStopCount)}, true, 1};
  EXPECT_LE(SteeringCipher{}.seal_command({}, {}, {.patrol = orders}).size(), kMaxPacketPayloadBytes);
}

}  // namespace
}  // namespace ridgeline
