#include "testbed/model/default_valley.h"

#include <cmath>
#include <numbers>

namespace ridgeline {
namespace {

Polygon make_ellipse(Position center, double east_semi_axis_m, double north_semi_axis_m) {
  constexpr int kVertexCount = 48;
  Polygon polygon;
  for (int index = 0; index < kVertexCount; ++index) {
    const double angle = 2 * std::numbers::pi * index / kVertexCount;
    polygon.push_back(
        {center.x_m + east_semi_axis_m * std::cos(angle), center.y_m + north_semi_axis_m * std::sin(angle)});
  }
  return polygon;
}

}  // namespace

std::vector<Position> make_default_gateway_positions() { return {{30e3, 15e3}, {45e3, 25e3}}; }

std::vector<Polygon> make_default_voids() {
  return {
      make_ellipse({48e3, 8e3}, 4500, 3000),
      make_ellipse({12e3, 29e3}, 3500, 2500),
      make_ellipse({33e3, 33e3}, 3000, 3500),
      {{12e3, 13e3}, {17e3, 8e3}},
      {{54e3, 36e3}, {59e3, 32e3}},
      // The three sides of a ridge that is open to the east.
      {{66e3, 16e3}, {62e3, 16e3}},
      {{62e3, 16e3}, {62e3, 24e3}},
      {{62e3, 24e3}, {66e3, 24e3}},
  };
}

}  // namespace ridgeline
