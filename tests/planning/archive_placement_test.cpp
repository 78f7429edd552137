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

}  // namespace
}  // namespace ridgeline
