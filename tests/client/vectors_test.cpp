// Runs vectors.json, which the console's client must pass too.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <numeric>

#include "client/viewer_client.h"

namespace ridgeline {
namespace {

using nlohmann::json;

constexpr CameraId kCamera = 3;
constexpr int kFrameCount = 3;
constexpr std::size_t kRecordBytes = 10;

GapCause parse_cause(const std::string& name) {
  for (auto value = std::uint8_t{0};; ++value) {
    if (to_string(GapCause{value}) == name) return GapCause{value};
  }
}

const char* get_stream_name(const BlockHeader& header) {
  return header.stream == StreamKind::kMain ? "main" : "substream";
}

SharedBytes make_media() {
  Bytes media(kFrameCount * kRecordBytes);
  std::iota(media.begin(), media.end(), std::uint8_t{0});
  return SharedBytes(std::move(media));
}

StreamMedia make_message(const json& input, SubscriptionId subscription) {
  const bool is_complete = !input.contains("frame_index");
  const int first_frame = input.value(is_complete ? "first_frame" : "frame_index", 0);
  const int frame_count = is_complete ? kFrameCount : first_frame + 1;
  return {.subscription = subscription,
          .stream = input.value("stream", "main") == "main" ? StreamKind::kMain : StreamKind::kSubstream,
          .is_complete = is_complete,
          .offset = static_cast<std::uint32_t>(first_frame * kRecordBytes),
          .earliest_capture_time = MonotonicTime{input.at("capture_ms").get<int>() * 1ms},
          .min_age = input.value("min_age_ms", 0) * 1ms,
          .gap_cause = parse_cause(input.value("gap_cause", "radio_loss")),
          .block = {{.camera = kCamera,
                     .id = BlockId::from_number(input.at("block")),
                     .duration = input.value("duration_ms", 500) * 1ms,
                     .frame_count = static_cast<std::uint16_t>(frame_count),
                     .is_keyframe = input.value("is_keyframe", false),
                     .skipped_count = input.value("skipped_count", std::uint16_t{0}),
                     .skipped_cause = parse_cause(input.value("skipped_cause", "radio_loss"))},
                    make_media().slice(first_frame * kRecordBytes, (frame_count - first_frame) * kRecordBytes)}};
}

class VectorRunner final : private WiredNetwork, private ViewerClient::Listener {
 public:
  explicit VectorRunner(GatewayId gateway_count)
      : gateways_(gateway_count), client_({.network = this}, make_config(gateway_count), *this) {}

  void run_step(const json& step) {
    while (now_ < MonotonicTime{step.at("at_ms").get<int>() * 1ms}) advance_time();
    apply_input(step);
    client_.poll(now_);
    if (step.contains("expected")) {
      EXPECT_EQ(std::exchange(outputs_, {}), step["expected"].get<std::vector<std::string>>()) << step;
    }
  }

 private:
  struct Gateway {
    std::string state = "up";
    bool is_dialed = false;
    bool is_connected = false;
    GatewayHeartbeat heartbeat;
  };

  static ViewerClientConfig make_config(GatewayId gateway_count) {
    ViewerClientConfig config{std::vector<GatewayId>(gateway_count)};
    std::iota(config.gateways.begin(), config.gateways.end(), 0);
    return config;
  }

  void advance_time() {
    client_.poll(now_);
    now_ += 10ms;
    for (GatewayId index = 0; index < gateways_.size(); ++index) {
      Gateway& gateway = gateways_[index];
      if (!gateway.is_dialed || gateway.state != "up") continue;
      const bool is_new = !std::exchange(gateway.is_connected, true);
      if (is_new) client_.handle_connected(now_, {Role::kGateway, index});
      if (is_new || now_.time_since_epoch() % 100ms == 0s) deliver_message(index, gateway.heartbeat);
    }
  }

  void apply_input(const json& step) {
    const GatewayId index = step.value("gateway", 0);
    Gateway& gateway = gateways_.at(index);
    if (step.contains("unsubscribe")) client_.unsubscribe(now_, kCamera);
    if (step.contains("subscribe")) {
      const json& options = step["subscribe"];
      client_.subscribe(now_, kCamera,
                        {.has_early_frames = options.value("has_early_frames", false),
                         .has_recovered_blocks = options.value("has_recovered_blocks", false),
                         .has_substream = options.value("has_substream", false)});
    }
    if (step.contains("start")) {
      const json& start = step["start"];
      deliver_message(index,
                      StreamStart{kCamera, subscription_, StreamKind::kMain, BlockId::from_number(start.at("block")),
                                  MonotonicTime{start.at("latest_capture_ms").get<int>() * 1ms}});
    }
    if (step.contains("media")) deliver_message(index, make_message(step["media"], subscription_));
    if (step.contains("stall")) deliver_message(index, StallNotice{kCamera, subscription_, parse_cause(step["stall"])});
    if (step.contains("location")) deliver_message(index, CameraLocation{kCamera, subscription_, step["location"]});
    if (step.contains("unreachable_gateways"))
      step["unreachable_gateways"].get_to(gateway.heartbeat.unreachable_gateways);
    gateway.state = step.value("state", gateway.state);
    if (gateway.state == "down" && std::exchange(gateway.is_connected, false)) {
      client_.handle_disconnected(now_, {Role::kGateway, index});
    }
  }

