#include "testbed/node/cpu_affinity.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include "runtime/file_descriptor.h"

namespace ridgeline {
namespace {

// The other CPUs are left to the gateways, archive nodes and viewers.
constexpr double kSectorCpuShare = 0.75;
constexpr Duration kMaxBackoff = 60s;

}  // namespace

CpuAffinity::CpuAffinity(double sector_offset) {
  check_system_call(::sched_getaffinity(0, sizeof(allowed_cpus_), &allowed_cpus_), "sched_getaffinity");
  std::vector<int> cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &allowed_cpus_)) cpus.push_back(cpu);
  }
  const double sector_count = std::round(kSectorCpuShare * static_cast<double>(cpus.size()));
  CPU_SET(cpus.at(static_cast<std::size_t>(sector_offset * sector_count)), &home_cpu_);
}

void CpuAffinity::update(MonotonicTime now, Duration frame_delay) {
  if (frame_delay > kMaxFrameDelay) {
    if (!is_pinned_) return;
    // Doubles while the CPU stays busy.
    backoff_ = std::clamp(2 * backoff_ - (now - pin_time_), kMinBackoff, kMaxBackoff);
    pin_time_ = now + backoff_;
    set_pinned(false);
  } else if (!is_pinned_ && now >= pin_time_) {
    pin_time_ = now;
    set_pinned(true);
  }
}

void CpuAffinity::set_pinned(bool is_pinned) {
  is_pinned_ = is_pinned;
  // This fails if the CPU has been taken from the process, which then runs where it did.
  ::sched_setaffinity(0, sizeof(cpu_set_t), is_pinned ? &home_cpu_ : &allowed_cpus_);
}

}  // namespace ridgeline
