#include "gateway/http/fleet_monitor.h"
#include "http/server_fixture.h"

namespace ridgeline {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Pair;

constexpr NodeId kIdleRelay{Role::kRelay, 8};
constexpr NodeId kSilentRelay{Role::kRelay, 9};

class FleetMonitorTest : public testing::Test {
 protected:
  std::vector<std::string> add_reading(Duration time, const FleetReading& reading) {
    std::vector<std::string> descriptions;
    for (const auto& change : monitor_.add_reading(MonotonicTime{time}, directory_, reading)) {
      descriptions.push_back(change.description);
    }
    return descriptions;
  }

  [[nodiscard]] std::map<NodeId, bool> get_relay_states() const {
    std::map<NodeId, bool> states;
    for (const FleetNode& node : monitor_.get_nodes()) {
      if (directory_.get_sites().contains(node.id) && node.is_up.has_value()) states[node.id] = *node.is_up;
    }
    return states;
  }

  DirectoryIndex directory_{
      {.sites = {{kIdleRelay}, {kSilentRelay}}, .site_ids = {{kIdleRelay, "R9"}, {{Role::kCamera, 2}, "C3"}}}, Key{}};
  FleetMonitor monitor_;
};

TEST_F(FleetMonitorTest, RelayIsDownAfterThreeMissedReportsOrIfItNeverReports) {
  const auto make_reading = [](Duration age) {
    return FleetReading{.relays = {{{kIdleRelay}, age}, {{{Role::kRelay, 99}}, 1h}}};
  };
  EXPECT_THAT(add_reading(0s, make_reading(0s)), IsEmpty());
  EXPECT_THAT(add_reading(94s, make_reading(94s)), IsEmpty());
  EXPECT_THAT(get_relay_states(), ElementsAre(Pair(kIdleRelay, true)));
  EXPECT_THAT(add_reading(95s, make_reading(95s)),
              ElementsAre("R9 (relay:8) is down: no report", "relay:9 is down: no report"));
  EXPECT_THAT(add_reading(96s, make_reading(96s)), IsEmpty());
  EXPECT_THAT(add_reading(97s, make_reading(0s)), ElementsAre("R9 (relay:8) is up again"));
  EXPECT_THAT(get_relay_states(), ElementsAre(Pair(kIdleRelay, true), Pair(kSilentRelay, false)));
}

TEST_F(FleetMonitorTest, ReportsEachLastingOutageOnce) {
  const FleetReading up{{.peers = {{{Role::kGateway, 1}, true}}, .archives = {{{Role::kArchive, 0}, true}}}, {{2}}};
  const FleetReading down{{.peers = {{{Role::kGateway, 1}}}, .archives = {{{Role::kArchive, 0}}}},
                          {{2, GapCause::kNoRoute}}};
  EXPECT_THAT(add_reading(0s, down), IsEmpty());
  EXPECT_THAT(add_reading(1s, up), IsEmpty());
  EXPECT_THAT(add_reading(3s, down), ElementsAre("gateway:1 is down: no answer", "archive:0 is down: no answer"));
  EXPECT_THAT(add_reading(11s, down), ElementsAre("C3 (camera:2) is down: no_route"));
  EXPECT_THAT(add_reading(12s, down), IsEmpty());
  EXPECT_EQ(add_reading(13s, up).size(), 3);
}

TEST_F(FleetMonitorTest, CameraNodeIsUpWhileItReportsThatItsSourceSendsNothing) {
  for (const GapCause cause : {GapCause::kCameraSilent, GapCause::kLoginRejected, GapCause::kCongestion}) {
    const FleetReading reading{.cameras = {{2, cause}}};
    EXPECT_THAT(add_reading(0s, reading), IsEmpty());
    EXPECT_THAT(add_reading(60s, reading), IsEmpty());
    const std::vector<FleetNode> nodes = monitor_.get_nodes();
    EXPECT_EQ(std::ranges::find(nodes, NodeId{Role::kCamera, 2}, &FleetNode::id)->is_up, true);
  }
}

using MetricsTest = ServerFixture;

TEST_F(MetricsTest, TwoGatewaysListEachCameraAlsoAfterFailures) {
  start_cluster(5);
  const auto count_reporters = [&](CameraId camera, const std::string& target) {
    int count = 0;
    for (std::size_t index = 0; index < gateways.size(); ++index) {
      const std::string body = send_request(http::verb::get, target, kViewerToken, {}, "", index).body();
      count += body.find("ridgeline_camera_live{camera=\"" + std::to_string(camera)) != std::string::npos ? 1 : 0;
    }
    return count;
  };
  EXPECT_EQ(count_reporters(kCamera, "/metrics?all=true"), 5);
  for (; gateways.size() >= 2; gateways.pop_back()) {
    for (const CameraId camera : {kCamera, kDarkCamera})
      EXPECT_TRUE(wait_until([&] { return count_reporters(camera, "/metrics") == 2; })) << gateways.size();
  }
}

using SiteIdTest = ServerFixture;

TEST_F(SiteIdTest, WorksInTheApiTheMetricsAndTheCommandLine) {
  // NOLINTNEXTLINE(misc-misleading-bidirectional)
  config.directory.sites.front().name = "Knob\u009B\u202E";
  config.directory.site_ids = {
      {{Role::kCamera, kCamera}, "C 4"}, {{Role::kCamera, kDarkCamera}, "3"}, {{Role::kArchive, 0}, "A1"}};
  start_cluster(1, 3);
  EXPECT_EQ(parse_body(send_get("/api/v1/cameras/C%204"))["id"], kCamera);
  EXPECT_EQ(parse_body(send_get("/api/v1/cameras/3"))["site_id"], "C 4");
  EXPECT_EQ(parse_body(send_get("/api/v1/cameras/site:3"))["id"], kDarkCamera);
  const std::string metrics = send_get("/metrics").body();
  EXPECT_THAT(metrics, HasSubstr(R"(ridgeline_camera_live{camera="3",site_id="C 4"})"));
  EXPECT_THAT(metrics, HasSubstr(R"(ridgeline_archive_up{node="archive:0",site_id="A1"} 1)"));

  EXPECT_THAT(run_ridgeline("status --endpoints endpoints.json"),
              testing::AllOf(HasSubstr("A1 (archive:0): up"), HasSubstr("C 4           Knob    ")));
  const std::string options = " --duration-s 1 --json --endpoints endpoints.json";
  EXPECT_THAT(run_ridgeline("watch 'c 4'" + options), HasSubstr(R"("camera":3)"));
  EXPECT_THAT(run_ridgeline("watch site:3" + options), HasSubstr(R"("camera":4)"));
  EXPECT_THAT(run_ridgeline("watch 3" + options), HasSubstr("cameras 3, 4"));
}

}  // namespace
}  // namespace ridgeline
