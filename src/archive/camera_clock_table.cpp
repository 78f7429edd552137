#include "archive/camera_clock_table.h"

#include <algorithm>

#include "core/clock_bound.h"

namespace ridgeline::archive {
namespace {

// Later boots that have no footage must not displace the one with the last picture.
constexpr std::size_t kMaxBootsPerCamera = 16;
// Less than a frame interval. The allowance for drift uses it up in 100 s, which is how often a sample is then renewed.
constexpr Duration kMinImprovement = 20ms;
// 28 kB, so that heartbeats hardly wait behind a report.
constexpr std::size_t kMaxReportSampleCount = 1000;

MonotonicTime convert_camera_time(const CameraClockSample& sample, MonotonicTime camera_time) {
  ClockBound bound;
  bound.add_sample(sample.local_time, sample.camera_time);
  return bound.compute_earliest_local_time(camera_time).value_or(kDistantPast);
}

// At the later of their times, since otherwise each could seem better than the other.
bool is_improvement(const CameraClockSample& sample, const CameraClockSample& known) {
  const MonotonicTime time = std::max(sample.camera_time, known.camera_time);
  return convert_camera_time(sample, time) >= convert_camera_time(known, time) + kMinImprovement;
}

}  // namespace

void CameraClockTable::add_sample(MonotonicTime now, CameraClockSample sample) {
  if (sample.camera > kMaxNodeIndex) return;
  sample.local_time = std::clamp(sample.local_time, kDistantPast, now);
  std::vector<std::uint64_t>& versions = versions_[sample.camera];
  const auto get_time = [&](std::uint64_t version) { return samples_.at(version).local_time; };
  auto replaced =
      std::ranges::find(versions, sample.boot_id, [&](auto version) { return samples_.at(version).boot_id; });
  if (replaced != versions.end()) {
    if (!is_improvement(sample, samples_.at(*replaced))) return;
  } else if (versions.size() == kMaxBootsPerCamera) {
    replaced = std::ranges::min_element(versions, {}, get_time);
    if (sample.local_time <= get_time(*replaced)) return;
  }
  if (replaced != versions.end()) {
    samples_.erase(*replaced);
    versions.erase(replaced);
  }
  versions.push_back(++last_version_);
  samples_.emplace(last_version_, sample);
}

std::optional<MonotonicTime> CameraClockTable::find_capture_time(const BlockHeader& header) const {
  const auto versions = versions_.find(header.camera);
  if (versions == versions_.end()) return std::nullopt;
  for (const std::uint64_t version : versions->second) {
    const CameraClockSample& sample = samples_.at(version);
    if (BootId{sample.boot_id} == header.boot_id) return convert_camera_time(sample, header.capture_time);
  }
  return std::nullopt;
}

std::vector<CameraClockSample> CameraClockTable::list_changes(std::uint64_t& version) const {
  std::vector<CameraClockSample> changes;
  for (auto entry = samples_.upper_bound(version); entry != samples_.end() && changes.size() < kMaxReportSampleCount;
       ++entry) {
    version = entry->first;
    changes.push_back(entry->second);
  }
  return changes;
}

}  // namespace ridgeline::archive
