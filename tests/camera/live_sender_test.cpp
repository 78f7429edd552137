#include "camera/live_sender.h"

#include <gtest/gtest.h>

#include "mesh/fake_radio.h"

namespace ridgeline {
namespace {

// A camera between two gateways that send no feedback. Gateway 0 is its primary.
class LiveSenderTest : public testing::Test {
 protected:
  void SetUp() override {
    run_for(1s, {true, false});
    run_for(1s, {true, true});
    set_conditions({});
  }

  void set_conditions(const SendScheduler::Conditions& conditions) {
    uplink_.scheduler.set_conditions(now, conditions);
  }

  void run_for(Duration duration, std::array<bool, 2> are_gateways_running = {true, true}) {
    const std::array<bool, 3> is_running{are_gateways_running[0], are_gateways_running[1], true};
    const std::array<MeshNode*, 3> nodes{&gateways_.front(), &gateways_.back(), &uplink_.mesh};
    for (const MonotonicTime end_time = now + duration; now < end_time; now += 1ms) {
      uplink_.gateway_client.select_primary(now, 0us);
      uplink_.gateway_client.send_statuses(now, {});
      sender.poll(now);
      for (std::size_t source = 0; source < nodes.size(); ++source) {
        if (!is_running[source]) continue;
        nodes[source]->poll(now);
        while (const auto transmission = radios_[source].take_transmission(now)) {
          for (std::size_t index = 0; index < nodes.size(); ++index) {
            const bool is_in_range = (source == kCameraIndex) != (index == kCameraIndex);
            if (is_in_range && is_running[index]) nodes[index]->handle_frame(now, now, transmission->frame);
          }
        }
      }
    }
  }

