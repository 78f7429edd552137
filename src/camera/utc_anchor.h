#pragma once

#include <map>
#include <optional>

#include "core/ids.h"
#include "core/units.h"

namespace ridgeline {

// Maps the camera's monotonic clock to the gateways' UTC. It slews toward the gateways that agree with it. It steps
// only if none does and another time has persisted, so that one wrong clock does not mislabel footage.
class UtcAnchor {
 public:
  // After this long without a sample, the next confirmed one corrects at once what drift can explain.
  static constexpr Duration kMinOutage = 60s;
  static constexpr Duration kMaxDateError = 1s;

  // The gateway's time at `now` is between `gateway_utc` and `uncertainty` later. The first sample that `is_confirmed`
  // by the wired majority corrects the time at once. From then on, other samples are ignored.
  void add_sample(MonotonicTime now, GatewayId gateway, UtcTime gateway_utc, bool is_confirmed,
                  Duration uncertainty = 0us);
  // Whether there has been an outage, and drift during it can explain that time. Requires a sample.
  [[nodiscard]] bool is_explained_by_drift(MonotonicTime now, UtcTime gateway_utc, Duration uncertainty) const;
  // Ends an outage of a confirmed anchor with a time that is not confirmed, if drift can explain it. Returns whether it
  // did. The next confirmed sample then corrects the time at once.
  bool correct_drift(MonotonicTime now, UtcTime gateway_utc, Duration uncertainty);
  // Call it after a sample that has corrected the time, or would have if it were further off. The tolerance for a step
  // adds to `uncertainty`, so this steps if the time is outside the range and the sum exceeds kMaxDateError. Returns
  // the largest error that the range leaves possible, or nothing if the sample was rejected.
  std::optional<Duration> limit_error(MonotonicTime now, UtcTime gateway_utc, Duration uncertainty);
  // Lets the next sample correct the time at once, even if it is not confirmed.
  void allow_step() { is_step_allowed_ = true; }
  // Requires a sample.
  [[nodiscard]] UtcTime convert(MonotonicTime time) const { return UtcTime{time.time_since_epoch() + *offset_}; }
  [[nodiscard]] bool is_confirmed() const { return is_confirmed_; }

 private:
  // Bounds of UTC minus the monotonic time.
  struct OffsetRange {
    Duration min{};
    Duration max{};

    [[nodiscard]] Duration compute_distance(const OffsetRange& other) const;
  };
  // Its times are values of contact_time_.
  struct GatewayClock {
    OffsetRange offsets;
    Duration sample_time{};
    Duration step_time{};
  };

  // The value to which a sample moves the offset.
  [[nodiscard]] Duration compute_target(const OffsetRange& offsets) const;
  [[nodiscard]] Duration compute_error(const OffsetRange& offsets) const;
  [[nodiscard]] bool is_recent(const GatewayClock& clock) const;
  [[nodiscard]] bool agrees_with_any_gateway() const;

  std::optional<Duration> offset_;
  bool is_confirmed_ = false;
  bool is_step_allowed_ = false;
  std::map<GatewayId, GatewayClock> clocks_;
  MonotonicTime sample_time_ = kDistantPast;
  // Stops during an outage, in which no gateway's time is seen to persist.
  Duration contact_time_{};
};

}  // namespace ridgeline
