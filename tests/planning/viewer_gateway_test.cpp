#include "client/websocket/endpoints.h"
#include "planning/plan_check.h"
#include "planning/plan_fixture.h"
#include "planning/provision.h"

namespace ridgeline {
namespace {

using testing::Contains;
using testing::HasSubstr;

const std::string kHeader = "id,role,lat,lon,links\n";
const std::string kSettings = "video.source = 'synthetic'\n";
const std::string kArchives = "a1,archive\na2,archive\na3,archive\n";
// The first viewer gateway is within radio range of the camera.
const std::string kSites =
    kHeader + "v1,Viewer gateway,0,0.03\ng1,gateway,0,0\nr1,relay,0,0.02\nc1,camera,0,0.04\nv2,viewer_gateway,1,0\n" +
    kArchives;

using ViewerGatewayPlan = PlanFixture;

TEST_F(ViewerGatewayPlan, NodeHasNoRadioAndNoMeshKeyAndClientsPreferIt) {
  const std::filesystem::path output_directory = directory.get_path() / "out";
  provision_nodes(make_plan(kSites, kSettings), output_directory, {});
  const auto load_node = [&](const char* name) {
    return load_node_config(output_directory / "nodes" / name / "node.toml");
  };
  const NodeConfig viewer_gateway = load_node("gateway-2");
  EXPECT_TRUE(viewer_gateway.is_viewer_gateway);
  EXPECT_NEAR(viewer_gateway.mesh.position.y_m, 111e3, 1e3);
  EXPECT_EQ(viewer_gateway.camera_keys.size(), 1);
  EXPECT_THAT(read_text_file(output_directory / "nodes/gateway-2/keys.toml"), testing::Not(HasSubstr("mesh_key")));
  EXPECT_TRUE(load_node("gateway-1").has_radio());
  EXPECT_EQ(load_node("camera-0").radio.neighbors.size(), 1);
  const std::vector<std::string>& urls = viewer_gateway.http.directory.gateway_urls;
  EXPECT_THAT(read_endpoints_file(output_directory / "endpoints.json").gateway_urls,
              testing::ElementsAre(urls[0], urls[2], urls[1]));
}

TEST_F(ViewerGatewayPlan, IsNoRouteAndNoLoadCase) {
  const Plan plan = make_plan(kSites, kSettings);
  const PlanCheck check = check_plan(plan);
  EXPECT_EQ(check.load_cases.size(), 2);
  EXPECT_EQ(check.single_points.size(), 2);
  EXPECT_THAT(check.unreachable_relays, testing::IsEmpty());
  EXPECT_THAT(format_plan_check(plan, check),
              testing::AllOf(HasSubstr("3 gateways (2 without a radio)"), HasSubstr("g1: 1.5 Mbit/s out\n")));
  EXPECT_THAT(check_plan(make_plan(kHeader + "v,viewer_gateway,0,0\ng,gateway,0,0\nc,camera,0,0\n")).warnings,
              Contains(HasSubstr("only one viewer gateway")));
}

TEST_F(ViewerGatewayPlan, RejectsLinksAndAPlanWithoutARadioGateway) {
  const auto get_error = [&](const std::string& rows) {
    try {
      static_cast<void>(make_plan(kHeader + rows));
    } catch (const ConfigError& error) {
      return std::string(error.what());
    }
    return std::string();
  };
  EXPECT_THAT(get_error("v,viewer_gateway,0,0\nc,camera,0,0\n"), HasSubstr("no site has the role gateway"));
  EXPECT_THAT(get_error("v,viewer_gateway,0,0,c\ng,gateway,0,0\nc,camera,0,0\n"), HasSubstr("has no radio"));
}

}  // namespace
}  // namespace ridgeline
