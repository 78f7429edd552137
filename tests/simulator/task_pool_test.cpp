#include "testbed/simulator/task_pool.h"

#include <gmock/gmock.h>

namespace ridgeline {
namespace {

TEST(TaskPool, RunsEveryTaskOncePerRound) {
  for (const std::size_t thread_count : {1, 3, 50}) {
    std::vector<int> run_counts(7);
    TaskPool pool(thread_count, run_counts.size(), [&](std::size_t task) { ++run_counts[task]; });
    for (int round = 1; round <= 2000; ++round) {
      pool.run_round();
      ASSERT_THAT(run_counts, testing::Each(round));
    }
  }
}

TEST(TaskPool, RethrowsTheExceptionOfTheLowestTask) {
  TaskPool pool(3, 9, [](std::size_t task) {
    if (task >= 4) throw std::runtime_error(std::to_string(task));
  });
  EXPECT_THAT([&] { pool.run_round(); }, testing::ThrowsMessage<std::runtime_error>(testing::StrEq("4")));
}

}  // namespace
}  // namespace ridgeline
