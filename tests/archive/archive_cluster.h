#pragma once

#include <algorithm>
#include <deque>
#include <filesystem>
#include <list>
#include <map>
#include <set>

#include "archive/archive_client.h"
#include "archive/archive_node.h"
#include "archive/backup_importer.h"
#include "core/byte_io.h"
#include "testbed/simulator/simulated_file_system.h"
#include "testbed/simulator/wired_fabric.h"

namespace ridgeline::archive {

inline constexpr UtcTime kStartUtc{1'800'000'000s};
inline constexpr Duration kBlockDuration = 200ms;
inline constexpr std::uint32_t kGopBlocks = 10;
inline constexpr std::uint32_t kEpoch = 7;

// The content depends only on the arguments. Every kGopBlocks-th block is a keyframe.
Block make_block(CameraId camera, std::uint32_t sequence, std::uint32_t epoch = kEpoch);
constexpr UtcTime get_capture_utc(std::uint32_t sequence) { return kStartUtc + sequence * kBlockDuration; }
constexpr BlockKey make_key(CameraId camera, std::uint32_t sequence) {
  return {camera, BlockId{kEpoch, sequence}.to_number()};
}

// Holds the blocks [begin, end) of `camera`.
Hold make_hold(CameraId camera, std::uint32_t begin, std::uint32_t end);

void copy_files(const std::filesystem::path& directory, FileSystem& disk);

// A record entry and the file that holds it.
struct DiskCopy {
  std::string file_name;
  std::uint64_t record_offset = 0;
  RecordEntry entry;
  DiskIndex disk = kDataDirectory;
};

struct DiskLimits {
  int failing_read_count = 0;
  std::optional<std::uint64_t> capacity_bytes;
  std::string unreadable_file_name;
  // This file can be neither opened nor removed.
  std::string damaged_inode_name;
  // No file can be read, synced or removed.
  bool is_offline = false;
  // If set, the space of removed files accumulates here, and is not free.
  std::optional<std::uint64_t> unfreed_bytes;
  std::uint64_t mount_generation = 0;
  // What each task takes at least. Tasks of one class wait for each other, except reads.
  Duration read_delay{};
  Duration write_delay{};
  Duration index_delay{};
  // Counts the tasks of IoClass::kRead.
  int client_task_count = 0;
};

struct ReadResult {
  std::vector<std::uint32_t> sequences;
  std::vector<Block> blocks;
  bool is_complete = true;
  int page_count = 0;
};

// Archive nodes and gateways' archive clients on the simulator's disks and network, in virtual time.
class ArchiveCluster final : private Observer, private ArchiveClient::Listener {
 public:
  explicit ArchiveCluster(ArchiveConfig config = {}, std::uint64_t seed = 1, ArchiveClientConfig client_config = {});

  void run_for(Duration duration);
  // Returns false after `timeout`.
  bool run_until(const std::function<bool()>& condition, Duration timeout = 20s);
  bool run_until_reconciled();
  [[nodiscard]] MonotonicTime get_time() const { return now_; }

  void stop_node(std::uint32_t node);
  // As on SIGTERM, whereas stop_node() kills it.
  void shut_down_node(std::uint32_t node);
  void start_node(std::uint32_t node);
  void restart_node(std::uint32_t node);
  // Kills the node, and tears the unsynced writes of all its disks.
  void cut_power(std::uint32_t node);
  // Restarts the node on empty disks.
  void wipe_node(std::uint32_t node);
  void restart_gateway(GatewayId gateway);
  [[nodiscard]] bool is_node_up(std::uint32_t node) const { return archives_[node]->node != nullptr; }
  // The footage disks, from index 1 on, are those of the constructor's `config.disks`.
  SimulatedFileSystem& get_disk(std::uint32_t node, DiskIndex disk = kDataDirectory) {
    return archives_[node]->disks[disk].files;
  }
  DiskLimits& get_disk_limits(std::uint32_t node, DiskIndex disk = kDataDirectory) {
    return archives_[node]->disks[disk].limits;
  }
  // Runs `ridgeline restore` on a stopped node.
  BackupImporter::Counts restore_backup(std::uint32_t node, FileSystem& backup);
  // Clearing `is_running` pauses the node.
  WiredEndpoint::Status& get_status(std::uint32_t node) { return archives_[node]->endpoint->status; }
  WiredEndpoint& get_gateway_endpoint(GatewayId gateway = 0) { return *gateways_[gateway]->endpoint; }
  ArchiveClient& get_client(GatewayId gateway = 0) { return dynamic_cast<ArchiveClient&>(*gateways_[gateway]->node); }
  // Restarts every running node and gateway with `placement`.
  void set_placement(const PlacementConfig& placement);
  // Each restarts only the given one.
  void set_node_placement(std::uint32_t node, const PlacementConfig& placement);
  void set_gateway_placement(GatewayId gateway, const PlacementConfig& placement);
  // Applies to the gateway's next boot.
  void set_gateway_archive_count(GatewayId gateway, std::uint32_t count) {
    gateways_[gateway]->config.archive_count = count;
  }
  // Applies to the node's next boot.
  ArchiveConfig& get_config(std::uint32_t node) { return archives_[node]->config; }
  void step_wall_clock(std::uint32_t node, Duration step) { archives_[node]->wall_clock.offset += step; }
  // Makes the node's next `count` reads fail with EIO.
  void fail_reads(std::uint32_t node, int count) { get_disk_limits(node).failing_read_count = count; }
  void set_unreadable_file(std::uint32_t node, std::string_view name) {
    get_disk_limits(node).unreadable_file_name = name;
  }
  void damage_inode(std::uint32_t node, std::string_view name) { get_disk_limits(node).damaged_inode_name = name; }
  void set_disk_offline(std::uint32_t node, bool is_offline) { get_disk_limits(node).is_offline = is_offline; }
  void set_disk_capacity(std::uint32_t node, std::optional<std::uint64_t> size_bytes) {
    get_disk_limits(node).capacity_bytes = size_bytes;
  }
  // As if another program took all free space.
  void fill_disk(std::uint32_t node) { set_disk_capacity(node, get_disk(node).get_used_bytes()); }
  std::uint64_t get_free_bytes(std::uint32_t node) {
    return archives_[node]->disks[kDataDirectory].file_system->get_free_bytes();
  }
  [[nodiscard]] double get_metric(std::uint32_t node, std::string_view name) const;
  [[nodiscard]] double get_client_metric(std::string_view name) const;

  // Stores the blocks [begin, end) of `camera`, one every `interval`.
  void store_blocks(CameraId camera, std::uint32_t begin, std::uint32_t end, Duration interval = 2ms);
  // The same for each camera below `camera_count`.
  void store_cameras(CameraId camera_count, std::uint32_t begin, std::uint32_t end, Duration interval = 10ms);
  HoldResult add_hold(const Hold& hold);
  // Follows ReadPage::next to the end.
  ReadResult read_blocks(const ReadQuery& query, GatewayId gateway = 0);
  std::vector<TimelineRange> query_timeline(CameraId camera, UtcTime start_utc, UtcTime end_utc);
  ArchiveTimeline query_dated_timeline(CameraId camera, UtcTime start_utc, UtcTime end_utc);
  // Parses the node's files, without asking the node.
  std::map<BlockKey, DiskCopy> find_intact_copies(std::uint32_t node);
  std::vector<std::uint32_t> list_sequences_on_disk(std::uint32_t node, CameraId camera);

  // Called at every step.
  std::function<void()> step_hook;
  // The number of handle_saved() calls per block.
  std::map<BlockKey, int> saved_counts;
  int last_copy_count = 0;
  std::map<CameraId, std::uint32_t> stored_epochs;

 private:
  struct OffsetClock final : WallClock {
    [[nodiscard]] UtcTime get_utc(MonotonicTime now) const override {
      return kStartUtc + now.time_since_epoch() + offset;
    }
    Duration offset{};
  };
  // Each task runs after a random delay, as on another thread.
  struct TestDisk final : DiskQueue {
    struct Task {
      IoClass io_class;
      std::function<void()> work;
      std::function<void()> handle_completion;
      std::optional<MonotonicTime> due_time;
    };

    explicit TestDisk(std::uint64_t seed);
    void submit_task(IoClass io_class, std::function<void()> work, std::function<void()> handle_completion) override {
      limits.client_task_count += io_class == IoClass::kRead ? 1 : 0;
      tasks.push_back({io_class, std::move(work), std::move(handle_completion)});
    }
    // Returns whether any has completed.
    bool run_due_tasks(MonotonicTime now, Random& random);

    SimulatedFileSystem files;
    DiskLimits limits;
    std::unique_ptr<FileSystem> file_system;
    std::list<Task> tasks;
  };

  struct Host {
    NodeId id;
    WiredEndpoint* endpoint = nullptr;
    ArchiveConfig config;
    std::deque<TestDisk> disks;
    std::unique_ptr<Node> node;
    MonotonicTime deadline;
    OffsetClock wall_clock;
  };

  void on_durable(CameraId camera, BlockId block) override;
  void handle_saved(MonotonicTime now, CameraId camera, BlockId block, int copy_count) override;
  void handle_stored_epoch(MonotonicTime now, CameraId camera, std::uint32_t epoch) override;
  NodeContext make_context(Host& host, bool has_queues);
  NodeContext prepare_boot(Host& host);
  void run_host(Host& host);

  ArchiveClientConfig client_config_;
  Random random_;
  WiredFabric fabric_;
  std::vector<std::unique_ptr<Host>> archives_;
  std::vector<std::unique_ptr<Host>> gateways_;
  MonotonicTime now_{1h};
  NodeId running_host_;
  std::map<BlockKey, std::set<NodeId>> durable_nodes_;
};

// [begin, end).
std::vector<std::uint32_t> make_sequences(std::uint32_t begin, std::uint32_t end, std::uint32_t step = 1);

}  // namespace ridgeline::archive
