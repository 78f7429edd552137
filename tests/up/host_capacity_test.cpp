#include "testbed/up/host_capacity.h"

#include <gtest/gtest.h>

#include "runtime/text_file.h"
#include "support/temporary_directory.h"

namespace ridgeline {
namespace {

TEST(HostCapacityTest, ReportsTheStealTimeOfTheMeasuredIntervalInCores) {
  const TemporaryDirectory directory;
  const std::filesystem::path stat_path = directory.get_path() / "stat";
  write_text_file(stat_path, "cpu  1 2 3 4 5 6 7 800 9 10\ncpu0 1 2 3 4 5 6 7 400 9 10\n");
  const CoreSeconds baseline = read_core_seconds(stat_path);
  write_text_file(stat_path, "cpu  11 12 13 14 15 16 17 2300 19 20\ncpu0 1 2 3 4 5 6 7 500 9 10\n");
  const HostMeasurement measurement{.core_seconds = read_core_seconds(stat_path) - baseline};
  EXPECT_DOUBLE_EQ(describe_host_load(measurement, 10s)["steal_cores"], 1.5);
}

}  // namespace
}  // namespace ridgeline
