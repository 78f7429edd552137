#include <gmock/gmock.h>

#include <random>

#include "sites/projection.h"
#include "terrain/coverage.h"
#include "terrain/localization.h"
#include "terrain/relief.h"
#include "terrain/test_terrain.h"

namespace ridgeline {
namespace {

double measure_distance_m(GeographicPosition from, GeographicPosition to) {
  return compute_distance_m({}, project_position(from, to));
}

TEST(Viewpoint, AgreesWithTheExactProjection) {
  const ElevationGrid grid = make_grid(compute_hills, 100);
  for (const GeographicPosition origin : {kOrigin, {-37, 145}, {0, 179.9}}) {
    const Viewpoint viewpoint(grid, origin, 0);
    for (int bearing_deg = 0; bearing_deg < 360; bearing_deg += 15) {
      const Position offset{80'000 * make_direction(bearing_deg).x_m, 80'000 * make_direction(bearing_deg).y_m};
      const GeographicPosition position = viewpoint.get_position(offset);
      EXPECT_LT(compute_distance_m(project_position(origin, position), offset), 10) << bearing_deg;
      EXPECT_LT(compute_distance_m(viewpoint.project_position(position), offset), 1) << bearing_deg;
    }
  }
}

LinkClearance check_ridge(double height_m, const TerrainSettings& settings = {}, double mast_m = 10) {
  return check_link(make_grid(make_ridge(0, height_m), 2000), {make_position(-1500), mast_m},
                    {make_position(1500), mast_m}, settings);
}

// At the middle of 3 km, the zone's radius is 6.2 m at 5.8 GHz and 15.8 m at 0.9 GHz, and the Earth bulges by 0.13 m.
TEST(LinkClearance, NeedsItsShareOfTheFresnelZone) {
  EXPECT_EQ(check_ridge(6), LinkClearance::kClear);
  EXPECT_EQ(check_ridge(7), LinkClearance::kObstructed);
  EXPECT_EQ(check_ridge(7, {}, 11), LinkClearance::kClear);
  EXPECT_EQ(check_ridge(9, {.fresnel_clearance = 0}), LinkClearance::kClear);
  EXPECT_EQ(check_ridge(1, {.frequency_ghz = 0.9}), LinkClearance::kObstructed);
  EXPECT_EQ(check_ridge(std::nan("")), LinkClearance::kUnknown);
}

// At the middle of 30 km, the zone's share is 11.8 m, and the bulge 13.2 m with 4/3 of the radius and 17.7 m without.
TEST(LinkClearance, CountsTheCurvatureOfTheEarth) {
  const ElevationGrid plain = make_grid(make_ridge(0, 0), 15'300);
  const auto check_masts = [&](double mast_m, const TerrainSettings& settings) {
    return check_link(plain, {make_position(0, -15'000), mast_m}, {make_position(0, 15'000), mast_m}, settings);
  };
  EXPECT_EQ(check_masts(24.8, {}), LinkClearance::kObstructed);
  EXPECT_EQ(check_masts(25.3, {}), LinkClearance::kClear);
  EXPECT_EQ(check_masts(29, {.earth_radius_factor = 1}), LinkClearance::kObstructed);
}

TEST(Sightline, GivesTheHeightThatARidgeHides) {
  const ElevationGrid grid = make_grid(make_ridge(2010, 60));
  const Viewpoint viewpoint(grid, kOrigin, 10);
  EXPECT_EQ(find_sightline(viewpoint, make_position(1500)).value().hidden_height_m, 0);
  EXPECT_EQ(find_sightline(viewpoint, kOrigin).value().hidden_height_m, 0);
  const Sightline behind = find_sightline(viewpoint, make_position(3960)).value();
  EXPECT_NEAR(behind.hidden_height_m, 10 + 2 * 50, 2);
  EXPECT_NEAR(behind.bearing_deg, 90, 0.1);
  EXPECT_NEAR(behind.elevation_deg, 1.44, 0.03);
  EXPECT_FALSE(find_sightline(viewpoint, make_position(7000)));
}

TEST(Sightline, MissesNoCrestOfOneCell) {
  const ElevationGrid grid =
      make_grid([](double east_m, double /*north_m*/) { return std::abs(east_m - 2010) < 10 ? 160 : 100; });
  for (const double east_m : {0, 7, 15, 22}) {
    for (const double north_m : {0, 900, -2500}) {
      const Viewpoint viewpoint(grid, make_position(east_m), 10);
      EXPECT_NEAR(find_sightline(viewpoint, make_position(4020 - east_m, north_m)).value().hidden_height_m, 110, 4);
    }
  }
}

TEST(Localization, IntersectsAPlain) {
  const ElevationGrid plain = make_grid(make_ridge(0, 0));
  const Viewpoint viewpoint(plain, kOrigin, 300);
  const Location location = locate_point(viewpoint, {180, std::atan(-0.1) / kRadiansPerDegree, 1, 0.5}).value();
  // The Earth's curvature adds 6 m.
  EXPECT_LT(measure_distance_m(location.position, make_position(0, -3006)), 3);
  EXPECT_NEAR(location.min_distance_m, 2450, 40);
  EXPECT_NEAR(location.max_distance_m, 3850, 40);
  EXPECT_NEAR(location.radius_m, 850, 40);
  EXPECT_FALSE(location.may_be_farther);
  EXPECT_TRUE(locate_point(viewpoint, {180, -3, 1, 0.5}).value().may_be_farther);
  EXPECT_FALSE(locate_point(viewpoint, {180, 2, 1, 0.5}));
}

bool is_inside(std::span<const GeographicPosition> polygon, GeographicPosition point) {
  bool is_odd = false;
  GeographicPosition from = polygon.back();
  for (const GeographicPosition to : polygon) {
    const double fraction = (point.latitude - from.latitude) / (to.latitude - from.latitude);
    is_odd ^= fraction >= 0 && fraction < 1 && point.longitude < std::lerp(from.longitude, to.longitude, fraction);
    from = to;
  }
  return is_odd;
}

TEST(Localization, HoldsKnownPointsWithItsStatedConfidence) {
  const ElevationGrid grid = make_grid(compute_hills);
  const Viewpoint viewpoint(grid, make_position(1400), 150);
  std::mt19937 random(1);
  std::uniform_real_distribution<double> coordinate_m(-5500, 5500);
  std::normal_distribution<double> error;
  constexpr int kPointCount = 300;
  int inside_count = 0;
  std::vector<double> relative_radii;
  while (relative_radii.size() < kPointCount) {
    const GeographicPosition point = make_position(coordinate_m(random), coordinate_m(random));
    const Sightline truth = find_sightline(viewpoint, point).value();
    if (truth.hidden_height_m > 0) continue;
    const auto location =
        locate_point(viewpoint, {truth.bearing_deg + error(random), truth.elevation_deg + 0.5 * error(random), 1, 0.5});
    relative_radii.push_back(location ? location->radius_m / truth.distance_m : 1);
    if (!location || !is_inside(location->region, point)) continue;
    ++inside_count;
    EXPECT_LE(measure_distance_m(location->position, point), location->radius_m + 1);
  }
  EXPECT_GE(inside_count, 0.93 * kPointCount);
  std::ranges::sort(relative_radii);
  EXPECT_LT(relative_radii[kPointCount / 4], 0.25);
}

TEST(Coverage, CountsFieldsOfViewRangeAndShadows) {
  const auto compute_shares = [](const Landscape& landscape, std::vector<CameraView> cameras,
                                 TerrainSettings settings = {}) {
    const Coverage coverage = compute_coverage(make_grid(landscape), std::array{kOrigin}, 4000, cameras, settings);
    EXPECT_NEAR(coverage.compute_area_km2(), 50.3, 0.5);
    return std::array{coverage.compute_share(&CoverageCell::ground_camera_count, 0),
                      coverage.compute_share(&CoverageCell::ground_camera_count, 1),
                      coverage.compute_share(&CoverageCell::plume_camera_count, 0)};
  };
  const auto is_near = [](std::array<double, 3> shares) {
    return testing::Pointwise(testing::DoubleNear(0.02), shares);
  };
  const Landscape plain = make_ridge(0, 0);
  EXPECT_THAT(compute_shares(plain, {{{kOrigin}, 0, 90}, {{kOrigin}, 45, 90}}), is_near({0.625, 0.25, 0.625}));
  EXPECT_THAT(compute_shares(plain, {{{kOrigin}}}, {.view_range_m = 2000}), is_near({0.75, 0.25, 0.75}));
  // A chord at half the radius cuts off 19.6% of a circle.
  EXPECT_THAT(compute_shares(make_ridge(2000, 20), {{{kOrigin}}}), is_near({0.196, 0.804, 0}));
  EXPECT_THAT(compute_shares(make_ridge(2000, 200), {{{kOrigin}}}), is_near({0.196, 0.804, 0.196}));
}

TEST(Relief, IsLitFromTheNorthWest) {
  const auto shade_slope = [](double east_slope, double north_slope) {
    const auto landscape = [&](double east_m, double north_m) { return east_slope * east_m + north_slope * north_m; };
    return compute_shade(make_grid(landscape, 300), kOrigin, 30);
  };
  EXPECT_DOUBLE_EQ(shade_slope(0, 0), 0.5);
  EXPECT_GT(shade_slope(0.3, 0), 0.6);
  EXPECT_LT(shade_slope(0, 0.3), 0.4);
}

}  // namespace
}  // namespace ridgeline
