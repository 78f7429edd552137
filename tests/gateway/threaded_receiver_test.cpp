#include "gateway/radio_thread/threaded_receiver.h"

#include <gmock/gmock.h>

#include <thread>

#include "fake_receiver.h"

namespace ridgeline {
namespace {

// Reports one block per poll while `is_flooding`, and answers each steering command.
struct EchoReceiver final : FakeReceiver {
  EchoReceiver(const NodeContext& receiver_context, Listener& gateway)
      : FakeReceiver(gateway), context(receiver_context) {}

  MonotonicTime poll(MonotonicTime now) override {
    if (!is_flooding) return kNever;
    const BlockId id{1, block_count++};
    context.observer->on_decoded(0, id);
    listener.handle_block(now, {{.id = id, .capture_utc = context.wall_clock->get_utc({})}}, now);
    return now;
  }
  void send_steering_command(MonotonicTime now, CameraId camera, ByteView payload) override {
    EXPECT_NE(std::this_thread::get_id(), protocol_thread_id);
    Bytes report(payload.begin(), payload.end());
    report.push_back(saved.size());
    listener.handle_steering_report(now, camera, report);
    has_radio = false;
  }
  void visit_metrics(const MetricVisitor& visitor) const override { visitor("saved_total", std::ssize(saved)); }

  NodeContext context;
  std::thread::id protocol_thread_id = std::this_thread::get_id();
  std::atomic<bool> is_flooding = false;
  std::atomic<std::uint32_t> block_count = 0;
};

class ThreadedReceiverTest : public testing::Test, public CameraReceiver::Listener, public Observer, public WallClock {
 protected:
  ThreadedReceiverTest() { loop.start(*receiver); }

  void handle_block(MonotonicTime /*now*/, const Block& block, std::optional<MonotonicTime> /*capture_time*/) override {
    EXPECT_EQ(block.header.id.sequence, headers.size());
    EXPECT_EQ(decoded_count, headers.size() + 1);
    headers.push_back(block.header);
  }
  void handle_steering_report(MonotonicTime /*now*/, CameraId /*camera*/, ByteView payload) override {
    EXPECT_EQ(std::this_thread::get_id(), echo->protocol_thread_id);
    reports.emplace_back(payload.begin(), payload.end());
  }
  void handle_camera_status(MonotonicTime /*now*/, const CameraStatus& /*status*/) override {}
  void handle_relay_telemetry(MonotonicTime /*now*/, const RelayTelemetry& /*telemetry*/) override {}
  void on_decoded(CameraId /*camera*/, BlockId /*block*/) override { ++decoded_count; }
  [[nodiscard]] UtcTime get_utc(MonotonicTime now) const override {
    return UtcTime{now.time_since_epoch() + utc_offset};
  }

  void run_until(const std::function<bool()>& is_done) {
    const auto work = boost::asio::make_work_guard(io_context);
    loop.request_poll();
    while (!is_done()) ASSERT_GT(io_context.run_one_for(30s), 0);
  }

  [[nodiscard]] std::map<std::string, double> read_metrics() const {
    std::map<std::string, double> metrics;
    receiver->visit_metrics([&](std::string_view name, double value) { metrics.emplace(name, value); });
    return metrics;
  }

  ProcessClock clock;
  boost::asio::io_context io_context;
  EventLoop loop{io_context, clock};
  UdpTransport transport{SocketAddress::parse("127.0.0.1:0").value(), {}};
  UdpRadioDevice radio{transport};
  Duration utc_offset = 1h;
  std::size_t decoded_count = 0;
  std::vector<BlockHeader> headers;
  std::vector<Bytes> reports;
  EchoReceiver* echo = nullptr;
  std::unique_ptr<ThreadedReceiver> receiver =
      make_threaded_receiver(loop, radio, {.wall_clock = this, .observer = this}, {}, *this,
                             [this](const NodeContext& context, const MeshConfig& /*config*/, Listener& listener) {
                               auto result = std::make_unique<EchoReceiver>(context, listener);
                               echo = result.get();
                               return result;
                             });
};

TEST_F(ThreadedReceiverTest, CallsCrossInOrderWithCopiesOfTheirArguments) {
  Bytes payload(1);
  for (; payload[0] < 3; ++payload[0]) {
    receiver->mark_saved(0, {1, payload[0]});
    receiver->send_steering_command(loop.get_now(), 0, payload);
  }
  run_until([&] { return reports.size() == 3; });
  EXPECT_THAT(reports, testing::ElementsAre(Bytes{0, 1}, Bytes{1, 2}, Bytes{2, 3}));
}

TEST_F(ThreadedReceiverTest, ReportsTheStateOfTheReceiverAndItsRadio) {
  EXPECT_TRUE(receiver->is_radio_working(loop.get_now()));
  receiver->mark_saved(0, {1, 0});
  receiver->send_steering_command(loop.get_now(), 0, {});
  run_until([&] { return !receiver->is_radio_working(loop.get_now()); });
  EXPECT_EQ(read_metrics().at("saved_total"), 1);
  EXPECT_EQ(read_metrics().at(UdpTransport::kKernelDropMetric), 0);
}

TEST_F(ThreadedReceiverTest, ReceiverFollowsAStepOfTheWallClock) {
  echo->is_flooding = true;
  run_until([&] { return !headers.empty(); });
  EXPECT_EQ(headers.front().capture_utc, UtcTime{1h});
  utc_offset = 2h;
  run_until([&] { return headers.back().capture_utc == UtcTime{2h}; });
}

TEST_F(ThreadedReceiverTest, StalledProtocolThreadStopsTheRadioThreadAndLosesNothing) {
  echo->is_flooding = true;
  run_until([&] { return !headers.empty(); });
  std::this_thread::sleep_for(200ms);
  const std::uint32_t stalled_count = echo->block_count;
  EXPECT_LT(stalled_count, 1000);
  run_until([&] { return headers.size() > stalled_count + 1000; });
  // The destructor must not wait for the protocol thread either.
  std::this_thread::sleep_for(50ms);
}

}  // namespace
}  // namespace ridgeline
