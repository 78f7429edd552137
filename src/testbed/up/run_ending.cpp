#include "testbed/up/run_ending.h"

#include <algorithm>

namespace ridgeline {
namespace {

// A status can wait for seconds behind a stall of its host, or behind the histories of many hosts.
constexpr Duration kSilenceTimeout = 20s;
// Exceeds the 0.7 s in which a gateway's counter reaches the coordinator.
constexpr Duration kSavingIdleTimeout = 1s;
constexpr Duration kMaxSettlingDuration = 30s;

}  // namespace

bool is_host_awaited(Duration now, RunPhase phase, Duration phase_start_time, const HostStatus& status,
                     Duration status_time) {
  const bool is_finished = phase == RunPhase::kReadingBack ? status.is_read_back_finished : status.is_collected;
  return !is_finished && now - std::max(phase_start_time, status_time) <= kSilenceTimeout;
}

bool SettlingDetector::poll(Duration now, double saved_block_count) {
  if (!start_time_) start_time_ = now;
  if (std::exchange(saved_block_count_, saved_block_count) != saved_block_count) change_time_ = now;
  return now - change_time_ >= kSavingIdleTimeout || now - *start_time_ >= kMaxSettlingDuration;
}

}  // namespace ridgeline
