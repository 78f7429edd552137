#include "camera/gateway_client.h"

#include <gtest/gtest.h>

#include "mesh/fake_radio.h"

namespace ridgeline {
namespace {

// A camera between two gateways, of which gateway 0 is nearer. It plans no block, as when its source is silent.
class GatewayClientTest : public testing::Test {
 protected:
  void run_for(Duration duration, std::array<bool, 2> are_gateways_running) {
    const std::array<bool, 3> is_running{are_gateways_running[0], are_gateways_running[1], true};
    for (const MonotonicTime end_time = time_ + duration; time_ < end_time; time_ += 1ms) {
      client.select_primary(time_, 0us);
      client.send_statuses(time_, {});
      for (std::size_t sender = 0; sender < nodes_.size(); ++sender) {
        if (!is_running[sender]) continue;
        nodes_[sender].poll(time_);
        while (const auto transmission = radios_[sender].take_transmission(time_)) {
          for (std::size_t index = 0; index < nodes_.size(); ++index) {
            const bool is_in_range = (sender == kCameraIndex) != (index == kCameraIndex);
            if (is_in_range && is_running[index]) nodes_[index].handle_frame(time_, time_, transmission->frame);
          }
        }
      }
    }
  }

 private:
  static constexpr std::size_t kCameraIndex = 2;

  NodeContext make_context(std::size_t index) {
    const NodeId id{index == kCameraIndex ? Role::kCamera : Role::kGateway, static_cast<std::uint32_t>(index)};
    return {id, BootId{index + 1}, time_, &radios_[index]};
  }

  MeshNode make_node(std::size_t index, double x_m) {
    return {make_context(index), {{x_m, 0}, Key{1}}, [](MonotonicTime, const DataFrame&) {}};
  }

  MonotonicTime time_{100s};
  std::array<FakeRadio, 3> radios_;
  std::array<MeshNode, 3> nodes_{make_node(0, -500), make_node(1, 2000), make_node(kCameraIndex, 0)};

 protected:
  GatewayClient client{make_context(kCameraIndex), Key{2}, {}, nodes_[kCameraIndex]};
};

TEST_F(GatewayClientTest, LeavesAFailedGatewayWhileNoBlockIsPlanned) {
  run_for(1s, {true, false});
  run_for(1s, {true, true});
  ASSERT_EQ(client.get_primary(), 0U);
  run_for(10s, {false, true});
  EXPECT_EQ(client.get_primary(), 1U);
}

TEST_F(GatewayClientTest, MovesToAGatewayWithALowerShortageAlthoughTheirQueuesAreEqual) {
  run_for(900ms, {true, true});
  const SealScope scope{Key{2}, 2, SealPurpose::kFeedback, BootId{3}};
  const MonotonicTime now{100'900ms};
  std::uint64_t counter = 0;
  const auto select_primary = [&](std::array<double, 2> shortages) {
    for (GatewayId gateway = 0; gateway < shortages.size(); ++gateway) {
      FeedbackMessage feedback{.status_counter = 1, .has_clock_bound = true};
      feedback.grant.shortage = shortages.at(gateway);
      const Bytes payload = seal_message(scope, {BootId{gateway + 1}, ++counter}, encode_feedback(feedback));
      EXPECT_TRUE(client.open_feedback(now, gateway, payload));
    }
    client.select_primary(now, /*elapsed=*/10min);
    return client.get_primary();
  };
  EXPECT_EQ(select_primary({3, 3}), 0U);
  EXPECT_EQ(select_primary({3, 0}), 1U);
}

TEST_F(GatewayClientTest, StaysWatchedWhileTheWatcherCountFalls) {
  run_for(900ms, {true, false});
  const SealScope scope{Key{2}, 2, SealPurpose::kFeedback, BootId{3}};
  MonotonicTime now{100'900ms};
  for (std::uint64_t counter = 1; counter <= 10; ++counter) {
    const FeedbackMessage feedback{.status_counter = 1,
                                   .watcher_count = static_cast<std::uint8_t>(counter == 1 ? 3 : 1)};
    ASSERT_TRUE(client.open_feedback(now, 0, seal_message(scope, {BootId{1}, counter}, encode_feedback(feedback))));
    now += 700ms;
    EXPECT_GT(client.get_watcher_count(now), 0) << "counter " << counter;
  }
  EXPECT_EQ(client.get_watcher_count(now), 1);
  EXPECT_EQ(client.get_watcher_count(now + 3s), 0);
}

TEST_F(GatewayClientTest, EstimatesTheDelayOfFeedbackWithinTheRoundTripOfItsStatus) {
  run_for(900ms, {true, false});
  const SealScope scope{Key{2}, 2, SealPurpose::kFeedback, BootId{3}};
  const MonotonicTime now{100'900ms};
  std::uint64_t counter = 0;
  const auto estimate_delay = [&](Duration age) {
    const Bytes payload = seal_message(scope, {BootId{1}, ++counter}, encode_feedback({.status_counter = 1}));
    return client.open_feedback(now, 0, payload, age).value().gateway_utc.time_since_epoch();
  };
  const Duration first_delay = estimate_delay(0ms);
  const Duration round_trip = estimate_delay(8s);
  EXPECT_GT(round_trip, 500ms);
  EXPECT_LE(round_trip, 900ms);
  EXPECT_EQ(first_delay, round_trip / 2);
  EXPECT_EQ(estimate_delay(100ms), 100ms);
}

TEST_F(GatewayClientTest, HasNoPrimaryDuringAnOutage) {
  run_for(1s, {true, false});
  ASSERT_EQ(client.get_primary(), 0U);
  run_for(3s, {false, false});
  EXPECT_EQ(client.get_primary(), std::nullopt);
  run_for(1s, {true, false});
  EXPECT_EQ(client.get_primary(), 0U);
}

}  // namespace
}  // namespace ridgeline
