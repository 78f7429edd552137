#include "gateway/radio_thread/threaded_receiver.h"

#include <semaphore>
#include <thread>

#include "gateway/radio_thread/call_queue.h"

namespace ridgeline {
namespace {

constexpr Duration kSnapshotInterval = 50ms;
// Beyond this, the radio thread waits. Its neighbors then see a slow node, and the cameras shed. Under load, it sends a
// batch every 1 to 4 ms.
constexpr int kMaxUnhandledBatchCount = 128;

struct Snapshot {
  bool is_radio_working = false;
  std::vector<std::pair<std::string, double>> metrics;
};

// The radio thread's node. To the receiver, it stands in for everything that belongs to the protocol thread.
class RadioSide final : public Node, private CameraReceiver::Listener, private Observer, private WallClock {
 public:
  // What only the protocol thread may use.
  struct Remote {
    EventLoop& loop;
    CameraReceiver::Listener& listener;
    Observer& observer;
    Snapshot& snapshot;
  };

  RadioSide(const Remote& remote, UdpRadioDevice& radio, NodeContext context, const MeshConfig& config,
            const CameraReceiverFactory& make_receiver)
      : remote_(remote), radio_(radio), calls_(remote.loop) {
    context.radio = &radio.get_radio();
    context.observer = this;
    context.wall_clock = this;
    receiver = make_receiver(context, config, *this);
    remote.snapshot = take_snapshot(context.boot_time);
  }

  void handle_frame(MonotonicTime now, MonotonicTime arrival_time, ByteView frame) override {
    receiver->handle_frame(now, arrival_time, frame);
  }

  MonotonicTime poll(MonotonicTime now) override {
    const MonotonicTime deadline = receiver->poll(now);
    if (now >= snapshot_time_) {
      snapshot_time_ = now + kSnapshotInterval;
      calls_.push([this, snapshot = take_snapshot(now)](MonotonicTime /*now*/) { remote_.snapshot = snapshot; });
    }
    if (!calls_.empty()) {
      batch_credits_.acquire();
      calls_.push([this](MonotonicTime /*now*/) { batch_credits_.release(); });
      calls_.flush();
    }
    return std::min(deadline, snapshot_time_);
  }

  // Lets a poll() that waits for the protocol thread return. Thread-safe.
  void cancel_wait() { batch_credits_.release(); }

  std::unique_ptr<CameraReceiver> receiver;
  // UTC minus the monotonic time.
  Duration utc_offset{};

 private:
  [[nodiscard]] Snapshot take_snapshot(MonotonicTime now) const {
    Snapshot snapshot{receiver->is_radio_working(now)};
    const MetricVisitor add_metric = [&](std::string_view name, double value) {
      snapshot.metrics.emplace_back(name, value);
    };
    radio_.visit_metrics(add_metric);
    receiver->visit_metrics(add_metric);
    return snapshot;
  }

  // Copies `arguments`, and calls the listener's `method` with the protocol thread's time and the copies.
  template <typename Method, typename... Arguments>
  void notify_listener(Method method, const Arguments&... arguments) {
    calls_.push([=, this](MonotonicTime now) { (remote_.listener.*method)(now, arguments...); });
  }

