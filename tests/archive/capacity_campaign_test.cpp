// Random long faults and operator actions on an archive whose quota or disk limits the retention.
// RIDGELINE_ARCHIVE_SEEDS sets the number of seeds.
#include <gmock/gmock.h>

#include "archive/archive_cluster.h"
#include "support/temporary_directory.h"

namespace ridgeline::archive {
namespace {

constexpr CameraId kCameraCount = 3;
constexpr Duration kBlockInterval = 100ms;
constexpr std::uint64_t kSegmentBytes = 20'000;
// About 500 blocks of each camera, or 50 s.
constexpr std::uint64_t kLimitBytes = 1'600'000;
// Holds, a full disk's tenth and the segments take the rest.
constexpr std::uint32_t kGuaranteedBlockCount = 220;
constexpr std::uint32_t kHeldBlockCount = 10;

class CapacityCampaign {
 public:
  explicit CapacityCampaign(std::uint64_t seed)
      : random_(seed),
        archive_count_(seed % 2 == 0 ? 3 : 6),
        has_quota_(seed % 3 != 2),
        cluster_({.archive_count = archive_count_,
                  .quota_bytes = has_quota_ ? kLimitBytes : 0,
                  .segment_bytes = kSegmentBytes},
                 seed) {
    for (std::uint32_t node = 0; node < archive_count_; ++node) {
      cluster_.get_config(node).index_path = directory_.get_path() / std::to_string(node);
      restore_capacity(node);
      cluster_.restart_node(node);
    }
    cluster_.step_hook = [this] { generate_load(); };
    cluster_.run_for(from_seconds(random_.draw_uniform(5, 70)));
  }

  void run_round() {
    const auto node = static_cast<std::uint32_t>(random_.draw_index(archive_count_));
    if (random_.draw_bernoulli(0.4)) add_hold();
    switch (random_.draw_index(archive_count_ > 3 ? 5 : 3)) {
      case 0:
        cluster_.stop_node(node);
        run_with_reads(random_.draw_uniform(1, 80));
        cluster_.start_node(node);
        break;
      case 1:
        cluster_.wipe_node(node);
        run_with_reads(random_.draw_uniform(0, 3));
        if (random_.draw_bernoulli(0.5)) fill_disk(node);
        break;
      case 2:
        fill_disk(node);
        break;
      default:
        change_placement();
    }
    run_with_reads(5);
    check_copies();
  }

 private:
  void generate_load() {
    if (cluster_.get_time() < next_block_time_) return;
    next_block_time_ = cluster_.get_time() + kBlockInterval;
    for (CameraId camera = 0; camera < kCameraCount; ++camera) {
      cluster_.get_client(camera % 2).store_block(cluster_.get_time(), make_block(camera, block_count_));
    }
    ++block_count_;
  }

  void restore_capacity(std::uint32_t node) {
    cluster_.set_disk_capacity(node, has_quota_ ? kLimitBytes * 11 / 10 : kLimitBytes);
  }

  void fill_disk(std::uint32_t node) {
    cluster_.fill_disk(node);
    run_with_reads(random_.draw_uniform(1, 25));
    if (random_.draw_bernoulli(0.3)) cluster_.restart_node(node);
    run_with_reads(random_.draw_uniform(0, 50));
    restore_capacity(node);
  }

  void add_hold() {
    const auto camera = static_cast<CameraId>(random_.draw_index(kCameraCount));
    const auto begin =
        block_count_ - static_cast<std::uint32_t>(random_.draw_index(std::min(block_count_, kGuaranteedBlockCount)));
    // Each also keeps the 150 blocks before it.
    if (hold_count_ == 2 ||
        cluster_.add_hold(make_hold(camera, begin, begin + kHeldBlockCount)).status != HoldStatus::kOk) {
      return;
    }
    ++hold_count_;
    for (const std::uint32_t sequence : make_sequences(begin, begin + kHeldBlockCount))
      held_keys_.insert(make_key(camera, sequence));
  }

  // Gives one camera random replicas, and restarts the nodes and gateways in a random order.
  void change_placement() {
    const auto camera = static_cast<CameraId>(random_.draw_index(kCameraCount));
    ArchiveIds nodes = make_sequences(0, archive_count_);
    std::ranges::shuffle(nodes, random_);
    placement_.cameras[camera] = {{nodes.begin(), nodes.begin() + 3}, {nodes.begin() + 3, nodes.end()}};
    std::vector<std::uint32_t> hosts = make_sequences(0, archive_count_ + 2);
    std::ranges::shuffle(hosts, random_);
    for (const std::uint32_t host : hosts) {
      host < archive_count_ ? cluster_.set_node_placement(host, placement_)
                            : cluster_.set_gateway_placement(host - archive_count_, placement_);
      run_with_reads(random_.draw_uniform(0, 3));
    }
  }

