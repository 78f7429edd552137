// Delay that a node's own frames did not cause does not throttle it, and no disturbance outlasts its cause by 5 s.
#include <gtest/gtest.h>

#include "mesh/test_mesh.h"

namespace ridgeline {
namespace {

constexpr NodeId kRelay = TestMesh::get_relay_id(0);

class RateRecoveryTest : public testing::TestWithParam<int>, protected TestMesh {
 protected:
  // Sends `burst_size` packets every 40 ms, and ten times as many once a second. Returns the share that arrived
  // within `max_latency`, of those that were sent at least that long before the end.
  double stream_video(Duration duration, int burst_size, Duration max_latency = 400ms) {
    std::map<std::uint64_t, MonotonicTime> send_times;
    stations.at(kGateway).deliveries.clear();
    const MonotonicTime end_time = now + duration;
    run_for(duration, [&] {
      add_foreign_traffic();
      if (now.time_since_epoch() % 40ms != 0us) return;
      for (int count = burst_size * (now.time_since_epoch() % 1s == 0us ? 10 : 1); count > 0; --count) {
        const std::uint64_t number = send_packet({});
        if (now + max_latency <= end_time) send_times[number] = now;
      }
    });
    std::set<std::uint64_t> timely_numbers;
    for (const Delivery& delivery : list_deliveries(PacketKind::kVideo)) {
      const auto sent = send_times.find(ByteReader(delivery.payload).read<std::uint64_t>());
      if (sent != send_times.end() && delivery.time - sent->second <= max_latency) timely_numbers.insert(sent->first);
    }
    return static_cast<double>(timely_numbers.size()) / static_cast<double>(send_times.size());
  }

  // As a TCP sender does, keeps the queue of the relay's radio between 70 and 100% of `foreign_backlog`.
  void add_foreign_traffic() {
    FakeRadio& radio = *stations.at(kRelay).radio;
    const Duration backlog = foreign_backlog * (70 + now.time_since_epoch() % 3s / 100ms) / 100;
    while (radio.compute_backlog(now) < backlog) radio.send(now, kRelay, Bytes(1400));
  }

  double measure_share_under_jitter() {
    boot_columns({1, 1});
    stream_video(1s, packet_count);
    set_jitter(draw_duration(20ms, 60ms));
    stream_video(5s, packet_count);
    return stream_video(15s, packet_count, 1s);
  }

  void set_jitter(Duration max_jitter) {
    draw_extra_delay = [this, max_jitter] { return Duration{random.draw_index(max_jitter.count())}; };
  }
  Duration draw_duration(Duration low, Duration high) {
    return low + Duration{random.draw_index((high - low).count())};
  }

  Random random{static_cast<std::uint64_t>(GetParam())};
  Duration foreign_backlog{};
  // 0.4 to 4.4 Mbit/s.
  int packet_count = 1 + GetParam() % 4 * 11 / 3;
};

TEST_P(RateRecoveryTest, VideoFlowsThroughJitter) { EXPECT_GT(measure_share_under_jitter(), 0.99); }

TEST_P(RateRecoveryTest, VideoFlowsBesideForeignTraffic) {
  boot_columns({1});
  stations.at(kRelay).radio->set_rate(DataRate{20'000'000});
  stream_video(1s, packet_count);
  foreign_backlog = draw_duration(30ms, 200ms);
  stream_video(5s, packet_count);
  EXPECT_GT(stream_video(10s, packet_count, 1s), 0.95);
}

TEST_P(RateRecoveryTest, TheFullRateReturnsWithinFiveSecondsOfAnyDisturbance) {
  constexpr DataRate kTrueRate{10'000'000};
  boot_columns({1});
  FakeRadio& radio = *stations.at(kRelay).radio;
  radio.set_rate(kTrueRate);
  for (int kind = 0; kind < 4; ++kind) {
    SCOPED_TRACE(kind);
    if (kind == 0) radio.set_rate(DataRate{30'000 << random.draw_index(5)});
    if (kind == 1) set_jitter(draw_duration(20ms, 300ms));
    if (kind == 2) foreign_backlog = draw_duration(50ms, 500ms);
    if (kind == 3) draw_extra_delay = [delay = draw_duration(20ms, 200ms)] { return delay; };
    stream_video(draw_duration(2s, 12s), packet_count);
    radio.set_rate(kTrueRate);
    draw_extra_delay = nullptr;
    foreign_backlog = 0us;
    // The frames that the radio has already accepted leave at the old rate.
    stream_video(radio.compute_backlog(now) + 5s, packet_count);
    // 70% of the true rate.
    EXPECT_GT(stream_video(2s, 19, 500ms), 0.99);
  }
}

TEST_P(RateRecoveryTest, ASlowRadioDoesNotThrottleTheNodesOtherRadio) {
  boot_columns({1, 2});
  stream_video(1s, 24);
  link_radios[{kRelay, get_relay_id(1)}].set_rate(DataRate{250'000 << GetParam() % 5});
  stream_video(5s, 24);
  EXPECT_GT(stream_video(5s, 24, 1s), 0.99);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RateRecoveryTest, testing::Range(0, 12));

class HeavyJitterTest : public RateRecoveryTest {};

TEST_P(HeavyJitterTest, BurstsOfSeveralMegabitsPerSecondFlow) { EXPECT_GT(measure_share_under_jitter(), 0.99); }

INSTANTIATE_TEST_SUITE_P(Seeds, HeavyJitterTest, testing::Values(31, 43, 63, 75, 79));

class ShortRadioQueueTest : public testing::TestWithParam<int>, protected TestMesh {};

TEST_P(ShortRadioQueueTest, OverflowIsRareAndMarksPacketsAsCongested) {
  boot_columns({1}, {.protocol = {.link_retry_limit = 0}});
  FakeRadio& radio = *stations.at(kRelay).radio;
  radio.set_rate(DataRate{20'000'000});
  radio.set_capacity(GetParam());
  // The number of each packet is its index.
  std::vector<MonotonicTime> send_times;
  run_for(12s, [&] {
    if (now.time_since_epoch() % 100ms != 0us) return;
    for (int count = 0; count < 140; ++count) send_packet({});
    send_times.resize(send_times.size() + 140, now);
  });
  run_for(1s);
  // By half second, as in blocks.
  std::map<std::int64_t, int> lost_counts;
  std::set<std::int64_t> marked_blocks;
  for (const MonotonicTime time : send_times) ++lost_counts[(time - send_times.front()) / 500ms];
  for (const Delivery& delivery : list_deliveries(PacketKind::kVideo)) {
    const auto block = (send_times.at(ByteReader(delivery.payload).read<std::uint64_t>()) - send_times.front()) / 500ms;
    --lost_counts[block];
    if (delivery.header.is_congested) marked_blocks.insert(block);
  }
  int total_lost_count = 0;
  for (const auto& [block, lost_count] : lost_counts) {
    if (block < 8) continue;
    total_lost_count += lost_count;
    EXPECT_TRUE(lost_count < 7 || marked_blocks.contains(block)) << "block " << block << " lost " << lost_count;
  }
  EXPECT_LT(total_lost_count, 0.05 * 16 * 700);
}

INSTANTIATE_TEST_SUITE_P(Frames, ShortRadioQueueTest, testing::Values(8, 16, 24, 32));

}  // namespace
}  // namespace ridgeline
