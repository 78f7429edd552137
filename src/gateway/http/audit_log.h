#pragma once

#include <atomic>
#include <boost/asio/thread_pool.hpp>
#include <deque>
#include <filesystem>
#include <mutex>
#include <set>
#include <unordered_set>

#include "client/websocket/task.h"
#include "core/units.h"

namespace ridgeline {

// Appends lines to one file per UTC day, and syncs them, on threads of its own. Thread-safe, and never blocks.
class AuditLog {
 public:
  // With an empty `directory`, and while the disk fails or hangs, the lines go to the process's log.
  explicit AuditLog(std::filesystem::path directory) : directory_(std::move(directory)) {}
  ~AuditLog();

  void append_line(UtcTime now, const std::string& line);
  // Returns once the lines appended so far would outlast the process.
  Task<> wait_until_written();
  // Call periodically. Lines that could not be written wait in memory.
  void retry_pending_lines();
  // Returns true the first time that it is given `key` in an interval of ten minutes.
  [[nodiscard]] bool admit_repeat(MonotonicTime now, std::string key);
  // Writes that failed, and lines that were dropped because the disk did not keep up.
  [[nodiscard]] std::uint64_t get_failure_count() const { return failure_count_; }

 private:
  struct Line {
    std::filesystem::path path;
    std::string text;
  };

  // These require mutex_.
  void schedule_write();
  void log_pending_lines();

  void write_pending_lines();
  void sync_files();

  std::filesystem::path directory_;
  std::atomic<std::uint64_t> failure_count_ = 0;
  std::mutex mutex_;
  std::deque<Line> pending_lines_;
  std::size_t pending_bytes_ = 0;
  // The first pending lines, which are in the process's log. Above 0 while the disk fails or hangs.
  std::size_t logged_count_ = 0;
  bool is_write_scheduled_ = false;
  std::set<std::filesystem::path> unsynced_paths_;
  MonotonicTime repeat_interval_start_ = kDistantPast;
  std::unordered_set<std::string> repeat_keys_;
  // Responses wait for writes, so those must not wait for a sync.
  boost::asio::thread_pool syncer_{1};
  boost::asio::thread_pool writer_{1};
};

}  // namespace ridgeline
