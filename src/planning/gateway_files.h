// The large files that are the same for many gateways. They are hard links to one file, so that writing them takes no
// longer with more gateways.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "core/ids.h"

namespace ridgeline {

struct GatewayFile {
  std::string name;
  std::string_view content;
  // Whether a gateway that has this other content needs an action. If null, it does.
  std::function<bool(std::string_view previous_content)> needs_action;
};

// Calls `record_change` before it changes the file of a gateway that needs an action. Only the owner can read the
// files. Throws std::system_error.
void write_gateway_files(const std::filesystem::path& output_directory, const std::vector<NodeId>& gateways,
                         const GatewayFile& file, const std::function<void(NodeId)>& record_change);

// Empty if the file does not exist. Equal for hard links to one file.
std::optional<std::pair<std::uint64_t, std::uint64_t>> find_file_identity(const std::filesystem::path& path);

inline std::string_view view_text(std::span<const std::uint8_t> bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

}  // namespace ridgeline
