#include "planning/gateway_files.h"

#include <sys/stat.h>

#include "config/desired_state_files.h"
#include "planning/provision.h"
#include "runtime/text_file.h"

namespace ridgeline {
namespace {

namespace fs = std::filesystem;

enum class Comparison : std::uint8_t { kEqual, kEquivalent, kChanged };

Comparison compare_file(const fs::path& path, const GatewayFile& file) {
  if (!file.needs_action && fs::exists(path) && fs::file_size(path) != file.content.size()) return Comparison::kChanged;
  const SharedBytes bytes = read_binary_file(path);
  if (view_text(bytes.view()) == file.content) return Comparison::kEqual;
  return !file.needs_action || file.needs_action(view_text(bytes.view())) ? Comparison::kChanged
                                                                          : Comparison::kEquivalent;
}

}  // namespace

std::optional<std::pair<std::uint64_t, std::uint64_t>> find_file_identity(const fs::path& path) {
  struct stat status {};
  if (::stat(path.c_str(), &status) != 0) return std::nullopt;
  return std::pair(status.st_dev, status.st_ino);
}

void write_gateway_files(const fs::path& output_directory, const std::vector<NodeId>& gateways, const GatewayFile& file,
                         const std::function<void(NodeId)>& record_change) {
  // All comparisons come first, since a new file can reuse the identity of a replaced one.
  std::map<decltype(find_file_identity({})), Comparison> comparisons;
  std::vector<fs::path> outdated_paths;
  for (const NodeId gateway : gateways) {
    const fs::path path = output_directory / "nodes" / make_directory_name(gateway) / file.name;
    const auto [entry, is_new] = comparisons.try_emplace(find_file_identity(path));
    if (is_new) entry->second = compare_file(path, file);
    if (entry->second == Comparison::kChanged) record_change(gateway);
    if (entry->second != Comparison::kEqual) outdated_paths.push_back(path);
  }
  for (const fs::path& path : outdated_paths) {
    fs::create_directories(path.parent_path());
    if (path == outdated_paths.front()) {
      write_secret_file(path, file.content);
      continue;
    }
    const fs::path link_path = path.string() + ".new";
    fs::remove(link_path);
    fs::create_hard_link(outdated_paths.front(), link_path);
    fs::rename(link_path, path);
  }
}

}  // namespace ridgeline
