#pragma once

#include <string>

namespace ridgeline {

// The contents of node.toml and keys.toml.
struct NodeConfigText {
  std::string node;
  std::string keys;
  bool operator==(const NodeConfigText&) const = default;
};

}  // namespace ridgeline
