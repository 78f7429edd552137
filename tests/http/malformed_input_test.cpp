#include <fmt/format.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/use_future.hpp>
#include <boost/asio/write.hpp>

#include "gateway/http/request_parameters.h"
#include "gateway/http/tls_identity.h"
#include "http/server_fixture.h"
#include "runtime/text_file.h"

namespace ridgeline {
namespace {

using testing::HasSubstr;
using Tcp = asio::ip::tcp;

// Returns the body of `request`, which is read one byte at a time.
std::string read_fragmented_request(const std::string& request) {
  asio::io_context io_context;
  Tcp::acceptor acceptor(io_context, {asio::ip::address_v4::loopback(), 0});
  Tcp::socket client(io_context);
  client.connect(acceptor.local_endpoint());
  client.set_option(Tcp::no_delay(true));
  HttpConnection connection(acceptor.accept(), kTestTimeout);
  std::future<void> result = asio::co_spawn(io_context, connection.read_request(), asio::use_future);
  for (const char character : request) {
    asio::write(client, asio::buffer(&character, 1));
    io_context.poll();
  }
  client.close();
  io_context.run();
  result.get();
  return connection.get_request().message.body();
}

TEST(MalformedInputTest, ChunkedBodiesMayArriveInAnyFragments) {
  const std::string header = "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";
  EXPECT_EQ(read_fragmented_request(header + "0\r\n\r\n"), "");
  EXPECT_EQ(read_fragmented_request(header + "0\r\nA: b\r\n\r\n"), "");
  EXPECT_EQ(read_fragmented_request(header + "2;a=\"b\"\r\n{}\r\n0\r\n\r\n"), "{}");
  EXPECT_THROW(read_fragmented_request(header + "0\r\n\rX\r\n\r\n"), HttpError);
}

Json parse_text(const std::string& body) {
  ParsedRequest request;
  request.message.body() = body;
  return parse_json_body(request);
}

// With quadratic time, these would take hours.
TEST(MalformedInputTest, JsonWithManyObjectsOrKeysIsParsed) {
  constexpr std::size_t kCount = 300'000;
  std::string objects = R"({"name":[{})";
  std::string keys = R"({"0":0)";
  for (std::size_t index = 1; index < kCount; ++index) {
    objects += ",{}";
    keys += fmt::format(R"(,"{}":0)", index);
  }
  EXPECT_EQ(parse_text(objects + "]}")["name"].size(), kCount);
  EXPECT_EQ(parse_text(keys + "}").size(), kCount);
}

TEST(MalformedInputTest, DeeplyNestedJsonIsRefused) {
  const auto make_body = [](std::size_t depth) {
    return R"({"a":)" + std::string(depth, '[') + std::string(depth, ']') + "}";
  };
  EXPECT_NO_THROW(parse_text(make_body(16)));
  EXPECT_THROW(parse_text(make_body(17)), HttpError);
  EXPECT_THROW(parse_text(make_body(30'000)), HttpError);
}

using MalformedRequestTest = ServerFixture;

TEST_F(MalformedRequestTest, InvalidWebSocketHandshakeGetsAJsonError) {
  start_cluster();
  Headers headers{{"Connection", "Upgrade"}, {"Upgrade", "websocket"}};
  const auto request_error = [&] {
    return parse_body(send_request(http::verb::get, std::string(kStreamPath), kViewerToken, headers))["error"];
  };
  EXPECT_EQ(request_error(), "bad_request");
  headers["Sec-WebSocket-Key"] = std::string(22, 'A') + "==";
  EXPECT_EQ(request_error(), "upgrade_required");
}

using DocumentedNameTest = ServerFixture;

TEST_F(DocumentedNameTest, LimitOfAHoldsNameCountsCharacters) {
  start_cluster(1, 3);
  const auto add_hold = [&](int character_count) {
    std::string name;
    for (int count = 0; count < character_count; ++count) name += "\U0001F525";
    const Json body{
        {"name", name}, {"cameras", {kCamera}}, {"begin", "2026-01-01T00:00Z"}, {"end", "2026-01-02T00:00Z"}};
    return send_request(http::verb::post, "/api/v1/holds", kOperatorToken, {}, body.dump()).result_int();
  };
  EXPECT_EQ(add_hold(200), 200);
  EXPECT_EQ(add_hold(201), 400);
}

TEST_F(DocumentedNameTest, SiteIdMayContainASlash) {
  config.directory.site_ids[{Role::kCamera, kCamera}] = "N/7";
  start_cluster();
  EXPECT_EQ(parse_body(send_get("/api/v1/cameras/N%2F7"))["id"], kCamera);
}

using MalformedFileTest = ServerFixture;

// The relay has its own build of toml++.
TEST_F(MalformedFileTest, RelayNamesTheLineOfATomlSyntaxError) {
  for (const char* line : {"[[[user]]", "[.radio]", "[", "a = [}]", "é = 1", "a = 2026-01-01Tx", "a = 2026-01-01T:"}) {
    write_text_file(get_path("node.toml"), fmt::format("\n{}\n", line));
    EXPECT_THAT(run_command(RIDGELINE_BINARY_DIRECTORY "/ridgeline-relay --check node.toml 2>&1; echo exit=$?"),
                testing::AllOf(HasSubstr("node.toml:2: "), HasSubstr("exit=2")))
        << line;
  }
}

TEST_F(MalformedFileTest, TlsKeyWithAPassphraseIsRefusedWithoutAPrompt) {
  enable_tls("IP:127.0.0.1");
  run_command("openssl pkey -in key.pem -aes128 -passout pass:secret -out encrypted.pem");
  config.tls_private_key_file = get_path("encrypted.pem");
  EXPECT_THAT([&] { load_tls_identity(config); }, testing::ThrowsMessage<ConfigError>(HasSubstr("has a passphrase")));
}

}  // namespace
}  // namespace ridgeline
