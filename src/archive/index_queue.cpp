#include "archive/index_queue.h"

#include "archive/read_waiter.h"

namespace ridgeline::archive {

IndexQueue::IndexQueue(DiskSet& disks, const std::string& path, bool is_discarded) : disks_(disks) {
  state_->index.emplace(path, is_discarded);
}

// The file must be closed before the node opens it again.
IndexQueue::~IndexQueue() {
  state_->run_tasks();
  state_->index.reset();
}

void IndexQueue::State::run_tasks() {
  const std::scoped_lock index_lock(index_mutex);
  const auto take_tasks = [&] {
    const std::scoped_lock queue_lock(queue_mutex);
    return std::exchange(tasks, {});
  };
  for (const Task& task : take_tasks()) {
    try {
      if (!error) task(index.value());
    } catch (const StaleIndexError&) {
      error = std::current_exception();
    } catch (const std::exception& other) {
      // The node has already acted as if the task had succeeded.
      error = std::make_exception_ptr(StaleIndexError(other.what()));
    }
  }
}

void IndexQueue::require_idle() const {
  if (is_busy()) throw ReadPending{last_task_};
}

bool IndexQueue::may_contain(BlockKey key) {
  auto last = last_blocks_.find(key.camera);
  if (last == last_blocks_.end()) {
    if (is_busy() || key.camera > kMaxNodeIndex) return true;
    last = last_blocks_.emplace(key.camera, wait_for_index().find_last_block(key.camera)).first;
  }
  return key.number <= last->second;
}

void IndexQueue::start_task(Task task) {
  {
    const std::scoped_lock lock(state_->queue_mutex);
    state_->tasks.push_back(std::move(task));
  }
  last_task_ = disks_.start_task(kDataDirectory, IoClass::kIndex, [state = state_](FileSystem& /*file_system*/) {
    state->run_tasks();
    return std::monostate();
  });
  if (!is_busy()) wait_for_index();
}

void IndexQueue::add_file(const ChunkFile& file, std::vector<Extent> extents) {
  for (const Extent& extent : extents) {
    if (const auto last = last_blocks_.find(extent.camera); last != last_blocks_.end())
      last->second = std::max(last->second, extent.blocks.end - 1);
  }
  start_task([file, extents = std::move(extents)](ExtentIndex& index) { index.add_file(file, extents); });
}

ExtentIndex& IndexQueue::wait_for_index() {
  if (std::exchange(last_task_, nullptr)) state_->run_tasks();
  if (state_->error) std::rethrow_exception(state_->error);
  return state_->index.value();
}

}  // namespace ridgeline::archive
