#include "testbed/model/radio_emulator.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <numeric>

namespace ridgeline {
namespace {

constexpr NodeId kCamera{Role::kCamera, 0};
constexpr NodeId kGateway{Role::kGateway, 0};
constexpr NodeId kFirstRelay{Role::kRelay, 0};

// The emulator of one node of a chain, with a record of what arrives.
class Transmitter final : private RadioEmulator::Sink {
 public:
  struct Arrival {
    std::size_t link_index;
    Duration time;
    Bytes frame;
  };

  explicit Transmitter(const std::string& tables, NodeId id = kCamera, int hop_count = 1)
      : scenario_(parse_scenario("warmup_s = 0\ntopology = {layout = 'chain', camera_count = 1, hop_count = " +
                                 std::to_string(hop_count) + "}\n" + tables)),
        radio(make_radio_spec(scenario_, build_topology(scenario_), id), BootId{7}, clock_, *this) {}

  MonotonicTime get_node_time(Duration time) const { return clock_.to_monotonic(time); }

  // Sends one frame per `interval` of [start, end) on the first link. Returns whether each was lost.
  std::vector<bool> send_frames(Duration start, Duration end, Duration interval, std::size_t size_bytes = 1250) {
    const Bytes frame(size_bytes);
    std::vector<bool> losses;
    for (Duration time = start; time < end; time += interval) {
      arrivals.clear();
      radio.send(get_node_time(time), radio.get_spec().links[0].neighbor, frame);
      losses.push_back(arrivals.empty());
    }
    return losses;
  }

  double measure_loss(Duration start, Duration end, Duration interval, std::size_t size_bytes = 1250) {
    const std::vector<bool> losses = send_frames(start, end, interval, size_bytes);
    return double(std::count(losses.begin(), losses.end(), true)) / double(losses.size());
  }

 private:
  void deliver_frame(std::size_t link_index, Duration time, ByteView frame) override {
    arrivals.push_back({link_index, time, Bytes(frame.begin(), frame.end())});
  }

  Scenario scenario_;
  NodeClock clock_{BootId{7}, UtcTime{}};

