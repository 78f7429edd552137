#include <fmt/format.h>

#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>

#include "gateway/http/webhook_request.h"
#include "http/incident_fixture.h"
#include "runtime/text_file.h"

namespace ridgeline {
namespace {

using testing::HasSubstr;

const std::string kKey = "0123456789abcdef01234567";
const std::string kSecret = "whsec_MDEyMzQ1Njc4OWFiY2RlZjAxMjM0NTY3";

class WebhookTest : public IncidentFixture {
 protected:
  WebhookTest() {
    acceptor_.non_blocking(true);
    config.directory.webhooks = {
        {fmt::format("http://127.0.0.1:{}/cad?unit=7", acceptor_.local_endpoint().port()), kSecret}};
  }

  // Waits for the next request, and answers it with `status`.
  HttpRequest answer_request(http::status status) {
    asio::ip::tcp::socket socket(io_context_);
    boost::system::error_code error;
    EXPECT_TRUE(wait_until([&] { return !acceptor_.accept(socket, error); }));
    if (!tls_context) return answer_request(socket, status);
    asio::ssl::stream<asio::ip::tcp::socket&> stream(socket, *tls_context);
    stream.handshake(asio::ssl::stream_base::server);
    return answer_request(stream, status);
  }

  std::optional<asio::ssl::context> tls_context;

 private:
  template <typename Stream>
  static HttpRequest answer_request(Stream& stream, http::status status) {
    boost::beast::flat_buffer buffer;
    HttpRequest request;
    http::read(stream, buffer, request);
    http::write(stream, HttpResponse(status, 11));
    return request;
  }

  asio::io_context io_context_;
  asio::ip::tcp::acceptor acceptor_{io_context_, {asio::ip::address_v4::loopback(), 0}};
};

TEST_F(WebhookTest, ConfirmationIsSignedAndRetriedByTheNextGateway) {
  start_cluster(2, 3);
  raise_alarm(0.2);
  const std::string path = raise_alarm(0.8);
  post_json(path + "/changes",
            {{"state", "confirmed"}, {"position", {{"latitude_deg", 39.5}, {"longitude_deg", -120.3}}}});
  const HttpRequest first = answer_request(http::status::service_unavailable);
  EXPECT_EQ(first.target(), "/cad?unit=7");
  const Json message = Json::parse(first.body());
  EXPECT_EQ(message["type"], "incident.confirmed");
  EXPECT_EQ(message["data"]["geometry"]["coordinates"], Json::array({-120.3, 39.5}));
  write_text_file(get_path("signed"), std::string(first["webhook-id"]) + "." + std::string(first["webhook-timestamp"]) +
                                          "." + first.body());
  EXPECT_EQ(std::string(first["webhook-signature"]) + "\n",
            "v1," + run_command("openssl dgst -sha256 -binary -hmac " + kKey + " signed | base64"));

  EXPECT_EQ(answer_request(http::status::moved_permanently).body(), first.body());
  EXPECT_THAT(read_metrics(), testing::ContainsRegex("webhook_pending_seconds.host[^ ]* [1-9]"));
  stop_first_gateway();
  EXPECT_EQ(answer_request(http::status::no_content)["webhook-id"], first["webhook-id"]);
  post_json(path + "/changes", {{"state", "contained"}}, 1);
  // On a slow host, the first gateway's last attempt may have taken the previous answer.
  EXPECT_TRUE(
      wait_until([&] { return Json::parse(answer_request(http::status::ok).body())["type"] == "incident.contained"; }));
  EXPECT_TRUE(wait_until([&] {
    return testing::Value(send_request(http::verb::get, "/metrics", kViewerToken, {}, "", 1).body(),
                          testing::ContainsRegex("webhook_pending_seconds.host[^ ]* 0\n"));
  }));
}

TEST_F(WebhookTest, ReloadAddsAWebhookThatAlsoGetsAlarms) {
  HttpDirectory directory = config.directory;
  directory.webhooks[0].includes_unconfirmed = true;
  config.directory.webhooks.clear();
  start_cluster();
  gateways[0]->call([&](MonotonicTime /*now*/) { gateways[0]->server->reload(directory); });
  const std::string path = raise_alarm();
  EXPECT_EQ(Json::parse(answer_request(http::status::ok).body())["type"], "incident.unconfirmed");
  post_json(path + "/changes", {{"state", "dismissed"}});
  EXPECT_EQ(Json::parse(answer_request(http::status::ok).body())["type"], "incident.dismissed");
}

TEST_F(WebhookTest, ReceiverNeedsACertificateThatTheHostTrustsForItsAddress) {
  for (const char* address : {"127.0.0.1", "127.0.0.2"}) {
    run_command(
        fmt::format("openssl req -x509 -newkey ed25519 -nodes -keyout {0}.key -out {0}.pem -subj /CN={0} "
                    "-addext subjectAltName=IP:{0} && cat {0}.pem >> trusted.pem",
                    address));
  }
  const auto use_certificate = [&](const std::string& address) {
    tls_context.emplace(asio::ssl::context::tls_server).use_certificate_chain_file(get_path(address + ".pem"));
    tls_context->use_private_key_file(get_path(address + ".key"), asio::ssl::context::pem);
  };
  ::setenv("SSL_CERT_FILE", get_path("trusted.pem").c_str(), 1);
  config.directory.webhooks[0].url.insert(4, "s");
  start_cluster();
  post_json("incidents", {{"cameras", {3}}});
  use_certificate("127.0.0.2");
  EXPECT_THROW(answer_request(http::status::ok), boost::system::system_error);
  use_certificate("127.0.0.1");
  EXPECT_EQ(Json::parse(answer_request(http::status::ok).body())["type"], "incident.confirmed");
}

// Only parses them.
TEST(WebhookTarget, RefusesPlainTextOffLoopbackAndWeakSecrets) {
  const std::vector<std::pair<Webhook, std::string>> cases{
      {{"http://cad.example/hook", kSecret}, "must be https"},
      {{"https://user:pw@cad.example/", kSecret}, "without a user"},
      {{"cad.example", kSecret}, "must be https"},
      {{"https://cad.example", "whsec_c2hvcnQ="}, "24 to 64 bytes"},
      {{"https://cad.example", "x"}, "whsec_"}};
  for (const auto& entry : cases)
    EXPECT_THAT([&] { return WebhookTarget(entry.first); },
                testing::ThrowsMessage<ConfigError>(HasSubstr(entry.second)));
  EXPECT_EQ(WebhookTarget({"https://cad.example?key=1", kSecret}).path, "/?key=1");
}

}  // namespace
}  // namespace ridgeline
