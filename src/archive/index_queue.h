#pragma once

#include <deque>
#include <mutex>
#include <unordered_map>

#include "archive/disk_set.h"
#include "archive/extent_index.h"

namespace ridgeline::archive {

// Lends the ExtentIndex to a thread of the data directory, for changes and long queries. The node makes short lookups
// itself, and always sees the effect of every task that it has started: a lookup first waits for those. So work that
// can be postponed checks is_busy(). Methods may throw the StaleIndexError of a failed task.
class IndexQueue {
 public:
  // Must share no state with the node while is_busy().
  using Task = std::function<void(ExtentIndex&)>;

  IndexQueue(DiskSet& disks, const std::string& path, bool is_discarded);
  IndexQueue(const IndexQueue&) = delete;
  IndexQueue& operator=(const IndexQueue&) = delete;
  // Finishes the tasks.
  ~IndexQueue();

  [[nodiscard]] bool is_busy() const { return last_task_ && !last_task_->is_done; }
  // Throws ReadPending if is_busy().
  void require_idle() const;
  // False for a block after all that the index has had of its camera, such as a live one. Never waits for a task.
  bool may_contain(BlockKey key);

  // Tasks run in order. They must add no extents.
  void start_task(Task task);
  // Starts ExtentIndex::add_file().
  void add_file(const ChunkFile& file, std::vector<Extent> extents);

  // Blocks while is_busy(). The result is valid until the next task starts.
  ExtentIndex& wait_for_index();
  ExtentIndex* operator->() { return &wait_for_index(); }

 private:
  // The queue's thread may own it after this object has been destroyed.
  struct State {
    void run_tasks();

    // Guards `tasks`, and is held only briefly.
    std::mutex queue_mutex;
    std::deque<Task> tasks;
    // Held while tasks run.
    std::mutex index_mutex;
    std::optional<ExtentIndex> index;
    // Once it is set, tasks are skipped.
    std::exception_ptr error;
  };

  DiskSet& disks_;
  std::shared_ptr<State> state_ = std::make_shared<State>();
  // Null once the node has waited for it.
  DiskTaskPointer<> last_task_;
  // Upper bounds, for the cameras that have been looked up.
  std::unordered_map<CameraId, BlockNumber> last_blocks_;
};

}  // namespace ridgeline::archive
