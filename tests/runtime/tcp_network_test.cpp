#include "runtime/tcp/tcp_network.h"

#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>

#include <boost/asio/write.hpp>
#include <sstream>

#include "runtime/test_support.h"
#include "testbed/node/isolating_network.h"

namespace ridgeline {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr NodeId kGateway{Role::kGateway, 0};
constexpr NodeId kArchive{Role::kArchive, 1};
constexpr Key kWiredKey{1};
// A peer that dials again is then served by another thread.
constexpr std::size_t kThreadCount = 3;

struct Endpoint {
  Endpoint(boost::asio::io_context& io_context, TcpNetworkConfig config)
      : loop(io_context, clock), network(loop, std::move(config)) {
    loop.start(node);
  }

  ProcessClock clock;
  RecordingNode node;
  EventLoop loop;
  TcpNetwork network;
};

// The parameter is TcpNetworkConfig::always_encrypts.
class TcpNetworkTest : public testing::TestWithParam<bool> {
 protected:
  Endpoint make_client(const Key& key = kWiredKey, NodeId server_id = kArchive) {
    return {io_context,
            {kGateway, key, {}, {{server_id, server.network.get_listen_address()}}, GetParam(), kThreadCount}};
  }
  bool run_until(const std::function<bool()>& condition) {
    return repeat_until([&] { io_context.run_for(1ms); }, condition);
  }
  void connect_client(Endpoint& endpoint) {
    const std::size_t event_count = server.node.events.size();
    endpoint.network.connect(kArchive);
    ASSERT_TRUE(run_until([&] { return !endpoint.node.events.empty() && server.node.events.size() > event_count; }));
  }

