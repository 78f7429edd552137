#pragma once

#include <deque>
#include <mutex>

#include "management/operations.h"

namespace ridgeline {

// The last lines that a process has logged, in memory. Thread-safe.
class RecentLog {
 public:
  static constexpr std::size_t kMaxLineBytes = 2048;
  static constexpr std::size_t kMaxLineCount = 200;
  static constexpr std::size_t kMaxTextBytes = std::size_t{16} << 10;

  explicit RecentLog(MonotonicTime boot_time) : boot_time_(boot_time) {}

  // Truncates `text` to kMaxLineBytes, and discards the oldest lines beyond the other limits.
  void add_line(MonotonicTime now, std::string_view text, bool is_source_error = false);
  [[nodiscard]] LogResponse read_lines(MonotonicTime now) const;

 private:
  struct Entry {
    MonotonicTime time;
    std::string text;
  };

  MonotonicTime boot_time_;
  mutable std::mutex mutex_;
  std::deque<Entry> entries_;
  std::size_t text_bytes_ = 0;
  std::optional<Entry> source_error_;
};

}  // namespace ridgeline
