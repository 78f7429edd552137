// Random faults under continuous load, with reads throughout. RIDGELINE_ARCHIVE_SEEDS sets the number of seeds.
#include <gmock/gmock.h>

#include "archive/archive_cluster.h"
#include "archive/placement.h"

namespace ridgeline::archive {
namespace {

constexpr CameraId kCameraCount = 4;

class FaultCampaign {
 public:
  FaultCampaign(std::uint64_t seed, const std::vector<std::string>& disks)
      : random_(seed),
        disk_count_(static_cast<DiskIndex>(1 + disks.size())),
        archive_count_(seed % 4 == 3 ? 5 : 3),
        cluster_({.archive_count = archive_count_,
                  .disks = disks,
                  .segment_bytes = std::uint64_t{4096} << random_.draw_index(6),
                  .scrub_period = 3s},
                 seed) {
    cluster_.step_hook = [this] { generate_load(); };
  }

  // One node may lose data per round, while any nodes suffer faults that lose nothing durable.
  void run_round() {
    const std::uint32_t data_loss_node = draw_node();
    const bool is_single_node_round = random_.draw_bernoulli(0.4);
    for (auto fault_count = 1 + random_.draw_index(10); fault_count > 0; --fault_count) {
      if (random_.draw_bernoulli(0.25)) {
        apply_disk_fault(data_loss_node);
      } else {
        apply_availability_fault(is_single_node_round ? data_loss_node : draw_node());
      }
      // Faults that coincide leave no time to catch up between them.
      if (random_.draw_bernoulli(0.5)) continue;
      check_read(is_single_node_round);
      cluster_.run_for(from_seconds(random_.draw_uniform(0, 1.5)));
    }
    heal_and_check_copies();
  }

  [[nodiscard]] std::size_t get_saved_count() const { return cluster_.saved_counts.size(); }

 private:
  std::uint32_t draw_node() { return static_cast<std::uint32_t>(random_.draw_index(archive_count_)); }

  DiskIndex draw_disk() {
    return disk_count_ == 1 ? kDataDirectory : static_cast<DiskIndex>(random_.draw_index(disk_count_));
  }

  // New blocks, gaps, and backfill of earlier blocks, through either gateway.
  void generate_load() {
    if (!is_loading_ || !random_.draw_bernoulli(0.05)) return;
    const auto camera = static_cast<CameraId>(random_.draw_index(kCameraCount));
    std::uint32_t& next_sequence = next_sequences_[camera];
    next_sequence += random_.draw_bernoulli(0.1) ? 2 : 1;
    const auto sequence =
        static_cast<std::uint32_t>(random_.draw_bernoulli(0.15) ? random_.draw_index(next_sequence) : next_sequence);
    cluster_.get_client(random_.draw_index(2)).store_block(cluster_.get_time(), make_block(camera, sequence));
  }

  void apply_disk_fault(std::uint32_t node) {
    const DiskIndex index = draw_disk();
    SimulatedFileSystem& disk = cluster_.get_disk(node, index);
    const auto kind = random_.draw_index(3);
    if (kind == 0) {
      for (int flip_count = 0; flip_count < 5; ++flip_count) disk.flip_random_bit();
      return;
    }
    const bool is_hot_swap = disk_count_ > 1 && random_.draw_bernoulli(0.5);
    if (!is_hot_swap) cluster_.stop_node(node);
    disk.restore_snapshot(kind == 1 ? snapshots_[{node, index}] : SimulatedFileSystem::Snapshot{});
    if (is_hot_swap) {
      ++cluster_.get_disk_limits(node, index).mount_generation;
    } else if (random_.draw_bernoulli(0.7)) {
      cluster_.start_node(node);
    }
  }

  void apply_availability_fault(std::uint32_t node) {
    if (!cluster_.is_node_up(node)) {
      cluster_.start_node(node);
      return;
    }
    WiredEndpoint::Status& status = cluster_.get_status(node);
    const DiskIndex disk = draw_disk();
    switch (random_.draw_index(disk == kDataDirectory ? 8 : 10)) {
      case 0:
        return cluster_.stop_node(node);
      case 1:
        return cluster_.restart_node(node);
      case 2:
        return cluster_.get_disk(node, disk).arm_power_loss(random_.draw_index(12));
      case 3:
        status.is_running = !status.is_running;
        return;
      case 4:
        status.is_isolated = !status.is_isolated;
        return;
      case 5:
        return cluster_.get_disk(node, disk).set_sync_failing(true);
      case 6:
        return cluster_.get_disk(node, disk).set_full(true);
      case 8:
        cluster_.get_disk_limits(node, disk).is_offline = true;
        return;
      case 9:
        cluster_.get_disk_limits(node, disk).read_delay = cluster_.get_disk_limits(node, disk).write_delay = 5s;
        return;
      default:
        return cluster_.restart_gateway(random_.draw_index(2));
    }
  }

