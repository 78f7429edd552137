#pragma once

#include <deque>
#include <map>

#include "core/disk_queue.h"
#include "core/node.h"
#include "testbed/simulator/simulated_file_system.h"

namespace ridgeline {

// An archive node's SSD and hard disks, which take time. A task's work runs when a thread is free, and the thread then
// waits for each of its requests in turn, in the FIFO queue of the device. Inodes and directories are cached, and no
// data is, other than a range that the same handle has prefetched.
class SimulatedDisks {
 public:
  // `ssd` must outlive this object.
  SimulatedDisks(SimulatedFileSystem& ssd, std::uint32_t hard_disk_count, std::uint64_t seed);
  ~SimulatedDisks();

  void add_to_context(NodeContext& context);
  // Returns whether a task has completed. Throws PowerLossInterrupt.
  bool run_until(Duration now);
  // Serves the calls that the node has made outside any task, and returns when it continues.
  Duration finish_blocking_calls(Duration now);
  [[nodiscard]] Duration get_next_time() const { return threads_.empty() ? Duration::max() : threads_.begin()->first; }
  void cancel_tasks();
  // For requests, summed over the threads.
  [[nodiscard]] Duration get_total_wait() const { return total_wait_; }

  // Each hard disk whose bit is set fails every operation. Clearing the bit replaces it with an empty one.
  void set_failed_disks(std::uint64_t mask);
  std::deque<SimulatedFileSystem>& get_hard_disks() { return hard_disk_files_; }

 private:
  class Device;
  class TimedFile;
  struct Request {
    Device* device = nullptr;
    // A hash of the file's name, or 0 for the file system's journal.
    std::size_t file = 0;
    std::uint64_t offset = 0;
    std::uint64_t size_bytes = 0;
  };
  struct Task {
    std::function<void()> work;
    std::function<void()> handle_completion;
  };
  struct ThreadPool {
    std::size_t idle_count = 1;
    std::deque<Task> tasks;
  };
  struct Thread {
    ThreadPool* pool = nullptr;
    std::deque<Request> requests;
    std::function<void()> handle_completion;
  };

  void start_tasks(Duration now, ThreadPool& pool);

  std::deque<SimulatedFileSystem> hard_disk_files_;
  // The first is the SSD.
  std::vector<std::unique_ptr<Device>> devices_;
  // Those with a task, by when they continue.
  std::multimap<Duration, Thread> threads_;
  // Of the code that is running.
  std::deque<Request> requests_;
  Duration total_wait_{};
};

}  // namespace ridgeline
