#pragma once

#include <functional>
#include <memory>

#include "core/node.h"
#include "core/reserve_status.h"
#include "media/video_source.h"
#include "power/power_switch.h"
#include "power/reserve_policy.h"

namespace ridgeline {

// What the reserve mode needs of the node's host.
struct CameraPower {
  // Null for a node that cannot switch its camera. It must outlive the node.
  PowerSwitch* power_switch = nullptr;
  // Empty without a recent reading. Does not block.
  std::function<std::optional<BatteryInfo>()> find_battery;
};

// The reserve mode: while the battery is low and nobody needs the IP camera, that is off except for periodic stills.
// Every fault switches it on. See journal/reserve-mode.md.
class ReserveController {
 public:
  struct Conditions {
    // The camera is watched or steered.
    bool is_needed = false;
    // The main stream has recent frames.
    bool has_video = false;
    bool is_turning = false;
  };

  // Requires power.power_switch.
  ReserveController(const NodeContext& context, const ReserveConfig& config, CameraPower power);
  ReserveController(const ReserveController&) = delete;
  ReserveController& operator=(const ReserveController&) = delete;

  // Returns `source` without the frames between stills. The result must not outlive this object.
  std::unique_ptr<VideoSource> attach_source(StreamKind stream, std::unique_ptr<VideoSource> source);
  // Call after reading the sources. Returns when to call again.
  MonotonicTime poll(MonotonicTime now, const Conditions& conditions);
  // Leaves the camera on. It may block.
  void stop(MonotonicTime now);

  // Empty outside the mode.
  [[nodiscard]] std::optional<GapCause> find_pause_cause() const;
  // `still_utc` is the date that the newest still was given.
  [[nodiscard]] ReserveStatus make_status(MonotonicTime now, UtcTime still_utc) const;
  [[nodiscard]] SourcePower get_source_power() const;

 private:
  enum class State : std::uint8_t {
    kOn,
    // Video continues until the hook has succeeded, so one that hangs costs no footage.
    kSwitchingOff,
    kOff,
    kTakingStill,
    // On, and waiting for the first frame.
    kWaking,
  };
  class GatedSource;

  // Returns false to drop `frame`, and may mark it as a still.
  bool admit_frame(MonotonicTime now, StreamKind stream, CapturedFrame& frame);
  bool admit_still(MonotonicTime now, CapturedFrame& frame);
  void update_battery(MonotonicTime now);
  void take_switch_result(MonotonicTime now);
  void update_state(MonotonicTime now, const Conditions& conditions);
  void start_switch(MonotonicTime now, bool is_on);
  void start_boot(MonotonicTime now, State state);
  void record_fault(MonotonicTime now, ReserveFault fault, const std::string& description);

  ReserveConfig config_;
  CameraPower power_;
  std::function<void(std::string_view message)> log_message_;
  State state_ = State::kOn;
  bool is_battery_low_ = false;
  // A missing reading is a fault from then on.
  MonotonicTime battery_deadline_;
  bool is_battery_unreadable_ = false;
  // The battery is low, and neither a user nor a fault needs the camera.
  bool should_be_off_ = false;
  bool is_turning_ = false;
  // Until then the camera stays on, since it was needed.
  MonotonicTime linger_end_time_;
  // The last fault, which keeps the camera on until it expires.
  std::optional<ReserveFault> fault_;
  MonotonicTime fault_end_time_ = kDistantPast;
  std::string last_fault_description_;
  bool is_waking_after_restart_ = false;

  // The argument of the operation that runs.
  std::optional<bool> running_operation_;
  // The last operation was "on", and has succeeded.
  bool is_switched_on_ = false;
  // When the last operation ended.
  MonotonicTime switch_time_ = kDistantPast;

  // The capture of the main stream's newest frame that is no still, or the node's boot.
  MonotonicTime live_frame_time_;
  // When the camera was last switched on, and the arrival of its first frame since.
  MonotonicTime boot_time_;
  MonotonicTime first_frame_time_ = kNever;
  std::optional<MonotonicTime> still_time_;
};

}  // namespace ridgeline
