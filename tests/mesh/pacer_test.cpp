#include "mesh/pacer.h"

#include <gtest/gtest.h>

#include <array>

#include "core/radio.h"

namespace ridgeline {
namespace {

constexpr MonotonicTime kStartTime{1h};

TEST(Pacer, DoesNotPostponeABatchForAFrameThatLeavesBetweenBatches) {
  Pacer pacer(DataRate{60'000'000});
  for (int index = 0; index < 30; ++index) pacer.add_delay_sample(kStartTime, {kStartTime, kStartTime}, 4ms);
  pacer.begin_batch(kStartTime + 10ms);
  pacer.record_frame(kStartTime + 10ms, 1000);
  const MonotonicTime batch_time = pacer.get_batch_time();
  ASSERT_GT(batch_time, kStartTime + 10ms);

  pacer.record_frame(batch_time, 50);
  EXPECT_EQ(pacer.get_batch_time(), batch_time);
}

TEST(Pacer, BatchesOnlyForDelayThatNeitherItsModelNorJitterExplains) {
  const auto measure_batch_interval = [](Duration unpredicted_delay) {
    Pacer pacer(DataRate{60'000'000});
    for (int index = 0; index < 50; ++index) {
      const Pacer::Prediction prediction = pacer.record_frame(kStartTime, 1000);
      pacer.add_delay_sample(kStartTime, prediction, prediction.departure_time - kStartTime + unpredicted_delay);
    }
    pacer.begin_batch(kStartTime + 1s);
    pacer.record_frame(kStartTime + 1s, 1000);
    return pacer.get_batch_time() - (kStartTime + 1s);
  };
  EXPECT_EQ(measure_batch_interval(0ms), 0ms);
  EXPECT_EQ(measure_batch_interval(2500us), 0ms);
  EXPECT_GT(measure_batch_interval(5ms), 5ms);
}

TEST(Pacer, DecreasesItsRateOnceForAStall) {
  Pacer pacer(DataRate{60'000'000});
  const Pacer::Prediction prediction = pacer.record_frame(kStartTime, 1000);
  for (Duration delay = 50ms; delay < 600ms; delay += 50ms)
    pacer.add_delay_sample(kStartTime + delay, prediction, delay);
  EXPECT_NEAR(pacer.get_bytes_per_second() * 8, 40e6, 1e6);
}

// Returns the rate, from 50 Mbit/s, after 16 frames of 10 kbit that depart 20 ms apart.
double measure_bits_per_second(Duration send_interval) {
  Pacer pacer(DataRate{50'000'000});
  std::array<Pacer::Prediction, 16> predictions;
  MonotonicTime send_time = kStartTime;
  for (Pacer::Prediction& prediction : predictions) {
    prediction = pacer.record_frame(send_time, 1250 - kFrameOverheadBytes);
    send_time += send_interval;
  }
  MonotonicTime departure_time = kStartTime;
  for (const Pacer::Prediction& prediction : predictions) {
    pacer.add_delay_sample(kStartTime + 400ms, prediction, departure_time - prediction.send_time);
    departure_time += 20ms;
  }
  return pacer.get_bytes_per_second() * 8;
}

TEST(Pacer, FallsToTwiceTheDeliveryRateOfABusyRadioInOneRoundTrip) {
  EXPECT_NEAR(measure_bits_per_second(0ms), 1e6, 1e4);
}

TEST(Pacer, IgnoresTheDeliveryRateOfARadioThatIdles) { EXPECT_EQ(measure_bits_per_second(20ms), 50e6); }

}  // namespace
}  // namespace ridgeline
