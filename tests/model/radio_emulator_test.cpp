#include "testbed/model/radio_emulator.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "testbed/model/node_clock.h"

namespace ridgeline {
namespace {

using testing::ElementsAre;

constexpr NodeId kCamera{Role::kCamera, 0};
constexpr NodeId kGateway{Role::kGateway, 0};
constexpr NodeId kFirstRelay{Role::kRelay, 0};

// The emulator of one node of a chain, with a record of what arrives.
class Transmitter final : private RadioEmulator::Sink {
 public:
  struct Arrival {
    Duration time;
    RadioEmulator::Airtime airtime;
    Bytes frame;
  };

  explicit Transmitter(const std::string& tables, NodeId id = kCamera, int hop_count = 1)
      : scenario_(parse_scenario("warmup_s = 0\ntopology = {layout = 'chain', camera_count = 1, hop_count = " +
                                 std::to_string(hop_count) + "}\n" + tables)),
        radio(make_radio_spec(scenario_, build_topology(scenario_), id), BootId{7}, *this) {}

  void send(Duration time, NodeId receiver, const Bytes& frame) { radio.transmit(time, {&receiver, 1}, frame); }
  void broadcast(Duration time, const Bytes& frame) { radio.transmit(time, radio.get_neighbors(), frame); }
  [[nodiscard]] std::vector<Duration> list_arrival_times() const {
    std::vector<Duration> times(arrivals.size());
    std::ranges::transform(arrivals, times.begin(), &Arrival::time);
    return times;
  }

  // Sends one frame per `interval` of [start, end) on the first link. Returns whether each was lost.
  std::vector<bool> send_frames(Duration start, Duration end, Duration interval, std::size_t size_bytes = 1250) {
    const Bytes frame(size_bytes);
    std::vector<bool> losses;
    for (Duration time = start; time < end; time += interval) {
      arrivals.clear();
      send(time, radio.get_spec().links[0].neighbor, frame);
      losses.push_back(arrivals.empty());
    }
    return losses;
  }

  double measure_loss(Duration start, Duration end, Duration interval, std::size_t size_bytes = 1250) {
    const std::vector<bool> losses = send_frames(start, end, interval, size_bytes);
    return double(std::count(losses.begin(), losses.end(), true)) / double(losses.size());
  }

 private:
  void deliver_frame(const RadioEmulator::Delivery& delivery) override {
    arrivals.push_back({delivery.arrival_time, delivery.airtime, Bytes(delivery.frame.begin(), delivery.frame.end())});
  }

  Scenario scenario_;

