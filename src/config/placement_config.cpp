#include "config/placement_config.h"

#include <fmt/format.h>

namespace ridgeline {
namespace {

std::uint32_t convert_index(const TomlTable& table, std::string_view key, std::string_view text, Role role) {
  const std::optional<NodeId> id = parse_node_id(text);
  if (!id || id->role != role) {
    table.throw_error(key, fmt::format(R"(must name a node such as "{}:0", got "{}")", to_string(role), text));
  }
  return id->index;
}

archive::ArchiveIds read_archive_ids(const TomlTable& table, std::string_view key) {
  archive::ArchiveIds nodes;
  for (const std::string& text : table.find_strings(key).value_or(std::vector<std::string>{})) {
    nodes.push_back(convert_index(table, key, text, Role::kArchive));
  }
  return nodes;
}

toml::array make_id_array(const auto& nodes) {
  toml::array ids;
  for (const archive::ArchiveId node : nodes) ids.push_back(to_string(NodeId{Role::kArchive, node}));
  return ids;
}

constexpr std::array kCameraTables{std::pair{"replicas", &archive::CameraPlacement::replicas},
                                   std::pair{"former_replicas", &archive::CameraPlacement::former_replicas}};

}  // namespace

archive::PlacementConfig read_placement(const TomlTable& root) {
  const TomlTable table = root.get_table("placement");
  const archive::ArchiveIds retiring = read_archive_ids(table, "retiring");
  archive::PlacementConfig placement{.retiring_nodes = {retiring.begin(), retiring.end()}};
  for (const auto& [name, field] : kCameraTables) {
    const TomlTable cameras = table.get_table(name);
    for (const std::string& key : cameras.list_keys()) {
      placement.cameras[convert_index(cameras, key, key, Role::kCamera)].*field = read_archive_ids(cameras, key);
    }
  }
  return placement;
}

void add_placement(const archive::PlacementConfig& placement, toml::table& root) {
  toml::table table;
  if (!placement.retiring_nodes.empty()) table.insert("retiring", make_id_array(placement.retiring_nodes));
  for (const auto& [name, field] : kCameraTables) {
    toml::table cameras;
    for (const auto& [camera, nodes] : placement.cameras) {
      if (!(nodes.*field).empty())
        cameras.insert(to_string(NodeId{Role::kCamera, camera}), make_id_array(nodes.*field));
    }
    if (!cameras.empty()) table.insert(name, std::move(cameras));
  }
  if (!table.empty()) root.insert("placement", std::move(table));
}

}  // namespace ridgeline
