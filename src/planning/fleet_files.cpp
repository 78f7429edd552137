#include "planning/fleet_files.h"

#include <elf.h>
#include <fmt/format.h>

#include "config/desired_state_files.h"
#include "core/byte_io.h"
#include "planning/gateway_files.h"
#include "planning/pending_actions.h"
#include "runtime/directory_lock.h"
#include "runtime/text_file.h"
#include "terrain/parallel.h"

namespace ridgeline {
namespace {

namespace fs = std::filesystem;

// The time keeps serials rising after a restore from an old backup.
std::uint64_t make_next_serial(std::uint64_t serial) {
  return std::max<std::uint64_t>(serial + 1, std::chrono::system_clock::now().time_since_epoch() / 1ms);
}

// Indexes into plan.sites, in the order of their IDs, so that the order of the rows does not matter.
std::vector<std::uint32_t> list_radio_sites(const Plan& plan) {
  std::vector<std::uint32_t> indexes;
  for (std::uint32_t index = 0; index < plan.sites.size(); ++index) {
    if (plan.sites[index].has_radio()) indexes.push_back(index);
  }
  std::ranges::sort(indexes, {}, [&](std::uint32_t index) { return plan.sites[index].id; });
  return indexes;
}

FleetBundle make_bundle(const Registry& registry, const Plan& plan, const AddressBook& addresses,
                        const std::vector<NodeConfigText>& texts) {
  const std::vector<std::uint32_t> sites = list_radio_sites(plan);
  std::vector<std::uint32_t> node_indexes(plan.sites.size());
  for (std::uint32_t index = 0; index < sites.size(); ++index) node_indexes[sites[index]] = index;
  const FleetKeys keys{Signer(*registry.signing_key),
                       *registry.management_secret,
                       {registry.mesh_key, registry.find_accepted_mesh_key()},
                       registry.key_epoch};
  FleetBundle bundle{registry.fleet_serial, plan.settings.management, std::vector<BundleNode>(sites.size()),
                     seal_gateway_ticket(keys.management_secret, {registry.fleet_serial, keys.mesh_keys})};
  run_in_parallel(sites.size(), [&](std::size_t index) {
    const PlannedSite& site = plan.sites[sites[index]];
    BundleNode& node = bundle.nodes[index] = make_bundle_node(keys, {site.id, bundle.serial, texts[sites[index]]},
                                                              registry.entries.at(site.id).key_generation);
    for (const std::uint32_t neighbor : site.neighbors) node.neighbors.push_back(node_indexes[neighbor]);
    std::ranges::sort(node.neighbors);
    node.address = to_string(addresses.at(site.id));
  });
  return bundle;
}

ProgramTarget identify_program(const fs::path& path, ByteView bytes) {
  ByteReader reader(bytes);
  const bool is_elf = view_text(reader.read_bytes(EI_NIDENT)).starts_with(ELFMAG);
  reader.read<Elf32_Half>();
  const auto machine = reader.read<Elf32_Half>();
  if (!is_elf || !reader.is_valid()) throw ConfigError(fmt::format("{} is not an ELF program", path.string()));
  for (const Role role : {Role::kRelay, Role::kCamera}) {
    if (path.filename() == fmt::format("ridgeline-{}", to_string(role))) return {role, machine};
  }
  throw ConfigError(fmt::format("{}: a program's name must be ridgeline-relay or ridgeline-camera", path.string()));
}

Release sign_programs(const Signer& signer, std::uint64_t serial, const std::vector<fs::path>& paths) {
  std::vector<ProgramEntry> programs;
  Bytes content;
  for (const fs::path& path : paths) {
    if (!fs::is_regular_file(path)) throw ConfigError(fmt::format("{} is not a file", path.string()));
    if (content.size() + fs::file_size(path) > kMaxProgramBytes || programs.size() == kMaxProgramCount) {
      throw ConfigError(
          fmt::format("a release has at most {} programs and {} MiB", kMaxProgramCount, kMaxProgramBytes >> 20));
    }
    const SharedBytes bytes = read_binary_file(path);
    const ProgramTarget target = identify_program(path, bytes.view());
    if (std::ranges::count(programs, target, &ProgramEntry::target) > 0)
      throw ConfigError(fmt::format("{} is a second program for its role and processor", path.string()));
    programs.push_back({target, static_cast<std::uint32_t>(content.size()), static_cast<std::uint32_t>(bytes.size())});
    ByteWriter(content).write_bytes(bytes.view());
  }
  return make_release(signer, serial, std::move(programs), content);
}

}  // namespace

void update_fleet_serial(Registry& registry, const Plan& plan, const std::vector<NodeConfigText>& texts,
                         bool renews_serial) {
  const std::vector<std::uint32_t> sites = list_radio_sites(plan);
  std::vector<std::uint64_t> digests(sites.size());
  run_in_parallel(sites.size(), [&](std::size_t index) { digests[index] = compute_files_digest(texts[sites[index]]); });
  const ManagementSettings& settings = plan.settings.management;
  digests.insert(digests.end(), {static_cast<std::uint64_t>(settings.soak.count()),
                                 static_cast<std::uint64_t>(settings.revert_timeout.count())});
  // TOML integers are signed.
  const std::uint64_t digest = compute_short_hash({reinterpret_cast<const std::uint8_t*>(digests.data()),
                                                   digests.size() * sizeof(digests[0])}) >>
                               1;
  if (std::exchange(registry.fleet_digest, digest) != digest || renews_serial)
    registry.fleet_serial = make_next_serial(registry.fleet_serial);
}

Bytes sign_fleet_bundle(const Registry& registry, const Plan& plan, const AddressBook& addresses,
                        const std::vector<NodeConfigText>& texts) {
  return registry.signing_key ? encode_fleet_bundle(make_bundle(registry, plan, addresses, texts)) : Bytes();
}

void write_fleet_files(const fs::path& output_directory, const Plan& plan, ByteView bundle,
                       const std::function<void(NodeId)>& record_change) {
  std::vector<NodeId> gateways;
  for (const PlannedSite& site : plan.sites) {
    if (site.id.role == Role::kGateway && site.has_radio()) gateways.push_back(site.id);
  }
  write_gateway_files(output_directory, gateways, {kFleetBundleFileName, view_text(bundle)}, record_change);
  if (!fs::exists(output_directory / kReleaseFileName)) return;
  const SharedBytes release = read_binary_file(output_directory / kReleaseFileName);
  write_gateway_files(output_directory, gateways, {kReleaseFileName, view_text(release.view())}, record_change);
}

std::uint64_t read_release_serial(const fs::path& output_directory) {
  const std::optional<Release> release = parse_release(read_binary_file(output_directory / kReleaseFileName).view());
  return release ? release->manifest.serial : 0;
}

std::uint64_t publish_release(const fs::path& output_directory, const std::vector<fs::path>& program_paths) {
  if (!fs::exists(output_directory / kRegistryFile))
    throw ConfigError(
        fmt::format("{} has no {}; run `ridgeline apply` first", output_directory.string(), kRegistryFile));
  const FileDescriptor lock = lock_directory(output_directory);
  const Registry registry = load_registry(output_directory / kRegistryFile);
  if (!registry.signing_key)
    throw ConfigError(fmt::format("{} has no signing_key; run `ridgeline apply` first", kRegistryFile));
  const std::uint64_t serial =
      make_next_serial(parse_cancellation(read_binary_file(output_directory / kReleaseFileName).view())
                           .value_or(read_release_serial(output_directory)));
  const Bytes content = program_paths.empty()
                            ? encode_cancellation(serial)
                            : encode_release(sign_programs(Signer(*registry.signing_key), serial, program_paths));
  write_secret_file(output_directory / kReleaseFileName, view_text(content));

  const auto get_directory = [&](NodeId id) { return output_directory / "nodes" / make_directory_name(id); };
  std::vector<NodeId> gateways;
  for (const auto& [id, entry] : registry.entries) {
    if (id.role == Role::kGateway && fs::exists(get_directory(id) / kFleetBundleFileName)) gateways.push_back(id);
  }
  const PendingActions pending_actions(output_directory);
  write_gateway_files(output_directory, gateways, {kReleaseFileName, view_text(content)}, [&](NodeId id) {
    pending_actions.add_change(id, read_node_host(id, get_directory(id)), {NodeAction::kReload});
  });
  return program_paths.empty() ? 0 : serial;
}

}  // namespace ridgeline
