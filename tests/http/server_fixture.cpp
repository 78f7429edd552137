#include "http/server_fixture.h"

#include <fmt/format.h>
#include <poll.h>

#include <boost/asio/write.hpp>
#include <sstream>

#include "gateway/http/credentials.h"
#include "gateway/http/utc_text.h"
#include "runtime/text_file.h"
#include "steering/pose_sei.h"
#include "terrain/terrain_file.h"

namespace ridgeline {

Json parse_body(const HttpResponse& response) { return Json::parse(response.body()); }

std::string make_range_target(const std::string& name, Duration begin, Duration end) {
  return fmt::format("{}/{}?begin={}&end={}", kCameraPath, name, format_utc(kFootageStart + begin),
                     format_utc(kFootageStart + end));
}

std::vector<Block> move_to_epoch(std::vector<Block> blocks, std::uint32_t epoch, Duration shift) {
  for (Block& block : blocks) {
    block.header.id.epoch = epoch;
    block.header.boot_id = BootId{epoch};
    block.header.capture_utc += shift;
  }
  return blocks;
}

RawConnection::RawConnection(const std::string& url, int receive_buffer_bytes) {
  socket_.open(asio::ip::tcp::v4());
  socket_.set_option(asio::socket_base::receive_buffer_size(receive_buffer_bytes));
  socket_.connect(
      {asio::ip::address_v4::loopback(), static_cast<std::uint16_t>(std::stoi(parse_gateway_url(url).port))});
}

void RawConnection::write_text(const std::string& text) { asio::write(socket_, asio::buffer(text)); }

void RawConnection::start_stream(const std::string& target, const std::string& token) {
  write_text(fmt::format("GET {} HTTP/1.0\r\nAuthorization: Bearer {}\r\n\r\n", target, token));
  std::string header;
  for (char character = 0; !header.ends_with("\r\n\r\n"); header += character) {
    socket_.read_some(asio::buffer(&character, 1));
  }
  EXPECT_THAT(header, testing::StartsWith("HTTP/1.1 200"));
}

std::string RawConnection::read_until(const std::function<bool(const std::string&)>& is_done) {
  std::string received;
  std::array<char, 65536> buffer{};
  boost::system::error_code error;
  while (!error && !is_done(received)) {
    pollfd descriptor{.fd = socket_.native_handle(), .events = POLLIN};
    if (::poll(&descriptor, 1, kTestTimeout / 1ms) == 0) {
      ADD_FAILURE() << "timeout after " << received.size() << " bytes";
      break;
    }
    received.append(buffer.data(), socket_.read_some(asio::buffer(buffer), error));
  }
  return received;
}

std::string RawConnection::read_to_end() {
  return read_until([](const std::string& /*received*/) { return false; });
}

ServerFixture::ServerFixture() {
  config.port = 0;
  config.session_key = kTestWiredKey;
  config.directory.tokens = {{"wall", AccessRole::kViewer, hash_api_token(kViewerToken)},
                             {"desk", AccessRole::kOperator, hash_api_token(kOperatorToken)}};
  config.directory.sites = {{{Role::kCamera, kCamera}, kCameraName, 39.5, -120.25, 270, 60},
                            {{Role::kRelay, 7}, "Saddle", 39.6, -120.3}};
}

void ServerFixture::enable_tls(const std::string& subject_name) {
  run_command(
      "openssl req -x509 -newkey ed25519 -nodes -keyout key.pem -out certificate.pem -subj /CN=test "
      "-addext subjectAltName=" +
      subject_name);
  config.tls_certificate_file = get_path("certificate.pem");
  config.tls_private_key_file = get_path("key.pem");
}

void ServerFixture::start_cluster(std::uint32_t gateway_count, std::uint32_t archive_count) {
  for (std::uint32_t index = archive_count; index-- > 0;) {
    archives.push_back(std::make_unique<TestArchive>(index, get_path(fmt::format("archive{}", index)), addresses_));
  }
  gateway_config_ = {.camera_keys = {{kCamera, {}}, {kDarkCamera, {}}},
                     .gateway_count = gateway_count,
                     .archive_count = archive_count,
                     .management_secret = management_secret};
  for (GatewayId index = gateway_count; index-- > 0;) {
    gateways.push_front(make_gateway(index));
  }
  for (const auto& node : gateways) {
    ASSERT_TRUE(wait_until([&] {
      const HealthSnapshot health = node->call([&](MonotonicTime now) { return node->gateway.get_health(now); });
      return health.is_ready && std::ranges::all_of(health.peers, &WiredNodeSnapshot::is_up) &&
             std::ranges::all_of(health.archives, [](const auto& entry) { return entry.archive.is_reconciled; });
    }));
  }
  write_text_file(get_path("endpoints.json"),
                  Json{{"gateways", get_endpoints().gateway_urls}, {"token", kViewerToken}}.dump());
}

std::unique_ptr<TestGateway> ServerFixture::make_gateway(GatewayId index) {
  HttpConfig own_config = config;
  own_config.data_directory = get_path(fmt::format("gateway{}", index));
  return std::make_unique<TestGateway>(index, gateway_config_, own_config, addresses_);
}

void ServerFixture::write_plain(float mast_m) {
  const ElevationGrid grid{{{39.55, -120.3}, 0.0005, 0.0005, 200, 200}, std::vector<std::int16_t>(40'000, 900)};
  write_text_file(get_path("gateway0/terrain.bin"), encode_terrain_file(grid, {{kCamera, {mast_m}}}));
}

Endpoints ServerFixture::get_endpoints(const std::string& token) const {
  Endpoints endpoints{.token = token, .certificate_authority_file = config.tls_certificate_file};
  for (const auto& gateway : gateways) endpoints.gateway_urls.push_back(gateway->server->get_url());
  return endpoints;
}

HttpResponse ServerFixture::send_request(http::verb method, const std::string& target, const std::string& token,
                                         const Headers& headers, const std::string& body, std::size_t gateway_index) {
  HttpRequest request(method, target, 11, body);
  for (const auto& [name, value] : headers) request.set(name, value);
  const Endpoints endpoints{{gateways.at(gateway_index)->server->get_url()}, token, config.tls_certificate_file};
  return send_http_request(endpoints, 0, request, kTestTimeout);
}

HttpResponse ServerFixture::send_get(const std::string& target, const std::string& token) {
  return send_request(http::verb::get, target, token);
}

bool ServerFixture::wait_for_viewer_count(int expected_count) {
  return wait_until([&] { return parse_body(send_get(kCameraPath))["viewer_count"] == expected_count; });
}

std::vector<Block> ServerFixture::make_blocks(int frame_count, const std::string& size, const std::string& options) {
  encode_video("source.mp4", options, frame_count, size);
  std::vector<Block> blocks = pack_blocks(read_file_frames("source.mp4", frame_count));
  const MonotonicTime start_time = blocks.front().header.capture_time;
  for (std::uint32_t index = 0; index < blocks.size(); ++index) {
    BlockHeader& header = blocks[index].header;
    header.camera = kCamera;
    header.id = {1, index};
    header.capture_utc = kFootageStart + (header.capture_time - start_time);
  }
  return blocks;
}

void ServerFixture::archive_blocks(const std::vector<Block>& blocks) {
  const std::size_t expected_count = gateways.front()->get_saved_count() + blocks.size();
  for (const Block& block : blocks) gateways.front()->inject_backfill_block(block);
  ASSERT_TRUE(wait_until([&] { return gateways.front()->get_saved_count() >= expected_count; }));
}

void ServerFixture::archive_posed_picture(UtcTime time, const Pose& pose, std::uint32_t epoch) {
  encode_video("posed.mp4", kH264, 10, "160x96");
  const auto source = add_pose_sei(open_source({get_path("posed.mp4")}), [&](MonotonicTime /*time*/) { return pose; });
  Block block = pack_blocks(read_frames(*source, 10)).front();
  block.header.camera = kCamera;
  block.header.id = {epoch, 0};
  block.header.boot_id = BootId{epoch};
  block.header.capture_utc = time;
  archive_blocks({block});
}

Hashes ServerFixture::hash_video(const std::string& contents) {
  write_file("received", Bytes(contents.begin(), contents.end()));
  return hash_pictures("received");
}

std::string ServerFixture::run_ridgeline(const std::string& arguments) {
  return run_command(fmt::format("{}/ridgeline {}; echo exit=$?", RIDGELINE_BINARY_DIRECTORY, arguments));
}

std::vector<Json> ServerFixture::read_audit_log() {
  std::istringstream lines(run_command("find gateway0 -name 'audit-*.jsonl' | sort | xargs -r cat"));
  std::vector<Json> entries;
  for (std::string line; std::getline(lines, line) && !lines.eof();) entries.push_back(Json::parse(line));
  return entries;
}

}  // namespace ridgeline