  boost::asio::io_context io_context;
  Endpoint server{io_context, {kArchive, kWiredKey, kAnyLoopbackPort, {}, GetParam(), kThreadCount}};
};

TEST_P(TcpNetworkTest, CarriesMessagesOfEverySizeInBothDirections) {
  Endpoint client = make_client();
  connect_client(client);
  std::vector<Message> expected;
  for (const std::size_t body_size :
       std::initializer_list<std::size_t>{0, 1, 4088, 4096, 40'000, kMaxMessageBodyBytes}) {
    for (const std::size_t header_size : std::initializer_list<std::size_t>{0, 30, kMaxMessageHeaderBytes}) {
      expected.push_back({make_pattern(header_size, body_size), SharedBytes(make_pattern(body_size, header_size))});
      client.network.send(kArchive, expected.back());
      server.network.send(kGateway, expected.back());
    }
  }
  EXPECT_GT(client.network.get_backlog_bytes(kArchive), 3 * kMaxMessageBodyBytes);
  for (const Endpoint* receiver : {&client, &server}) {
    ASSERT_TRUE(run_until([&] { return receiver->node.messages.size() == expected.size(); }));
    for (std::size_t index = 0; index < expected.size(); ++index) {
      EXPECT_TRUE(receiver->node.messages[index].header == expected[index].header) << index;
      EXPECT_TRUE(std::ranges::equal(receiver->node.messages[index].body.view(), expected[index].body.view())) << index;
    }
  }
  EXPECT_TRUE(run_until([&] { return client.network.get_backlog_bytes(kArchive) == 0; }));
}

TEST_P(TcpNetworkTest, LeavesAPeersOldAddressWhenItChanges) {
  Endpoint client = make_client();
  connect_client(client);
  client.network.set_peers({{kArchive, server.network.get_listen_address()}});
  EXPECT_EQ(client.node.events.size(), 1);
  Endpoint new_server{io_context, {kArchive, kWiredKey, kAnyLoopbackPort, {}, GetParam(), kThreadCount}};
  client.network.set_peers({{kArchive, new_server.network.get_listen_address()}});
  ASSERT_TRUE(run_until([&] { return client.node.events.size() == 3; }));
  client.network.send(kArchive, {{1}, {}});
  EXPECT_TRUE(run_until([&] { return new_server.node.messages.size() == 1; }));
  EXPECT_THAT(server.node.messages, IsEmpty());
}

TEST_P(TcpNetworkTest, SendsTheEndOfALargeMessageAtOnce) {
  Endpoint client = make_client();
  connect_client(client);
  // The kernel holds a corked socket's partial segment for 200 ms. The fastest attempt is unaffected by host load.
  auto min_delay = std::chrono::steady_clock::duration::max();
  for (std::size_t count = 1; count <= 10; ++count) {
    const auto start_time = std::chrono::steady_clock::now();
    client.network.send(kArchive, {{}, SharedBytes(make_pattern(20'000, count))});
    ASSERT_TRUE(run_until([&] { return server.node.messages.size() == count; }));
    min_delay = std::min(min_delay, std::chrono::steady_clock::now() - start_time);
  }
  EXPECT_LT(min_delay, 150ms);
}

TEST_P(TcpNetworkTest, RedialsAfterThePeerDisconnects) {
  Endpoint client = make_client();
  connect_client(client);
  server.network.disconnect(kGateway);
  ASSERT_TRUE(run_until([&] { return client.node.events.size() == 3 && server.node.events.size() == 2; }));
  EXPECT_THAT(client.node.events, ElementsAre("+archive:1", "-archive:1", "+archive:1"));
  EXPECT_THAT(server.node.events, ElementsAre("+gateway:0", "+gateway:0"));
}

TEST_P(TcpNetworkTest, NewConnectionOfARestartedPeerReplacesTheOldOne) {
  Endpoint old_client = make_client();
  connect_client(old_client);
  Endpoint new_client = make_client();
  connect_client(new_client);
  // The old client redials, which may add events.
  server.node.events.resize(3);
  EXPECT_THAT(server.node.events, ElementsAre("+gateway:0", "-gateway:0", "+gateway:0"));
}

TEST_P(TcpNetworkTest, RefusesWrongKeyWrongServerNameAndOtherProtocols) {
  Endpoint wrong_key = make_client(Key{2});
  wrong_key.network.connect(kArchive);
  Endpoint wrong_name = make_client(kWiredKey, {Role::kArchive, 2});
  wrong_name.network.connect({Role::kArchive, 2});
  boost::asio::ip::tcp::socket socket(io_context);
  socket.connect(to_tcp_endpoint(server.network.get_listen_address()));
  boost::asio::write(socket, boost::asio::buffer("GET / HTTP/1.1\r\n\r\n"));
  bool is_closed = false;
  socket.async_wait(socket.wait_read, [&](boost::system::error_code /*error*/) { is_closed = true; });
  ASSERT_TRUE(run_until([&] { return is_closed; }));

  // The handshakes above started first, so they have ended once a valid one has.
  Endpoint client = make_client();
  connect_client(client);
  EXPECT_THAT(server.node.events, ElementsAre("+gateway:0"));
  EXPECT_THAT(wrong_key.node.events, IsEmpty());
  EXPECT_THAT(wrong_name.node.events, IsEmpty());
}

TEST_P(TcpNetworkTest, BothSidesLogAWrongKey) {
  std::ostringstream log;
  const std::shared_ptr<spdlog::logger> previous_logger = spdlog::default_logger();
  spdlog::set_default_logger(
      std::make_shared<spdlog::logger>("test", std::make_shared<spdlog::sinks::ostream_sink_mt>(log)));
  Endpoint wrong_key = make_client(Key{2});
  wrong_key.network.connect(kArchive);
  for (const char* text :
       {"archive:1: the handshake with gateway:0 failed", "gateway:0: the handshake with archive:1 failed"}) {
    EXPECT_TRUE(run_until([&] { return log.str().find(text) != std::string::npos; })) << log.str();
  }
  spdlog::set_default_logger(previous_logger);
}

TEST_P(TcpNetworkTest, DisconnectsPeerWhoseBacklogExceedsTheLimit) {
  Endpoint client = make_client();
  connect_client(client);
  const SharedBytes body{Bytes(kMaxMessageBodyBytes)};
  for (std::size_t size = 0; size <= MessageConnection::kMaxBacklogBytes; size += body.size()) {
    client.network.send(kArchive, {{}, body});
  }
  ASSERT_TRUE(run_until([&] { return client.node.events.size() >= 2; }));
  EXPECT_EQ(client.node.events[1], "-archive:1");
}

TEST_P(TcpNetworkTest, StopsReadingWhileTheNodeIsBusy) {
  Endpoint client = make_client();
  connect_client(client);
  const SharedBytes body{Bytes(std::size_t{1} << 20)};
  constexpr std::size_t kMessageCount = 200;
  for (std::size_t index = 0; index < kMessageCount; ++index) client.network.send(kArchive, {{}, body});
  const auto has_sent = [&] { return client.network.get_backlog_bytes(kArchive) < kMessageCount * body.size(); };
  ASSERT_TRUE(repeat_until([&] { io_context.poll_one(); }, has_sent));
  std::this_thread::sleep_for(500ms);
  EXPECT_GT(client.network.get_backlog_bytes(kArchive), kMessageCount / 2 * body.size());
  EXPECT_TRUE(run_until([&] { return server.node.messages.size() == kMessageCount; }));
}

TEST_P(TcpNetworkTest, IsolationDropsMessagesSilentlyAndThenResetsTheConnection) {
  Endpoint client = make_client();
  std::atomic<std::uint64_t> sent_bytes;
  IsolatingNetwork network(client.network, sent_bytes);
  network.connect(kArchive);
  connect_client(client);
  ASSERT_TRUE(network.admit_connected(kArchive));

  RecordingNode isolated_node;
  network.set_isolated({}, true, isolated_node);
  network.send(kArchive, {{1}, {}});
  EXPECT_FALSE(network.admit_message(kArchive));
  io_context.poll();
  EXPECT_THAT(server.node.events, ElementsAre("+gateway:0"));

  network.set_isolated({}, false, isolated_node);
  EXPECT_THAT(isolated_node.events, ElementsAre("-archive:1"));
  ASSERT_TRUE(run_until([&] { return server.node.events.size() == 3 && client.node.events.size() == 2; }));
  network.send(kArchive, {{2}, {}});
  ASSERT_TRUE(run_until([&] { return !server.node.messages.empty(); }));
  EXPECT_THAT(server.node.messages.front().header, ElementsAre(2));
}

INSTANTIATE_TEST_SUITE_P(Transport, TcpNetworkTest, testing::Bool(),
                         [](const auto& case_info) { return case_info.param ? "Tls" : "Loopback"; });

}  // namespace
}  // namespace ridgeline
