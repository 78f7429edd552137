#pragma once

#include <map>
#include <mutex>

#include "core/ids.h"
#include "gateway/http/io_threads.h"

namespace ridgeline {

class LiveFeed;

// Lets the viewers of a camera's live.ts share a LiveFeed, which belongs to one thread. Thread-safe.
class LiveFeedTable {
 public:
  struct Key {
    CameraId camera = 0;
    bool is_substream = false;
    std::thread::id thread;
    auto operator<=>(const Key&) const = default;
  };

  // A camera's viewers go to one thread, and a crowd to all in turn.
  asio::any_io_executor choose_executor(CameraId camera, IoThreads& threads) {
    const std::scoped_lock lock(mutex_);
    Assignment& assignment = assignments_[camera];
    if (assignment.viewer_count++ % kViewersPerTurn == 0) assignment.executor = threads.choose_executor();
    return assignment.executor;
  }

  // Call these on `key.thread`.
  std::shared_ptr<LiveFeed> find_feed(const Key& key) {
    const std::scoped_lock lock(mutex_);
    return feeds_[key].lock();
  }
  void set_feed(const Key& key, const std::shared_ptr<LiveFeed>& feed) {
    const std::scoped_lock lock(mutex_);
    feeds_[key] = feed;
  }

 private:
  // About 3% of what a thread carries.
  static constexpr std::uint64_t kViewersPerTurn = 32;

  struct Assignment {
    asio::any_io_executor executor;
    std::uint64_t viewer_count = 0;
  };

  std::mutex mutex_;
  std::map<CameraId, Assignment> assignments_;
  std::map<Key, std::weak_ptr<LiveFeed>> feeds_;
};

}  // namespace ridgeline
