#pragma once

#include <set>

#include "archive/disk_task.h"
#include "wire/archive_messages.h"

namespace ridgeline::archive {

using DiskIndex = std::uint32_t;
// Has the log, the index and the holds. The others are footage disks.
inline constexpr DiskIndex kDataDirectory = 0;
// Starts the name of the empty file that the data directory and its footage disks share.
inline constexpr std::string_view kIdentityPrefix = "node-";

// Writes, syncs, reads and removes a new file. Throws the first error.
void probe_disk(FileSystem& file_system, const std::string& file_name);

// A node's disks, and the health of its footage disks. A footage disk goes offline when it fails, hangs or is
// unmounted, and is checked every second until it works again. It must have no footage of another data directory, whose
// storage clock would be unrelated: an empty file `node-ID` on each disk and in the data directory shows that.
class DiskSet {
 public:
  struct Change {
    DiskIndex disk = 0;
    // The disk's files if it has come online. Its earlier files are gone in either case.
    std::vector<std::string> names;
  };

  explicit DiskSet(const NodeContext& context);

  // Starts and completes checks. Call at least every 100 ms.
  std::vector<Change> poll(MonotonicTime now);
  // False at a boot until every footage disk has been checked or has timed out, and while a new data directory waits
  // for one: its storage clock must resume from theirs.
  [[nodiscard]] bool is_ready() const { return is_ready_; }
  // Checks the data directory and each disk as at a boot.
  std::vector<Change> restart();

  template <typename Work>
  auto start_task(DiskIndex disk, IoClass io_class, Work work) {
    if (io_class == IoClass::kBackground) return start_disk_task(states_[disk].disk, io_class, std::move(work));
    const std::shared_ptr<Activity> activity = states_[disk].activity;
    ++activity->started_count;
    if (io_class == IoClass::kRead) record_read(states_[disk]);
    return start_disk_task(states_[disk].disk, io_class, std::move(work), [activity] { ++activity->completed_count; });
  }
  // Whether no read or commit has completed for a long time, although one is running.
  [[nodiscard]] bool is_stalled(DiskIndex disk) const { return states_[disk].is_stalled; }
  // Whether clients are reading the disk, and have not been for so long that the scrub could fall behind.
  [[nodiscard]] bool is_in_read_burst(DiskIndex disk) const;
  // Makes the next check write to the disk.
  void report_error(DiskIndex disk) { states_[disk].needs_probe = true; }
  // Also excludes it from select_disks() until then. Returns whether another disk can take its place.
  bool report_write_error(DiskIndex disk);
  // Excludes the disk from select_disks() for a while. Returns false, and does not, if too many are slow.
  bool report_slow_disk(DiskIndex disk);
  // The disks over which to spread `size_bytes` of new chunk files. Throws std::system_error if none is writable.
  std::vector<DiskIndex> select_disks(std::uint64_t size_bytes);
  // The best footage disk with room for one file, if there is one outside `busy_disks`.
  std::optional<DiskIndex> select_disk(std::uint64_t size_bytes, const std::set<DiskIndex>& busy_disks);
  // Adjusts the free space until the next check.
  void record_growth(DiskIndex disk, std::int64_t size_bytes);

  // Includes the data directory.
  [[nodiscard]] DiskIndex get_count() const { return static_cast<DiskIndex>(states_.size()); }
  [[nodiscard]] bool has_footage_disks() const { return states_.size() > 1; }
  [[nodiscard]] DiskIndex count_online_footage_disks() const;
  [[nodiscard]] bool has_offline_disk() const { return count_online_footage_disks() + 1 < get_count(); }
  [[nodiscard]] FileSystem& get_file_system(DiskIndex disk) const { return *states_[disk].disk.file_system; }
  // HoldStore::read_copy(), as of when the disk came online.
  [[nodiscard]] const SharedBytes& get_hold_copy(DiskIndex disk) const { return states_[disk].hold_copy; }
  // Of the writable footage disks, as of their last checks.
  [[nodiscard]] std::uint64_t get_footage_free_bytes() const;
  // Leaves `used_bytes` to the caller.
  [[nodiscard]] DiskStatus get_status(DiskIndex disk) const;

 private:
  struct Activity {
    std::uint64_t started_count = 0;
    std::uint64_t completed_count = 0;
  };
  struct CheckResult {
    std::uint64_t mount_generation = 0;
    std::uint64_t free_bytes = 0;
    // Empty without a probe.
    std::optional<bool> is_writable;
    // These two are only for a disk that is offline.
    std::optional<std::vector<std::string>> names;
    SharedBytes hold_copy;
  };
  struct State {
    Disk disk;
    std::shared_ptr<Activity> activity = std::make_shared<Activity>();
    std::uint64_t last_completed_count = 0;
    MonotonicTime progress_time;
    bool is_stalled = false;
    MonotonicTime burst_start_time = kDistantPast;
    MonotonicTime last_read_time = kDistantPast;

    DiskTaskPointer<CheckResult> check;
    MonotonicTime next_check_time = kDistantPast;
    // Precedes any write of footage, in the same queue.
    DiskTaskPointer<> identity_write;
    SharedBytes hold_copy;
    bool needs_probe = false;
    bool is_online = false;
    bool is_writable = false;
    // Why the disk is offline.
    std::string error;
    std::uint64_t mount_generation = 0;
    std::uint64_t free_bytes = 0;
    MonotonicTime slow_end_time = kDistantPast;
    // For being slow, or after a write error.
    MonotonicTime exclusion_end_time = kDistantPast;
    std::uint64_t last_selection = 0;
  };

  // The writable footage disks, the best for `size_bytes` first.
  [[nodiscard]] std::vector<DiskIndex> rank_disks(std::uint64_t size_bytes) const;
  void record_read(State& state);
  void update_stall(State& state);
  void start_check(State& state);
  void finish_check(DiskIndex disk, std::vector<Change>& changes);
  // Returns false while the first checks are running or the identity is unknown.
  bool establish_identity();
  // Throws std::runtime_error if this node must not use a disk with these files.
  void verify_files(const std::vector<std::string>& names) const;
  void set_offline(DiskIndex disk, const std::string& error, std::vector<Change>& changes);

  NodeId node_;
  BootId boot_id_;
  std::vector<State> states_;
  // The name of the empty file.
  std::string identity_;
  // The data directory has had no footage disks before, so chunk files on an unmarked one are its own.
  bool accepts_unmarked_files_ = false;
  bool is_ready_ = false;
  MonotonicTime now_;
  MonotonicTime boot_time_;
  std::uint64_t selection_count_ = 0;
};

}  // namespace ridgeline::archive
