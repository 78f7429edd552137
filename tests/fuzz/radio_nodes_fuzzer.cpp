// A camera, two relays and a gateway's radio side, with frames mutated in flight.
#include <bit>

#include "camera/camera.h"
#include "fuzz/support.h"
#include "gateway/radio/camera_receiver.h"
#include "media/synthetic_source.h"
#include "mesh/fake_radio.h"
#include "mesh/relay.h"
#include "testbed/simulator/simulated_file_system.h"

namespace ridgeline {
namespace {

constexpr std::array<NodeId, 4> kNodeIds = {
    {{Role::kCamera, 0}, {Role::kRelay, 0}, {Role::kRelay, 1}, {Role::kGateway, 0}}};

class RadioNetwork final : private CameraReceiver::Listener {
 public:
  explicit RadioNetwork(Mutator& mutator) : mutator_(mutator) {
    nodes_[0] =
        make_camera(make_context(0), {},
                    std::make_unique<SyntheticSource>(SyntheticSourceConfig{.bitrate = {100'000}, .frame_rate = 10}));
    nodes_[1] = make_relay(make_context(1), {{500, 100}});
    nodes_[2] = make_relay(make_context(2), {{500, -100}});
    auto receiver = make_camera_receiver(make_context(3), {{1000, 0}}, *this);
    receiver_ = receiver.get();
    receiver->set_camera_keys({{0, {}}});
    receiver->enable_epoch_grants();
    nodes_[3] = std::move(receiver);
  }

  // Returns the number of blocks that arrived live.
  int run_for(Duration duration) {
    for (MonotonicTime now = kFuzzStartTime; now < kFuzzStartTime + duration; now += 5ms) {
      for (std::size_t index = 0; index < nodes_.size(); ++index) {
        if (now >= deadlines_[index]) deadlines_[index] = nodes_[index]->poll(now);
        while (auto transmission = radios_[index].take_transmission(now)) transmit(now, index, *transmission);
      }
    }
    return live_block_count_;
  }

 private:
  NodeContext make_context(std::size_t index) {
    return {kNodeIds[index], BootId{index + 1}, kFuzzStartTime, &radios_[index], nullptr, &disk_, &clock_, &observer_};
  }

  void transmit(MonotonicTime now, std::size_t sender, FakeRadio::Transmission& transmission) {
    // Frames of one kind have similar sizes.
    mutator_.mutate_item(std::bit_width(transmission.frame.size()) * nodes_.size() + sender, transmission.frame);
    for (std::size_t index = 0; index < nodes_.size(); ++index) {
      const bool is_in_range = kNodeIds[sender].role == Role::kRelay || kNodeIds[index].role == Role::kRelay;
      if (index == sender || !is_in_range || transmission.receiver.value_or(kNodeIds[index]) != kNodeIds[index])
        continue;
      nodes_[index]->handle_frame(now, now, transmission.frame);
      deadlines_[index] = now;
    }
  }

  void handle_block(MonotonicTime /*now*/, const Block& block, std::optional<MonotonicTime> capture_time) override {
    live_block_count_ += capture_time ? 1 : 0;
    receiver_->mark_saved(block.header.camera, block.header.id);
  }
  void handle_camera_status(MonotonicTime /*now*/, const CameraStatus& /*status*/) override {}
  void handle_relay_telemetry(MonotonicTime /*now*/, const RelayTelemetry& /*telemetry*/) override {}

  Mutator& mutator_;
  SimulatedFileSystem disk_;
  FixedWallClock clock_;
  Observer observer_;
  std::array<FakeRadio, kNodeIds.size()> radios_;
  std::array<std::unique_ptr<Node>, kNodeIds.size()> nodes_;
  std::array<MonotonicTime, kNodeIds.size()> deadlines_{};
  CameraReceiver* receiver_ = nullptr;
  int live_block_count_ = 0;
};

}  // namespace

void run_fuzz_input(ByteView input) {
  Mutator mutator(input);
  const int live_block_count = RadioNetwork(mutator).run_for(5s);
  RIDGELINE_CHECK(mutator.has_edits() || live_block_count > 0);
}

}  // namespace ridgeline
