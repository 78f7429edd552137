#include "archive/clock_jumps.h"

#include <fmt/format.h>

#include <regex>

namespace ridgeline::archive {
namespace {

// Every file was created less than this after the marker.
constexpr Duration kMarkerInterval = 1min;

std::string format_marker_name(StorageTime time) {
  return fmt::format("clock-{:016}", time.time_since_epoch().count());
}

}  // namespace

ClockJumps::ClockJumps(const std::vector<std::string>& names, const std::set<StorageTime>& file_times)
    : resume_time_(file_times.empty() ? StorageTime{} : *file_times.rbegin()) {
  static const std::regex kPattern(R"(clock-(\d{16})(?:-(\d{16}))?)");
  const auto parse_time = [](const std::ssub_match& digits) { return StorageTime{Duration{std::stoll(digits.str())}}; };
  for (const std::string& name : names) {
    std::smatch match;
    if (!name.starts_with("clock-") || !std::regex_match(name, match, kPattern)) continue;
    const StorageTime time = parse_time(match[1]);
    if (file_times.empty() || *file_times.begin() >= time + kMarkerInterval) {
      obsolete_names_.push_back(name);
    } else if (match[2].matched) {
      jumps_[time] = std::max({jumps_[time], time, parse_time(match[2])});
      resume_time_ = std::max(resume_time_, jumps_[time]);
    } else {
      unnamed_jumps_.insert(time);
    }
  }
  StorageTime target = resume_time_;
  if (!unnamed_jumps_.empty() && resume_time_ < *unnamed_jumps_.rbegin() + kMarkerInterval) {
    target = unnamed_jumps_.extract(*unnamed_jumps_.rbegin()).value();
    obsolete_names_.push_back(format_marker_name(target));
  }
  for (auto marker = unnamed_jumps_.rbegin(); marker != unnamed_jumps_.rend(); target = *marker++) {
    jumps_[*marker] = std::max(jumps_[*marker], target);
  }
  // No new file may count as one from before a jump.
  if (!jumps_.empty()) resume_time_ = std::max(resume_time_, jumps_.rbegin()->first + kMarkerInterval);
}

void ClockJumps::write_names(FileSystem& file_system) try {
  if (unnamed_jumps_.empty() && obsolete_names_.empty()) return;
  for (const StorageTime marker : std::exchange(unnamed_jumps_, {})) {
    const std::string name = format_marker_name(marker);
    file_system.rename_file(name, fmt::format("{}-{:016}", name, jumps_.at(marker).time_since_epoch().count()));
  }
  for (const std::string& name : std::exchange(obsolete_names_, {})) file_system.remove_file(name);
  file_system.sync_directory();
} catch (const std::system_error&) {
  // A marker stays behind, and the next boot keeps footage longer.
}

// Files of the other disk that have such times move too, and so are only kept longer.
void ClockJumps::convert_times(StorageTime creation_time, Record& record) const {
  StorageTime time = creation_time;
  for (const auto& [marker, target] : jumps_) {
    if (time < marker + kMarkerInterval) time += target - marker;
  }
  for (RecordEntry& entry : record.entries) entry.stored_at += time - creation_time;
}

}  // namespace ridgeline::archive
