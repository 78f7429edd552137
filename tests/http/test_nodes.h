// Real gateways, archive nodes and clients on loopback, each on its own thread. Only the radio side is replaced.
#pragma once

#include <atomic>
#include <boost/asio/post.hpp>
#include <future>
#include <thread>

#include "archive/archive_node.h"
#include "gateway/gateway.h"
#include "gateway/http/http_server.h"
#include "management/channel_server.h"
#include "media/synthetic_source.h"
#include "runtime/posix_file_system.h"
#include "runtime/tcp/tcp_network.h"
#include "runtime/threaded_disk_queue.h"
#include "steering/simulated_ptz_device.h"
#include "steering/steering_controller.h"

namespace ridgeline {

inline constexpr Key kTestWiredKey{1, 2, 3};

class SteppableClock final : public ProcessClock {
 public:
  [[nodiscard]] UtcTime get_utc(MonotonicTime now) const override {
    return ProcessClock::get_utc(now) + utc_step.load();
  }

  std::atomic<Duration> utc_step = 0us;
};

// A derived class calls stop() in its destructor.
class NodeThread {
 public:
  // Runs function(now) on the node's thread, and waits for its result.
  template <typename Function>
  auto call(Function function) {
    std::packaged_task<decltype(function(MonotonicTime{}))()> task([&] {
      loop.request_poll();
      return function(loop.get_now());
    });
    auto result = task.get_future();
    boost::asio::post(io_context, std::move(task));
    return result.get();
  }

  // Peers see a stopped node as hung.
  void stop() {
    io_context.stop();
    if (thread_.joinable()) thread_.join();
  }

  SteppableClock clock;
  boost::asio::io_context io_context{1};
  EventLoop loop{io_context, clock};

 protected:
  NodeContext make_context(NodeId id, WiredNetwork& network, Observer& observer) {
    return {.id = id,
            .boot_id = draw_boot_id(),
            .boot_time = clock.get_now(),
            .network = &network,
            .wall_clock = &clock,
            .observer = &observer};
  }
  void start_thread() {
    thread_ = std::thread([this] { io_context.run(); });
  }

 private:
  std::thread thread_;
};

class TestArchive final : public NodeThread {
 public:
  // `addresses` has the archive nodes of higher index, and gains this one.
  TestArchive(std::uint32_t index, const std::filesystem::path& directory, AddressBook& addresses)
      : network_(loop, {{Role::kArchive, index}, kTestWiredKey, SocketAddress::parse("127.0.0.1:0"), addresses}),
        file_system_(make_posix_file_system(directory)) {
    NodeContext context = make_context({Role::kArchive, index}, network_, observer_);
    context.file_system = file_system_.get();
    context.disk_queue = &disk_queue_;
    addresses[context.id] = network_.get_listen_address();
    node_ = make_archive_node(context, {});
    loop.start(*node_);
    start_thread();
  }
  ~TestArchive() { stop(); }

 private:
  TcpNetwork network_;
  std::unique_ptr<FileSystem> file_system_;
  ThreadedDiskQueue disk_queue_{loop, 2};
  Observer observer_;
  std::unique_ptr<Node> node_;
};

class TestGateway final : public NodeThread, private Observer {
 public:
  // `addresses` has the archive nodes and the gateways of higher index, and gains this one.
  TestGateway(GatewayId index, const GatewayConfig& config, const HttpConfig& http_config, AddressBook& addresses)
      : network_(loop, {{Role::kGateway, index}, kTestWiredKey, SocketAddress::parse("127.0.0.1:0"), addresses}),
        server(make_http_server(loop, network_, http_config, http_config.data_directory / "terrain.bin")),
        gateway(make_context({Role::kGateway, index}, *server, *this), config,
                [this](const NodeContext&, const MeshConfig&, CameraReceiver::Listener& listener) {
                  radio_listener = &listener;
                  return std::make_unique<IdleReceiver>(*this, steering_, epoch_floor, substream_request_count);
                }) {
    addresses[{Role::kGateway, index}] = network_.get_listen_address();
    loop.start(gateway);
    server->start(gateway);
    start_thread();
  }
  ~TestGateway() override { stop(); }

