// The Jeroen Valley, which a scenario gets when it leaves the map's size at 75 x 40 km.
#pragma once

#include "testbed/model/geometry.h"

namespace ridgeline {

std::vector<Position> make_default_gateway_positions();
// Three lakes and three ridges.
std::vector<Polygon> make_default_voids();

}  // namespace ridgeline
