#pragma once

#include <array>
#include <cstdint>

namespace ridgeline {

// A 256-bit secret: the mesh key, the wired key or a camera's key.
using Key = std::array<std::uint8_t, 32>;

}  // namespace ridgeline
