#pragma once

#include <vector>

#include "sites/site.h"

namespace ridgeline {

struct Circle {
  Position center;
  double radius_m = 0;
};

// Closed implicitly. Two vertices make a line, which blocks links and has no interior.
using Polygon = std::vector<Position>;

bool contains_position(const Circle& circle, Position position);
bool contains_position(const Polygon& polygon, Position position);
// Whether the segment from `from` to `to` crosses an edge of `polygon`.
bool crosses_polygon(const Polygon& polygon, Position from, Position to);

}  // namespace ridgeline