  // A complete read has every block saved before it, and with one faulty node so does any read.
  void check_read(bool has_one_faulty_node) {
    const auto camera = static_cast<CameraId>(random_.draw_index(kCameraCount));
    const std::map<BlockKey, int> saved = cluster_.saved_counts;
    const ReadResult result =
        cluster_.read_blocks({.camera = camera, .page_bytes = 40'000}, static_cast<GatewayId>(random_.draw_index(2)));
    if (!result.is_complete && !has_one_faulty_node) return;
    for (const auto& [key, count] : saved) {
      const std::uint32_t sequence = BlockId::from_number(key.number).sequence;
      ASSERT_TRUE(key.camera != camera || std::ranges::binary_search(result.sequences, sequence))
          << "camera " << camera << " lacks saved block " << sequence << ", is_complete " << result.is_complete;
    }
  }

  // Ends with a power loss on all nodes at once, which finds any ack that preceded its sync.
  void heal_and_check_copies() {
    for (std::uint32_t node = 0; node < archive_count_; ++node) {
      cluster_.cut_power(node);
      for (DiskIndex disk = 0; disk < disk_count_; ++disk) {
        cluster_.get_disk(node, disk).set_sync_failing(false);
        cluster_.get_disk(node, disk).set_full(false);
        cluster_.get_disk_limits(node, disk) = {};
      }
      cluster_.get_status(node).is_isolated = false;
      cluster_.start_node(node);
    }
    cluster_.run_for(500ms);
    is_loading_ = false;
    ASSERT_TRUE(cluster_.run_until_reconciled());
    for (int attempt = 0; attempt < 20 && count_missing_copies() > 0; ++attempt) cluster_.run_for(1s);
    ASSERT_EQ(count_missing_copies(), 0);
    const std::uint32_t node = draw_node();
    for (DiskIndex disk = 0; disk < disk_count_; ++disk)
      snapshots_[{node, disk}] = cluster_.get_disk(node, disk).take_snapshot();
    is_loading_ = true;
    cluster_.run_for(from_seconds(random_.draw_uniform(0, 1)));
  }

  int count_missing_copies() {
    const Placement placement(archive_count_);
    int missing_count = 0;
    for (std::uint32_t node = 0; node < archive_count_; ++node) {
      const auto copies = cluster_.find_intact_copies(node);
      for (const auto& [key, count] : cluster_.saved_counts) {
        if (placement.is_replica(node, key.camera) && !copies.contains(key)) ++missing_count;
      }
    }
    return missing_count;
  }

  Random random_;
  DiskIndex disk_count_;
  std::uint32_t archive_count_;
  ArchiveCluster cluster_;
  std::map<std::pair<std::uint32_t, DiskIndex>, SimulatedFileSystem::Snapshot> snapshots_;
  std::map<CameraId, std::uint32_t> next_sequences_;
  bool is_loading_ = true;
};

void run_campaign(const std::vector<std::string>& disks) {
  const char* setting = std::getenv("RIDGELINE_ARCHIVE_SEEDS");
  const std::uint64_t seed_count = setting != nullptr ? std::stoull(setting) : 16;
  for (std::uint64_t seed = 0; seed < seed_count; ++seed) {
    FaultCampaign campaign(seed, disks);
    for (int round = 0; round < 5; ++round) {
      campaign.run_round();
      ASSERT_FALSE(testing::Test::HasFailure()) << "seed " << seed << ", round " << round;
    }
    EXPECT_GT(campaign.get_saved_count(), 200) << "seed " << seed;
  }
}

TEST(ArchiveFaultCampaign, KeepsEverySavedBlockAndRestoresThreeCopies) { run_campaign({}); }

// Each fault strikes one disk, or the data directory alone.
TEST(ArchiveFaultCampaign, DoesSoWithFootageDisks) { run_campaign({"a", "b", "c"}); }

}  // namespace
}  // namespace ridgeline::archive
