#include "testbed/simulator/mac_scheduler.h"

#include <gmock/gmock.h>

#include <deque>

namespace ridgeline {
namespace {

using testing::ElementsAre;

constexpr NodeId kCamera{Role::kCamera, 0};
constexpr NodeId kGateway{Role::kGateway, 0};
constexpr NodeId make_relay_id(std::uint32_t index) { return {Role::kRelay, index}; }

// A lossless chain on which a frame takes 1 ms, and an aggregate 1 ms more: the camera, five relays and the gateway.
class ScheduledChain final : private RadioEmulator::Sink {
 public:
  explicit ScheduledChain(const std::string& radio_keys, const std::vector<std::string>& overrides = {})
      : scenario_(
            parse_scenario("topology = {layout = 'chain', camera_count = 1, hop_count = 6}\n"
                           "[radio]\nmac_scheduler = true\nloss = [0, 0]\ncorruption_rate = 0\n"
                           "duplication_rate = 0\nhop_delay_ms = 0\nrate_mbit_s = 8\naccess_overhead_us = 1000\n" +
                               radio_keys,
                           "scenario.toml", overrides)),
        topology_(build_topology(scenario_)),
        scheduler_(scenario_, topology_) {
    for (const Site& site : topology_.sites) {
      scheduler_.attach_emulator(0us, site.id,
                                 emulators_.emplace_back(make_radio_spec(scenario_, topology_, site.id), BootId{1},
                                                         static_cast<Sink&>(*this)));
      emulators_.back().count_airtime_in(airtime_.emplace_back());
    }
  }

  void send_frames(NodeId sender, NodeId receiver, int frame_count = 1) {
    for (int count = 0; count < frame_count; ++count)
      scheduler_.enqueue_frame(0us, sender, get_emulator(sender).find_link(receiver), Bytes(972));
  }

  // Runs for a second, and returns the arrival times in whole milliseconds, ascending.
  std::vector<int> collect_arrivals_ms() {
    for (Duration step{}; step < 1s; step += kStep) scheduler_.run_step(step);
    std::ranges::sort(arrivals_ms_);
    return arrivals_ms_;
  }

  RadioEmulator& get_emulator(NodeId id) { return emulators_[topology_.get_site_index(id)]; }
  MacScheduler& get_scheduler() { return scheduler_; }

 private:
  void deliver_frame(const RadioEmulator::Delivery& delivery) override {
    arrivals_ms_.push_back(static_cast<int>(delivery.arrival_time / 1ms));
  }

  Scenario scenario_;
  Topology topology_;
  MacScheduler scheduler_;
  std::deque<std::array<RadioAirtime, 2>> airtime_;
  std::deque<RadioEmulator> emulators_;
  std::vector<int> arrivals_ms_;
};

TEST(MacScheduler, AggregatesTheFramesForOneReceiverUpTo4Ms) {
  ScheduledChain chain("");
  for (int count = 0; count < 4; ++count) {
    chain.send_frames(make_relay_id(0), make_relay_id(1));
    if (count == 0) chain.send_frames(make_relay_id(0), kCamera);
  }
  EXPECT_THAT(chain.collect_arrivals_ms(), ElementsAre(2, 3, 4, 6, 8));
}

TEST(MacScheduler, AggregatesAtMost32Frames) {
  ScheduledChain chain("", {"radio.rate_mbit_s=8000"});
  chain.send_frames(kCamera, make_relay_id(0), 33);
  const std::vector<int> arrivals_ms = chain.collect_arrivals_ms();
  EXPECT_EQ(std::ranges::count(arrivals_ms, 1), 32);
  EXPECT_EQ(std::ranges::count(arrivals_ms, 2), 1);
}

TEST(MacScheduler, WaitsForAHalfDuplexReceiverUnlessItHasAnotherSector) {
  const auto collect_arrivals_ms = [](const std::string& radio_keys) {
    ScheduledChain chain(radio_keys);
    chain.send_frames(make_relay_id(0), make_relay_id(1));
    chain.send_frames(make_relay_id(2), make_relay_id(1));
    return chain.collect_arrivals_ms();
  };
  EXPECT_THAT(collect_arrivals_ms(""), ElementsAre(2, 2));
  EXPECT_THAT(collect_arrivals_ms("half_duplex = true"), ElementsAre(2, 4));
  EXPECT_THAT(collect_arrivals_ms("half_duplex = true\nrelay_sectors = 2"), ElementsAre(2, 2));
}

TEST(MacScheduler, MakesGatewaysHalfDuplex) {
  ScheduledChain chain("half_duplex = true");
  chain.send_frames(make_relay_id(4), kGateway);
  chain.send_frames(kGateway, make_relay_id(4));
  EXPECT_THAT(chain.collect_arrivals_ms(), ElementsAre(2, 4));
  EXPECT_EQ(chain.get_emulator(kGateway).get_counters().airtime_bytes, 4000);
}

TEST(MacScheduler, BlocksASharedChannelInRangeOfBothEnds) {
  const auto collect_arrivals_ms = [](std::uint32_t sender, std::uint32_t receiver) {
    ScheduledChain chain("half_duplex = true\nchannels = 1");
    chain.send_frames(make_relay_id(0), make_relay_id(1));
    chain.send_frames(make_relay_id(sender), make_relay_id(receiver));
    return chain.collect_arrivals_ms();
  };
  EXPECT_THAT(collect_arrivals_ms(2, 3), ElementsAre(2, 4));
  EXPECT_THAT(collect_arrivals_ms(3, 2), ElementsAre(2, 4));
  EXPECT_THAT(collect_arrivals_ms(3, 4), ElementsAre(2, 2));
}

TEST(MacScheduler, LimitsEachRadiosQueue) {
  ScheduledChain chain("queue_frames = 2\nrelay_sectors = 2");
  chain.send_frames(make_relay_id(0), make_relay_id(1), 3);
  chain.send_frames(make_relay_id(0), kCamera);
  EXPECT_THAT(chain.collect_arrivals_ms(), ElementsAre(2, 2, 3));
  EXPECT_EQ(chain.get_emulator(make_relay_id(0)).get_counters().frames_overflowed, 1);
}

TEST(MacScheduler, AppliesAThrottleAndDropsTheQueueOfANodeThatIsDown) {
  ScheduledChain chain("");
  chain.get_emulator(kCamera).set_throttle(0.1, 1s);
  chain.send_frames(kCamera, make_relay_id(0));
  chain.send_frames(make_relay_id(4), kGateway, 10);
  chain.get_scheduler().run_step(0us);
  chain.get_scheduler().detach_emulator(make_relay_id(4));
  EXPECT_THAT(chain.collect_arrivals_ms(), ElementsAre(2, 3, 4, 11));
}

}  // namespace
}  // namespace ridgeline
