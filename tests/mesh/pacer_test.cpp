#include "mesh/pacer.h"

#include <gtest/gtest.h>

namespace ridgeline {
namespace {

constexpr MonotonicTime kStartTime{1h};

TEST(Pacer, DoesNotPostponeABatchForAFrameThatLeavesBetweenBatches) {
  Pacer pacer(DataRate{60'000'000});
  pacer.add_delay_sample(kStartTime, pacer.record_frame(kStartTime, 1000), 3ms);
  pacer.begin_batch(kStartTime + 10ms);
  pacer.record_frame(kStartTime + 10ms, 1000);
  const MonotonicTime batch_time = pacer.get_batch_time();
  ASSERT_GT(batch_time, kStartTime + 10ms);

  pacer.record_frame(batch_time, 50);
  EXPECT_EQ(pacer.get_batch_time(), batch_time);
}

}  // namespace
}  // namespace ridgeline
