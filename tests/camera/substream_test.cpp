#include <gtest/gtest.h>

#include "camera/camera.h"
#include "camera/coding_plan.h"
#include "gateway/radio/camera_receiver.h"
#include "media/synthetic_camera.h"
#include "mesh/test_mesh.h"
#include "testbed/simulator/simulated_file_system.h"
#include "wire/camera_messages.h"

namespace ridgeline {
namespace {

constexpr Key kCameraKey{2};
// Carries the substream, but not the main stream.
constexpr DataRate kSlowRate{400'000};
constexpr NodeId kRelay = TestMesh::get_relay_id(0);

// Delivers each frame `latency` after its capture, as an encoder does whose sender reports date the frames.
class EncoderLatencySource final : public VideoSource {
 public:
  EncoderLatencySource(std::unique_ptr<VideoSource> source, Duration latency)
      : source_(std::move(source)), latency_(latency) {}

  std::optional<CapturedFrame> read_frame(MonotonicTime now) override { return source_->read_frame(now - latency_); }
  [[nodiscard]] MonotonicTime get_next_read_time(MonotonicTime now) const override {
    return source_->get_next_read_time(now - latency_) + latency_;
  }

 private:
  std::unique_ptr<VideoSource> source_;
  Duration latency_;
};

// A camera with a substream of 100 kbit/s and a GOP of 1 s, one relay and a gateway.
class SubstreamTest : public testing::Test, public CameraReceiver::Listener, public Observer, public WallClock {
 protected:
  // A substream block, and its symbols that have reached the relay.
  struct SentBlock {
    BlockHeader header;
    Bid bid{};
    // Of the first copy of the last source symbol, and of the first repair symbol.
    MonotonicTime complete_time = kNever;
    MonotonicTime repair_time = kNever;
    Bid repair_bid{};
  };

  void handle_block(MonotonicTime /*now*/, const Block& /*block*/,
                    std::optional<MonotonicTime> /*capture_time*/) override {}
  void handle_early_frame(MonotonicTime /*now*/, const EarlyFrame& /*frame*/, MonotonicTime /*capture_time*/) override {
  }
  void handle_camera_status(MonotonicTime /*now*/, const CameraStatus& status) override { last_status = status; }
  void handle_relay_telemetry(MonotonicTime /*now*/, const RelayTelemetry& /*telemetry*/) override {}
  void on_captured(const Block& block) override {
    if (block.header.stream == StreamKind::kSubstream) blocks[block.header.id].header = block.header;
  }
  [[nodiscard]] UtcTime get_utc(MonotonicTime now) const override {
    return std::chrono::sys_days{std::chrono::June / 1 / 2027} + now.time_since_epoch();
  }

  NodeContext make_context(NodeId id) {
    return {id, BootId{100}, mesh.now, mesh.stations.at(id).radio.get(), nullptr, &file_system, this, this};
  }

  void start_network(DataRate rate = {10'000'000}, bool has_substream = true) {
    mesh.boot_columns({1}, {.max_rate = rate});
    TestMesh::Station& camera = mesh.stations.at(TestMesh::kCamera);
    auto [source, substream_source] =
        make_synthetic_camera({.bitrate = {1'000'000}}, 0.1, {}, [] { return SourceConditions{}; });
    if (encoder_latency > 0us) {
      source = std::make_unique<EncoderLatencySource>(std::move(source), encoder_latency);
      substream_source = std::make_unique<EncoderLatencySource>(std::move(substream_source), encoder_latency);
    }
    if (!has_substream) substream_source.reset();
    camera.node = make_camera(make_context(TestMesh::kCamera), {camera.config, kCameraKey}, std::move(source),
                              std::move(substream_source));
    TestMesh::Station& gateway = mesh.stations.at(TestMesh::kGateway);
    gateway.node = make_camera_receiver(make_context(TestMesh::kGateway), gateway.config, *this);
    camera.deadline = gateway.deadline = mesh.now;
    get_receiver().set_camera_keys({{0, kCameraKey}});
    get_receiver().enable_epoch_grants();
    get_receiver().set_substream_requested(mesh.now, 0, true);
    mesh.frame_observer = [this](NodeId sender, NodeId /*receiver*/, const Bytes& frame) {
      if (sender == TestMesh::kCamera) record_frame(frame);
    };
    mesh.run_for(6s);
  }

  // Reads the fields by their offsets, since decoding needs the sender's clock.
  void record_frame(ByteView frame) {
    if ((frame[0] & 7) != 0 || PacketKind(frame[8] & 15) != PacketKind::kVideo) return;
    const Symbol symbol = decode_symbol(frame.subspan(17, frame.size() - kDataFrameOverheadBytes)).value();
    if (symbol.sealed_block.stream != StreamKind::kSubstream) {
      const bool is_essential = Priority(frame[8] >> 4 & 3) == Priority::kEssential;
      if (is_essential && symbol.id == 0) essential_main_bids[symbol.sealed_block.block] = Bid{frame[9]};
      return;
    }
    SentBlock& block = blocks[symbol.sealed_block.block];
    if (symbol.id == 0) block.bid = Bid{frame[9]};
    if (symbol.id + 1U == symbol.source_count) block.complete_time = std::min(block.complete_time, mesh.now);
    if (symbol.id == 0 || symbol.id != symbol.source_count) return;
    block.repair_time = std::min(block.repair_time, mesh.now);
    block.repair_bid = Bid{frame[9]};
  }

  // Runs until the blocks of the next `duration` have been sent, and returns those that start with a keyframe.
  std::vector<SentBlock> capture_keyframes(Duration duration) {
    const MonotonicTime start_time = mesh.now;
    mesh.run_for(duration + 1s);
    std::vector<SentBlock> keyframes;
    for (const auto& [id, block] : blocks) {
      const Duration offset = block.header.capture_time - start_time;
      if (block.header.is_keyframe && offset >= 0s && offset < duration) keyframes.push_back(block);
    }
    EXPECT_EQ(std::ssize(keyframes), duration / 1s);
    return keyframes;
  }

  CameraReceiver& get_receiver() { return dynamic_cast<CameraReceiver&>(*mesh.stations.at(TestMesh::kGateway).node); }
  void stop_confirmations() { get_receiver().set_camera_keys({}); }

  SimulatedFileSystem file_system;
  TestMesh mesh;
  Duration encoder_latency{};
  CameraStatus last_status;
  std::map<BlockId, SentBlock> blocks;
  std::map<BlockId, Bid> essential_main_bids;
};

TEST_F(SubstreamTest, AConfirmedPictureNeedsNoRefresh) {
  start_network();
  for (const SentBlock& keyframe : capture_keyframes(4s)) {
    EXPECT_EQ(keyframe.bid, Bid{});
    EXPECT_GT(keyframe.header.frame_count, 1);
  }
}

TEST_F(SubstreamTest, IsSentOnRequestIfFramesArriveLongAfterTheirCapture) {
  encoder_latency = 300ms;
  start_network();
  // Outlasts any hold after an overdue block of the start.
  mesh.run_for(10s);
  for (const SentBlock& keyframe : capture_keyframes(4s)) {
    EXPECT_LT(keyframe.complete_time, keyframe.header.capture_time + kBlockDuration + encoder_latency + 100ms);
    EXPECT_EQ(keyframe.bid, Bid{});
  }
}

TEST_F(SubstreamTest, IsNotSentUnrequestedWhileTheMainStreamIsLiveDespiteItsLatency) {
  encoder_latency = 1200ms;
  start_network();
  get_receiver().set_substream_requested(mesh.now, 0, false);
  mesh.run_for(15s);
  const double sent_bytes = mesh.get_metric(TestMesh::kCamera, "substream_bytes_sent_total");
  mesh.run_for(5s);
  EXPECT_EQ(mesh.get_metric(TestMesh::kCamera, "substream_bytes_sent_total"), sent_bytes);
  EXPECT_TRUE(last_status.has_substream);
}

TEST_F(SubstreamTest, CountsAsAbsentIfItsLatencyLeavesNoBlockLive) {
  encoder_latency = 1600ms;
  start_network();
  EXPECT_NE(last_status.pause_cause, std::nullopt);
  EXPECT_FALSE(last_status.has_substream);
}

TEST_F(SubstreamTest, OnlyKeyframesBidMoreAsThePictureAges) {
  start_network();
  stop_confirmations();
  const std::vector<SentBlock> keyframes = capture_keyframes(7s);
  EXPECT_GT(keyframes.at(2).bid, kLiveDeadline);
  EXPECT_GT(keyframes.at(3).bid, keyframes.at(2).bid);
  EXPECT_EQ(keyframes.back().bid, Bid::max());
  for (const auto& [id, block] : blocks) {
    if (block.header.frame_count == 0 || block.header.is_keyframe) continue;
    EXPECT_EQ(block.bid, Bid{});
  }
}

TEST_F(SubstreamTest, WithoutOneEveryMainKeyframeOfAStalePictureBidsAsARefreshKeyframe) {
  start_network({10'000'000}, /*has_substream=*/false);
  essential_main_bids.clear();
  mesh.run_for(6s);
  EXPECT_TRUE(essential_main_bids.empty());
  stop_confirmations();
  mesh.run_for(9s);
  ASSERT_GE(essential_main_bids.size(), 4);
  for (const auto& [id, bid] : essential_main_bids) EXPECT_GT(bid, kLiveDeadline);
  EXPECT_EQ(essential_main_bids.rbegin()->second, Bid::max());
}

TEST_F(SubstreamTest, ARefreshKeyframeLeavesAtOnceAsABlockOfItsOwn) {
  start_network();
  stop_confirmations();
  mesh.run_for(3s);
  for (const SentBlock& keyframe : capture_keyframes(3s)) {
    EXPECT_EQ(keyframe.header.frame_count, 1);
    EXPECT_LT(keyframe.complete_time, keyframe.header.capture_time + 20ms);
  }
}

TEST_F(SubstreamTest, ARefreshKeyframeIsProbedEarlyAndWithItsBidOnACongestedRoute) {
  start_network(kSlowRate);
  stop_confirmations();
  mesh.stations.at(kRelay).radio->set_rate({100'000});
  mesh.run_for(10s);
  for (const SentBlock& keyframe : capture_keyframes(3s)) {
    EXPECT_LT(keyframe.repair_time, keyframe.header.capture_time + 400ms);
    EXPECT_EQ(keyframe.repair_bid, keyframe.bid);
  }
  EXPECT_GT(mesh.get_metric(TestMesh::kCamera, "route_price_seconds"), 0.2);
}

TEST_F(SubstreamTest, ConfirmedSubstreamBlocksEndTheRefreshWhileTheMainStreamDoesNotFit) {
  start_network(kSlowRate);
  mesh.stations.at(kRelay).radio->set_rate({100'000});
  EXPECT_GT(capture_keyframes(6s).back().bid, kLiveDeadline);
  mesh.stations.at(kRelay).radio->set_rate(kSlowRate);
  mesh.run_for(15s);
  for (const SentBlock& keyframe : capture_keyframes(3s)) EXPECT_EQ(keyframe.bid, Bid{});
}

}  // namespace
}  // namespace ridgeline