  // The saved blocks that are held, or among the newest.
  [[nodiscard]] std::vector<std::uint32_t> list_guaranteed_blocks(CameraId camera) const {
    std::vector<std::uint32_t> sequences;
    for (const auto& [key, count] : cluster_.saved_counts) {
      const std::uint32_t sequence = BlockId::from_number(key.number).sequence;
      if (key.camera == camera && (sequence + kGuaranteedBlockCount >= block_count_ || held_keys_.contains(key))) {
        sequences.push_back(sequence);
      }
    }
    return sequences;
  }

  void run_with_reads(double duration_s) {
    const MonotonicTime end = cluster_.get_time() + from_seconds(duration_s);
    do {
      const auto camera = static_cast<CameraId>(random_.draw_index(kCameraCount));
      const std::vector<std::uint32_t> expected = list_guaranteed_blocks(camera);
      const ReadResult result = cluster_.read_blocks({.camera = camera}, static_cast<GatewayId>(random_.draw_index(2)));
      ASSERT_TRUE(!result.is_complete || std::ranges::includes(result.sequences, expected)) << "camera " << camera;
      cluster_.run_for(std::min<Duration>(2s, end - cluster_.get_time()));
    } while (cluster_.get_time() < end);
  }

  [[nodiscard]] int count_missing_copies(const std::vector<std::vector<std::uint32_t>>& expected) {
    int missing_count = 0;
    for (CameraId camera = 0; camera < kCameraCount; ++camera) {
      const std::vector<std::uint32_t> current = list_guaranteed_blocks(camera);
      for (const ArchiveId node : Placement(archive_count_, placement_).list_replicas(camera)) {
        const std::vector<std::uint32_t> present = cluster_.list_sequences_on_disk(node, camera);
        missing_count += static_cast<int>(std::ranges::count_if(expected[camera], [&](std::uint32_t sequence) {
          return std::ranges::binary_search(current, sequence) && !std::ranges::binary_search(present, sequence);
        }));
      }
    }
    return missing_count;
  }

  void check_copies() {
    // Each disk that is too small stops its node for 30 s when it first fills.
    ASSERT_TRUE(cluster_.run_until(
        [&] {
          return std::ranges::all_of(cluster_.get_client().get_health(cluster_.get_time()),
                                     [](const ArchiveHealth& health) {
                                       return health.is_reachable && health.is_reconciled && health.is_writable;
                                     });
        },
        (archive_count_ + 1) * 30s));
    int missing_count = 0;
    for (int attempt = 0; attempt < (has_quota_ ? 2 : 20); ++attempt) {
      std::vector<std::vector<std::uint32_t>> expected(kCameraCount);
      for (CameraId camera = 0; camera < kCameraCount; ++camera) expected[camera] = list_guaranteed_blocks(camera);
      cluster_.run_for(2s);
      missing_count = count_missing_copies(expected);
      if (missing_count == 0) break;
    }
    ASSERT_EQ(missing_count, 0);
    ASSERT_TRUE(cluster_.run_until([&] { return cluster_.saved_counts.contains(make_key(0, block_count_ - 1)); }, 60s));
  }

  Random random_;
  std::uint32_t archive_count_;
  bool has_quota_;
  TemporaryDirectory directory_;
  ArchiveCluster cluster_;
  PlacementConfig placement_;
  std::set<BlockKey> held_keys_;
  int hold_count_ = 0;
  std::uint32_t block_count_ = 0;
  MonotonicTime next_block_time_;
};

TEST(ArchiveCapacityCampaign, KeepsThreeCopiesOfTheNewestAndTheHeldFootage) {
  const char* setting = std::getenv("RIDGELINE_ARCHIVE_SEEDS");
  const std::uint64_t seed_count = setting != nullptr ? std::stoull(setting) : 4;
  for (std::uint64_t seed = 0; seed < seed_count; ++seed) {
    CapacityCampaign campaign(seed);
    for (int round = 0; round < 6; ++round) {
      campaign.run_round();
      ASSERT_FALSE(HasFailure()) << "seed " << seed << ", round " << round;
    }
  }
}

}  // namespace
}  // namespace ridgeline::archive
