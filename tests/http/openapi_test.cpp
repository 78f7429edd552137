#include <fmt/format.h>

#include <boost/algorithm/string.hpp>

#include "gateway/http/credentials.h"
#include "gateway/http/handlers.h"
#include "http/server_fixture.h"
#include "management/operations.h"

namespace ridgeline {
namespace {

using OpenApiTest = ServerFixture;

TEST_F(OpenApiTest, DescriptionIsValidAndMatchesEveryRouteAndResponse) {
  config.directory.users = {{"dispatcher", AccessRole::kViewer, hash_password("password")}};
  management_secret = Key{9};
  start_cluster(2, 3);
  // Only a peer of the called gateway reaches the relay.
  gateways[1]->add_managed_node(
      derive_management_key(*management_secret, {Role::kRelay, 7}), [](MonotonicTime /*now*/, ByteView request) {
        const LogLine line{1s, "text that is not UTF-8: \xff"};
        // In the order of OperationRequest.
        const std::array<OperationResponse, 5> responses{LogResponse{2s, {line}, line}, RestartResponse{}, NodeStatus{},
                                                         RebootCameraResponse{true}, TunnelResponse{{{1, {2}}}}};
        return encode_operation_response(responses.at(parse_operation_request(request).value().index()));
      });
  write_plain(100);
  gateways[0]->add_steerable_camera({.camera = kCamera});
  std::vector<Block> blocks = make_blocks(20);
  archive_blocks(slice(blocks, 0, 3));
  // The end of a visit to the one stop of the example's patrol.
  const std::int64_t slot = std::chrono::system_clock::now().time_since_epoch() / 15s - 1;
  archive_posed_picture(UtcTime{slot * 15s - 600ms}, {0, 0, 60}, 2);
  gateways[0]->inject_live_block(blocks[3]);
  gateways[0]->call([&](MonotonicTime now) {
    gateways[0]->radio_listener->handle_relay_telemetry(now,
                                                        {{Role::kRelay, 7}, 0.5, 3, {{{Role::kGateway, 0}, 1, 1}}});
  });

  // Debian's interpreter has the validator's packages.
  const std::string output =
      run_command(fmt::format("/usr/bin/python3 {0}/tests/http/check_openapi.py {0}/docs/openapi.yaml {1} {2}",
                              RIDGELINE_SOURCE_DIRECTORY, get_url(), kOperatorToken));
  std::vector<std::string> operations;
  boost::split(operations, boost::trim_copy(output), boost::is_any_of("\n"));
  std::vector<std::string> routes;
  for (const HttpRoute& route : get_routes()) {
    routes.push_back(fmt::format("{} {} {}", std::string(http::to_string(route.method)), route.path,
                                 route.required_role ? "protected" : "public"));
  }
  EXPECT_THAT(operations, testing::UnorderedElementsAreArray(routes));
}

}  // namespace
}  // namespace ridgeline
