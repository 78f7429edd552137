#include "camera_fleet.h"

#include <cmath>
#include <deque>

#include "camera/camera.h"
#include "media/synthetic_source.h"
#include "mesh/relay.h"
#include "runtime/process_clock.h"
#include "runtime/udp_transport.h"
#include "testbed/simulator/simulated_file_system.h"

namespace ridgeline {
namespace {

// The tick of a radio node on a busy host.
constexpr Duration kTickInterval = 2ms;
constexpr Duration kBootSpread = 2s;
constexpr double kBitrateSpread = 0.3;
constexpr DataRate kRadioRate{1'000'000'000};
constexpr NodeId kGatewayId{Role::kGateway, 0};

// A camera, whose radio calls its relay.
struct FleetCamera final : Radio {
  void send(MonotonicTime now, NodeId /*neighbor*/, ByteView frame) override { broadcast(now, frame); }
  void broadcast(MonotonicTime now, ByteView frame) override { relay->handle_frame(now, now, frame); }

  MonotonicTime poll(MonotonicTime now) {
    for (const Bytes& frame : std::exchange(received_frames, {})) node->handle_frame(now, now, frame);
    return node->poll(now);
  }

  Node* relay = nullptr;
  MonotonicTime boot_time;
  MonotonicTime deadline;
  std::vector<Bytes> received_frames;
  SimulatedFileSystem file_system;
  std::unique_ptr<Node> node;
};

}  // namespace

// One relay, its radio, and its cameras: those whose ID equals its index modulo the relay count.
class CameraFleet::Cell final : private Radio {
 public:
  Cell(const FleetConfig& config, std::uint32_t index, Observer& observer)
      : relay_count_(config.relay_count),
        transport_(config.get_relay_address(index), {{kGatewayId, config.gateway_address}}) {
    const auto make_mesh_config = [&](double distance_m) {
      return MeshConfig{{distance_m * std::cos(index), distance_m * std::sin(index)}, config.mesh_key, {}, kRadioRate};
    };
    NodeContext context{.id = {Role::kRelay, index},
                        .boot_id = draw_boot_id(),
                        .boot_time = clock_.get_now(),
                        .radio = this,
                        .wall_clock = &clock_,
                        .observer = &observer};
    relay_ = make_relay(context, make_mesh_config(500));
    for (CameraId id = index; id < config.camera_count; id += relay_count_) {
      Random random(mix_seed(1, id));
      FleetCamera& camera = cameras.emplace_back();
      camera.relay = relay_.get();
      camera.boot_time = camera.deadline =
          clock_.get_now() + from_seconds(random.draw_unit() * to_seconds(kBootSpread));
      context = {{Role::kCamera, id}, draw_boot_id(), camera.boot_time, &camera, nullptr,
                 &camera.file_system, &clock_,        &observer};
      SyntheticSourceConfig source{.seed = random(), .keyframe_phase = random.draw_unit()};
      source.bitrate.bits_per_second = std::llround(static_cast<double>(source.bitrate.bits_per_second) *
                                                    random.draw_uniform(1 - kBitrateSpread, 1 + kBitrateSpread));
      camera.node =
          make_camera(context, {make_mesh_config(1000), config.camera_key}, std::make_unique<SyntheticSource>(source));
    }
  }

  void run_tick() {
    const MonotonicTime now = clock_.get_now();
    while (const auto frame = transport_.read_datagram(now))
      relay_->handle_frame(now, frame->arrival_time, frame->bytes);
    for (FleetCamera& camera : cameras) {
      if (now >= camera.deadline) camera.deadline = camera.poll(now);
    }
    relay_->poll(now);
    transport_.flush();
  }

  std::deque<FleetCamera> cameras;

 private:
  void send(MonotonicTime now, NodeId neighbor, ByteView frame) override {
    if (neighbor == kGatewayId) return transport_.queue_datagram(now, neighbor, frame);
    deliver_frame(now, cameras.at(neighbor.index / relay_count_), frame);
  }

  void broadcast(MonotonicTime now, ByteView frame) override {
    transport_.queue_datagram(now, kGatewayId, frame);
    for (FleetCamera& camera : cameras) deliver_frame(now, camera, frame);
  }

  static void deliver_frame(MonotonicTime now, FleetCamera& camera, ByteView frame) {
    if (now < camera.boot_time) return;
    camera.received_frames.emplace_back(frame.begin(), frame.end());
    camera.deadline = now;
  }

  std::uint32_t relay_count_;
  ProcessClock clock_;
  UdpTransport transport_;
  std::unique_ptr<Node> relay_;
};

CameraFleet::CameraFleet(const FleetConfig& config, Observer& observer) {
  for (std::uint32_t index = 0; index < config.relay_count; ++index) {
    cells_.push_back(std::make_unique<Cell>(config, index, observer));
  }
  for (std::size_t first_index = 0; first_index < config.thread_count; ++first_index) {
    threads_.emplace_back([this, first_index, stride = config.thread_count](const std::stop_token& stop_token) {
      ::pthread_setname_np(::pthread_self(), "fleet");
      while (!stop_token.stop_requested()) {
        const auto start_time = std::chrono::steady_clock::now();
        for (std::size_t index = first_index; index < cells_.size(); index += stride) cells_[index]->run_tick();
        std::this_thread::sleep_until(start_time + kTickInterval);
      }
    });
  }
}

CameraFleet::~CameraFleet() = default;

double CameraFleet::sum_camera_metric(std::string_view name) {
  threads_.clear();
  double sum = 0;
  for (const auto& cell : cells_) {
    for (const FleetCamera& camera : cell->cameras) {
      camera.node->visit_metrics([&](std::string_view metric, double value) { sum += metric == name ? value : 0; });
    }
  }
  return sum;
}

}  // namespace ridgeline
