#pragma once

#include "core/byte_io.h"
#include "core/ids.h"

namespace ridgeline {

// Three bytes: the role in the top 2 bits, and the index.
inline constexpr std::size_t kRadioNodeIdBytes = 3;

constexpr std::uint32_t pack_radio_node_id(NodeId id) { return static_cast<std::uint32_t>(id.role) << 22 | id.index; }

inline void write_radio_node_id(ByteWriter& writer, NodeId id) {
  writer.write(pack_radio_node_id(id), kRadioNodeIdBytes);
}

inline NodeId read_radio_node_id(ByteReader& reader) {
  const auto packed = reader.read<std::uint32_t>(kRadioNodeIdBytes);
  const NodeId id{static_cast<Role>(packed >> 22), packed & kMaxNodeIndex};
  reader.require(id.role <= Role::kGateway);
  return id;
}

}  // namespace ridgeline
