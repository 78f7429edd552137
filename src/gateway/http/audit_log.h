#pragma once

#include <atomic>
#include <boost/asio/thread_pool.hpp>
#include <filesystem>
#include <mutex>
#include <unordered_set>

#include "core/units.h"

namespace ridgeline {

// Appends lines to one file per UTC day, and syncs them, on a thread of its own. Thread-safe, and never blocks.
class AuditLog {
 public:
  // With an empty `directory`, and whenever a write fails, the lines go to the process's log.
  explicit AuditLog(std::filesystem::path directory) : directory_(std::move(directory)) {}
  ~AuditLog() { writer_.join(); }

  void append_line(UtcTime now, const std::string& line);
  // Returns true the first time that it is given `key` in an interval of ten minutes.
  [[nodiscard]] bool admit_repeat(MonotonicTime now, std::string key);
  // Writes that failed, and lines that were dropped because the disk did not keep up.
  [[nodiscard]] std::uint64_t get_failure_count() const { return failure_count_; }

 private:
  void write_pending_lines(UtcTime now);

  std::filesystem::path directory_;
  std::atomic<std::uint64_t> failure_count_ = 0;
  std::mutex mutex_;
  std::string pending_lines_;
  MonotonicTime repeat_interval_start_ = kDistantPast;
  std::unordered_set<std::string> repeat_keys_;
  boost::asio::thread_pool writer_{1};
};

}  // namespace ridgeline
