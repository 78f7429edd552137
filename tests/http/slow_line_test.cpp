// Responses whose client, or whose own process, is slow.
#include <fmt/format.h>
#include <poll.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/use_future.hpp>
#include <boost/asio/write.hpp>
#include <list>
#include <thread>

#include "gateway/http/live_writer.h"
#include "gateway/http/tcp_progress.h"
#include "http/server_fixture.h"
#include "support/known_bug.h"

namespace ridgeline {
namespace {

using Tcp = asio::ip::tcp;

// An HttpConnection that runs only while the test calls run_until(), and its client.
class SlowClientTest : public testing::Test {
 protected:
  SlowClientTest() {
    Tcp::acceptor acceptor(io_context, {asio::ip::address_v4::loopback(), 0});
    client.open(Tcp::v4());
    client.set_option(asio::socket_base::receive_buffer_size(4096));
    client.connect(acceptor.local_endpoint());
    client.non_blocking(true);
    Tcp::socket socket = acceptor.accept();
    socket.set_option(asio::socket_base::send_buffer_size(1 << 20));
    connection.emplace(std::move(socket), kTimeout);
  }

  std::future<void> start_task(Task<> task) { return asio::co_spawn(io_context, std::move(task), asio::use_future); }
  [[nodiscard]] bool run_until(const std::function<bool()>& condition) {
    const auto run_step = [&] {
      io_context.restart();
      io_context.run_for(1ms);
    };
    return repeat_until(run_step, condition);
  }
  // Returns the total so far.
  std::size_t read_available() {
    std::array<char, 4096> buffer{};
    received_bytes += client.read_some(asio::buffer(buffer), read_error);
    return received_bytes;
  }
  static bool is_done(const std::future<void>& result) { return result.wait_for(0s) == std::future_status::ready; }

