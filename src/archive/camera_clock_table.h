#pragma once

#include <map>

#include "wire/archive_messages.h"

namespace ridgeline::archive {

// Relates the monotonic clocks of each camera's last boots to this node's. That bounds a block's age, which its date
// cannot: the wall clocks may have stepped back. Gateways and archive nodes exchange their tables, so a sample lasts as
// long as one of them runs.
class CameraClockTable {
 public:
  // Ignores a sample that is hardly better than the known one, so that the exchange ends.
  void add_sample(MonotonicTime now, CameraClockSample sample);
  // Never later than the truth. Empty if the block's boot is unknown.
  [[nodiscard]] std::optional<MonotonicTime> find_capture_time(const BlockHeader& header) const;
  // The samples that were added after `version`, which it advances. Start with 0. The result fits a message.
  std::vector<CameraClockSample> list_changes(std::uint64_t& version) const;

 private:
  // By the version that added them.
  std::map<std::uint64_t, CameraClockSample> samples_;
  // The keys of each camera's samples.
  std::map<CameraId, std::vector<std::uint64_t>> versions_;
  std::uint64_t last_version_ = 0;
};

}  // namespace ridgeline::archive
