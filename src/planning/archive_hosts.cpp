#include "planning/archive_hosts.h"

#include <boost/algorithm/string/case_conv.hpp>

#include "planning/network_map.h"

namespace ridgeline {

ArchiveHosts find_archive_hosts(const Plan& plan) {
  const AddressBook addresses = build_network_map(plan).wired;
  ArchiveHosts hosts{.is_loopback = true};
  archive::HostMap hosts_by_position;
  std::map<std::string, archive::ArchiveId> nodes_by_address;
  std::map<std::string, archive::ArchiveId> nodes_by_name;
  std::map<std::pair<double, double>, archive::ArchiveId> nodes_by_position;
  bool is_stated = false;
  for (const PlannedSite& site : plan.sites) {
    if (site.id.role != Role::kArchive) continue;
    const auto merge_by_key = [node = site.id.index](archive::HostMap& map, auto& nodes_by_key, const auto& key) {
      map.merge_hosts(node, nodes_by_key.try_emplace(key, node).first->second);
    };
    const auto& fields = site.record.fields;
    merge_by_key(hosts.stated, nodes_by_address, addresses.at(site.id).format_host());
    if (fields.contains("host")) merge_by_key(hosts.stated, nodes_by_name, boost::to_lower_copy(fields.at("host")));
    if (fields.contains("latitude")) {
      const auto [latitude, longitude] = read_archive_position(site);
      merge_by_key(hosts_by_position, nodes_by_position, std::pair(latitude, longitude));
    }
    is_stated = is_stated || fields.contains("host") || fields.contains("wired_address") || fields.contains("address");
    hosts.is_loopback = hosts.is_loopback && addresses.at(site.id).is_loopback();
  }
  hosts.presumed = is_stated || nodes_by_position.size() < archive::kMaxReplicaCount ? hosts.stated : hosts_by_position;
  return hosts;
}

GeographicPosition read_archive_position(const PlannedSite& site) {
  return {site.record.require_degrees("latitude", -90, 90), site.record.require_degrees("longitude", -180, 180)};
}

}  // namespace ridgeline
