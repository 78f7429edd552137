#pragma once

#include "client/websocket/http_client.h"
#include "gateway/http/http_connection.h"
#include "http/test_nodes.h"
#include "media/video_fixture.h"
#include "support/wait.h"

namespace ridgeline {

using Headers = std::map<std::string, std::string>;

inline constexpr CameraId kCamera = 3;
inline constexpr CameraId kDarkCamera = 4;
inline const std::string kCameraPath = "/api/v1/cameras/3";
inline const std::string kCameraName = "Ridge \"N\" \\ <b>\n\xC3\xA9";
inline const std::string kViewerToken = "viewer-token";
inline const std::string kOperatorToken = "operator-token";
// 2026-01-01T00:00:00Z
inline constexpr UtcTime kFootageStart{1'767'225'600s};

Json parse_body(const HttpResponse& response);
// `begin` and `end` count from kFootageStart.
std::string make_range_target(const std::string& name, Duration begin, Duration end);
// The blocks as those of another boot, `shift` later.
std::vector<Block> move_to_epoch(std::vector<Block> blocks, std::uint32_t epoch, Duration shift);

// A plain connection, for requests that are malformed, unfinished or read at the test's own pace.
class RawConnection {
 public:
  explicit RawConnection(const std::string& url, int receive_buffer_bytes = 1 << 20);

  void write_text(const std::string& text);
  // Sends an HTTP/1.0 GET, whose response has no chunk framing, and consumes the response's header.
  void start_stream(const std::string& target, const std::string& token = kViewerToken);
  // Stops early if the connection ends, and fails the test after kTestTimeout.
  std::string read_until(const std::function<bool(const std::string&)>& is_done);
  std::string read_to_end();
  int get_descriptor() { return socket_.native_handle(); }

 private:
  boost::asio::io_context io_context_;
  boost::asio::ip::tcp::socket socket_{io_context_};
};

class ServerFixture : public VideoFixture {
 protected:
  ServerFixture();

  // Writes a self-signed certificate.pem, and adds it to `config`.
  void enable_tls(const std::string& subject_name);
  // Starts gateways with `config`, and waits until they and the archive nodes are ready.
  void start_cluster(std::uint32_t gateway_count = 1, std::uint32_t archive_count = 0);
  // Keeps the gateway's data directory. Only gateway 0 can come back, since the others would get new addresses.
  void stop_first_gateway() { gateways.front().reset(); }
  void start_first_gateway() { gateways.front() = make_gateway(0); }
  [[nodiscard]] Endpoints get_endpoints(const std::string& token = kViewerToken) const;
  [[nodiscard]] std::string get_url() const { return gateways.front()->server->get_url(); }

  HttpResponse send_request(http::verb method, const std::string& target, const std::string& token,
                            const Headers& headers = {}, const std::string& body = "", std::size_t gateway_index = 0);
  HttpResponse send_get(const std::string& target, const std::string& token = kViewerToken);
  [[nodiscard]] bool wait_for_viewer_count(int expected_count);

  // Encodes source.mp4 with a GOP of 10 frames, which is 3 blocks, as kCamera's video from kFootageStart on.
  std::vector<Block> make_blocks(int frame_count, const std::string& size = "160x96",
                                 const std::string& options = kH264);
  void archive_blocks(const std::vector<Block>& blocks);
  // Archives a block of kCamera that starts at `time`, and whose video has `pose`.
  void archive_posed_picture(UtcTime time, const Pose& pose, std::uint32_t epoch);
  // Gives gateway 0 a flat terrain around kCamera, on a mast of `mast_m`.
  void write_plain(float mast_m);
  Hashes hash_video(const std::string& contents);
  // Returns the output, followed by the exit status. endpoints.json has the gateways and kViewerToken.
  std::string run_ridgeline(const std::string& arguments);
  // The entries of gateway 0.
  std::vector<Json> read_audit_log();

  HttpConfig config;
  std::optional<Key> management_secret;
  std::vector<std::unique_ptr<TestArchive>> archives;
  std::deque<std::unique_ptr<TestGateway>> gateways;

 private:
  std::unique_ptr<TestGateway> make_gateway(GatewayId index);

  GatewayConfig gateway_config_;
  AddressBook addresses_;
};

}  // namespace ridgeline
