#include <fmt/format.h>
#include <linux/filter.h>

#include "gateway/http/io_threads.h"
#include "http/server_fixture.h"
#include "wire/viewer_messages.h"

namespace ridgeline {
namespace {

using ConnectionLeakTest = ServerFixture;

// Without a FIN or a reset, as after a NAT's timeout.
void drop_incoming_packets(RawConnection& connection) {
  sock_filter instruction{.code = BPF_RET | BPF_K, .k = 0};
  const sock_fprog program{.len = 1, .filter = &instruction};
  ASSERT_EQ(::setsockopt(connection.get_descriptor(), SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program), 0);
}

TEST_F(ConnectionLeakTest, SilentStreamsEndOnlyIfTheirClientsVanish) {
  config.limits.io_timeout = 3s;
  start_cluster();
  RawConnection reachable(get_url());
  reachable.start_stream(kCameraPath + "/live.ts");
  RawConnection vanished(get_url());
  vanished.start_stream(kCameraPath + "/live.ts");
  ASSERT_TRUE(wait_for_viewer_count(2));
  drop_incoming_packets(vanished);
  ASSERT_TRUE(wait_for_viewer_count(1));

  // The camera goes dark again after a block, which now stays unacknowledged.
  drop_incoming_packets(reachable);
  gateways[0]->inject_live_block(make_blocks(4).front());
  EXPECT_TRUE(wait_for_viewer_count(0));
}

TEST_F(ConnectionLeakTest, AbandonedExportStopsReadingTheArchive) {
  start_cluster(1, 3);
  // The export now retries its first read for over a second.
  for (const auto& archive : archives) archive->stop();
  RawConnection connection(get_url());
  connection.write_text(fmt::format("GET {}&part=2 HTTP/1.0\r\nAuthorization: Bearer {}\r\n\r\n",
                                    make_range_target("export.mp4", 0s, 10s), kViewerToken));
  // To the gateway, this is the same as a close.
  ::shutdown(connection.get_descriptor(), SHUT_WR);
  EXPECT_EQ(connection.read_to_end(), "");
}

TEST_F(ConnectionLeakTest, DroppedViewerIsClosedAlthoughItKeepsSendingAndNeverReads) {
  start_cluster();
  RawConnection connection(get_url(), /*receive_buffer_bytes=*/4096);
  connection.write_text(fmt::format(
      "GET /api/v1/stream?token={} HTTP/1.1\r\nHost: gateway\r\nUpgrade: websocket\r\n"
      "Connection: Upgrade\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n",
      kViewerToken));
  connection.read_until([](const std::string& text) { return text.find("\r\n\r\n") != std::string::npos; });
  // A range that ends before it begins is answered at once.
  const Message request = encode_viewer_message(
      ArchiveRequest{.is_timeline = true, .query = {.begin = kFootageStart, .end = kFootageStart - 1s}});
  // A binary frame with a zero mask, and the size of the message's header.
  const auto size_bytes = static_cast<std::uint8_t>(request.header.size());
  Bytes frame{0x82, static_cast<std::uint8_t>(0x84 + size_bytes), 0, 0, 0, 0, size_bytes, 0, 0, 0};
  std::ranges::copy(request.header, std::back_inserter(frame));
  const auto send_request = [&] {
    return ::send(connection.get_descriptor(), frame.data(), frame.size(), MSG_NOSIGNAL) >= 0;
  };
  // The replies exceed the largest send buffer. Without heartbeats, the gateway then drops the viewer.
  for (int count = 0; count < 200'000; ++count) send_request();
  EXPECT_TRUE(wait_until([&] { return !send_request(); }));
}

// A thread that needed descriptors for its first connection would fail when the process has none left.
TEST(IoThreadsTest, FirstSocketOpensNoOtherDescriptor) {
  const auto count_descriptors = [] { return std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {}); };
  IoThreads threads(1, "test");
  const auto initial_count = count_descriptors();
  const asio::ip::tcp::socket socket(threads.choose_executor());
  EXPECT_EQ(count_descriptors(), initial_count);
}

}  // namespace
}  // namespace ridgeline
