#include "http/server_fixture.h"

namespace ridgeline {
namespace {

using PersistentStateTest = ServerFixture;

TEST_F(PersistentStateTest, PinAndUnpinOfAnUnreachableCameraSurviveARestart) {
  start_cluster();
  for (const bool is_pinned : {true, false}) {
    ASSERT_EQ(send_request(is_pinned ? http::verb::put : http::verb::delete_, kCameraPath + "/pin", kOperatorToken)
                  .result_int(),
              200);
    stop_first_gateway();
    start_first_gateway();
    // The camera returns with the pin that it last heard of.
    if (!is_pinned)
      gateways[0]->call([&](MonotonicTime now) { gateways[0]->radio_listener->handle_recalled_pin(now, kCamera); });
    EXPECT_EQ(parse_body(send_get(kCameraPath))["pinned"], is_pinned);
  }
}

TEST_F(PersistentStateTest, PinThatOnlyTheCameraRecalledSurvivesARestart) {
  start_cluster();
  gateways[0]->call([&](MonotonicTime now) { gateways[0]->radio_listener->handle_recalled_pin(now, kCamera); });
  ASSERT_TRUE(wait_until([&] { return std::filesystem::exists(get_path("gateway0/records.json")); }));
  stop_first_gateway();
  start_first_gateway();
  EXPECT_EQ(parse_body(send_get(kCameraPath))["pinned"], true);
}

TEST_F(PersistentStateTest, HighestEpochSurvivesARestart) {
  constexpr std::uint32_t kEpoch = 1;
  start_cluster();
  gateways[0]->call([&](MonotonicTime now) {
    gateways[0]->radio_listener->handle_camera_status(now, {kCamera, {kEpoch, 0}});
  });
  ASSERT_TRUE(wait_until([&] { return std::filesystem::exists(get_path("gateway0/records.json")); }));
  stop_first_gateway();
  start_first_gateway();
  EXPECT_EQ(gateways[0]->epoch_floor, kEpoch);
}

}  // namespace
}  // namespace ridgeline
