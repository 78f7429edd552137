#include <gmock/gmock.h>

#include <GeographicLib/Geodesic.hpp>
#include <random>

#include "incidents/detection_grouping.h"
#include "incidents/patrol_orders.h"

namespace ridgeline {
namespace {

using enum DetectionOutcome;
using IncidentState::kClosed, IncidentState::kConfirmed, IncidentState::kContained;

constexpr GeographicPosition kFire{44.2, 3.6};
constexpr GeographicPosition kWestCamera{44.2, 3.5};
constexpr GeographicPosition kSouthCamera{44.12, 3.6};
constexpr GeographicPosition kNorthCamera{44.27, 3.65};

double compute_distance_m(GeographicPosition from, GeographicPosition to) {
  double distance_m = 0;
  GeographicLib::Geodesic::WGS84().Inverse(from.latitude, from.longitude, to.latitude, to.longitude, distance_m);
  return distance_m;
}

class IncidentTest : public testing::Test {
 protected:
  DetectionResult detect_plume(CameraId camera, GeographicPosition origin, double bearing_deg, double size_deg = 1,
                               std::optional<GroundPoint> ground = {}) {
    now += 1ms;
    const Detection detection{.camera = camera, .time = now, .extent = {true, bearing_deg, size_deg, 0, size_deg}};
    return add_sighting(index, detection, origin, ground, now);
  }
  DetectionResult detect_fire(CameraId camera, GeographicPosition origin, std::optional<GroundPoint> ground = {}) {
    return detect_plume(camera, origin, compute_bearing_deg(origin, kFire), 1, ground);
  }
  void change_incident(IncidentChange change) {
    change.time = now += 1ms;
    change.id = ++change_count_;
    index.put_record(change, now + kIncidentRetention);
  }

