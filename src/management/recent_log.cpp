#include "management/recent_log.h"

namespace ridgeline {

void RecentLog::add_line(MonotonicTime now, std::string_view text, bool is_source_error) {
  const std::scoped_lock lock(mutex_);
  entries_.push_back({now, std::string(text.substr(0, kMaxLineBytes))});
  text_bytes_ += entries_.back().text.size();
  if (is_source_error) source_error_ = entries_.back();
  for (; entries_.size() > kMaxLineCount || text_bytes_ > kMaxTextBytes; entries_.pop_front()) {
    text_bytes_ -= entries_.front().text.size();
  }
}

LogResponse RecentLog::read_lines(MonotonicTime now) const {
  // Another thread may have added a line after `now`.
  const auto make_line = [&](const Entry& entry) { return LogLine{std::max(0us, now - entry.time), entry.text}; };
  const std::scoped_lock lock(mutex_);
  LogResponse response{.uptime = now - boot_time_};
  for (const Entry& entry : entries_) response.lines.push_back(make_line(entry));
  if (source_error_) response.source_error = make_line(*source_error_);
  return response;
}

}  // namespace ridgeline
