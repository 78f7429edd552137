#include <fmt/format.h>

#include "planning/plan_fixture.h"
#include "planning/registry.h"

namespace ridgeline {
namespace {

// Six archive nodes, of which a3, a4 and a5 have been removed.
class RestoredArchiveRows : public PlanFixture {
 protected:
  void provision_and_remove_nodes(const std::string& coordinates) {
    sites = "id,role,lat,lon\ng1,gateway,0,0\n";
    for (int camera = 0; camera < 20; ++camera) sites += fmt::format("c{0},camera,0,0.01{0}\n", camera);
    for (int node = 0; node < 3; ++node) sites += fmt::format("a{},archive{}\n", node, coordinates);
    for (int node = 3; node < 6; ++node) removed_rows.push_back(fmt::format("a{},archive{}\n", node, coordinates));
    update_sites(3);
    update_sites(3, {.retiring_labels = {"a3", "a4", "a5"}});
    update_sites(0, {.removed_labels = {"a3", "a4", "a5"}});
  }
  // With the first `row_count` of `removed_rows`.
  void update_sites(std::size_t row_count, const RegistryChanges& changes = {}) {
    std::string rows = sites;
    for (std::size_t index = 0; index < row_count; ++index) rows += removed_rows[index];
    Plan plan = make_plan(rows, "video.source = 'rtsp://192.0.2.1/stream'\n");
    update_registry(registry, plan, changes);
  }

  std::string sites;
  std::vector<std::string> removed_rows;
  Registry registry = make_registry({0, 0});
};

TEST_F(RestoredArchiveRows, AreRefusedIfFootageWouldBeHidden) {
  provision_and_remove_nodes("");
  const Registry saved_registry = registry;
  EXPECT_THAT([&] { update_sites(3); },
              testing::ThrowsMessage<ConfigError>(testing::HasSubstr("adding 3 archive nodes at once")));
  registry = saved_registry;
  for (const std::size_t row_count : {1, 2, 3}) EXPECT_NO_THROW(update_sites(row_count));
}

TEST_F(RestoredArchiveRows, GetTheirShareOfThePlacedCameras) {
  provision_and_remove_nodes(",0,0");
  update_sites(1);
  const archive::Placement placement(6, registry.placement);
  int camera_count = 0;
  for (CameraId camera = 0; camera < 20; ++camera) camera_count += placement.is_replica(3, camera) ? 1 : 0;
  EXPECT_NEAR(camera_count, 15, 1);
}

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

// How a site list shows that rows share a host. kNone gives each row an address of its own.
enum class HostColumn : std::uint8_t { kAddress, kAddressAndPosition, kName, kPosition, kNone };

class SharedHosts : public PlanFixture {
 protected:
  std::vector<std::string> update_sites(HostColumn column, const RegistryChanges& changes = {}) {
    const bool has_address = column != HostColumn::kName && column != HostColumn::kPosition;
    const bool has_position = column == HostColumn::kPosition || column == HostColumn::kAddressAndPosition;
    std::string rows =
        fmt::format("id,role,lat,lon,wired_address,Host\ng,gateway,0,0,{}\n", has_address ? network + "0.1" : "");
    for (CameraId camera = 0; camera < camera_count; ++camera)
      rows += fmt::format("c{},camera,0,{}\n", camera, camera * 0.03);
    for (std::size_t node = 0; node < hosts.size(); ++node) {
      const std::size_t address_index = column == HostColumn::kNone ? node : hosts[node];
      rows += fmt::format("a{},archive,{},{},{}\n", node, has_position ? fmt::format("0,{}", hosts[node]) : ",",
                          has_address ? fmt::format("{}1.{}:{}", network, address_index + 1, 7401 + node) : "",
                          column == HostColumn::kName ? fmt::format("{}{}", "hH"[node % 2], hosts[node]) : "");
    }
    Plan plan = make_plan(rows, "video.source = 'synthetic'\n");
    return update_registry(registry, plan, changes);
  }
  void add_host(std::size_t node_count) { hosts.insert(hosts.end(), node_count, hosts.empty() ? 0 : hosts.back() + 1); }
  [[nodiscard]] archive::Placement get_placement() const {
    return archive::Placement(static_cast<std::uint32_t>(hosts.size()), registry.placement);
  }
  // The least number of hosts that the replicas of a camera are on.
  [[nodiscard]] std::size_t count_min_hosts() const {
    const archive::Placement placement = get_placement();
    std::size_t min_count = hosts.size();
    for (CameraId camera = 0; camera < camera_count; ++camera) {
      std::set<std::size_t> used_hosts;
      for (const archive::ArchiveId node : placement.list_replicas(camera)) used_hosts.insert(hosts[node]);
      min_count = std::min(min_count, used_hosts.size());
    }
    return min_count;
  }
  [[nodiscard]] int count_cameras(archive::ArchiveId node) const {
    const archive::Placement placement = get_placement();
    int count = 0;
    for (CameraId camera = 0; camera < camera_count; ++camera) count += placement.is_replica(node, camera) ? 1 : 0;
    return count;
  }
  void expect_holders_kept(const archive::Placement& previous) const {
    const archive::Placement placement = get_placement();
    for (CameraId camera = 0; camera < camera_count; ++camera)
      EXPECT_THAT(placement.list_holders(camera), testing::IsSupersetOf(previous.list_holders(camera)));
  }

