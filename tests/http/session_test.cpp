#include <fmt/format.h>

#include "gateway/http/credentials.h"
#include "gateway/http/session_verifier.h"
#include "http/server_fixture.h"
#include "runtime/text_file.h"

namespace ridgeline {
namespace {

const std::string kSessionPath = "/api/v1/session";
const std::string kGroupsPath = "/api/v1/groups";
const Json kGroups = Json::parse(R"([{"name": "Nörth", "cameras": [4, 3]}, {"name": "Empty", "cameras": []}])");

class SessionTest : public ServerFixture {
 protected:
  SessionTest() {
    const std::string password_hash = hash_password("password");
    config.directory.users = {{"ann", AccessRole::kViewer, password_hash},
                              {"wall", AccessRole::kViewer, password_hash}};
    config.directory.gateway_urls = {"https://north.test", "https://south.test"};
  }

  std::string log_in(const std::string& name = "ann", std::size_t gateway_index = 0) {
    const std::string body = Json{{"name", name}, {"password", "password"}}.dump();
    return parse_body(send_request(http::verb::post, kSessionPath, "", {}, body, gateway_index))["token"];
  }
  void log_out(const std::string& token, std::size_t gateway_index) {
    EXPECT_EQ(send_request(http::verb::delete_, kSessionPath, token, {}, "", gateway_index).result_int(), 200);
  }
  bool is_accepted(const std::string& token, std::size_t gateway_index) {
    return send_request(http::verb::get, kSessionPath, token, {}, "", gateway_index).result_int() == 200;
  }
  Json get_groups(const std::string& token, std::size_t gateway_index) {
    return parse_body(send_request(http::verb::get, kGroupsPath, token, {}, "", gateway_index));
  }
  Json put_groups(const std::string& token, const Json& version, const Json& groups, std::size_t gateway_index) {
    const std::string body = Json{{"version", version}, {"groups", groups}}.dump();
    return parse_body(send_request(http::verb::put, kGroupsPath, token, {}, body, gateway_index));
  }
};

TEST_F(SessionTest, LogoutEndsOneSessionAndItsStreamsOnEveryGateway) {
  start_cluster(3);
  const std::string token = log_in();
  const std::string other_token = log_in();
  RawConnection stream(gateways[2]->server->get_url());
  stream.start_stream(kCameraPath + "/live.ts", token);
  send_request(http::verb::delete_, kSessionPath, "", {{"Cookie", "ridgeline_session=" + token}});
  EXPECT_FALSE(is_accepted(token, 0));
  EXPECT_EQ(stream.read_to_end(), "");
  EXPECT_TRUE(wait_until([&] { return !is_accepted(token, 1); }));
  EXPECT_TRUE(is_accepted(other_token, 2));

  log_out(kViewerToken, 0);
  EXPECT_TRUE(is_accepted(kViewerToken, 0));
}

TEST_F(SessionTest, GatewayLearnsOfALogoutDuringItsOutageBeforeItAnswers) {
  start_cluster(2);
  const std::string token = log_in();
  stop_first_gateway();
  log_out(token, 1);
  start_first_gateway();
  EXPECT_FALSE(is_accepted(token, 0));
}

TEST_F(SessionTest, GatewayThatReturnsAloneLearnsOfALogoutFromTheArchiveNodes) {
  start_cluster(2, 3);
  const std::string token = log_in();
  const std::string other_token = log_in();
  stop_first_gateway();
  log_out(token, 1);
  ASSERT_TRUE(wait_until([&] { return std::filesystem::exists(get_path("archive0/table")); }));
  gateways[1].reset();
  start_first_gateway();
  EXPECT_TRUE(wait_until([&] { return !is_accepted(token, 0); }));
  EXPECT_TRUE(is_accepted(other_token, 0));
}

TEST_F(SessionTest, GatewayThatStartsAloneAcceptsOnlyItsOwnLogins) {
  start_cluster(2, 0);
  const std::string token = log_in();
  stop_first_gateway();
  log_out(token, 1);
  ASSERT_FALSE(is_accepted(token, 1));
  gateways[1].reset();
  start_first_gateway();
  ASSERT_TRUE(is_accepted(log_in(), 0));
  EXPECT_FALSE(is_accepted(token, 0));
  EXPECT_EQ(parse_body(send_get(kCameraPath + "/live.ts", token))["error"], "session_unverified");
}

TEST_F(SessionTest, GatewayThatIsCutOffLetsEarlierSessionsOnlyWatch) {
  config.directory.users[0].role = AccessRole::kOperator;
  start_cluster(2, 3);
  const std::string token = log_in();
  const auto pin_camera = [&](const std::string& credential) {
    return parse_body(send_request(http::verb::put, kCameraPath + "/pin", credential)).value("error", "");
  };
  gateways[1].reset();
  archives[2].reset();
  ASSERT_TRUE(wait_until([&] { return parse_body(send_get("/api/v1/status"))["archives"][0]["up"] == false; }));
  EXPECT_EQ(pin_camera(token), "");
  archives[1].reset();
  EXPECT_TRUE(wait_until([&] { return pin_camera(token) == "session_unverified"; }));
  EXPECT_EQ(send_get(kCameraPath, token).result_int(), 200);
  EXPECT_EQ(pin_camera(log_in()), "");
}

TEST_F(SessionTest, GatewayThatIsCutOffEndsEarlierSessionsWithItsLease) {
  config.limits.session_lease = 1s;
  start_cluster(2);
  const std::string token = log_in();
  RawConnection stream(get_url());
  stream.start_stream(kCameraPath + "/live.ts", token);
  gateways[1].reset();
  EXPECT_EQ(stream.read_to_end(), "");
  EXPECT_EQ(parse_body(send_get(kCameraPath, token))["error"], "session_unverified");
  EXPECT_TRUE(is_accepted(kViewerToken, 0));
  EXPECT_TRUE(is_accepted(log_in(), 0));
}

TEST(SessionVerifierTest, MostGatewaysRenewTheLeaseButDoNotStartIt) {
  using Verdict = SessionVerifier::Verdict;
  SessionVerifier verifier(60s);
  const auto get_verdict = [&](Duration time, int up_peer_count) {
    HealthSnapshot health;
    for (int index = 0; index < 2; ++index) health.peers.push_back({.is_up = index < up_peer_count});
    verifier.update_contact(MonotonicTime{time}, health, /*has_peer_records=*/true, /*archive_count=*/0);
    return verifier.get_verdict("token");
  };
  EXPECT_EQ(get_verdict(0s, 1), Verdict::kUnknown);
  EXPECT_EQ(get_verdict(1s, 2), Verdict::kVerified);
  EXPECT_EQ(get_verdict(100s, 1), Verdict::kCutOff);
  EXPECT_EQ(get_verdict(159s, 0), Verdict::kCutOff);
  EXPECT_EQ(get_verdict(160s, 0), Verdict::kUnknown);
  EXPECT_EQ(get_verdict(161s, 2), Verdict::kVerified);
}

TEST_F(SessionTest, LogoutAndGroupsSurviveTheRestartOfTheOnlyGateway) {
  start_cluster();
  const std::string token = log_in();
  put_groups(token, 0, kGroups, 0);
  log_out(token, 0);
  stop_first_gateway();
  start_first_gateway();
  EXPECT_FALSE(is_accepted(token, 0));
  EXPECT_EQ(get_groups(log_in(), 0)["groups"], kGroups);
}

TEST_F(SessionTest, DamagedRecordsAreRestoredFromAPeer) {
  start_cluster(2);
  put_groups(kViewerToken, 0, kGroups, 1);
  stop_first_gateway();
  write_text_file(get_path("gateway0/records.json"), R"({"version": 1, "reco)");
  start_first_gateway();
  EXPECT_EQ(get_groups(kViewerToken, 0)["groups"], kGroups);

  stop_first_gateway();
  write_text_file(get_path("gateway0/records.json"), R"({"version": 2})");
  EXPECT_THROW(start_first_gateway(), ConfigError);
}

TEST_F(SessionTest, UnreadableRecordsAreRestoredFromAPeer) {
  start_cluster(2);
  put_groups(kViewerToken, 0, kGroups, 1);
  stop_first_gateway();
  std::filesystem::remove(get_path("gateway0/records.json"));
  std::filesystem::create_directory(get_path("gateway0/records.json"));
  start_first_gateway();
  EXPECT_TRUE(wait_until([&] { return get_groups(kViewerToken, 0)["groups"] == kGroups; }));
}

TEST_F(SessionTest, GroupsAndLoginFollowAUserToTheSurvivingGateway) {
  start_cluster(2);
  EXPECT_EQ(parse_body(send_get("/api/v1/gateways", ""))["gateways"], Json(config.directory.gateway_urls));
  const std::string token = log_in("wall");
  const Json saved = put_groups(token, get_groups(token, 0)["version"], kGroups, 0);
  ASSERT_TRUE(wait_until([&] { return get_groups(token, 1) == saved; }));
  stop_first_gateway();

  const HttpResponse login = send_request(http::verb::post, kSessionPath, "", {{"Origin", "https://north.test"}},
                                          R"({"name": "wall", "password": "password"})", 1);
  EXPECT_EQ(login[http::field::access_control_allow_origin], "https://north.test");
  EXPECT_EQ(get_groups(parse_body(login)["token"], 1)["groups"], kGroups);
  // Neither another user nor the API token of the same name shares them.
  EXPECT_EQ(get_groups(log_in("ann", 1), 1)["groups"], Json::array());
  EXPECT_EQ(get_groups(kViewerToken, 1)["groups"], Json::array());
}

TEST_F(SessionTest, HttpsSessionSpansGatewaysWithDifferentHostNames) {
  using testing::HasSubstr;
  enable_tls("IP:127.0.0.1,DNS:north.test,DNS:south.test");
  config.console_directory = get_path("");
  write_text_file(get_path("index.html"), "console");
  start_cluster(2);
  // As a page from north.test would call them.
  const std::string curl = fmt::format(
      "curl -sS --noproxy '*' --cacert certificate.pem -b cookies -c cookies -H 'Origin: https://north.test' "
      "--connect-to north.test:443:{} --connect-to south.test:443:{} ",
      parse_gateway_url(get_url()).authority, parse_gateway_url(gateways[1]->server->get_url()).authority);
  const std::string login = R"(-d '{"name": "ann", "password": "password"}' )";
  EXPECT_THAT(run_command(curl + "-i https://north.test/"), HasSubstr("https://south.test wss://south.test"));
  const std::string token = Json::parse(run_command(curl + login + "https://north.test" + kSessionPath))["token"];
  const std::string north_request = curl + "-i https://north.test" + kSessionPath;
  const std::string south_request = curl + "-i https://south.test" + kSessionPath;
  EXPECT_THAT(run_command(north_request), HasSubstr("200 OK"));
  EXPECT_THAT(run_command(south_request), HasSubstr("401 "));
  EXPECT_THAT(run_command(south_request + " -X OPTIONS"), HasSubstr("Allow-Headers: Authorization"));
  EXPECT_THAT(run_command(south_request + " --oauth2-bearer " + token),
              testing::AllOf(HasSubstr("200 OK"), HasSubstr("Allow-Origin: https://north.test")));

  // The other host cannot clear the cookie, but ends its session.
  run_command(south_request + " -X DELETE --oauth2-bearer " + token);
  EXPECT_TRUE(wait_until([&] { return run_command(north_request).starts_with("HTTP/1.1 401"); }));
  stop_first_gateway();
  EXPECT_THAT(run_command(south_request + " " + login), testing::AllOf(HasSubstr("200 OK"), HasSubstr("; Secure")));
}

TEST_F(SessionTest, StaleOrMalformedGroupsReplaceNothing) {
  start_cluster();
  const Json saved = put_groups(kViewerToken, 0, kGroups, 0);
  EXPECT_EQ(put_groups(kViewerToken, 0, Json::array(), 0)["error"], "conflict");
  for (const char* groups : {"null", "[1]", R"([{"name": "", "cameras": []}])", R"([{"name": "a", "cameras": [-1]}])",
                             R"([{"name": "a", "cameras": [4294967299]}])", R"([{"name": "a"}])"}) {
    EXPECT_EQ(put_groups(kViewerToken, saved["version"], Json::parse(groups), 0)["error"], "bad_request") << groups;
  }
  EXPECT_EQ(get_groups(kViewerToken, 0), saved);
}

TEST_F(SessionTest, OnlyFailedLoginsCountTowardTheLimit) {
  config.limits.max_failed_logins_per_minute = 2;
  start_cluster();
  const auto send_concurrent_logins = [&](const std::string& password) {
    const std::string body = Json{{"name", "ann"}, {"password", password}}.dump();
    std::vector<std::future<unsigned>> statuses(6);
    for (auto& status : statuses) {
      status = std::async(std::launch::async,
                          [&] { return send_request(http::verb::post, kSessionPath, "", {}, body).result_int(); });
    }
    std::map<unsigned, int> counts;
    for (auto& status : statuses) ++counts[status.get()];
    return counts;
  };
  EXPECT_EQ(send_concurrent_logins("password"), (std::map<unsigned, int>{{200, 6}}));
  EXPECT_EQ(send_concurrent_logins("wrong"), (std::map<unsigned, int>{{401, 2}, {429, 4}}));
}

TEST_F(SessionTest, LogoutEndsEverySessionOnAFullDiskAndIsStoredLater) {
  start_cluster();
  const std::array tokens{log_in(), log_in()};
  // This makes every save fail.
  std::filesystem::create_directories(get_path("gateway0/records.json.next/file"));
  EXPECT_EQ(send_request(http::verb::delete_, kSessionPath + "?token=" + tokens[1], tokens[0]).result_int(), 503);
  for (const std::string& token : tokens) EXPECT_FALSE(is_accepted(token, 0));
  std::filesystem::remove_all(get_path("gateway0/records.json.next"));
  ASSERT_TRUE(wait_until([&] { return std::filesystem::exists(get_path("gateway0/records.json")); }));
  stop_first_gateway();
  start_first_gateway();
  for (const std::string& token : tokens) EXPECT_FALSE(is_accepted(token, 0));
}

TEST_F(SessionTest, ConcurrentEditsOfGroupsAtTwoGatewaysLoseNoConfirmedOne) {
  start_cluster(2);
  int conflict_count = 0;
  for (int round = 0; round < 20; ++round) {
    ASSERT_TRUE(wait_until([&] { return get_groups(kViewerToken, 0) == get_groups(kViewerToken, 1); }));
    const Json version = get_groups(kViewerToken, 0)["version"];
    const auto put_group = [&](std::size_t index) {
      const Json group{{"name", fmt::format("{}.{}", round, index)}, {"cameras", {3}}};
      return put_groups(kViewerToken, version, Json::array({group}), index);
    };
    std::future<Json> first_reply = std::async(std::launch::async, put_group, 0);
    const std::array replies{put_group(1), first_reply.get()};
    // An overloaded host can delay a gateway until its peer decides alone. Then the edits are merged.
    for (const Json& reply : replies) {
      conflict_count += reply.value("error", "") == "conflict" ? 1 : 0;
      if (reply.contains("error")) continue;
      ASSERT_TRUE(wait_until(
          [&] { return std::ranges::count(get_groups(kViewerToken, 0)["groups"], reply["groups"][0]) == 1; }));
    }
  }
  EXPECT_GE(conflict_count, 16);
}

TEST_F(SessionTest, EditsOfGroupsAtGatewaysThatWereDownInTurnAreMerged) {
  const auto make_groups = [](const std::vector<std::string>& names) {
    Json groups = Json::array();
    for (const std::string& name : names) groups.push_back({{"name", name}, {"cameras", {3}}});
    return groups;
  };
  const auto restart_gateways = [&](std::uint32_t count) {
    gateways.clear();
    start_cluster(count);
  };
  start_cluster();
  const Json version = put_groups(kViewerToken, 0, make_groups({"Kept", "Deleted"}), 0)["version"];
  std::filesystem::copy(get_path("gateway0"), get_path("backup"));
  put_groups(kViewerToken, version, make_groups({"Kept", "First"}), 0);
  gateways.clear();
  std::filesystem::rename(get_path("gateway0"), get_path("gateway1"));
  std::filesystem::rename(get_path("backup"), get_path("gateway0"));
  restart_gateways(1);
  put_groups(kViewerToken, version, make_groups({"Kept", "Deleted", "Second"}), 0);
  restart_gateways(2);
  for (const std::size_t index : {0, 1}) {
    EXPECT_TRUE(wait_until([&] {
      return get_groups(kViewerToken, index)["groups"] == make_groups({"Kept", "Second", "First"});
    }));
  }
}

}  // namespace
}  // namespace ridgeline
