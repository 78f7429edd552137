// Adds, retires and removes archive nodes as docs/archive.md prescribes, under load and random faults.
// RIDGELINE_ARCHIVE_SEEDS sets the number of seeds.
#include <gmock/gmock.h>

#include "archive/archive_cluster.h"

namespace ridgeline::archive {
namespace {

constexpr CameraId kCameraCount = 6;
constexpr std::uint32_t kGatewayCount = 2;
constexpr std::uint32_t kMaxNodeCount = 7;
constexpr Duration kBlockInterval = 200ms;
// A camera backfills what is not saved by then.
constexpr std::uint32_t kRetryBlockCount = 12;

class MembershipCampaign {
 public:
  explicit MembershipCampaign(std::uint64_t seed)
      : random_(seed), cluster_({.archive_count = kMaxNodeCount, .segment_bytes = 40'000}, seed) {
    for (std::uint32_t node = 0; node < kMaxNodeCount; ++node) {
      node_positions_.push_back({random_.draw_uniform(0, 1000), 0});
      cluster_.stop_node(node);
    }
    // The other cameras are placed by hash.
    for (CameraId camera = 0; camera < seed % 3 * kCameraCount / 2; ++camera)
      camera_positions_[camera] = {random_.draw_uniform(0, 1000), 0};
    update_placement(/*has_footage=*/false);
    for (std::uint32_t host = 0; host < kGatewayCount + node_count_; ++host) restart_host(host);
    cluster_.step_hook = [this] { generate_load(); };
    run_with_reads(3);
  }

  void run_round() {
    const ArchiveIds nodes = Placement(node_count_, placement_).get_nodes();
    if (node_count_ < kMaxNodeCount && (nodes.size() == 2 || random_.draw_bernoulli(0.5))) {
      ++node_count_;
      apply_placement();
    } else if (nodes.size() > 2) {
      retire_node(nodes[random_.draw_index(nodes.size())]);
    }
    wait_until_reconciled();
    check_copies();
  }

 private:
  void generate_load() {
    if (cluster_.get_time() < next_block_time_) return;
    next_block_time_ = cluster_.get_time() + kBlockInterval;
    for (CameraId camera = 0; camera < kCameraCount; ++camera) {
      for (std::uint32_t sequence = block_count_ % kRetryBlockCount; sequence <= block_count_;
           sequence += kRetryBlockCount) {
        if (cluster_.saved_counts.contains(make_key(camera, sequence))) continue;
        cluster_.get_client(camera % kGatewayCount).store_block(cluster_.get_time(), make_block(camera, sequence));
      }
    }
    ++block_count_;
  }

  void update_placement(bool has_footage) {
    const std::span positions = std::span(node_positions_).first(node_count_);
    placement_ = balance_cameras(place_cameras(placement_, positions, camera_positions_, has_footage), positions,
                                 camera_positions_);
  }

  // The gateways come first in the numbering of hosts.
  void restart_host(std::uint32_t host) {
    if (host < kGatewayCount) {
      cluster_.set_gateway_archive_count(host, node_count_);
      return cluster_.set_gateway_placement(host, placement_);
    }
    const ArchiveId node = host - kGatewayCount;
    cluster_.stop_node(node);
    cluster_.get_config(node).archive_count = node_count_;
    cluster_.get_config(node).placement = placement_;
    if (!placement_.retired_nodes.contains(node)) cluster_.start_node(node);
  }

  // Restarts the hosts in a random order. Of the faults meanwhile, at most one loses data.
  void apply_placement() {
    update_placement(/*has_footage=*/true);
    std::vector<std::uint32_t> hosts = make_sequences(0, kGatewayCount + node_count_);
    std::ranges::shuffle(hosts, random_);
    bool may_wipe = true;
    for (const std::uint32_t host : hosts) {
      restart_host(host);
      run_with_reads(random_.draw_uniform(0, 2));
      if (random_.draw_bernoulli(0.3)) inject_fault(may_wipe);
    }
  }

  void inject_fault(bool& may_wipe) {
    const auto node = static_cast<ArchiveId>(random_.draw_index(node_count_));
    if (!cluster_.is_node_up(node)) return;
    const std::size_t kind = random_.draw_index(3);
    if (kind == 0) {
      cluster_.get_status(node).is_running = false;
      run_with_reads(random_.draw_uniform(0, 4));
      cluster_.get_status(node).is_running = true;
      return;
    }
    cluster_.stop_node(node);
    cluster_.get_disk(node).lose_power();
    if (kind == 1 && std::exchange(may_wipe, false)) cluster_.get_disk(node).wipe();
    run_with_reads(random_.draw_uniform(0, 4));
    cluster_.start_node(node);
  }

  void retire_node(ArchiveId node) {
    placement_.retiring_nodes.insert(node);
    apply_placement();
    ASSERT_TRUE(cluster_.run_until([&] { return cluster_.get_metric(node, "archive_drained") == 1; }));
    cluster_.stop_node(node);
    cluster_.get_disk(node).wipe();
    placement_.retiring_nodes.erase(node);
    placement_.retired_nodes.insert(node);
    apply_placement();
  }

  [[nodiscard]] std::vector<std::uint32_t> list_saved_blocks(CameraId camera) const {
    std::vector<std::uint32_t> sequences;
    for (const auto& [key, count] : cluster_.saved_counts) {
      if (key.camera == camera) sequences.push_back(BlockId::from_number(key.number).sequence);
    }
    return sequences;
  }

  void run_with_reads(double duration_s) {
    const MonotonicTime end = cluster_.get_time() + from_seconds(duration_s);
    do {
      const auto camera = static_cast<CameraId>(random_.draw_index(kCameraCount));
      const std::vector<std::uint32_t> expected = list_saved_blocks(camera);
      const auto gateway = static_cast<GatewayId>(random_.draw_index(kGatewayCount));
      const ReadResult result = cluster_.read_blocks({.camera = camera}, gateway);
      ASSERT_TRUE(!result.is_complete || std::ranges::includes(result.sequences, expected)) << "camera " << camera;
      cluster_.run_for(std::min<Duration>(500ms, end - cluster_.get_time()));
    } while (cluster_.get_time() < end);
  }

  void wait_until_reconciled() { ASSERT_TRUE(cluster_.run_until_reconciled()); }

  void check_copies() {
    const std::uint32_t end = block_count_;
    cluster_.run_for(2 * kRetryBlockCount * kBlockInterval);
    for (CameraId camera = 0; camera < kCameraCount; ++camera) {
      for (const ArchiveId node : Placement(node_count_, placement_).list_replicas(camera)) {
        ASSERT_TRUE(std::ranges::includes(cluster_.list_sequences_on_disk(node, camera), make_sequences(0, end)))
            << "camera " << camera << ", node " << node;
      }
    }
  }

  Random random_;
  ArchiveCluster cluster_;
  // Includes the removed nodes.
  std::uint32_t node_count_ = 3;
  PlacementConfig placement_;
  std::vector<Position> node_positions_;
  std::map<CameraId, Position> camera_positions_;
  std::uint32_t block_count_ = 0;
  MonotonicTime next_block_time_;
};

TEST(ArchiveMembershipCampaign, NeverHidesOrLosesASavedBlock) {
  const char* setting = std::getenv("RIDGELINE_ARCHIVE_SEEDS");
  const std::uint64_t seed_count = setting != nullptr ? std::stoull(setting) : 3;
  for (std::uint64_t seed = 0; seed < seed_count; ++seed) {
    MembershipCampaign campaign(seed);
    for (int round = 0; round < 4; ++round) {
      campaign.run_round();
      ASSERT_FALSE(HasFailure()) << "seed " << seed << ", round " << round;
    }
  }
}

}  // namespace
}  // namespace ridgeline::archive
