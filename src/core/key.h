#pragma once

#include <array>
#include <cstdint>
#include <optional>

namespace ridgeline {

// A 256-bit secret: the mesh key, the wired key or a camera's key.
using Key = std::array<std::uint8_t, 32>;

// A node sends with `key`. During a rotation, it also accepts frames that have `accepted_key`.
struct MeshKeys {
  Key key{};
  std::optional<Key> accepted_key;
};

}  // namespace ridgeline
