#include <gtest/gtest.h>

#include <thread>

#include "camera/camera.h"
#include "gateway/radio/camera_receiver.h"
#include "media/frame_record.h"
#include "mesh/fake_radio.h"
#include "mesh/relay.h"
#include "testbed/simulator/simulated_file_system.h"
#include "wire/byte_mutations.h"

namespace ridgeline {
namespace {

constexpr MonotonicTime kStartTime{100s};
constexpr Duration kFrameDuration = 40ms;
constexpr int kGopFrameCount = 25;
constexpr int kLargeFrameIndex = 4 * kGopFrameCount;
constexpr Key kMeshKey{1};
constexpr Key kCameraKey{2};
// A line in which only adjacent nodes are in radio range.
constexpr std::array<NodeId, 3> kNodeIds = {{{Role::kCamera, 5}, {Role::kRelay, 0}, {Role::kGateway, 0}}};

Bytes make_frame_data(std::int64_t index) {
  return make_random_bytes(index == kLargeFrameIndex ? kMaxVideoFrameBytes : 2000, index);
}

// decode_ticks is the frame's index.
class ScriptedSource final : public VideoSource {
 public:
  std::optional<CapturedFrame> read_frame(MonotonicTime now) override {
    const MonotonicTime capture_time = get_next_read_time(now);
    if (now < capture_time) return std::nullopt;
    const std::int64_t index = frame_count_++;
    return CapturedFrame{
        {Codec::kSynthetic, index % kGopFrameCount == 0, index, index, SharedBytes(make_frame_data(index))},
        capture_time,
        kFrameDuration};
  }
  [[nodiscard]] MonotonicTime get_next_read_time(MonotonicTime /*now*/) const override {
    return kStartTime + frame_count_ * kFrameDuration;
  }

 private:
  std::int64_t frame_count_ = 0;
};

class RadioPathTest : public testing::Test, public CameraReceiver::Listener, public WallClock {
 protected:
  void handle_block(MonotonicTime now, const Block& block, std::optional<MonotonicTime> capture_time) override {
    ++block_count;
    const std::vector<VideoFrame> frames = parse_frame_records(block.media).value();
    for (const VideoFrame& frame : frames) {
      EXPECT_TRUE(std::ranges::equal(frame.data.view(), make_frame_data(frame.decode_ticks))) << frame.decode_ticks;
      if (capture_time) live_latencies[frame.decode_ticks] = now - *capture_time;
    }
    receiver->mark_saved(block.header.camera, block.header.id);
  }
  void handle_camera_status(MonotonicTime /*now*/, const CameraStatus& status) override { route = status.route; }
  void handle_relay_telemetry(MonotonicTime /*now*/, const RelayTelemetry& /*telemetry*/) override {}
  [[nodiscard]] UtcTime get_utc(MonotonicTime now) const override {
    return std::chrono::sys_days{std::chrono::June / 1 / 2027} + now.time_since_epoch();
  }

  NodeContext make_context(std::size_t index) {
    return {kNodeIds[index], BootId{index + 1}, kStartTime, &radios[index], nullptr, &file_system, this,
            &observer,       run_in_background};
  }

  void run_network(const Key& key_at_gateway, double loss_rate) {
    const auto camera =
        make_camera(make_context(0), {{{0, 0}, kMeshKey}, kCameraKey}, std::make_unique<ScriptedSource>());
    const auto relay = make_relay(make_context(1), {{500, 0}, kMeshKey});
    receiver = make_camera_receiver(make_context(2), {{1000, 0}, kMeshKey}, *this);
    receiver->set_camera_keys({{kNodeIds[0].index, key_at_gateway}});
    receiver->enable_epoch_grants();
    const std::array<Node*, 3> nodes = {camera.get(), relay.get(), receiver.get()};
    Random random(1);
    for (MonotonicTime now = kStartTime; now < kStartTime + 8s; now += 500us) {
      if (background_task && random.draw_bernoulli(0.2)) std::thread(std::exchange(background_task, {})).join();
      for (std::size_t sender = 0; sender < nodes.size(); ++sender) {
        nodes[sender]->poll(now);
        while (const auto transmission = radios[sender].take_transmission(now)) {
          for (const std::size_t index : {sender - 1, sender + 1}) {
            if (index >= nodes.size() || transmission->receiver.value_or(kNodeIds[index]) != kNodeIds[index]) continue;
            if (!random.draw_bernoulli(loss_rate)) nodes[index]->handle_frame(now, transmission->frame);
          }
        }
      }
    }
    if (background_task) background_task();
  }

  void expect_live_delivery() {
    for (int index = kLargeFrameIndex - kGopFrameCount; index <= kLargeFrameIndex + kGopFrameCount; ++index) {
      ASSERT_TRUE(live_latencies.contains(index)) << "frame " << index;
      EXPECT_LT(live_latencies[index], kLiveDeadline) << "frame " << index;
    }
    EXPECT_EQ(route, std::vector<NodeId>{kNodeIds[1]});
  }

  std::array<FakeRadio, 3> radios;
  SimulatedFileSystem file_system;
  Observer observer;
  BackgroundRunner run_in_background;
  // Runs between two steps of the network, while the receiver waits for it.
  std::function<void()> background_task;
  std::unique_ptr<CameraReceiver> receiver;
  int block_count = 0;
  // By frame index.
  std::map<std::int64_t, Duration> live_latencies;
  std::vector<NodeId> route;
};

TEST_F(RadioPathTest, LargestFrameArrivesLiveAndBitExact) {
  run_network(kCameraKey, 0);
  expect_live_delivery();
}

TEST_F(RadioPathTest, LargestFrameArrivesLiveAndBitExactOverLossyLinks) {
  run_network(kCameraKey, 0.1);
  expect_live_delivery();
}

TEST_F(RadioPathTest, BlocksDecodedInTheBackgroundArriveLiveAndBitExact) {
  run_in_background = [&](std::function<void()> task) {
    EXPECT_FALSE(std::exchange(background_task, std::move(task)));
  };
  run_network(kCameraKey, 0.1);
  expect_live_delivery();
  EXPECT_GT(get_metric(*receiver, "symbols_delivered_hops_2_total"), 1000);
}

TEST_F(RadioPathTest, GatewayWithAnotherCameraKeyAcceptsNothing) {
  run_network(Key{3}, 0);
  EXPECT_EQ(block_count, 0);
  EXPECT_TRUE(route.empty());
  EXPECT_GT(get_metric(*receiver, "packets_rejected_total"), 0);
}

}  // namespace
}  // namespace ridgeline
