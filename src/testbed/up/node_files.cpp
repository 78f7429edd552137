#include "testbed/up/node_files.h"

#include <fmt/format.h>

#include <algorithm>

#include "planning/certificate.h"
#include "runtime/directory_lock.h"
#include "runtime/text_file.h"
#include "testbed/node/testbed_platform.h"
#include "testbed/up/node_config_builder.h"

namespace ridgeline {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kRunIdFileName = "run_id";
constexpr std::string_view kEndpointsFileName = "endpoints.json";
constexpr std::string_view kViewerSpecFileName = "viewer.bin";

std::string_view view_as_text(const void* bytes, std::size_t size) { return {static_cast<const char*>(bytes), size}; }

std::vector<fs::path> list_directory(const fs::path& directory) {
  if (!fs::exists(directory)) return {};
  return {fs::directory_iterator(directory), fs::directory_iterator()};
}

}  // namespace

NodeFiles::NodeFiles(const RunPlan& plan, std::uint64_t run_id)
    : plan_(plan), directory_(plan.get_nodes_directory()), lock_(lock_directory(directory_)) {
  const fs::path run_id_path = directory_ / kRunIdFileName;
  if (!fs::exists(run_id_path) && !fs::is_empty(directory_)) {
    throw ConfigError(directory_.string() + " holds files that `up` did not create; move it or use --data-directory");
  }
  is_resumed_ = fs::exists(run_id_path) && read_text_file(run_id_path) == fmt::to_string(run_id);
  if (!is_resumed_) {
    prepare_output_directory(plan.options.output_directory);
    for (const fs::path& path : list_directory(directory_)) {
      if (path != run_id_path) fs::remove_all(path);
    }
    write_text_file(run_id_path, fmt::to_string(run_id));
    // After a power loss, a missing run ID would discard the archive.
    for (const fs::path& path : {run_id_path, directory_, directory_.parent_path()}) sync_path(path);
  }
  const Endpoints endpoints = plan.make_endpoints();
  write_secret_file(directory_ / kEndpointsFileName, format_endpoints(endpoints));
  if (plan.placement.is_distributed()) {
    std::set<std::string> host_names;
    for (const HostSpec& host : plan.placement.get_hosts()) host_names.insert(host.name);
    const ServerCertificate server =
        derive_certificate("Ridgeline test bed", host_names, plan.secret.derive_key("tls"));
    write_text_file(endpoints.certificate_authority_file, server.certificate);
    write_secret_file(directory_ / kPrivateKeyFileName, server.private_key);
  }
  for (const PlacedProcess& process : plan.placement.get_processes()) {
    if (process.host_index == plan.options.host_index) write_node_files(process);
  }
}

fs::path NodeFiles::get_node_directory(NodeId id) const { return directory_ / make_recorder_name(id); }

fs::path NodeFiles::get_snapshot_directory(NodeId id, std::size_t event_index) const {
  return get_node_directory(id) / fmt::format("snapshot-{}", event_index);
}

void NodeFiles::write_node_files(const PlacedProcess& process) const {
  const fs::path directory = get_node_directory(process.id);
  if (process.id.role == Role::kViewer) {
    fs::create_directories(directory);
    return write_text_file(directory / kViewerSpecFileName, view_as_text(&process.viewer, sizeof(process.viewer)));
  }
  write_node_config(directory, build_node_config(plan_, process.id));
  if (!plan_.topology.has_site(process.id)) return;
  const Bytes spec = serialize_radio_spec(make_radio_spec(plan_.scenario, plan_.topology, process.id));
  write_text_file(directory / kRadioSpecFileName, view_as_text(spec.data(), spec.size()));
}

std::vector<std::string> NodeFiles::make_command(std::size_t slot) const {
  const NodeId id = plan_.placement.get_processes()[slot].id;
  const fs::path program = plan_.options.program_directory / fmt::format("ridgeline-{}", to_string(id.role));
  if (id.role == Role::kViewer) {
    return {program, get_node_directory(id) / kViewerSpecFileName, directory_ / kEndpointsFileName,
            fmt::to_string(slot)};
  }
  return {program, get_node_directory(id) / "node.toml", "--testbed-slot", fmt::to_string(slot)};
}

void NodeFiles::take_snapshot(NodeId id, std::size_t event_index) {
  const fs::path snapshot_directory = get_snapshot_directory(id, event_index);
  fs::remove_all(snapshot_directory);
  fs::create_directory(snapshot_directory);
  for (const fs::path& path : list_directory(get_node_directory(id) / kDataDirectoryName)) {
    const fs::path copy_path = snapshot_directory / path.filename();
    snapshot_sizes_[copy_path] = fs::file_size(path);
    // Every other file is append-only, so a hard link and the size preserve it.
    if (path.filename().string().starts_with(kArchiveIndexFileName)) {
      fs::copy_file(path, copy_path);
    } else {
      fs::create_hard_link(path, copy_path);
    }
  }
}

void NodeFiles::restore_snapshot(NodeId id, std::size_t event_index) {
  wipe_data(id);
  const fs::path data_directory = get_node_directory(id) / kDataDirectoryName;
  fs::create_directory(data_directory);
  for (const fs::path& path : list_directory(get_snapshot_directory(id, event_index))) {
    // A host that restarted since the snapshot has lost the sizes, and restores an empty disk.
    if (!snapshot_sizes_.contains(path)) continue;
    const fs::path restored_path = data_directory / path.filename();
    // Another snapshot may need the rest of the file.
    if (fs::hard_link_count(path) > 1) {
      fs::copy_file(path, restored_path);
    } else {
      fs::rename(path, restored_path);
    }
    fs::resize_file(restored_path, snapshot_sizes_.extract(path).mapped());
  }
  fs::remove_all(get_snapshot_directory(id, event_index));
}

void NodeFiles::wipe_data(NodeId id) const { fs::remove_all(get_node_directory(id) / kDataDirectoryName); }

void NodeFiles::remove_all() const {
  // The run ID goes last, so that the next run recognizes what an interrupted removal leaves.
  std::error_code ignored_error;
  for (const fs::path& path : list_directory(directory_)) {
    if (path.filename() != kRunIdFileName) fs::remove_all(path, ignored_error);
  }
  fs::remove_all(directory_, ignored_error);
}

}  // namespace ridgeline