  void handle_block(MonotonicTime /*now*/, const Block& block, std::optional<MonotonicTime> capture_time) override {
    notify_listener(&Listener::handle_block, block, capture_time);
  }
  void handle_provisional_block(MonotonicTime /*now*/, const Block& block, MonotonicTime capture_time) override {
    notify_listener(&Listener::handle_provisional_block, block, capture_time);
  }
  void handle_archive_query(MonotonicTime /*now*/, CameraId camera, BlockId query) override {
    notify_listener(&Listener::handle_archive_query, camera, query);
  }
  void handle_early_frame(MonotonicTime /*now*/, const EarlyFrame& frame, MonotonicTime capture_time) override {
    notify_listener(&Listener::handle_early_frame, frame, capture_time);
  }
  void handle_camera_status(MonotonicTime /*now*/, const CameraStatus& status) override {
    notify_listener(&Listener::handle_camera_status, status);
  }
  void handle_camera_clock(MonotonicTime /*now*/, CameraId camera, BootId boot_id, MonotonicTime camera_time,
                           MonotonicTime gateway_time) override {
    notify_listener(&Listener::handle_camera_clock, camera, boot_id, camera_time, gateway_time);
  }
  void handle_recalled_pin(MonotonicTime /*now*/, CameraId camera) override {
    notify_listener(&Listener::handle_recalled_pin, camera);
  }
  void handle_steering_report(MonotonicTime /*now*/, CameraId camera, ByteView payload) override {
    notify_listener(&Listener::handle_steering_report, camera, Bytes(payload.begin(), payload.end()));
  }
  void handle_management_reply(MonotonicTime /*now*/, NodeId node, ByteView payload) override {
    notify_listener(&Listener::handle_management_reply, node, Bytes(payload.begin(), payload.end()));
  }
  void handle_relay_telemetry(MonotonicTime /*now*/, const RelayTelemetry& telemetry) override {
    notify_listener(&Listener::handle_relay_telemetry, telemetry);
  }

  void on_received(CameraId camera, BlockId block, int symbol_count) override {
    calls_.push([=, this](MonotonicTime /*now*/) { remote_.observer.on_received(camera, block, symbol_count); });
  }
  void on_decoded(CameraId camera, BlockId block) override {
    calls_.push([=, this](MonotonicTime /*now*/) { remote_.observer.on_decoded(camera, block); });
  }

  [[nodiscard]] UtcTime get_utc(MonotonicTime now) const override {
    return UtcTime{now.time_since_epoch() + utc_offset};
  }

  Remote remote_;
  UdpRadioDevice& radio_;
  CallQueue calls_;
  std::counting_semaphore<> batch_credits_{kMaxUnhandledBatchCount};
  MonotonicTime snapshot_time_ = kDistantPast;
};

// The protocol thread's stand-in for the receiver.
class ProtocolSide final : public ThreadedReceiver {
 public:
  ProtocolSide(EventLoop& loop, UdpRadioDevice& radio, const NodeContext& context, const MeshConfig& config,
               Listener& listener, const CameraReceiverFactory& make_receiver)
      : wall_clock_(*context.wall_clock),
        radio_(radio),
        radio_loop_(io_context_, loop.get_clock()),
        radio_side_({loop, listener, *context.observer, snapshot_}, radio, context, config, make_receiver) {}

  ~ProtocolSide() override {
    io_context_.stop();
    radio_side_.cancel_wait();
  }

  MonotonicTime poll(MonotonicTime now) override {
    const Duration utc_offset = wall_clock_.get_utc(now).time_since_epoch() - now.time_since_epoch();
    if (std::exchange(sent_utc_offset_, utc_offset) != utc_offset) {
      calls_.push([=, this](MonotonicTime /*now*/) { radio_side_.utc_offset = utc_offset; });
    }
    calls_.flush();
    if (!thread_.joinable()) start_thread();
    return kNever;
  }

  void visit_metrics(const MetricVisitor& visitor) const override {
    for (const auto& [name, value] : snapshot_.metrics) visitor(name, value);
  }
  [[nodiscard]] bool is_radio_working(MonotonicTime /*now*/) const override { return snapshot_.is_radio_working; }

