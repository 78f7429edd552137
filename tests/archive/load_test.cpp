// The valley's load on rate-limited links.
#include <gmock/gmock.h>

#include "archive/archive_cluster.h"

namespace ridgeline::archive {
namespace {

constexpr CameraId kCameraCount = 400;
constexpr double kLiveBytesPerSecond = 75e6;
constexpr DataRate kGigabit{1'000'000'000};
constexpr DataRate kNarrowLink{680'000'000};

// The parameter is the duration of a block.
class ArchiveLoad : public testing::TestWithParam<Duration> {
 protected:
  ArchiveLoad() {
    cluster.step_hook = [this] {
      for (; start_time_ + GetParam() * offered_count / kCameraCount <= cluster.get_time(); ++offered_count) {
        store_block(offered_count % kCameraCount, offered_count / kCameraCount);
      }
    };
  }

  void store_block(CameraId camera, std::uint32_t sequence) {
    const BlockHeader header{.camera = camera,
                             .id = {kEpoch, sequence},
                             .capture_utc = kStartUtc + sequence * GetParam(),
                             .duration = GetParam()};
    cluster.get_client(camera % 2).store_block(cluster.get_time(), {header, media});
    ++stored_count;
  }

  void set_link_rates(DataRate rate) {
    for (std::uint32_t node = 0; node < 3; ++node) cluster.get_status(node).link_rate = rate;
  }

  void pause_nodes(std::initializer_list<std::uint32_t> nodes, Duration duration) {
    for (const std::uint32_t node : nodes) cluster.get_status(node).is_running = false;
    cluster.run_for(duration);
    for (const std::uint32_t node : nodes) cluster.get_status(node).is_running = true;
  }

  void wipe_node(std::uint32_t node) {
    cluster.stop_node(node);
    cluster.get_disk(node).wipe();
    cluster.start_node(node);
  }

  // The two backlogs are in seconds of the live load.
  [[nodiscard]] double convert_to_seconds(double block_count) const {
    return block_count / kCameraCount * to_seconds(GetParam());
  }
  [[nodiscard]] double get_unsaved_s() const {
    return convert_to_seconds(stored_count - static_cast<double>(cluster.saved_counts.size()));
  }
  [[nodiscard]] double get_missing_s(std::uint32_t node) const {
    return convert_to_seconds(stored_count - cluster.get_metric(node, "archive_blocks_committed_total"));
  }

  bool run_until_saved(Duration timeout) {
    return cluster.run_until([&] { return get_unsaved_s() < 0.1; }, timeout);
  }
  // Expects that saving keeps up meanwhile.
  bool run_until_three_copies(Duration timeout) {
    double max_unsaved_s = 0;
    const bool has_copies = cluster.run_until(
        [&] {
          max_unsaved_s = std::max(max_unsaved_s, get_unsaved_s());
          return std::max({get_missing_s(0), get_missing_s(1), get_missing_s(2)}) < 0.1;
        },
        timeout);
    EXPECT_LT(max_unsaved_s, 0.5);
    return has_copies;
  }

  // Returns the bytes per second.
  double measure_repair_rate(std::uint32_t node, Duration duration) {
    const double initial_count = cluster.get_metric(node, "archive_blocks_repaired_total");
    cluster.run_for(duration);
    return (cluster.get_metric(node, "archive_blocks_repaired_total") - initial_count) *
           static_cast<double>(media.size()) / to_seconds(duration);
  }

  ArchiveCluster cluster;
  const SharedBytes media{Bytes(std::lround(kLiveBytesPerSecond / kCameraCount * to_seconds(GetParam())))};
  std::uint32_t offered_count = 0;
  std::uint32_t stored_count = 0;

 private:
  MonotonicTime start_time_ = cluster.get_time();
};

TEST_P(ArchiveLoad, DrainsAfterAPauseDuringARebuild) {
  set_link_rates(kGigabit);
  cluster.run_for(12s);
  wipe_node(0);
  cluster.run_for(5s);
  pause_nodes({1}, 2s);
  EXPECT_TRUE(run_until_saved(1s));
  EXPECT_TRUE(run_until_three_copies(20s));
}

TEST_P(ArchiveLoad, DrainsAfterAPauseWithLittleSpareBandwidth) {
  set_link_rates(kNarrowLink);
  cluster.run_for(1s);
  pause_nodes({0, 1}, 1200ms);
  EXPECT_TRUE(run_until_saved(5s));
  EXPECT_TRUE(run_until_three_copies(15s));
}

TEST_P(ArchiveLoad, DrainsWithOneNodeDownAndLittleSpareBandwidth) {
  set_link_rates(kNarrowLink);
  cluster.stop_node(2);
  cluster.run_for(1s);
  pause_nodes({0}, 1200ms);
  EXPECT_TRUE(run_until_saved(11s));
}

TEST_P(ArchiveLoad, DrainsABurstOfBackfill) {
  set_link_rates(kNarrowLink);
  cluster.run_for(1s);
  for (std::uint32_t index = 0; index < 100'000'000 / media.size(); ++index) {
    store_block(kCameraCount + index % 20, index / 20);
  }
  // With three copies of each block, the spare 10 MB/s would need 10 s.
  EXPECT_TRUE(run_until_saved(8s));
  EXPECT_TRUE(run_until_three_copies(15s));
}

TEST_P(ArchiveLoad, SavesAtTheLinkRateWhileOverloaded) {
  cluster.stop_node(2);
  set_link_rates({200'000'000});
  cluster.run_for(15s);
  const std::size_t initial_count = cluster.saved_counts.size();
  cluster.run_for(5s);
  EXPECT_GT(cluster.get_client_metric("archive_blocks_dropped_total"), 0);
  EXPECT_GT((cluster.saved_counts.size() - initial_count) * media.size(), 0.95 * 5 * 25e6);
}

TEST_P(ArchiveLoad, RebuildTakesTheSpareBandwidthWithoutDelayingLiveBlocks) {
  cluster.run_for(12s);
  wipe_node(0);
  for (const DataRate rate : {kNarrowLink, kGigabit}) {
    set_link_rates(rate);
    cluster.run_for(4s);
    const double spare_bytes_per_second = static_cast<double>(rate.bits_per_second) / 8 - kLiveBytesPerSecond;
    EXPECT_NEAR(measure_repair_rate(0, 5s) / spare_bytes_per_second, 1, 0.1);
  }
  // Every block now needs the ack of the node that rebuilds.
  cluster.stop_node(1);
  for (int sample = 0; sample < 30; ++sample) {
    cluster.run_for(100ms);
    EXPECT_LT(get_unsaved_s(), 0.2);
  }
}

INSTANTIATE_TEST_SUITE_P(, ArchiveLoad, testing::Values(200ms, 500ms),
                         [](const auto& test) { return std::to_string(test.param / 1ms) + "ms"; });

// One camera of 1.5 Mbit/s, in blocks of 500 ms.
class ArchiveSlowLink : public testing::Test {
 protected:
  ArchiveSlowLink() {
    cluster.step_hook = [this] {
      if (cluster.get_time() < start_time_ + stored_count * 500ms) return;
      cluster.get_client().store_block(cluster.get_time(), {make_block(0, stored_count++).header, media_});
    };
  }

  [[nodiscard]] std::size_t count_unsaved_blocks() const { return stored_count - cluster.saved_counts.size(); }

  ArchiveCluster cluster;
  std::uint32_t stored_count = 0;

 private:
  const SharedBytes media_{Bytes(93'750)};
  MonotonicTime start_time_ = cluster.get_time();
};

TEST_F(ArchiveSlowLink, BacklogDrainsAfterAPause) {
  cluster.get_gateway_endpoint().status.link_rate = DataRate{6'000'000};
  for (const std::uint32_t node : {0, 1}) cluster.get_status(node).is_running = false;
  cluster.run_for(30s);
  for (const std::uint32_t node : {0, 1}) cluster.get_status(node).is_running = true;
  // The link has 3 Mbit/s to spare for two copies.
  cluster.run_for(20s);
  EXPECT_LT(count_unsaved_blocks(), 45);
  EXPECT_TRUE(cluster.run_until([&] { return count_unsaved_blocks() <= 1; }, 40s));
}

TEST_F(ArchiveSlowLink, ExportsDoNotStopSaving) {
  cluster.run_for(20s);
  cluster.get_gateway_endpoint().status.link_rate = DataRate{20'000'000};
  std::size_t read_count = 0;
  std::function<void()> read_page = [&] {
    cluster.get_client().read_page(cluster.get_time(), {.page_bytes = 1 << 20},
                                   [&](MonotonicTime, const ReadPage& page) {
                                     EXPECT_TRUE(page.is_complete);
                                     read_count += page.blocks.size();
                                     read_page();
                                   });
  };
  for (int export_count = 0; export_count < 30; ++export_count) read_page();
  for (int sample = 0; sample < 30; ++sample) {
    cluster.run_for(1s);
    // Cameras spool a block after 2.5 s.
    ASSERT_LE(count_unsaved_blocks(), 5);
  }
  // Of the 800 that the link can carry.
  EXPECT_GT(read_count, 600);
}

}  // namespace
}  // namespace ridgeline::archive