  // Sends a whole block that has just closed.
  void send_block(std::uint32_t sequence) {
    const Bytes media(20'000, 1);
    BlockHeader header;
    header.id = {1, sequence};
    header.capture_time = now - kBlockDuration;
    sender.open_block(now, {header, media.size(), now});
    sender.append_segment({media, 1, kBlockDuration, 0us, true}, media.size());
  }

  void confirm_blocks_after(Duration delay, std::uint32_t block_count) {
    for (std::uint32_t sequence = 0; sequence < block_count; ++sequence) {
      send_block(sequence);
      run_for(delay);
      FeedbackMessage feedback;
      feedback.confirmations[StreamKind::kMain] = {sequence, 1};
      sender.handle_feedback(now, 0, feedback);
    }
  }

  // Answers the oldest status that the camera still accepts an answer to.
  void answer_status(GatewayId gateway, bool is_turned_away) {
    const SealScope scope{Key{2}, kCameraIndex, SealPurpose::kFeedback, BootId{kCameraIndex + 1}};
    FeedbackMessage feedback;
    feedback.has_clock_bound = true;
    feedback.is_turned_away = is_turned_away;
    for (feedback.status_counter = 1; feedback.status_counter < 100; ++feedback.status_counter) {
      const Bytes payload = seal_message(scope, {BootId{gateway + 1}, 1}, encode_feedback(feedback));
      if (uplink_.gateway_client.open_feedback(now, gateway, payload)) return;
    }
    FAIL() << "no status of the camera can be answered";
  }

  [[nodiscard]] Duration choose_block_duration(Duration source_latency = {}) const {
    return uplink_.choose_block_duration(sender.get_peak_confirmation_delay(), source_latency);
  }
  [[nodiscard]] std::optional<GatewayId> get_primary() const { return uplink_.gateway_client.get_primary(); }

  MonotonicTime now{100s};
  // Of the video packets at each gateway.
  std::array<Bid, 2> max_bids{};
  int packet_count = 0;
  int essential_packet_count = 0;

 private:
  static constexpr std::size_t kCameraIndex = 2;

  NodeContext make_context(std::size_t index) {
    const NodeId id{index == kCameraIndex ? Role::kCamera : Role::kGateway, static_cast<std::uint32_t>(index)};
    return {id, BootId{index + 1}, now, &radios_[index]};
  }

  MeshNode make_gateway(std::size_t index, double x_m) {
    return {make_context(index), {{x_m, 0}, Key{1}}, [this, index](MonotonicTime, const DataFrame& frame) {
              if (frame.header.kind != PacketKind::kVideo) return;
              max_bids[index] = std::max(max_bids[index], frame.header.bid);
              ++packet_count;
              essential_packet_count += frame.header.priority == Priority::kEssential ? 1 : 0;
            }};
  }

  std::array<FakeRadio, 3> radios_;
  std::array<MeshNode, 2> gateways_{make_gateway(0, -500), make_gateway(1, 2000)};
  Uplink uplink_{make_context(kCameraIndex), {{0, 0}, Key{1}}, Key{2}, [](MonotonicTime, const DataFrame&) {}};
  Observer observer_;

 protected:
  LiveSender sender{StreamKind::kMain, uplink_, observer_};
};

TEST_F(LiveSenderTest, ABlockThatIsResentToAnotherGatewayBidsItsAge) {
  send_block(0);
  run_for(50ms);
  ASSERT_GT(packet_count, 0);
  run_for(1800ms, {false, true});
  EXPECT_GT(max_bids[1], max_bids[0] + 1s);
}

TEST_F(LiveSenderTest, BlocksKeepTheirDurationWhileConfirmationsAreFast) {
  EXPECT_EQ(choose_block_duration(), kBlockDuration);
  confirm_blocks_after(400ms, 2);
  EXPECT_EQ(choose_block_duration(), kBlockDuration);
}

TEST_F(LiveSenderTest, SlowConfirmationsLengthenBlocksOnlyAsFarAsTheyStayInTime) {
  confirm_blocks_after(900ms, 1);
  EXPECT_EQ(choose_block_duration(), 667ms);
  EXPECT_EQ(choose_block_duration(/*source_latency=*/450ms), 600ms);
  EXPECT_EQ(choose_block_duration(/*source_latency=*/1s), kBlockDuration);
}

TEST_F(LiveSenderTest, AnOverdueBlockStaysWithAGatewayThatWorks) {
  send_block(0);
  run_for(50ms);
  const int source_count = packet_count;
  answer_status(0, /*is_turned_away=*/true);
  answer_status(1, /*is_turned_away=*/false);
  run_for(1s);
  ASSERT_EQ(get_primary(), 1U);
  ASSERT_TRUE(sender.has_overdue_block(now));
  // The probe.
  EXPECT_EQ(packet_count, source_count + 1);
}

TEST_F(LiveSenderTest, ABlockOnASlowRouteIsOverdueInTimeForTheSubstream) {
  confirm_blocks_after(700ms, 10);
  send_block(10);
  run_for(800ms);
  EXPECT_FALSE(sender.has_overdue_block(now));
  run_for(150ms);
  EXPECT_TRUE(sender.has_overdue_block(now));
}

TEST_F(LiveSenderTest, AProbeDoesNotPassItsBlocksQueuedSymbols) {
  send_block(0);
  run_for(100ms);
  const int source_count = packet_count;
  run_for(1s);
  EXPECT_EQ(packet_count, source_count + 1);
  EXPECT_EQ(essential_packet_count, 0);
}

TEST_F(LiveSenderTest, RepairsHalfABlockOnACongestedRouteAndAgainAtTheNextReport) {
  confirm_blocks_after(700ms, 10);
  set_conditions({.queue_delay = 200ms});
  packet_count = 0;
  send_block(10);
  run_for(100ms);
  const int source_count = packet_count;
  const int missing_count = source_count / 2;
  FeedbackMessage feedback;
  feedback.overdue_blocks = {{StreamKind::kMain, 10, static_cast<std::uint16_t>(source_count - missing_count)}};
  for (const int report_count : {1, 2}) {
    sender.handle_feedback(now, 0, feedback);
    run_for(300ms);
    EXPECT_EQ(packet_count, source_count + report_count * missing_count);
  }
}

}  // namespace
}  // namespace ridgeline
