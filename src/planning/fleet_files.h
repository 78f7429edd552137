// Signs what the gateways give to the relays and camera nodes: their files, and a release.
#pragma once

#include "management/fleet_bundle.h"
#include "planning/registry.h"

namespace ridgeline {

// Raises registry.fleet_serial if `renews_serial`, or if the bundle's content differs from the last run's.
// `texts` is indexed like plan.sites, and empty for wired nodes.
void update_fleet_serial(Registry& registry, const Plan& plan, const std::vector<NodeConfigText>& texts,
                         bool renews_serial);

// Empty if the signing key is lost: an empty file replaces the host's, which copying the directory would not delete.
Bytes sign_fleet_bundle(const Registry& registry, const Plan& plan, const AddressBook& addresses,
                        const std::vector<NodeConfigText>& texts);

// Gives each gateway with a radio `bundle` and the present release. Calls `record_change` before it changes a file.
void write_fleet_files(const std::filesystem::path& output_directory, const Plan& plan, ByteView bundle,
                       const std::function<void(NodeId)>& record_change);

// Signs `program_paths` as the installation's release, gives it to the gateways as a pending action, and returns its
// serial. Without programs, it withdraws the release, and returns 0. Throws ConfigError or std::system_error.
std::uint64_t publish_release(const std::filesystem::path& output_directory,
                              const std::vector<std::filesystem::path>& program_paths);
// 0 if there is no release.
std::uint64_t read_release_serial(const std::filesystem::path& output_directory);

}  // namespace ridgeline