  static constexpr Duration kTimeout = 1h;
  asio::io_context io_context;
  Tcp::socket client{io_context};
  std::optional<HttpConnection> connection;
  std::size_t received_bytes = 0;
  boost::system::error_code read_error;
};

TEST_F(SlowClientTest, TimeoutRestartsOnlyWhileTheClientReads) {
  const Bytes body(8 << 20);
  const std::future<void> result = start_task(connection->write_chunk(body));
  auto now = std::chrono::steady_clock::now();
  for (std::size_t step = 1; step <= 5; ++step) {
    ASSERT_TRUE(run_until([&] { return read_available() >= step * 50'000; }));
    EXPECT_FALSE(connection->is_overdue(now += kTimeout));
  }
  EXPECT_TRUE(run_until([&] { return connection->is_overdue(now += kTimeout); }));
  connection->abort();
  EXPECT_TRUE(run_until([&] { return is_done(result); }));
}

class RequestAgeTest : public SlowClientTest {
 protected:
  void send_request() { asio::write(client, asio::buffer(std::string("GET / HTTP/1.1\r\n\r\n"))); }
  Duration read_request_age() {
    const std::future<void> read = start_task(connection->read_request());
    EXPECT_TRUE(run_until([&] { return is_done(read); }));
    return connection->measure_request_age();
  }

  // A sleep can only last longer, and the kernel's clock is far finer.
  static constexpr Duration kPause = 200ms;
};

TEST_F(RequestAgeTest, IncludesTheWaitForTheConnectionAndInTheSocket) {
  std::this_thread::sleep_for(kPause);
  send_request();
  const Duration round_trip_time = read_tcp_progress(client.native_handle()).min_round_trip_time;
  EXPECT_GE(read_request_age() + 2 * round_trip_time, kPause / 2);
  send_request();
  std::this_thread::sleep_for(kPause);
  EXPECT_GE(read_request_age(), kPause / 2);
}

TEST_F(RequestAgeTest, IsNotHiddenByLaterInput) {
  send_request();
  read_request_age();
  const std::future<void> read = start_task(connection->read_request());
  io_context.restart();
  io_context.poll();
  send_request();
  std::this_thread::sleep_for(kPause);
  send_request();
  ASSERT_TRUE(run_until([&] { return is_done(read); }));
  EXPECT_GE(connection->measure_request_age(), kPause / 2);
}

TEST_F(SlowClientTest, BytesInTheKernelAreNotAcknowledged) {
  const Bytes body(100'000);
  for (const bool is_client_reading : {true, false}) {
    const std::future<void> write = start_task(connection->write_chunk(body));
    ASSERT_TRUE(run_until([&] { return is_done(write); }));
    std::future<void> acknowledgement = start_task(connection->wait_until_acknowledged());
    if (!is_client_reading) client.close();
    ASSERT_TRUE(run_until([&] {
      if (is_client_reading) read_available();
      return is_done(acknowledgement);
    }));
    if (is_client_reading) {
      EXPECT_GT(received_bytes, body.size() / 2);
    } else {
      EXPECT_THROW(acknowledgement.get(), boost::system::system_error);
    }
  }
}

TEST_F(SlowClientTest, LiveVideoIsNotContinuedAfterAPauseOfTheProcess) {
  const Bytes video(100'000);
  MonotonicTime now;
  const std::function<MonotonicTime()> get_now = [&] { return now; };
  LiveWriter writer(*connection, get_now);
  std::future<void> result = start_task(writer.write_video(video, now));
  ASSERT_TRUE(run_until([&] { return read_available() > 0; }));
  // The socket has only just sent bytes, as when a pause ends inside a slice.
  now += 1h;
  ASSERT_TRUE(run_until([&] {
    read_available();
    return is_done(result);
  }));
  EXPECT_THROW(result.get(), boost::system::system_error);
  EXPECT_LT(received_bytes, video.size());
}

TEST_F(SlowClientTest, APauseBetweenTheCheckAndTheWriteReleasesOldVideo) {
  const Bytes video(100'000);
  MonotonicTime now;
  // The process is paused just after each reading of the clock.
  const std::function<MonotonicTime()> get_now = [&] { return std::exchange(now, now + 1h); };
  LiveWriter writer(*connection, get_now);
  // One reading precedes the check.
  std::future<void> result = start_task(writer.write_video(video, now + 1h));
  ASSERT_TRUE(run_until([&] {
    read_available();
    return is_done(result);
  }));
  ASSERT_THROW(result.get(), boost::system::system_error);
  read_available();
  ASSERT_LT(received_bytes, video.size());
  EXPECT_KNOWN_BUG(54, received_bytes == 0);
}

TEST_F(SlowClientTest, VideoThatTheSocketHasTakenInTimeDoesNotArriveAfterItsDeadline) {
  const Bytes video(16'000);
  MonotonicTime now;
  LiveWriter writer(*connection, [&] { return now; });
  std::future<void> result = start_task(writer.write_video(video, now - 1800ms));
  ASSERT_TRUE(run_until([&] { return read_available() > 0; }));
  ASSERT_LT(received_bytes, video.size());
  now += 1500ms;
  ASSERT_TRUE(run_until([&] { return is_done(result); }));
  EXPECT_THROW(result.get(), boost::system::system_error);
  ASSERT_TRUE(
      run_until([&] { return read_available() >= video.size() || read_error == asio::error::connection_reset; }));
  EXPECT_LT(received_bytes, video.size());
}

TEST_F(SlowClientTest, FastLineCarriesVideoJustBeforeItsDeadline) {
  const Bytes video(1000);
  const MonotonicTime now;
  LiveWriter writer(*connection, [&] { return now; });
  std::future<void> result = start_task(writer.write_video(video, now - 1920ms));
  ASSERT_TRUE(run_until([&] { return is_done(result); }));
  EXPECT_NO_THROW(result.get());
  EXPECT_LE(writer.get_margin(), 8 * connection->read_progress().min_round_trip_time + 50ms);
}

TEST_F(SlowClientTest, SlowDeliveryMakesLaterVideoExpireSooner) {
  const Bytes video(100'000);
  MonotonicTime now;
  LiveWriter writer(*connection, [&] { return now; });
  const Duration initial_margin = writer.get_margin();
  std::future<void> result = start_task(writer.write_video(video, now));
  ASSERT_TRUE(run_until([&] { return read_available() > 0; }));
  now += 400ms;
  ASSERT_TRUE(run_until([&] { return read_available() >= video.size() && is_done(result); }));
  EXPECT_NO_THROW(result.get());
  EXPECT_GE(writer.get_margin(), 600ms);
  now += 10min;
  EXPECT_LE(writer.get_margin(), initial_margin);
}

TEST_F(SlowClientTest, RecordedVideoIsContinuedAfterAPauseOfTheClient) {
  const Bytes video(100'000);
  MonotonicTime now;
  LiveWriter writer(
      *connection, [&] { return now; }, /*completes_late_frames=*/true);
  std::future<void> result = start_task(writer.write_video(video, now - 5s));
  ASSERT_TRUE(run_until([&] { return read_available() > 0; }));
  now += 300ms;
  ASSERT_TRUE(run_until([&] { return read_available() >= video.size() && is_done(result); }));
  EXPECT_NO_THROW(result.get());
}

// Forwards connections to one port, with a limit on the rate of each direction.
class SlowProxy {
 public:
  SlowProxy(const std::string& url, std::size_t bytes_per_second)
      : target_(asio::ip::address_v4::loopback(), static_cast<std::uint16_t>(std::stoi(parse_gateway_url(url).port))),
        slice_bytes_(bytes_per_second / (1s / kInterval)) {
    acceptor_.non_blocking(true);
    thread_ = std::jthread([this](const std::stop_token& stop_token) {
      for (; !stop_token.stop_requested(); std::this_thread::sleep_for(kInterval)) forward_bytes();
    });
  }

  [[nodiscard]] std::uint16_t get_port() const { return acceptor_.local_endpoint().port(); }

 private:
  static constexpr Duration kInterval = 10ms;

  void forward_bytes() {
    boost::system::error_code error;
    Tcp::socket client = acceptor_.accept(error);
    if (!error) connections_.emplace_back(std::move(client), Tcp::socket(io_context_)).second.connect(target_);
    connections_.remove_if([&](auto& sockets) {
      return !copy_slice(sockets.first, sockets.second) || !copy_slice(sockets.second, sockets.first);
    });
  }

  // Returns false once the connection has ended.
  [[nodiscard]] bool copy_slice(Tcp::socket& source, Tcp::socket& destination) const {
    pollfd descriptor{.fd = source.native_handle(), .events = POLLIN};
    if (::poll(&descriptor, 1, 0) <= 0) return true;
    Bytes buffer(slice_bytes_);
    boost::system::error_code error;
    buffer.resize(source.read_some(asio::buffer(buffer), error));
    if (!error) asio::write(destination, asio::buffer(buffer), error);
    return !error;
  }

  asio::io_context io_context_;
  Tcp::acceptor acceptor_{io_context_, {asio::ip::address_v4::loopback(), 0}};
  Tcp::endpoint target_;
  std::size_t slice_bytes_;
  std::list<std::pair<Tcp::socket, Tcp::socket>> connections_;
  std::jthread thread_;
};

using SlowLineTest = ServerFixture;

TEST_F(SlowLineTest, CommandExportsABlockThatTakesLongerThanEveryTimeout) {
  start_cluster(1, 3);
  const std::vector<Block> blocks = make_blocks(4, "640x360", kH264 + " -qp 0 -vf noise=alls=20");
  archive_blocks(blocks);
  // A client redials after 8 s of silence, and a gateway closes after 10 s without a heartbeat.
  const SlowProxy proxy(get_url(), blocks[0].media.size() / 12);
  EXPECT_THAT(run_ridgeline(fmt::format("export 3 clip.ts --endpoints endpoints.json --gateway http://127.0.0.1:{} "
                                        "--begin 2026-01-01T00:00Z --end 2026-01-01T00:01Z",
                                        proxy.get_port())),
              testing::HasSubstr("exit=0"));
  EXPECT_EQ(hash_pictures("clip.ts"), hash_pictures("source.mp4"));
}

}  // namespace
}  // namespace ridgeline