  IncidentIndex index;
  UtcTime now{1'800'000'000s};

 private:
  std::uint64_t change_count_ = 0;
};

TEST(PlumeGeometry, BoxGivesTheDirectionOfItsBase) {
  const Extent edge = compute_extent({0.98, 0.4, 1, 0.5}, Pose{350, 0, 60}, 16.0 / 9);
  EXPECT_NEAR(edge.bearing_deg, 19.5, 0.01);
  EXPECT_NEAR(edge.bottom_deg, 0, 1e-9);
  EXPECT_NEAR(compute_extent({0.4, 0, 0.6, 1}, Pose{0, -5, 90}, 1).bottom_deg, -50, 1e-9);
  EXPECT_NEAR(compute_extent({0.2, 0.4, 0.3, 0.5}, Pose{180, 0, 360}, 4).bearing_deg, 90, 1e-9);
  EXPECT_FALSE(compute_extent({0.2, 0.4, 0.3, 0.5}, std::nullopt, 4).has_pose);
}

TEST(PlumeGeometry, CrossingHoldsTheFireWithinItsRadius) {
  std::mt19937 random(1);
  std::uniform_real_distribution offset_deg(-0.15, 0.15);
  std::normal_distribution error_deg(0.0, 1.0);
  int crossing_count = 0;
  int inside_count = 0;
  for (int trial = 0; trial < 2000; ++trial) {
    std::array<Sighting, 2> sightings;
    for (Sighting& sighting : sightings) {
      sighting.origin = {kFire.latitude + offset_deg(random), kFire.longitude + offset_deg(random)};
      sighting.first.extent = {true, compute_bearing_deg(*sighting.origin, kFire) + error_deg(random)};
    }
    const std::optional<Crossing> crossing = find_crossing(sightings[0], sightings[1]);
    crossing_count += crossing ? 1 : 0;
    inside_count += crossing && compute_distance_m(crossing->fix.position, kFire) <= crossing->fix.radius_m ? 1 : 0;
  }
  EXPECT_GT(crossing_count, 1600);
  EXPECT_GT(inside_count, 0.95 * crossing_count);
}

TEST_F(IncidentTest, DriftingPlumeIsOneAlarmAndAnotherDirectionIsASecond) {
  const IncidentId id = detect_plume(1, kWestCamera, 358).incident.value();
  for (int step = 1; step < 10; ++step) {
    now += 30s;
    EXPECT_EQ(detect_plume(1, kWestCamera, std::fmod(358 + 2 * step, 360)).incident, id);
  }
  EXPECT_EQ(index.find_incident(id)->sightings.at(0).first.extent.bearing_deg, 358);
  EXPECT_FALSE(detect_plume(1, kWestCamera, 16).record);
  EXPECT_EQ(detect_plume(1, kWestCamera, 30).outcome, kCreated);
  now += 31min;
  EXPECT_EQ(detect_plume(1, kWestCamera, 16).outcome, kCreated);
}

TEST_F(IncidentTest, SecondCameraLocatesTheFireAndAThirdJoinsOnlyIfItPointsThere) {
  const IncidentId id = detect_fire(1, kWestCamera).incident.value();
  EXPECT_FALSE(index.find_incident(id)->fix);
  EXPECT_EQ(detect_fire(2, kSouthCamera).incident, id);
  EXPECT_LT(compute_distance_m(index.find_incident(id)->fix.value().position, kFire), 5);
  EXPECT_EQ(detect_plume(3, kNorthCamera, compute_bearing_deg(kNorthCamera, kFire) + 20).outcome, kCreated);
  EXPECT_EQ(detect_fire(4, kNorthCamera).incident, id);
}

TEST_F(IncidentTest, PicturesThatAreHoursApartAreNotOneFire) {
  const auto detect_old_fire = [&](CameraId camera, GeographicPosition origin, Duration age) {
    const Detection detection{
        .camera = camera, .time = now - age, .extent = {true, compute_bearing_deg(origin, kFire), 1, 0, 1}};
    return add_sighting(index, detection, origin, {}, now);
  };
  detect_old_fire(1, kWestCamera, 3h);
  const DetectionResult current = detect_fire(2, kSouthCamera);
  EXPECT_EQ(current.outcome, kCreated);
  EXPECT_EQ(detect_old_fire(3, kWestCamera, 6h).outcome, kCreated);
  change_incident({.incident = current.incident.value(), .state = kConfirmed, .position = kFire});
  EXPECT_EQ(detect_old_fire(4, kWestCamera, 9h).outcome, kCreated);
  EXPECT_EQ(detect_old_fire(5, kWestCamera, 5min).incident, current.incident);
}

TEST_F(IncidentTest, ConfirmedFireDoesNotAbsorbABearingThatMerelyCrossesIt) {
  const GroundPoint ground{kFire, 2000, 6000, 10'000};
  const IncidentId id = detect_fire(1, kWestCamera, ground).incident.value();
  change_incident({.incident = id, .state = kConfirmed});
  const IncidentId other = detect_fire(2, kSouthCamera).incident.value();
  EXPECT_NE(other, id);
  change_incident({.incident = other, .state = IncidentState::kDismissed});
  EXPECT_EQ(detect_fire(3, kSouthCamera, ground).incident, id);
}

TEST_F(IncidentTest, BearingsThatCrossBeforeTheGroundAreTwoFires) {
  detect_fire(1, kWestCamera, GroundPoint{{}, 2000, 15'000, 20'000});
  EXPECT_EQ(detect_fire(2, kSouthCamera).outcome, kCreated);
}

TEST_F(IncidentTest, RemovedCameraRaisesItsOwnAlarm) {
  const IncidentId id = detect_fire(1, kWestCamera).incident.value();
  detect_fire(2, kSouthCamera);
  change_incident({.incident = id, .removed_cameras = {2}});
  EXPECT_FALSE(index.find_incident(id)->fix);
  EXPECT_EQ(detect_fire(2, kSouthCamera).outcome, kCreated);
}

TEST_F(IncidentTest, DismissalEndsAfterAnHourOrOnceThePlumeGrows) {
  for (const CameraId camera : {1, 2})
    change_incident(
        {.incident = detect_plume(camera, kWestCamera, 90).incident.value(), .state = IncidentState::kDismissed});
  now += 59min;
  EXPECT_EQ(detect_plume(1, kWestCamera, 90, 1.5).outcome, DetectionOutcome::kDismissed);
  EXPECT_EQ(detect_plume(1, kWestCamera, 90, 2.5).outcome, kCreated);
  now += 2min;
  EXPECT_EQ(detect_plume(2, kWestCamera, 90).outcome, kCreated);
}

TEST_F(IncidentTest, MaskSuppressesOnlyWhatLiesWithinItUntilItEnds) {
  index.put_record(Mask{.id = 1, .camera = 1, .extent = add_mask_margin({true, 90, 1, 0, 1}), .end_time = now + 1h},
                   now + 1h);
  EXPECT_EQ(detect_plume(1, kWestCamera, 90.3).outcome, kMasked);
  EXPECT_EQ(detect_plume(2, kWestCamera, 90).outcome, kCreated);
  const DetectionResult larger = detect_plume(1, kWestCamera, 90, 2);
  EXPECT_EQ(larger.outcome, kCreated);
  now += 1h;
  EXPECT_EQ(detect_plume(1, kWestCamera, 90).outcome, kCreated);
}

TEST_F(IncidentTest, FloodOfOneCameraLeavesRoomForTheOthers) {
  for (std::size_t count = 0; count < kMaxAlarmsPerCamera; ++count)
    EXPECT_EQ(detect_plume(0, kWestCamera, 20.0 * double(count)).outcome, kCreated);
  EXPECT_EQ(detect_plume(0, kWestCamera, 180).outcome, kCameraLimit);
  for (CameraId camera = kMaxAlarmsPerCamera; camera < kMaxAlarmCount; ++camera)
    EXPECT_EQ(detect_plume(camera, kWestCamera, 0).outcome, kCreated);
  EXPECT_EQ(detect_plume(kMaxAlarmsPerCamera, kWestCamera, 180).outcome, kTotalLimit);
  // Camera 1 has no alarm yet.
  EXPECT_EQ(detect_plume(1, kWestCamera, 0).outcome, kCreated);
  EXPECT_EQ(detect_plume(1, kWestCamera, 180).outcome, kTotalLimit);
}

TEST_F(IncidentTest, GatewaysAgreeInAnyOrderAndAConfirmationWinsOverADismissal) {
  const DetectionResult detection = detect_fire(1, kWestCamera);
  const IncidentId id = detection.incident.value();
  for (const auto& [first_state, second_state] :
       {std::pair(kConfirmed, IncidentState::kDismissed), {IncidentState::kDismissed, kConfirmed}}) {
    const std::array records{
        detection.record.value(),
        encode_incident_record(IncidentChange{id, 1, now + 1s, "ann", first_state, "First"}, now),
        encode_incident_record(IncidentChange{id, 2, now + 2s, "bo", second_state, "Second"}, now),
        encode_incident_record(IncidentChange{id, 2, now + 3s, "bo", second_state, "Second"}, now)};
    std::array<std::size_t, 4> order{0, 1, 2, 3};
    do {
      IncidentIndex replica;
      for (const std::size_t record_index : order)
        replica.merge_record(std::make_shared<TableRecord>(records.at(record_index)));
      const IncidentPointer incident = replica.find_incident(id);
      ASSERT_EQ(std::tuple(incident->state, incident->name, incident->revision, incident->revision_time),
                std::tuple(kConfirmed, "Second", 3, now + 2s));
    } while (std::ranges::next_permutation(order).found);
  }
}

TEST_F(IncidentTest, ReopenedIncidentGetsAHoldWithANewId) {
  const IncidentId id = detect_fire(1, kWestCamera).incident.value();
  EXPECT_FALSE(index.find_incident(id)->plan_hold());
  std::set<std::uint64_t> hold_ids;
  for (const IncidentState state : {kConfirmed, kContained, kClosed, kConfirmed}) {
    change_incident({.incident = id, .state = state});
    hold_ids.insert(index.find_incident(id)->plan_hold().value().id);
  }
  EXPECT_EQ(hold_ids.size(), 3);
}

TEST_F(IncidentTest, PatrolStaysOnAnUnansweredAlarmForFiveMinutesAndOnAConfirmedFireThroughout) {
  const IncidentId id = detect_plume(1, kWestCamera, 80).incident.value();
  const auto find_orders = [&] {
    return make_patrol_orders(
               {{1}}, index.list_recent_incidents(UtcTime::max()), [](CameraId) { return kWestCamera; }, now)
        .at(1);
  };
  const PatrolOrders alarm_orders = find_orders();
  EXPECT_EQ(alarm_orders.incident_bearing_deg, 80);
  now += 6min;
  EXPECT_FALSE(find_orders().has_incident);
  EXPECT_NE(find_orders().id, alarm_orders.id);
  change_incident({.incident = id, .state = kConfirmed});
  EXPECT_EQ(find_orders().id, alarm_orders.id);
}

TEST_F(IncidentTest, ChangesFollowTheSequenceAndAnExpiredAlarmResetsIt) {
  const IncidentId id = detect_plume(1, kWestCamera, 0).incident.value();
  detect_plume(1, kWestCamera, 90);
  const std::uint64_t sequence = index.list_changes(0).sequence;
  EXPECT_THAT(index.list_changes(sequence).incidents, testing::IsEmpty());
  change_incident({.incident = id, .note = "Checking"});
  EXPECT_EQ(index.list_changes(sequence).incidents.size(), 1);
  EXPECT_FALSE(index.list_changes(sequence).is_complete);
  index.remove_expired_records(now + kAlarmRetention);
  EXPECT_TRUE(index.list_changes(sequence).is_complete);
  EXPECT_THAT(index.list_changes(sequence).incidents, testing::IsEmpty());
}

}  // namespace
}  // namespace ridgeline
