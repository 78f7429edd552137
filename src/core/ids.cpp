#include "core/ids.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <charconv>

namespace ridgeline {
namespace {

constexpr std::array<std::string_view, 5> kRoleNames = {"relay", "camera", "gateway", "archive", "viewer"};

}  // namespace

std::string_view to_string(Role role) { return kRoleNames.at(static_cast<std::size_t>(role)); }

std::string to_string(NodeId id) { return fmt::format("{}:{}", to_string(id.role), id.index); }

std::optional<Role> parse_role(std::string_view text) {
  const auto* const match = std::ranges::find(kRoleNames, text);
  if (match == kRoleNames.end()) return std::nullopt;
  return static_cast<Role>(match - kRoleNames.begin());
}

std::optional<NodeId> parse_node_id(std::string_view text) {
  const std::size_t separator = text.find(':');
  if (separator == std::string_view::npos) return std::nullopt;
  const std::optional<Role> role = parse_role(text.substr(0, separator));
  const char* const text_end = text.data() + text.size();
  std::uint32_t index = 0;
  const auto [parsed_end, error] = std::from_chars(text.data() + separator + 1, text_end, index);
  if (!role || error != std::errc{} || parsed_end != text_end) return std::nullopt;
  return NodeId{*role, index};
}

}  // namespace ridgeline