  void deliver_message(GatewayId gateway, const ViewerMessage& message) {
    client_.handle_message(now_, {Role::kGateway, gateway}, encode_viewer_message(message));
  }

  void connect(NodeId peer) override { gateways_[peer.index].is_dialed = true; }
  void disconnect(NodeId peer) override {
    gateways_[peer.index].is_dialed = gateways_[peer.index].is_connected = false;
  }
  [[nodiscard]] std::size_t get_backlog_bytes(NodeId /*peer*/) const override { return 0; }
  void send(NodeId peer, Message message) override {
    const ViewerMessage parsed = parse_viewer_message(message).value();
    if (std::holds_alternative<Unsubscribe>(parsed))
      outputs_.push_back(fmt::format("unsubscribe gateway={}", peer.index));
    if (const auto* request = std::get_if<SubscribeStreams>(&parsed)) {
      subscription_ = request->subscription;
      const StreamPosition& position = request->positions.main;
      outputs_.push_back(fmt::format("subscribe gateway={} block={} offset={}", peer.index, position.block.to_number(),
                                     position.offset));
    }
  }

  void record_block(const char* delivery, const Block& block) {
    EXPECT_TRUE(std::ranges::equal(block.media.view(), make_media().view()));
    outputs_.push_back(fmt::format("{} {} {}", delivery, get_stream_name(block.header), block.header.id.to_number()));
  }
  void record_range(const char* stream, BlockId first, BlockId last, GapCause cause) {
    outputs_.push_back(
        fmt::format("missing {} {}-{} {}", stream, first.to_number(), last.to_number(), to_string(cause)));
  }

  void handle_live_block(MonotonicTime /*now*/, const Block& block, Duration /*age*/) override {
    record_block("live", block);
  }
  void handle_priming_block(MonotonicTime /*now*/, const Block& block, Duration /*age*/) override {
    record_block("priming", block);
  }
  void handle_recovered_block(MonotonicTime /*now*/, const Block& block, Duration /*age*/) override {
    record_block("recovered", block);
  }
  void handle_early_frame(MonotonicTime /*now*/, const EarlyFrame& frame, Duration /*age*/) override {
    outputs_.push_back(
        fmt::format("frame {} {}.{}", get_stream_name(frame.header), frame.header.id.to_number(), frame.get_index()));
  }
  void handle_missing(MonotonicTime /*now*/, CameraId /*camera*/, BlockId first, BlockId last,
                      GapCause cause) override {
    record_range("main", first, last, cause);
  }
  void handle_missing_substream(MonotonicTime /*now*/, CameraId /*camera*/, BlockId first, BlockId last,
                                GapCause cause) override {
    record_range("substream", first, last, cause);
  }
  void handle_stall(MonotonicTime /*now*/, CameraId /*camera*/, BlockId first, GapCause cause) override {
    outputs_.push_back(fmt::format("stall main {} {}", first.to_number(), to_string(cause)));
  }
  void handle_idle_substream(MonotonicTime /*now*/, CameraId /*camera*/, BlockId first) override {
    outputs_.push_back(fmt::format("idle substream {}", first.to_number()));
  }

  MonotonicTime now_;
  std::vector<Gateway> gateways_;
  SubscriptionId subscription_ = 0;
  std::vector<std::string> outputs_;
  ViewerClient client_;
};

TEST(ViewerClient, PassesTheSharedVectors) {
  const json cases = json::parse(std::ifstream(RIDGELINE_SOURCE_DIRECTORY "/tests/client/vectors.json")).at("cases");
  ASSERT_FALSE(cases.empty());
  for (const json& test_case : cases) {
    SCOPED_TRACE(test_case.at("name").get<std::string>());
    VectorRunner runner(test_case.at("gateway_count"));
    for (const json& step : test_case.at("steps")) runner.run_step(step);
  }
}

}  // namespace
}  // namespace ridgeline
