// Archive nodes on simulated hard disks.
#include "scenarios/scenario_run.h"

namespace ridgeline {
namespace {

const std::vector<std::string> kDisks = {"archive.disk_count=4", "archive.ssd_mib=16"};

double get_archive_metric(const ScenarioRun& run, const std::string& name) {
  return run.get_figure("/role_metrics/archive/archive_" + name);
}

// After the refill, the other two nodes are emptied, so the read-back finds only what archive:0 has.
TEST(HardDisks, FailedDiskHeldFootageAndIsRefilled) {
  std::vector<std::string> overrides = kDisks;
  overrides.insert(overrides.end(), {"duration_s=24", "drain_s=10"});
  const std::string wipes =
      make_event("wipe", "archive:1", 20, "duration_s = 0.1") + make_event("kill", "archive:2", 20);
  const ScenarioRun intact(kSmallValley + wipes, overrides);
  const ScenarioRun run(
      kSmallValley + make_event("disk_failure", "archive:0", 10, "disk_index = 2\nduration_s = 3") + wipes, overrides);
  // A quarter of the 180 blocks by then, less those in the log.
  EXPECT_GT(get_archive_metric(run, "blocks_repaired_total"), get_archive_metric(intact, "blocks_repaired_total") + 20);
  EXPECT_EQ(run.get_figure("/saved_ratio"), 1);
}

TEST(HardDisks, ReadersAreLimitedByTheDisksAndDoNotDelaySaving) {
  std::vector<std::string> overrides = {
      "viewers.archive_reader_count=4", "video.bitrate_kbit_s=200", "duration_s=6", "warmup_s=12", "drain_s=3",
      "archive.segment_mib=0.2"};
  const ScenarioRun in_memory(kSmallValley, overrides);
  overrides.insert(overrides.end(), kDisks.begin(), kDisks.end());
  const ScenarioRun run(kSmallValley, overrides);
  const std::string seeks = "/role_metrics/viewer/archive_seeks_total";
  EXPECT_GT(run.get_figure(seeks), 100);
  EXPECT_LT(run.get_figure(seeks), 0.8 * in_memory.get_figure(seeks));
  EXPECT_LT(run.get_figure("/diagnosis/decoded_to_saved_ms/p99"), 20);
}

}  // namespace
}  // namespace ridgeline