  void set_neighbors(const AddressBook& neighbors) override {
    calls_.push([=, this](MonotonicTime /*now*/) { radio_.get_transport().set_neighbors(neighbors); });
  }
  void set_mesh_keys(const MeshKeys& keys) override { call_receiver(&CameraReceiver::set_mesh_keys, keys); }
  void set_camera_keys(const std::map<CameraId, Key>& camera_keys) override {
    call_receiver(&CameraReceiver::set_camera_keys, camera_keys);
  }
  void set_watcher_count(MonotonicTime /*now*/, CameraId camera, int watcher_count) override {
    call_receiver(&CameraReceiver::set_watcher_count, camera, watcher_count);
  }
  void set_substream_requested(MonotonicTime /*now*/, CameraId camera, bool is_requested) override {
    call_receiver(&CameraReceiver::set_substream_requested, camera, is_requested);
  }
  void set_pinned(CameraId camera, bool is_pinned) override {
    call_receiver(&CameraReceiver::set_pinned, camera, is_pinned);
  }
  void send_steering_command(MonotonicTime /*now*/, CameraId camera, ByteView payload) override {
    call_receiver(&CameraReceiver::send_steering_command, camera, Bytes(payload.begin(), payload.end()));
  }
  void send_management_request(MonotonicTime /*now*/, NodeId node, ByteView payload) override {
    call_receiver(&CameraReceiver::send_management_request, node, Bytes(payload.begin(), payload.end()));
  }
  void mark_saved(CameraId camera, BlockId block) override {
    call_receiver(&CameraReceiver::mark_saved, camera, block);
  }
  void set_archive_answer(MonotonicTime /*now*/, CameraId camera, const ArchiveAnswer& answer) override {
    call_receiver(&CameraReceiver::set_archive_answer, camera, answer);
  }
  void observe_epoch(CameraId camera, std::uint32_t epoch) override {
    call_receiver(&CameraReceiver::observe_epoch, camera, epoch);
  }
  void observe_viewer_epoch(MonotonicTime /*now*/, CameraId camera, std::uint32_t epoch) override {
    call_receiver(&CameraReceiver::observe_viewer_epoch, camera, epoch);
  }
  void set_epoch_floor(std::uint32_t epoch) override { call_receiver(&CameraReceiver::set_epoch_floor, epoch); }
  void set_clock_confirmed(bool is_confirmed) override {
    call_receiver(&CameraReceiver::set_clock_confirmed, is_confirmed);
  }
  void set_cameras_without_quorum(const std::set<CameraId>& cameras) override {
    call_receiver(&CameraReceiver::set_cameras_without_quorum, cameras);
  }
  void enable_epoch_grants() override { call_receiver(&CameraReceiver::enable_epoch_grants); }
  void retract_gateway(MonotonicTime /*now*/, GatewayId gateway) override {
    call_receiver(&CameraReceiver::retract_gateway, gateway);
  }
  void set_isolation(MonotonicTime /*now*/, Isolation isolation) override {
    call_receiver(&CameraReceiver::set_isolation, isolation);
  }
  void set_uplink_capacity(MonotonicTime /*now*/, std::optional<DataRate> capacity) override {
    call_receiver(&CameraReceiver::set_uplink_capacity, capacity);
  }
  void set_turned_away_cameras(const std::set<CameraId>& cameras) override {
    call_receiver(&CameraReceiver::set_turned_away_cameras, cameras);
  }

 private:
  // Copies `arguments`. A `method` that takes the time gets the radio thread's.
  template <typename Method, typename... Arguments>
  void call_receiver(Method method, const Arguments&... arguments) {
    calls_.push([=, &receiver = *radio_side_.receiver]([[maybe_unused]] MonotonicTime now) {
      if constexpr (std::invocable<Method, CameraReceiver&, const Arguments&...>) {
        (receiver.*method)(arguments...);
      } else {
        (receiver.*method)(now, arguments...);
      }
    });
  }

  void start_thread() {
    radio_loop_.start(radio_side_, &radio_);
    thread_ = std::jthread([this] {
      ::pthread_setname_np(::pthread_self(), "radio");
      io_context_.run();
    });
  }

  const WallClock& wall_clock_;
  UdpRadioDevice& radio_;
  Snapshot snapshot_;
  Duration sent_utc_offset_{};
  boost::asio::io_context io_context_{1};
  EventLoop radio_loop_;
  CallQueue calls_{radio_loop_};
  RadioSide radio_side_;
  std::jthread thread_;
};

}  // namespace

std::unique_ptr<ThreadedReceiver> make_threaded_receiver(EventLoop& loop, UdpRadioDevice& radio,
                                                         const NodeContext& context, const MeshConfig& config,
                                                         CameraReceiver::Listener& listener,
                                                         const CameraReceiverFactory& make_receiver) {
  return std::make_unique<ProtocolSide>(loop, radio, context, config, listener, make_receiver);
}

}  // namespace ridgeline
