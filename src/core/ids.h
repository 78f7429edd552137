#pragma once

#include <compare>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

namespace ridgeline {

enum class Role : std::uint8_t { kRelay, kCamera, kGateway, kArchive, kViewer };

constexpr bool has_radio(Role role) { return role == Role::kRelay || role == Role::kCamera || role == Role::kGateway; }
// Whether nodes of this role hold the wired key.
constexpr bool is_wired(Role role) { return role == Role::kGateway || role == Role::kArchive; }

struct NodeId {
  Role role = Role::kRelay;
  std::uint32_t index = 0;
  auto operator<=>(const NodeId&) const = default;
};

// Limits of the radio frame format.
inline constexpr std::uint32_t kMaxNodeIndex = (1U << 22) - 1;
inline constexpr std::uint32_t kMaxGatewayIndex = 254;

// The NodeId::index of a camera or of a gateway.
using CameraId = std::uint32_t;
using GatewayId = std::uint32_t;

// Drawn at random on every start of a node.
enum class BootId : std::uint64_t {};

// Orders one camera's blocks by capture time, across restarts. A gateway grants each boot a nonzero epoch above all
// earlier ones; epochs are not consecutive. Sequence numbers count from 0 within an epoch.
struct BlockId {
  std::uint32_t epoch = 0;
  std::uint32_t sequence = 0;
  auto operator<=>(const BlockId&) const = default;

  // The least greater ID. The next block has it unless that block starts an epoch.
  [[nodiscard]] constexpr BlockId get_successor() const { return from_number(to_number() + 1); }

  // The order-preserving integer form, used in histories and on the wire.
  [[nodiscard]] constexpr std::uint64_t to_number() const { return std::uint64_t{epoch} << 32 | sequence; }
  static constexpr BlockId from_number(std::uint64_t number) {
    return {static_cast<std::uint32_t>(number >> 32), static_cast<std::uint32_t>(number)};
  }
};

std::string_view to_string(Role role);
// Formats as "relay:17".
std::string to_string(NodeId id);
std::optional<Role> parse_role(std::string_view text);
std::optional<NodeId> parse_node_id(std::string_view text);

}  // namespace ridgeline

template <>
struct std::hash<ridgeline::NodeId> {
  std::size_t operator()(ridgeline::NodeId id) const noexcept {
    return std::size_t{id.index} << 3 | static_cast<std::size_t>(id.role);
  }
};
