#include "archive/clock_markers.h"

#include <fmt/format.h>

#include <regex>
#include <system_error>

namespace ridgeline::archive {
namespace {

// Every file is created less than this after the marker.
constexpr Duration kMarkerInterval = 1min;

std::string format_marker_name(StorageTime time) {
  return fmt::format("clock-{:016}", time.time_since_epoch().count());
}

std::string format_jump_name(StorageTime marker, StorageTime target) {
  return fmt::format("{}-{:016}", format_marker_name(marker), target.time_since_epoch().count());
}

}  // namespace

StorageTime ClockMarkers::load_markers(const std::vector<std::string>& names, const std::set<StorageTime>& file_times) {
  static const std::regex kPattern(R"(clock-(\d{16})(?:-(\d{16}))?)");
  const auto parse_time = [](const std::ssub_match& digits) { return StorageTime{Duration{std::stoll(digits.str())}}; };
  marker_.reset();
  jumps_.clear();
  new_jumps_.clear();
  resume_time_ = file_times.empty() ? StorageTime{} : *file_times.rbegin();
  std::set<StorageTime> markers;
  for (const std::string& name : names) {
    std::smatch match;
    if (!name.starts_with("clock-") || !std::regex_match(name, match, kPattern)) continue;
    const StorageTime time = parse_time(match[1]);
    if (file_times.empty() || (match[2].matched && *file_times.begin() >= time + kMarkerInterval)) {
      try {
        file_system_.remove_file(name);
      } catch (const std::system_error&) {
        // It applies to no file.
      }
    } else if (match[2].matched) {
      jumps_[time] = std::max({jumps_[time], time, parse_time(match[2])});
      resume_time_ = std::max(resume_time_, jumps_[time]);
    } else {
      markers.insert(time);
    }
  }
  if (!markers.empty() && resume_time_ < *markers.rbegin() + kMarkerInterval) marker_ = *markers.rbegin();
  StorageTime target = marker_.value_or(resume_time_);
  for (auto marker = markers.rbegin(); marker != markers.rend(); target = *marker++) {
    if (*marker == marker_) continue;
    jumps_[*marker] = std::max(jumps_[*marker], target);
    new_jumps_.insert(*marker);
  }
  // No new file may count as one from before a jump.
  if (!jumps_.empty()) resume_time_ = std::max(resume_time_, jumps_.rbegin()->first + kMarkerInterval);
  return resume_time_;
}

void ClockMarkers::advance_marker(StorageTime now) try {
  if (marker_ && std::chrono::abs(now - *marker_) < kMarkerInterval) return;
  if (marker_) {
    file_system_.rename_file(format_marker_name(*marker_), format_marker_name(now));
  } else {
    file_system_.open_file(format_marker_name(now));
  }
  marker_ = now;
  while (!new_jumps_.empty() && now >= resume_time_ + kMarkerInterval) {
    const StorageTime marker = new_jumps_.extract(new_jumps_.begin()).value();
    file_system_.rename_file(format_marker_name(marker), format_jump_name(marker, jumps_.at(marker)));
  }
} catch (const std::system_error& error) {
  if (error.code() == std::errc::no_such_file_or_directory) marker_.reset();
}

void ClockMarkers::remove_marker() try {
  if (marker_) file_system_.remove_file(format_marker_name(*marker_));
  marker_.reset();
} catch (const std::system_error&) {
  // The next boot or file replaces it.
}

// Files of the other disk that have such times move too, and so are only kept longer.
Duration ClockMarkers::compute_offset(StorageTime creation_time) const {
  StorageTime time = creation_time;
  for (const auto& [marker, target] : jumps_) {
    if (time < marker + kMarkerInterval) time += target - marker;
  }
  return time - creation_time;
}

}  // namespace ridgeline::archive