 public:
  RadioEmulator radio;
  std::vector<Arrival> arrivals;
};

constexpr const char* kPerfectRadio = "[radio]\nloss = [0, 0]\ncorruption_rate = 0\nduplication_rate = 0\n";

double compute_bad_share(double mean_loss) { return 0.7 * mean_loss / (1 - 0.3 * mean_loss); }

TEST(RadioEmulator, RealizesTheMeanLoss) {
  for (const double mean_loss : {0.029, 0.15, 0.4, 0.95}) {
    Transmitter transmitter(fmt::format("[radio]\nburst_ms = [5, 5]\nloss = [{0}, {0}]", mean_loss));
    EXPECT_NEAR(transmitter.measure_loss(0s, 2000s, 10ms), mean_loss, 0.0035);
  }
}

TEST(RadioEmulator, ScalesOnlyTheGoodStateLossWithFrameSize) {
  Transmitter transmitter("[radio]\nburst_ms = [5, 5]\nloss = [0.4, 0.4]");
  const double bad_share = compute_bad_share(0.4);
  const double expected = bad_share + (1 - bad_share) * (1 - std::pow(1 - 0.12, 50 / 1250.0));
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
    const double expected = 0.2 * 0.2 + std::pow(1 - 0.06, 2) * bad_share * (1 - bad_share) * state_correlation;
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
  const Duration now = 1s;
  for (int count = 0; count < 100; ++count) transmitter.send(now, kGateway, Bytes(972));
  EXPECT_EQ(transmitter.arrivals.front().time, 1s + 1ms + 3ms);
  EXPECT_EQ(transmitter.arrivals.back().time, 1s + 100ms + 3ms);

  transmitter.radio.set_throttle(0.25, Duration::max());
  transmitter.send(now, kGateway, Bytes(972));
  EXPECT_EQ(transmitter.arrivals.back().time, 1s + 104ms + 3ms);
  EXPECT_EQ(transmitter.radio.get_counters().airtime_bytes, 101'000);
}

TEST(RadioEmulator, BoundsItsBacklog) {
  Transmitter transmitter(std::string(kPerfectRadio) + "rate_mbit_s = 8");
  for (int count = 0; count < 1500; ++count) transmitter.send(0s, kGateway, Bytes(972));
  EXPECT_EQ(transmitter.arrivals.size(), 256);
  EXPECT_EQ(transmitter.radio.get_counters().frames_overflowed, 1500 - 256);
  for (int count = 0; count < 20; ++count) transmitter.send(10ms, kGateway, Bytes(972));
  EXPECT_EQ(transmitter.arrivals.size(), 266);
}

TEST(RadioEmulator, FinishesItsQueueAtTheFullRateAfterAThrottle) {
  Transmitter transmitter(std::string(kPerfectRadio) + "rate_mbit_s = 8\nhop_delay_ms = 0");
  transmitter.radio.set_throttle(0.01, 150ms);
  for (int count = 0; count < 3; ++count) transmitter.send(0s, kGateway, Bytes(972));
  EXPECT_THAT(transmitter.list_arrival_times(), ElementsAre(100ms, 150'500us, 151'500us));
}

TEST(RadioEmulator, ChargesTheAccessOverheadOncePerAggregate) {
  Transmitter transmitter(std::string(kPerfectRadio) + "rate_mbit_s = 8\naccess_overhead_us = 200", kFirstRelay, 2);
  const auto count_aggregates = [&](Duration time, const std::vector<NodeId>& receivers) {
    for (const NodeId receiver : receivers) transmitter.send(time, receiver, Bytes(972));
    return (transmitter.radio.get_idle_time() - time - std::ssize(receivers) * 1ms) / 200us;
  };
  EXPECT_EQ(count_aggregates(0s, std::vector(32, kGateway)), 1);
  EXPECT_EQ(count_aggregates(1s, std::vector(33, kGateway)), 2);
  EXPECT_EQ(count_aggregates(2s, {kGateway, kCamera, kCamera, kGateway}), 3);
  EXPECT_EQ(count_aggregates(transmitter.radio.get_idle_time(), {kGateway}), 1);
  transmitter.broadcast(3s, Bytes(972));
  EXPECT_EQ(transmitter.radio.get_idle_time(), 3s + 2 * 1200us);
  EXPECT_EQ(transmitter.radio.get_counters().airtime_bytes, 72 * 1000 + 9 * 200);
}

TEST(RadioEmulator, DrawsADelayPerAggregateAndKeepsTheOrder) {
  Transmitter transmitter(std::string(kPerfectRadio) + "rate_mbit_s = 8\nhop_delay_ms = [2, 8]");
  double total_delay_ms = 0;
  for (Duration time{}; time < 1000s; time += 1s) {
    transmitter.arrivals.clear();
    for (int count = 0; count < 2; ++count) transmitter.send(time, kGateway, Bytes(972));
    const Duration delay = transmitter.arrivals[0].time - time - 1ms;
    ASSERT_TRUE(delay >= 2ms && delay <= 8ms);
    ASSERT_EQ(transmitter.arrivals[1].time, transmitter.arrivals[0].time + 1ms);
    total_delay_ms += to_milliseconds(delay);
  }
  EXPECT_NEAR(total_delay_ms / 1000, 5, 0.2);
  for (Duration time = 1000s; time < 1001s; time += 2ms) transmitter.send(time, kGateway, Bytes(972));
  EXPECT_TRUE(std::ranges::is_sorted(transmitter.list_arrival_times()));
}

TEST(RadioEmulator, RetriesCostAirtimeAndCannotCrossALongFade) {
  const std::string radio = "[radio]\nloss = [0.3, 0.3]\nmac_retry_limit = 7\nduplication_rate = 0\nburst_ms = ";
  Transmitter short_fades(radio + "[0.01, 0.01]");
  EXPECT_LT(short_fades.measure_loss(0s, 100s, 5ms), 0.001);
  const RadioCounters& counters = short_fades.radio.get_counters();
  EXPECT_NEAR(double(counters.frames_sent) / 20'000, 1 / 0.7, 0.02);
  EXPECT_EQ(counters.airtime_bytes, counters.frames_sent * (1250 + 28));
  // The share of time in the bad state.
  EXPECT_NEAR(Transmitter(radio + "[100, 100]").measure_loss(0s, 1000s, 10ms), 0.21 / 0.91, 0.02);
}

TEST(RadioEmulator, ReceptionOccupiesAHalfDuplexRadioExceptAtAGateway) {
  const std::string radio =
      std::string(kPerfectRadio) + "rate_mbit_s = 8\nhalf_duplex = true\naccess_overhead_us = 200";
  Transmitter camera(radio);
  for (int count = 0; count < 3; ++count) camera.send(0s, kGateway, Bytes(972));
  for (const auto& [id, expected_time] : {std::pair{kFirstRelay, 3200us}, {kGateway, 0us}}) {
    Transmitter receiver(radio, id, 2);
    for (const auto& arrival : camera.arrivals) receiver.radio.add_reception(kCamera, 0s, arrival.airtime);
    EXPECT_EQ(receiver.radio.get_idle_time(), expected_time);
  }
}

TEST(RadioEmulator, LowersALinksRateInRain) {
  // The link is 2.88 km long, so its SNR is 13.4 dB, and 4.7 dB in the rain.
  Transmitter transmitter(
      std::string(kPerfectRadio) +
      "rate_mbit_s = 20\nhop_delay_ms = 0\nlink_rates = true\nsnr_at_range_db = 12\nshadowing_db = 0\n"
      "[[event]]\nat_s = 1\nduration_s = 1\naction = 'weather'\ncenter_km = [0, 0]\nradius_km = 1\n"
      "attenuation_db_km = 3");
  for (const Duration time : {0s, 1s, 2s}) transmitter.send(time, kGateway, Bytes(972));
  EXPECT_THAT(transmitter.list_arrival_times(), ElementsAre(1ms, 1008ms, 2001ms));
}

TEST(RadioEmulator, GivesEachSectorItsOwnQueueAndAirtime) {
  Transmitter transmitter(
      std::string(kPerfectRadio) +
          "rate_mbit_s = 8\nhop_delay_ms = 0\nrelay_sectors = 4\nqueue_frames = 2\nhalf_duplex = true",
      kFirstRelay, 2);
  EXPECT_NE(transmitter.radio.get_radio_index(kCamera), transmitter.radio.get_radio_index(kGateway));
  transmitter.radio.add_reception(kGateway, 0s, 10ms);
  for (int count = 0; count < 3; ++count) transmitter.broadcast(0s, Bytes(972));
  EXPECT_THAT(transmitter.list_arrival_times(), ElementsAre(1ms, 11ms, 2ms, 12ms));
}

TEST(RadioEmulator, ChargesABroadcastOnceAndLosesItIndependently) {
  Transmitter transmitter("radio = {loss = [0.4, 0.4], burst_ms = [1, 1], duplication_rate = 0}", kFirstRelay, 2);
  constexpr int kCount = 20'000;
  int both_received_count = 0;
  for (int index = 0; index < kCount; ++index) {
    transmitter.arrivals.clear();
    transmitter.broadcast(index * 10ms, Bytes(1250));
    both_received_count += transmitter.arrivals.size() == 2 ? 1 : 0;
  }
  EXPECT_NEAR(both_received_count / double{kCount}, 0.6 * 0.6, 0.012);
  EXPECT_EQ(transmitter.radio.get_counters().airtime_bytes, kCount * (1250 + 28));
  EXPECT_EQ(transmitter.radio.get_counters().frames_sent, 2 * kCount);
}

TEST(RadioEmulator, ReachesOnlyNeighbors) {
  Transmitter transmitter(kPerfectRadio, kCamera, 2);
  transmitter.send(0s, kGateway, Bytes(100));
  EXPECT_TRUE(transmitter.arrivals.empty());
  EXPECT_EQ(transmitter.radio.get_counters().airtime_bytes, 128);
}

TEST(RadioEmulator, CorruptsAndDuplicatesAtTheStatedRates) {
  Transmitter transmitter("radio = {loss = [0, 0], corruption_rate = 0.1, duplication_rate = 0.2}");
  const Bytes frame(4, 0x5A);
  for (int index = 0; index < 50'000; ++index) transmitter.send(index * 1ms, kGateway, frame);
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
