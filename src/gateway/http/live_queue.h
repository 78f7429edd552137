#pragma once

#include <deque>

#include "client/keyframe_filter.h"
#include "client/viewer_client.h"
#include "client/websocket/task.h"

namespace ridgeline {

// Holds one subscription's blocks for a consumer that may be slow. It returns no block older than `max_age`, and
// after any gap resumes at a keyframe.
class LiveQueue final : public ViewerClient::Listener {
 public:
  struct Entry {
    Block block;
    // Never later than the truth.
    MonotonicTime capture_time;
  };

  LiveQueue(const asio::any_io_executor& executor, Duration max_age) : timer_(executor), max_age_(max_age) {}

  void handle_live_block(MonotonicTime now, const Block& block, Duration age) override {
    entries_.push_back({block, now - age});
    drop_expired(now);
    timer_.cancel();
  }
  void handle_priming_block(MonotonicTime now, const Block& block, Duration age) override {
    handle_live_block(now, block, age);
  }

  std::optional<Entry> try_pop(MonotonicTime now) {
    drop_expired(now);
    while (!entries_.empty()) {
      Entry entry = std::move(entries_.front());
      entries_.pop_front();
      if (filter_.admit_block(entry.block.header)) return entry;
    }
    return std::nullopt;
  }

  // Returns true after `timeout`, or false when the next block arrives.
  Task<bool> wait_for_block(Duration timeout) { return wait_for_timer(timer_, timeout); }

 private:
  void drop_expired(MonotonicTime now) {
    while (!entries_.empty() && now - entries_.front().capture_time > max_age_) entries_.pop_front();
  }

  asio::steady_timer timer_;
  Duration max_age_;
  std::deque<Entry> entries_;
  KeyframeFilter filter_;
};

}  // namespace ridgeline
