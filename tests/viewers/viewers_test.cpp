#include "testbed/viewers/viewers.h"

#include <gmock/gmock.h>

#include <set>

#include "support/json_lines.h"
#include "support/temporary_directory.h"
#include "wire/viewer_messages.h"

namespace ridgeline {
namespace {

using nlohmann::json;
using testing::ElementsAre;

constexpr MonotonicTime kBootTime{1000s};

// Runs one viewer in virtual time against gateways that send heartbeats and answer archive requests.
class MockGateways : public WiredNetwork, public HistoryClock {
 public:
  explicit MockGateways(ViewerId viewer = 5)
      : context{.id = {Role::kViewer, viewer}, .boot_time = kBootTime, .network = this},
        writer(directory_.get_path(), "viewer", HistoryMode::kBuffered) {
    prepare_output_directory(directory_.get_path());
  }

  void run_for(Node& node, Duration duration) {
    for (const MonotonicTime end = now + duration; now < end; now += 50ms) {
      for (const NodeId peer : is_up ? dialed_peers_ : std::set<NodeId>{}) {
        if (connected_peers_.insert(peer).second) node.handle_connected(now, peer);
        node.handle_message(now, peer, encode_viewer_message(GatewayHeartbeat{}));
      }
      for (const ViewerMessage& reply : std::exchange(replies, {})) {
        node.handle_message(now, active_gateway, encode_viewer_message(reply));
        next_poll_time_ = now;
      }
      if (now >= next_poll_time_) next_poll_time_ = node.poll(now);
    }
  }

  // Returns `key` of each recorded event of this kind.
  template <typename Value = CameraId>
  std::vector<Value> read_field(const char* event, const char* key = "camera") {
    writer.flush();
    std::vector<Value> values;
    for (const json& line : read_json_lines(directory_.get_path() / "history/viewer.jsonl")) {
      if (line["event"] == event) values.push_back(line[key].get<Value>());
    }
    return values;
  }

  void connect(NodeId peer) override { dialed_peers_.insert(peer); }
  void disconnect(NodeId peer) override {
    dialed_peers_.erase(peer);
    connected_peers_.erase(peer);
  }
  void send(NodeId peer, Message message) override {
    const ViewerMessage parsed = parse_viewer_message(message).value();
    if (!std::holds_alternative<ClientHeartbeat>(parsed)) active_gateway = peer;
    if (const auto* request = std::get_if<SubscribeStreams>(&parsed)) subscriptions[request->camera] = *request;
    if (const auto* request = std::get_if<Unsubscribe>(&parsed)) subscriptions.erase(request->camera);
    if (const auto* request = std::get_if<ArchiveRequest>(&parsed)) answer_request(*request);
  }
  [[nodiscard]] std::size_t get_backlog_bytes(NodeId /*peer*/) const override { return 0; }
  [[nodiscard]] Duration get_testbed_time() const override { return to_testbed_time({}, now); }
  [[nodiscard]] Duration to_testbed_time(BootId /*boot_id*/, MonotonicTime time) const override {
    return time - kBootTime;
  }

 private:
  TemporaryDirectory directory_;
  std::set<NodeId> dialed_peers_;
  std::set<NodeId> connected_peers_;
  MonotonicTime next_poll_time_ = kBootTime;

