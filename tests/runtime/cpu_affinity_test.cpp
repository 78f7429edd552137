#include "testbed/node/cpu_affinity.h"

#include <gtest/gtest.h>

#include <thread>

namespace ridgeline {
namespace {

constexpr MonotonicTime kStart{1000s};
constexpr Duration kLongDelay = CpuAffinity::kMaxFrameDelay + 1ms;

int count_allowed_cpus() {
  cpu_set_t cpus{};
  EXPECT_EQ(::sched_getaffinity(0, sizeof(cpus), &cpus), 0);
  return CPU_COUNT(&cpus);
}

TEST(CpuAffinity, LeavesABusyCpuForLongerEachTime) {
  const int cpu_count = count_allowed_cpus();
  if (cpu_count == 1) GTEST_SKIP() << "needs 2 CPUs";
  const std::jthread thread([&] {
    CpuAffinity affinity(0.999);
    const auto update_affinity = [&](Duration time, Duration frame_delay) {
      affinity.update(kStart + time, frame_delay);
      return count_allowed_cpus();
    };
    EXPECT_EQ(update_affinity(0s, 0ms), 1);
    EXPECT_EQ(update_affinity(1s, CpuAffinity::kMaxFrameDelay), 1);
    EXPECT_EQ(update_affinity(2s, kLongDelay), cpu_count);
    EXPECT_EQ(update_affinity(2999ms, 0ms), cpu_count);
    EXPECT_EQ(update_affinity(3s, 0ms), 1);

    EXPECT_EQ(update_affinity(3s, kLongDelay), cpu_count);
    EXPECT_EQ(update_affinity(4999ms, 0ms), cpu_count);
    EXPECT_EQ(update_affinity(5s, kLongDelay), cpu_count);
    EXPECT_EQ(update_affinity(5s, 0ms), 1);

    // A long time without delay resets the backoff.
    EXPECT_EQ(update_affinity(20s, kLongDelay), cpu_count);
    EXPECT_EQ(update_affinity(21s, 0ms), 1);
  });
}

TEST(CpuAffinity, DistantSectorsUseDifferentCpus) {
  if (count_allowed_cpus() == 1) GTEST_SKIP() << "needs 2 CPUs";
  const auto find_cpu = [](double sector_offset) {
    int cpu = -1;
    std::thread([&] {
      CpuAffinity(sector_offset).update(kStart, 0ms);
      cpu = ::sched_getcpu();
    }).join();
    return cpu;
  };
  EXPECT_EQ(find_cpu(0), find_cpu(0.0001));
  EXPECT_LT(find_cpu(0), find_cpu(0.999));
}

}  // namespace
}  // namespace ridgeline