  // By archive node.
  std::vector<std::size_t> hosts;
  CameraId camera_count = 120;
  std::string network = "10.1.";
  Registry registry = make_registry({0, 0});
};

class SharedHostsByColumn : public SharedHosts, public testing::WithParamInterface<HostColumn> {};

TEST_P(SharedHostsByColumn, HoldOneReplicaEachThroughEveryChange) {
  for (int host = 0; host < 3; ++host) add_host(4);
  EXPECT_THAT(update_sites(GetParam()), IsEmpty());
  EXPECT_EQ(count_min_hosts(), 3);
  for (archive::ArchiveId node = 0; node < 12; ++node) EXPECT_NEAR(count_cameras(node), 30, 3);
  const archive::PlacementConfig first_placement = registry.placement;
  update_sites(GetParam());
  EXPECT_EQ(registry.placement, first_placement);

  camera_count += 20;
  update_sites(GetParam());
  EXPECT_EQ(count_min_hosts(), 3);

  const archive::Placement previous = get_placement();
  hosts.push_back(2);
  update_sites(GetParam());
  EXPECT_EQ(count_min_hosts(), 3);
  EXPECT_NEAR(count_cameras(12), 28, 2);
  add_host(4);
  update_sites(GetParam());
  EXPECT_EQ(count_min_hosts(), 3);
  EXPECT_NEAR(count_cameras(16), 25, 3);
  EXPECT_THAT(update_sites(GetParam(), {.retiring_labels = {"a0", "a5"}}), IsEmpty());
  EXPECT_EQ(count_min_hosts(), 3);
  expect_holders_kept(previous);
}

INSTANTIATE_TEST_SUITE_P(Columns, SharedHostsByColumn,
                         testing::Values(HostColumn::kAddress, HostColumn::kAddressAndPosition, HostColumn::kName,
                                         HostColumn::kPosition));

TEST_F(SharedHosts, OfAHashedInstallationAreSeparatedAndItsFootageStaysReadable) {
  for (int host = 0; host < 3; ++host) add_host(4);
  update_sites(HostColumn::kNone);
  update_sites(HostColumn::kNone, {.retiring_labels = {"a1"}});
  ASSERT_EQ(count_min_hosts(), 1);
  const archive::Placement previous = get_placement();
  EXPECT_THAT(update_sites(HostColumn::kAddress), Contains(HasSubstr("shared a host")));
  EXPECT_EQ(count_min_hosts(), 3);
  expect_holders_kept(previous);
  const archive::Placement placement = get_placement();
  for (CameraId camera = 0; camera < camera_count; ++camera) {
    std::set<std::size_t> previous_hosts;
    std::size_t kept_count = 0;
    for (const archive::ArchiveId node : previous.list_replicas(camera)) {
      previous_hosts.insert(hosts[node]);
      kept_count += placement.is_replica(node, camera) ? 1 : 0;
    }
    EXPECT_EQ(kept_count, previous_hosts.size());
  }
}

TEST_F(SharedHosts, ThatAreOnlyPresumedMoveFootageOnRequest) {
  for (int host = 0; host < 3; ++host) add_host(4);
  update_sites(HostColumn::kNone);
  const archive::Placement previous = get_placement();
  EXPECT_THAT(update_sites(HostColumn::kPosition), Contains(HasSubstr("fill in the host column")));
  EXPECT_EQ(get_placement().get_digest(), previous.get_digest());
  EXPECT_THAT(update_sites(HostColumn::kPosition, {.places_cameras = true}), IsEmpty());
  EXPECT_EQ(count_min_hosts(), 3);
  expect_holders_kept(previous);
}

TEST_F(SharedHosts, ThatAreTooFewAreRefusedUnlessInstalledOrOnLoopback) {
  add_host(3);
  add_host(3);
  EXPECT_THAT([&] { update_sites(HostColumn::kAddress); },
              testing::ThrowsMessage<ConfigError>(HasSubstr("6 archive nodes are on 2 hosts")));
  registry = make_registry({0, 0});
  update_sites(HostColumn::kNone);
  EXPECT_THAT(update_sites(HostColumn::kAddress), Contains(HasSubstr("are on 2 hosts")));
  EXPECT_EQ(count_min_hosts(), 2);
  add_host(1);
  update_sites(HostColumn::kAddress);
  EXPECT_EQ(count_min_hosts(), 3);
  registry = make_registry({0, 0});
  network = "127.0.";
  hosts = {0, 0, 0};
  EXPECT_THAT(update_sites(HostColumn::kAddress), Contains(HasSubstr("are on 1 host")));
}

}  // namespace
}  // namespace ridgeline