 public:
  NodeContext context;
  HistoryWriter writer;
  MonotonicTime now = kBootTime;
  bool is_up = true;
  NodeId active_gateway;
  std::map<CameraId, SubscribeStreams> subscriptions;
  std::vector<ViewerMessage> replies;
  std::function<void(const ArchiveRequest&)> answer_request;
};

Block make_block(CameraId camera, std::uint32_t sequence) {
  return {{.camera = camera, .id = {0, sequence}, .duration = 100ms, .frame_count = 3, .is_keyframe = true},
          SharedBytes(Bytes(100, 1))};
}

TEST(WorkloadViewer, ReplacesOneCameraPerInterval) {
  MockGateways gateways;
  const auto viewer = make_workload_viewer(gateways.context,
                                           {.seed = 1, .gateway_count = 2, .camera_count = 20, .cameras_per_viewer = 4},
                                           gateways.writer, gateways);
  gateways.run_for(*viewer, 60s);

  EXPECT_EQ(gateways.active_gateway.index, 1);
  EXPECT_EQ(gateways.subscriptions.size(), 4);
  EXPECT_FALSE(gateways.subscriptions.begin()->second.options.is_recording);
  EXPECT_EQ(gateways.read_field("subscribed").size(), 10);
  const auto times_us = gateways.read_field<std::int64_t>("unsubscribed", "time_us");
  ASSERT_EQ(times_us.size(), 6);
  EXPECT_EQ(times_us.back() - times_us.front(), 50'000'000);
}

TEST(WorkloadViewer, DrawsByZipfLawOverASharedRanking) {
  constexpr int kViewerCount = 1100;
  std::array<int, 3> counts{};
  for (ViewerId id = 0; id < kViewerCount; ++id) {
    MockGateways gateways(id);
    const WorkloadConfig config{.seed = 1, .camera_count = 3, .cameras_per_viewer = 1, .switch_interval = 0s};
    make_workload_viewer(gateways.context, config, gateways.writer, gateways)->poll(kBootTime);
    ++counts.at(gateways.read_field("subscribed").at(0));
  }
  // Weights of 1/3, 1/2 and 1, within three standard deviations.
  std::ranges::sort(counts);
  EXPECT_NEAR(counts[0], 200, 39);
  EXPECT_NEAR(counts[1], 300, 45);
  EXPECT_NEAR(counts[2], 600, 50);
}

TEST(WorkloadViewer, KeepsEveryCameraIfThereAreTooFew) {
  MockGateways gateways;
  const auto viewer = make_workload_viewer(gateways.context, {.camera_count = 3}, gateways.writer, gateways);
  gateways.run_for(*viewer, 30s);
  EXPECT_THAT(gateways.read_field("subscribed"), testing::UnorderedElementsAre(0, 1, 2));
  EXPECT_THAT(gateways.read_field("unsubscribed"), testing::IsEmpty());
}

TEST(WorkloadViewer, OverlappingFocusEventsLeaveItsOwnCameraAlone) {
  MockGateways gateways;
  const WorkloadConfig config{.camera_count = 3, .cameras_per_viewer = 1, .switch_interval = 0s};
  const auto viewer = make_workload_viewer(gateways.context, config, gateways.writer, gateways);
  gateways.run_for(*viewer, 1s);
  const CameraId own_camera = gateways.read_field("subscribed").at(0);

  const std::vector<CameraId> cameras{0, 1, 2};
  for (const bool is_focused : {true, true, false}) viewer->set_focus(gateways.now, cameras, is_focused);
  EXPECT_EQ(gateways.subscriptions.size(), 3);
  viewer->set_focus(gateways.now, cameras, false);
  EXPECT_THAT(gateways.subscriptions, ElementsAre(testing::Key(own_camera)));
  EXPECT_EQ(gateways.read_field("subscribed").size(), 3);
}

TEST(RecordingViewer, RecordsItsPartUnderTheSharedViewerId) {
  MockGateways gateways;
  const RecorderConfig config{
      .gateway_count = 2, .first_gateway = 1, .camera_count = 8, .part_index = 1, .part_count = 3};
  const auto viewer = make_recording_viewer(gateways.context, 61, config, gateways.writer, gateways);
  gateways.run_for(*viewer, 1s);
  EXPECT_EQ(gateways.active_gateway.index, 1);
  EXPECT_THAT(gateways.read_field("subscribed"), ElementsAre(1, 4, 7));
  EXPECT_THAT(gateways.read_field("subscribed", "viewer"), testing::Each(61));
  const SubscribeStreams request = gateways.subscriptions.at(4);
  EXPECT_TRUE(request.options.is_recording);

  for (const auto& [sequence, age] : {std::pair(1, 1500ms), {2, 400ms}, {5, 100ms}}) {
    gateways.replies.emplace_back(StreamMedia{.subscription = request.subscription,
                                              .earliest_capture_time = gateways.now - age,
                                              .min_age = age,
                                              .block = make_block(4, sequence)});
  }
  gateways.replies.emplace_back(StallNotice{4, request.subscription});
  gateways.run_for(*viewer, 100ms);
  EXPECT_THAT(gateways.read_field("primed", "block"), ElementsAre(1));
  EXPECT_THAT(gateways.read_field("delivered", "block"), ElementsAre(2, 5));
  EXPECT_THAT(gateways.read_field("missing", "first_block"), ElementsAre(3, 6));
  EXPECT_THAT(gateways.read_field<json>("missing", "last_block"), ElementsAre(json(4), json()));
}

// Each camera has blocks 0 to 2, one per page. Camera 1's block 1 is unavailable at first.
class ArchiveReadBackTest : public testing::Test {
 protected:
  void run_read_back(int unavailable_count, Duration duration) {
    gateways_.answer_request = [&](const ArchiveRequest& request) {
      const std::uint32_t sequence = request.query.first_block.sequence;
      const bool is_available = request.query.camera != 1 || sequence != 1 || unavailable_count-- <= 0;
      ArchivePageEnd end{request.request, is_available ? ArchiveOutcome::kComplete : ArchiveOutcome::kUnavailable};
      if (sequence < 2) end.next.emplace(request.query).first_block.sequence += 1;
      if (is_available) {
        gateways_.replies.emplace_back(ArchiveBlock{request.request, make_block(request.query.camera, sequence)});
      }
      gateways_.replies.emplace_back(end);
    };
    const auto node = make_archive_read_back(gateways_.context, {.camera_count = 6}, gateways_.writer, gateways_);
    EXPECT_FALSE(node->is_finished());
    gateways_.run_for(*node, duration);
    EXPECT_TRUE(node->is_finished());
  }

  std::size_t count_distinct_blocks() {
    const std::vector<CameraId> cameras = gateways_.read_field("read_back");
    const std::vector<std::uint64_t> numbers = gateways_.read_field<std::uint64_t>("read_back", "block");
    std::set<std::pair<CameraId, std::uint64_t>> blocks;
    for (std::size_t index = 0; index < cameras.size(); ++index) blocks.emplace(cameras[index], numbers[index]);
    return blocks.size();
  }

  MockGateways gateways_;
};

TEST_F(ArchiveReadBackTest, ReadsEveryPageOnce) {
  run_read_back(0, 1s);
  EXPECT_EQ(gateways_.read_field("read_back").size(), 18);
  EXPECT_EQ(count_distinct_blocks(), 18);
}

TEST_F(ArchiveReadBackTest, RereadsUnavailablePage) {
  run_read_back(4, 10s);
  EXPECT_EQ(count_distinct_blocks(), 18);
}

TEST_F(ArchiveReadBackTest, FinishesIfPageStaysUnavailable) {
  run_read_back(1000, 10s);
  EXPECT_EQ(count_distinct_blocks(), 17);
}

TEST_F(ArchiveReadBackTest, FinishesWithoutGateway) {
  gateways_.is_up = false;
  run_read_back(0, 11s);
  EXPECT_EQ(count_distinct_blocks(), 0);
}

}  // namespace
}  // namespace ridgeline
