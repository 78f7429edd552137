// The CPU time of a gateway's wired side for one second of the valley: 400 cameras in 100 ms blocks, 1,000 polls, and
// the given number of dispatchers with 16 tiles each. It excludes sockets, decoding and the archive.
#include <benchmark/benchmark.h>

#include "gateway/fake_receiver.h"
#include "gateway/gateway.h"
#include "wire/viewer_messages.h"

namespace ridgeline {
namespace {

constexpr CameraId kCameraCount = 400;
constexpr CameraId kTileCount = 16;
constexpr std::uint32_t kStepsPerBlock = 100;

// Viewers that receive every message at once, and ack as the protocol requires.
class InstantViewers final : public WiredNetwork {
 public:
  explicit InstantViewers(std::size_t viewer_count) : viewers_(viewer_count) {}

  void connect(NodeId /*peer*/) override {}
  void disconnect(NodeId /*peer*/) override {}
  [[nodiscard]] std::size_t get_backlog_bytes(NodeId /*peer*/) const override { return 0; }
  void send(NodeId peer, Message message) override {
    Viewer& viewer = viewers_[peer.index];
    viewer.received_bytes += message.body.size();
    if (!message.body.empty() && viewer.received_bytes - viewer.acked_bytes < kAckIntervalBytes) return;
    viewer.acked_bytes = viewer.received_bytes;
    due_acks_.push_back(peer);
  }

  void send_acks(MonotonicTime now, Gateway& gateway) {
    for (const NodeId peer : std::exchange(due_acks_, {})) {
      gateway.handle_message(now, peer, encode_viewer_message(ClientHeartbeat{now, viewers_[peer.index].acked_bytes}));
    }
  }

 private:
  struct Viewer {
    std::uint64_t received_bytes = 0;
    std::uint64_t acked_bytes = 0;
  };
  std::vector<Viewer> viewers_;
  std::vector<NodeId> due_acks_;
};

void serve_one_second(benchmark::State& state) {
  const auto viewer_count = static_cast<std::uint32_t>(state.range(0));
  InstantViewers network(viewer_count);
  Observer observer;
  MonotonicTime now{1s};
  CameraReceiver::Listener* radio_side = nullptr;
  Gateway gateway({.id = {Role::kGateway, 0}, .boot_time = now, .network = &network, .observer = &observer}, {},
                  [&](const NodeContext&, const MeshConfig&, CameraReceiver::Listener& listener) {
                    radio_side = &listener;
                    return std::make_unique<FakeReceiver>(listener);
                  });
  for (std::uint32_t index = 0; index < viewer_count; ++index) {
    const NodeId viewer{Role::kViewer, index};
    gateway.handle_connected(now, viewer);
    network.send_acks(now, gateway);
    for (CameraId tile = 0; tile < kTileCount; ++tile) {
      gateway.handle_message(now, viewer, encode_viewer_message(Subscribe{(index * 7 + tile * 23) % kCameraCount}));
    }
  }

  const SharedBytes media(Bytes(18'750));
  std::uint32_t step = 0;
  for ([[maybe_unused]] const auto iteration : state) {
    for (const MonotonicTime end = now + 1s; now < end; now += 1ms, ++step) {
      const BlockId id{1, step / kStepsPerBlock};
      for (CameraId camera = step % kStepsPerBlock; camera < kCameraCount; camera += kStepsPerBlock) {
        const BlockHeader header{.camera = camera, .id = id, .duration = 100ms, .is_keyframe = id.sequence % 20 == 0};
        radio_side->handle_block(now, {header, media}, now - 150ms);
      }
      network.send_acks(now, gateway);
      benchmark::DoNotOptimize(gateway.poll(now));
    }
  }
  gateway.visit_metrics([&](std::string_view name, double value) {
    if (name.starts_with("subscriber_blocks_")) {
      state.counters[std::string(name)] = {value, benchmark::Counter::kAvgIterations};
    }
  });
}
BENCHMARK(serve_one_second)->Arg(0)->Arg(60)->Arg(600)->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace ridgeline
