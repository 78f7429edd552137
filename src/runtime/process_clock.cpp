#include "runtime/process_clock.h"

#include <sys/random.h>

#include <ctime>

#include "runtime/file_descriptor.h"

namespace ridgeline {

MonotonicTime ProcessClock::get_now() const {
  // Unlike CLOCK_MONOTONIC, this clock advances during suspend, so a resumed node sees the true age of its frames.
  timespec time{};
  ::clock_gettime(CLOCK_BOOTTIME, &time);
  return MonotonicTime{std::chrono::seconds{time.tv_sec} + Duration{time.tv_nsec / 1000}};
}

UtcTime ProcessClock::get_utc(MonotonicTime now) const { return UtcTime{read_wall_clock()} + (now - get_now()); }

BootId draw_boot_id() {
  BootId boot_id{};
  check_system_call(::getentropy(&boot_id, sizeof(boot_id)), "getentropy");
  return boot_id;
}

}  // namespace ridgeline