  // As if `block` had been captured and decoded just now.
  // As a status of the block's camera node does.
  void report_capture_time(const BlockHeader& header, MonotonicTime capture_time) {
    call([&](MonotonicTime now) {
      radio_listener->handle_camera_clock(now, header.camera, header.boot_id, header.capture_time, capture_time);
    });
  }
  void inject_live_block(const Block& block) {
    call([&](MonotonicTime now) { radio_listener->handle_block(now, block, now); });
  }
  void inject_backfill_block(const Block& block) {
    call([&](MonotonicTime now) { radio_listener->handle_block(now, block, std::nullopt); });
  }
  // Attaches one steerable camera, without a mesh in between.
  void add_steerable_camera(const SteeringCipher& cipher,
                            const std::shared_ptr<PtzDevice>& device = std::make_shared<SimulatedPtzDevice>()) {
    call([&](MonotonicTime now) {
      const PtzCalibration calibration{.tilt_range_deg = {-20, 20}, .field_of_view_deg = 60, .optical_zoom = 10};
      steering_.emplace(cipher, BootId{1}, PtzCamera{device, calibration},
                        [this, cipher](MonotonicTime time, GatewayId /*gateway*/, ByteView payload) {
                          boost::asio::post(io_context, [=, this, report = Bytes(payload.begin(), payload.end())] {
                            radio_listener->handle_steering_report(time, cipher.camera, report);
                          });
                        });
      steering_->attach_source(std::make_unique<SyntheticSource>(SyntheticSourceConfig{}))->read_frame(now);
      steering_->poll(now, kSteeringConditions);
    });
  }
  // Attaches one managed node in the same way.
  void add_managed_node(const Key& management_key, const ChannelServer::RequestHandler& request_handler) {
    call([&](MonotonicTime /*now*/) { channel_server_.emplace(management_key, BootId{1}, request_handler); });
  }
  [[nodiscard]] std::size_t get_saved_count() const { return saved_count_; }

 private:
  static constexpr SteeringController::Conditions kSteeringConditions{.primary = 0, .epoch = 1};

  struct IdleReceiver final : CameraReceiver {
    IdleReceiver(TestGateway& test_gateway, std::optional<SteeringController>& controller, std::uint32_t& floor,
                 std::atomic<int>& request_count)
        : owner(test_gateway), steering(controller), epoch_floor(floor), substream_request_count(request_count) {}

    MonotonicTime poll(MonotonicTime now) override {
      return steering ? steering->poll(now, kSteeringConditions) : kNever;
    }
    void send_steering_command(MonotonicTime now, CameraId /*camera*/, ByteView payload) override {
      steering.value().handle_packet(now, 0, payload);
    }
    void send_management_request(MonotonicTime now, NodeId node, ByteView payload) override {
      if (!owner.channel_server_) return;
      boost::asio::post(owner.io_context,
                        [this, now, node, reply = owner.channel_server_->answer_packet(now, payload)] {
                          if (reply) owner.radio_listener->handle_management_reply(now, node, *reply);
                        });
    }
    void set_camera_keys(const std::map<CameraId, Key>& /*camera_keys*/) override {}
    void set_watcher_count(MonotonicTime /*now*/, CameraId /*camera*/, int /*watcher_count*/) override {}
    void set_substream_requested(MonotonicTime /*now*/, CameraId /*camera*/, bool is_requested) override {
      substream_request_count += int{is_requested};
    }
    void set_pinned(CameraId /*camera*/, bool /*is_pinned*/) override {}
    void mark_saved(CameraId /*camera*/, BlockId /*block*/) override {}
    void observe_epoch(CameraId /*camera*/, std::uint32_t /*epoch*/) override {}
    void set_epoch_floor(std::uint32_t epoch) override { epoch_floor = epoch; }
    void enable_epoch_grants() override {}
    void retract_gateway(MonotonicTime /*now*/, GatewayId /*gateway*/) override {}
    void set_isolation(MonotonicTime /*now*/, Isolation /*isolation*/) override {}
    [[nodiscard]] bool is_radio_working(MonotonicTime /*now*/) const override { return true; }

    TestGateway& owner;
    std::optional<SteeringController>& steering;
    std::uint32_t& epoch_floor;
    std::atomic<int>& substream_request_count;
  };

  void on_saved(CameraId /*camera*/, BlockId /*block*/) override { ++saved_count_; }

  std::atomic<std::size_t> saved_count_ = 0;
  std::optional<SteeringController> steering_;
  std::optional<ChannelServer> channel_server_;
  TcpNetwork network_;

 public:
  std::atomic<int> substream_request_count = 0;
  // Used on the gateway's thread only.
  // What the gateway has restored.
  std::uint32_t epoch_floor = 0;
  CameraReceiver::Listener* radio_listener = nullptr;
  std::unique_ptr<HttpServer> server;
  Gateway gateway;
};

}  // namespace ridgeline
