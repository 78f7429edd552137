#include "http/server_fixture.h"

namespace ridgeline {
namespace {

class ManagementTest : public ServerFixture {};

TEST_F(ManagementTest, OperationsAreForOperatorsAndAudited) {
  config.directory.sites.push_back({.id = {Role::kRelay, 77}});
  config.directory.site_ids[{Role::kRelay, 77}] = "R77";
  start_cluster();
  for (const auto& [method, name] :
       {std::pair(http::verb::get, "log"), {http::verb::post, "restart"}, {http::verb::post, "reboot-camera"}}) {
    const auto get_error = [&, request_method = method, operation = name](const std::string& node,
                                                                          const std::string& token) {
      return parse_body(send_request(request_method, "/api/v1/nodes/" + node + "/" + operation, token))["error"];
    };
    EXPECT_EQ(get_error("relay:77", ""), "unauthorized");
    EXPECT_EQ(get_error("relay:77", kViewerToken), "forbidden");
    EXPECT_EQ(get_error("relay:78", kOperatorToken), "unknown_node");
    EXPECT_EQ(get_error("R77", kOperatorToken), "management_disabled");
  }
  std::vector<Json> entries;
  for (const Json& entry : read_audit_log()) {
    if (entry.value("node", "") == "relay:77") entries.push_back(Json::array({entry["action"], entry["outcome"]}));
  }
  EXPECT_THAT(entries, testing::ElementsAre(Json::array({"read_node_log", "management_disabled"}),
                                            Json::array({"restart_node", "requested"}),
                                            Json::array({"restart_node", "management_disabled"}),
                                            Json::array({"reboot_camera", "requested"}),
                                            Json::array({"reboot_camera", "management_disabled"})));
  for (const auto& [token, expected] : {std::pair(kViewerToken, "forbidden"), {kOperatorToken, "bad_request"}})
    EXPECT_EQ(parse_body(send_request(http::verb::post, "/api/v1/nodes/R77/tunnel", token))["error"], expected);
}

}  // namespace
}  // namespace ridgeline
