#include "testbed/model/geometry.h"

#include <cmath>

namespace ridgeline {
namespace {

bool is_left_of(Position from, Position to, Position point) {
  return (to.x_m - from.x_m) * (point.y_m - from.y_m) > (to.y_m - from.y_m) * (point.x_m - from.x_m);
}

template <typename Predicate>
std::size_t count_edges(const Polygon& polygon, Predicate predicate) {
  std::size_t edge_count = 0;
  for (std::size_t index = 0; index < polygon.size(); ++index) {
    edge_count += predicate(polygon[index], polygon[(index + 1) % polygon.size()]) ? 1 : 0;
  }
  return edge_count;
}

}  // namespace

bool contains_position(const Circle& circle, Position position) {
  return compute_distance_m(circle.center, position) <= circle.radius_m;
}

bool contains_position(const Polygon& polygon, Position position) {
  const auto crosses_eastward_ray = [&](Position first, Position second) {
    if (first.y_m > second.y_m) std::swap(first, second);
    return first.y_m <= position.y_m && position.y_m < second.y_m && is_left_of(first, second, position);
  };
  return count_edges(polygon, crosses_eastward_ray) % 2 == 1;
}

bool crosses_polygon(const Polygon& polygon, Position from, Position to) {
  const auto crosses_segment = [&](Position first, Position second) {
    return is_left_of(from, to, first) != is_left_of(from, to, second) &&
           is_left_of(first, second, from) != is_left_of(first, second, to);
  };
  return count_edges(polygon, crosses_segment) > 0;
}

}  // namespace ridgeline
