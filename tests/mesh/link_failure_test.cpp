#include <gtest/gtest.h>

#include <map>

#include "mesh/fake_radio.h"
#include "mesh/receive_window.h"
#include "mesh/relay.h"

namespace ridgeline {
namespace {

constexpr NodeId kCamera{Role::kCamera, 3};
constexpr NodeId kRelay{Role::kRelay, 0};
constexpr NodeId kNearRelay{Role::kRelay, 1};
constexpr NodeId kFarRelay{Role::kRelay, 2};
constexpr NodeId kGateway{Role::kGateway, 0};
constexpr Key kMeshKey{1};
constexpr std::int32_t kLinkLengthM = 1000;

// One relay whose scripted neighbors ack every frame until they fail.
class LinkFailureTest : public testing::Test {
 protected:
  void add_neighbor(NodeId id, std::uint32_t distance_m) {
    ScriptedNeighbor& neighbor = neighbors_[id];
    neighbor.advertisement.routes = {{.gateway = kGateway.index, .sequence = 2, .distance_m = distance_m}};
    receive_frame(id, BeaconFrame{.x_m = kLinkLengthM, .advertisement = neighbor.advertisement});
    run_for(500ms);
  }

  // A relay notices a failure only on a link that it sends on.
  void fail_neighbor_and_send_packet(NodeId id) {
    neighbors_.erase(id);
    send_packet(1);
  }

  void fail_all_neighbors_and_send_packets(std::uint8_t packet_count) {
    neighbors_.clear();
    for (std::uint8_t sequence = 1; sequence <= packet_count; ++sequence) send_packet(sequence);
  }

  // Returns the last distance that the relay has announced.
  std::uint32_t run_for(Duration duration) {
    for (const MonotonicTime end_time = now_ + duration; now_ < end_time; now_ += 1ms) {
      relay_->poll(now_);
      while (const auto transmission = radio_.take_transmission(now_)) handle_transmission(*transmission);
    }
    return announced_distance_m_;
  }

  [[nodiscard]] double get_failure_count() const { return get_metric(*relay_, "link_failures_total"); }

 private:
  struct ScriptedNeighbor {
    Advertisement advertisement;
    ReceiveWindow window;
  };

  void receive_frame(NodeId sender, const FrameBody& body) {
    relay_->handle_frame(now_, now_, FrameCodec(sender, kMeshKey).encode(kRelay, body));
  }

  void send_packet(std::uint8_t sequence) {
    const Bytes payload(60, sequence);
    const std::uint64_t digest = FrameCodec(kCamera, kMeshKey).compute_digest(payload);
    receive_frame(kCamera, DataFrame{{sequence, 1}, {.endpoint = kCamera}, 200ms, payload, digest});
  }

  void handle_transmission(const FakeRadio::Transmission& transmission) {
    const NodeId receiver = transmission.receiver.value_or(kCamera);
    const FrameBody body = FrameCodec(receiver, kMeshKey).decode(transmission.frame).value().body;
    if (const auto* const beacon = std::get_if<BeaconFrame>(&body); beacon && !beacon->advertisement.routes.empty()) {
      announced_distance_m_ = beacon->advertisement.routes.front().distance_m;
    }
    if (!neighbors_.contains(receiver)) return;
    auto& [advertisement, window] = neighbors_.at(receiver);
    const auto* const probe = std::get_if<ProbeFrame>(&body);
    window.record(now_, probe ? probe->request : std::get<DataFrame>(body).request, probe == nullptr);
    receive_frame(receiver, window.take_ack(advertisement));
  }

  MonotonicTime now_{100s};
  FakeRadio radio_;
  Observer observer_;
  std::unique_ptr<Node> relay_ =
      make_relay({.id = kRelay, .boot_id = BootId{1}, .boot_time = now_, .radio = &radio_, .observer = &observer_},
                 {.mesh_key = kMeshKey});
  std::map<NodeId, ScriptedNeighbor> neighbors_;
  std::uint32_t announced_distance_m_ = 0;
};

TEST_F(LinkFailureTest, RoutesAvoidASuspectedRelayBeforeItsLinkCountsAsFailed) {
  add_neighbor(kNearRelay, 2000);
  add_neighbor(kFarRelay, 2800);
  fail_neighbor_and_send_packet(kNearRelay);
  EXPECT_EQ(run_for(200ms), 2000U + kLinkLengthM);
  EXPECT_EQ(run_for(100ms), 2800U + kLinkLengthM);
  EXPECT_EQ(get_failure_count(), 0);
  run_for(400ms);
  EXPECT_EQ(get_failure_count(), 1);
}

TEST_F(LinkFailureTest, RoutesKeepASoleLinkUntilItIsDown) {
  add_neighbor(kNearRelay, 2000);
  fail_neighbor_and_send_packet(kNearRelay);
  EXPECT_EQ(run_for(550ms), 2000U + kLinkLengthM);
  EXPECT_EQ(run_for(150ms), kInfiniteDistance);
}

// Two links rarely fade together, so this is a failure, and the relay must stop attracting packets.
TEST_F(LinkFailureTest, ARelayWithdrawsItsRouteWhenItSuspectsAllNextHopsAtOnce) {
  add_neighbor(kNearRelay, 2000);
  add_neighbor(kFarRelay, 2000);
  fail_all_neighbors_and_send_packets(40);
  EXPECT_EQ(run_for(200ms), 2000U + kLinkLengthM);
  EXPECT_EQ(run_for(100ms), kInfiniteDistance);
}

TEST_F(LinkFailureTest, RoutesKeepALinkToAGatewayUntilItIsDown) {
  add_neighbor(kGateway, 0);
  add_neighbor(kNearRelay, 800);
  fail_neighbor_and_send_packet(kGateway);
  EXPECT_EQ(run_for(550ms), 0U + kLinkLengthM);
  EXPECT_EQ(run_for(150ms), 800U + kLinkLengthM);
}

}  // namespace
}  // namespace ridgeline