 public:
  RadioEmulator radio;
  std::vector<Arrival> arrivals;
};

constexpr const char* kPerfectRadio = "[radio]\nloss = [0, 0]\ncorruption_rate = 0\nduplication_rate = 0\n";

double compute_bad_share(double mean_loss) { return 0.7 * mean_loss / (0.95 - 0.3 * mean_loss); }

TEST(RadioEmulator, RealizesTheMeanLoss) {
  for (const double mean_loss : {0.029, 0.15, 0.4, 0.95}) {
    Transmitter transmitter(fmt::format("[radio]\nburst_ms = [5, 5]\nloss = [{0}, {0}]", mean_loss));
    EXPECT_NEAR(transmitter.measure_loss(0s, 2000s, 10ms), mean_loss, 0.0035);
  }
}

TEST(RadioEmulator, ScalesOnlyTheGoodStateLossWithFrameSize) {
  Transmitter transmitter("[radio]\nburst_ms = [5, 5]\nloss = [0.4, 0.4]");
  const double bad_share = compute_bad_share(0.4);
  const double expected = bad_share * 0.95 + (1 - bad_share) * (1 - std::pow(1 - 0.12, 50 / 1250.0));
  EXPECT_NEAR(transmitter.measure_loss(0s, 2000s, 10ms, 50), expected, 0.0035);
}

TEST(RadioEmulator, CorrelatesLossesOverTheBurstDuration) {
  Transmitter transmitter("[radio]\nburst_ms = [20, 20]\nloss = [0.2, 0.2]");
  const std::vector<bool> losses = transmitter.send_frames(0s, 1000s, 2ms);
  const double bad_share = compute_bad_share(0.2);
  for (const std::size_t lag : {1, 10, 40}) {
    double both_lost_count = 0;
    for (std::size_t index = lag; index < losses.size(); ++index)
      both_lost_count += losses[index] && losses[index - lag];
    const double state_correlation = std::exp(-2.0 * double(lag) / 20 / (1 - bad_share));
    const double expected = 0.2 * 0.2 + std::pow(0.95 - 0.06, 2) * bad_share * (1 - bad_share) * state_correlation;
    EXPECT_NEAR(both_lost_count / double(losses.size()), expected, 0.005) << "lag " << lag;
  }
}

TEST(FadeProcess, HasExponentialBurstsOfTheMeanDuration) {
  FadeProcess fade(3, 20ms);
  constexpr Duration kInterval = 200us;
  std::vector<Duration> bursts;
  Duration burst{};
  for (Duration time{}; time < 1000s; time += kInterval) {
    if (fade.is_bad(time, 0.2)) {
      burst += kInterval;
    } else if (burst > 0us) {
      bursts.push_back(std::exchange(burst, 0us));
    }
  }
  const double bad_ms = to_milliseconds(std::accumulate(bursts.begin(), bursts.end(), 0us));
  EXPECT_NEAR(bad_ms / 1e6, 0.2, 0.006);
  EXPECT_NEAR(bad_ms / double(bursts.size()), 20, 0.7);
  const auto long_count = std::ranges::count_if(bursts, [](Duration duration) { return duration > 60ms; });
  EXPECT_NEAR(double(long_count) / double(bursts.size()), std::exp(-3), 0.007);
}

TEST(FadeProcess, DoesNotDependOnEarlierQueries) {
  FadeProcess continuous(5, 20ms);
  for (Duration time{}; time < 20s; time += 700us) {
    ASSERT_EQ(continuous.is_bad(time, 0.3), FadeProcess(5, 20ms).is_bad(time, 0.3)) << time.count();
  }
}

TEST(LinkModel, FadesBothDirectionsTogetherOnHalfOfThePairs) {
  const Scenario scenario = parse_scenario("radio.burst_ms = [5, 5]");
  int joint_pair_count = 0;
  constexpr int kPairCount = 1000;
  for (std::uint32_t index = 0; index < kPairCount; ++index) {
    const Site first{.id = {Role::kRelay, index}};
    const Site second{.id = {Role::kRelay, index + 1}};
    FadeProcess forward(make_link_spec(scenario, first, second).fade_seed, 5ms);
    FadeProcess backward(make_link_spec(scenario, second, first).fade_seed, 5ms);
    double bad_count = 0;
    double both_bad_count = 0;
    for (Duration time{}; time < 10s; time += 10ms) {
      if (!forward.is_bad(time, 0.2)) continue;
      ++bad_count;
      both_bad_count += backward.is_bad(time, 0.3);
    }
    if (both_bad_count == bad_count) {
      ++joint_pair_count;
    } else {
      EXPECT_NEAR(both_bad_count / bad_count, 0.3, 0.17);
    }
  }
  EXPECT_NEAR(joint_pair_count, kPairCount / 2.0, 50);
}

TEST(LinkModel, DrawsLossAndBurstDurationFromTheStatedDistributions) {
  const Scenario scenario = parse_scenario("");
  constexpr int kLinkCount = 20'000;
  std::array<int, 4> loss_quartile_counts{};
  std::array<int, 4> burst_quartile_counts{};
  double slow_change = 0;
  double fast_change = 0;
  for (std::uint32_t index = 1; index <= kLinkCount; ++index) {
    const LinkSpec link = make_link_spec(scenario, {}, {.id = {Role::kRelay, index}, .position = {1600, 0}});
    const auto compute_uniform = [&](Duration time) {
      return ((compute_mean_loss(link, 20s, time) - 0.05) / 0.35 - 0.7 * 0.25) / 0.3;
    };
    ++loss_quartile_counts.at(std::size_t(4 * compute_uniform(33s)));
    ++burst_quartile_counts.at(std::size_t(3.9999 * std::log(to_milliseconds(link.mean_burst) / 5) / std::log(20)));
    slow_change += std::abs(compute_uniform(40s) - compute_uniform(0s)) / kLinkCount;
    fast_change = std::max(fast_change, std::abs(compute_uniform(1s) - compute_uniform(0s)));
    ASSERT_EQ(compute_mean_loss(link, 0s, 0s), compute_mean_loss(link, 0s, 99s));
  }
  for (const int count : loss_quartile_counts) EXPECT_NEAR(count, kLinkCount / 4.0, 250);
  for (const int count : burst_quartile_counts) EXPECT_NEAR(count, kLinkCount / 4.0, 250);
  // Two independent uniform values differ by 1/3 on average.
  EXPECT_NEAR(slow_change, 1.0 / 3, 0.01);
  EXPECT_LE(fast_change, 1.0 / 20 + 1e-9);
}

TEST(RadioEmulator, AddsWeatherWhileAnEndIsInsideTheMovingCell) {
  Transmitter transmitter(R"(
    radio = {loss = [0.1, 0.1], burst_ms = [1, 1]}
    [[event]]
    at_s = 100
    action = "weather"
    center_km = [-1, 0]
    radius_km = 2
    velocity_km_s = [-0.005, 0]
    extra_loss = 0.4
    ramp_s = 100
    [[event]]
    at_s = 400
    action = "weather"
    center_km = [2.88, 0]
    radius_km = 0.1
    extra_loss = 1
    duration_s = 100)");
  Duration start{};
  for (const double expected : {0.1, 0.3, 0.5, 0.1, 0.95, 0.1}) {
    EXPECT_NEAR(transmitter.measure_loss(start, start + 100s, 5ms), expected, 0.012) << to_seconds(start) << " s";
    start += 100s;
  }
}

TEST(RadioEmulator, SerializesFramesAtItsRate) {
  Transmitter transmitter(std::string(kPerfectRadio) + "rate_mbit_s = 8\nhop_delay_ms = 3");
  const MonotonicTime now = transmitter.get_node_time(1s);
  for (int count = 0; count < 100; ++count) transmitter.radio.send(now, kGateway, Bytes(972));
  EXPECT_EQ(transmitter.radio.get_backlog(now), 100ms);
  EXPECT_EQ(transmitter.arrivals.front().time, 1s + 1ms + 3ms);
  EXPECT_EQ(transmitter.arrivals.back().time, 1s + 100ms + 3ms);

  transmitter.radio.set_rate_factor(0.25);
  transmitter.radio.send(now, kGateway, Bytes(972));
  EXPECT_EQ(transmitter.arrivals.back().time, 1s + 104ms + 3ms);
  EXPECT_EQ(transmitter.radio.get_counters().airtime_bytes, 101'000);
  EXPECT_EQ(transmitter.radio.get_backlog(transmitter.get_node_time(2s)), 0us);
}

TEST(RadioEmulator, BoundsItsBacklog) {
  Transmitter transmitter(std::string(kPerfectRadio) + "rate_mbit_s = 8");
  for (int count = 0; count < 1500; ++count)
    transmitter.radio.send(transmitter.get_node_time(0s), kGateway, Bytes(972));
  EXPECT_EQ(transmitter.arrivals.size(), 1000);
  EXPECT_EQ(transmitter.radio.get_counters().frames_overflowed, 500);
}

TEST(RadioEmulator, ChargesABroadcastOnceAndLosesItIndependently) {
  Transmitter transmitter("radio = {loss = [0.4, 0.4], burst_ms = [1, 1], duplication_rate = 0}", kFirstRelay, 2);
  constexpr int kCount = 20'000;
  int both_received_count = 0;
  for (int index = 0; index < kCount; ++index) {
    transmitter.arrivals.clear();
    transmitter.radio.broadcast(transmitter.get_node_time(index * 10ms), Bytes(1250));
    both_received_count += transmitter.arrivals.size() == 2 ? 1 : 0;
  }
  EXPECT_NEAR(both_received_count / double{kCount}, 0.6 * 0.6, 0.012);
  EXPECT_EQ(transmitter.radio.get_counters().airtime_bytes, kCount * (1250 + 28));
  EXPECT_EQ(transmitter.radio.get_counters().frames_sent, 2 * kCount);
}

TEST(RadioEmulator, ReachesOnlyNeighbors) {
  Transmitter transmitter(kPerfectRadio, kCamera, 2);
  transmitter.radio.send(transmitter.get_node_time(0s), kGateway, Bytes(100));
  EXPECT_TRUE(transmitter.arrivals.empty());
  EXPECT_EQ(transmitter.radio.get_counters().airtime_bytes, 128);
}

TEST(RadioEmulator, CorruptsAndDuplicatesAtTheStatedRates) {
  Transmitter transmitter("radio = {loss = [0, 0], corruption_rate = 0.1, duplication_rate = 0.2}");
  const Bytes frame(4, 0x5A);
  for (int index = 0; index < 50'000; ++index)
    transmitter.radio.send(transmitter.get_node_time(index * 1ms), kGateway, frame);
  const auto corrupted_count =
      std::ranges::count_if(transmitter.arrivals, [&](const auto& arrival) { return arrival.frame != frame; });
  EXPECT_NEAR(double(transmitter.arrivals.size()), 60'000, 300);
  EXPECT_NEAR(double(corrupted_count), 6000, 300);
}

TEST(RadioSpec, SurvivesSerializationAndRejectsTruncation) {
  const Transmitter transmitter(
      "event = [{at_s = 1, action = 'weather', center_km = [1, 2], radius_km = 3, extra_loss = 0.5}]", kFirstRelay, 2);
  const RadioSpec& spec = transmitter.radio.get_spec();
  const Bytes bytes = serialize_radio_spec(spec);
  const std::optional<RadioSpec> parsed = parse_radio_spec(bytes);
  ASSERT_TRUE(parsed);
  EXPECT_EQ(serialize_radio_spec(*parsed), bytes);
  EXPECT_EQ(parsed->links.at(1).neighbor, kGateway);
  EXPECT_EQ(parsed->links.at(1).fade_seed, spec.links.at(1).fade_seed);
  EXPECT_EQ(parsed->weather.at(0).extra_loss, 0.5);
  for (std::size_t size = 0; size < bytes.size(); ++size) EXPECT_FALSE(parse_radio_spec(ByteView(bytes).first(size)));
}

TEST(NodeClock, DriftsWithinFiftyPartsPerMillionAndInvertsExactly) {
  double max_drift = 0;
  for (std::uint64_t boot = 0; boot < 200; ++boot) {
    const NodeClock clock(BootId{boot}, UtcTime{});
    max_drift =
        std::max(max_drift, std::abs(to_seconds(clock.to_monotonic(1000s) - clock.to_monotonic(0s)) / 1000 - 1));
    EXPECT_NE(clock.to_monotonic(0s), NodeClock(BootId{boot + 1}, UtcTime{}).to_monotonic(0s));
    for (Duration offset{}; offset < 1000h; offset = offset * 2 + 1us) {
      const MonotonicTime deadline = clock.to_monotonic(0s) + offset;
      ASSERT_GE(clock.to_monotonic(clock.to_testbed(deadline)), deadline);
      ASSERT_LT(clock.to_monotonic(clock.to_testbed(deadline) - 1us), deadline);
    }
    EXPECT_EQ(clock.to_testbed(kNever), Duration::max());
    EXPECT_LT(clock.to_testbed(kDistantPast), 0us);
  }
  EXPECT_NEAR(max_drift, 49e-6, 1e-6);
}

TEST(NodeClock, StepsOnlyTheWallClock) {
  NodeClock clock(BootId{1}, UtcTime{1000s});
  const MonotonicTime now = clock.to_monotonic(5s);
  clock.set_wall_clock_offset(-100s);
  EXPECT_EQ(clock.to_monotonic(5s), now);
  EXPECT_NEAR(to_seconds(clock.get_utc(now).time_since_epoch()), 905, 2e-6);
}

}  // namespace
}  // namespace ridgeline
