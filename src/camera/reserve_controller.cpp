#include "camera/reserve_controller.h"

#include <fmt/format.h>

namespace ridgeline {
namespace {

constexpr Duration kSwitchPollInterval = 20ms;
constexpr Duration kIdlePollInterval = 250ms;
// A shorter interruption may leave a camera running on its capacitors, or hung.
constexpr Duration kMinOffDuration = 2s;
// "on" is repeated after a failure, and while there is no video: a killed node's last "off" may have overtaken it.
constexpr Duration kSwitchRetryInterval = 5s;
constexpr Duration kSwitchRepeatInterval = 30s;
// After a fault the camera stays on for this long, which also bounds how often a bad hook interrupts its video.
constexpr Duration kFaultDuration = 1h;
// Exceeds the timeout of the battery's command.
constexpr Duration kFirstReadingTimeout = 30s;
// From the first frame: the exposure settles, and a patrol starts its turn. A still waits longer for a camera that
// turns or whose clock is not yet known, but not beyond the second value.
constexpr Duration kMinSettlingTime = 1s;
constexpr Duration kMaxSettlingTime = 10s;

}  // namespace

class ReserveController::GatedSource final : public VideoSource {
 public:
  GatedSource(ReserveController& controller, StreamKind stream, std::unique_ptr<VideoSource> source)
      : controller_(controller), stream_(stream), source_(std::move(source)) {}

  std::optional<CapturedFrame> read_frame(MonotonicTime now) override {
    const SourcePower power = controller_.get_source_power();
    source_->set_power(power);
    has_gap_ |= power == SourcePower::kOff;
    while (std::optional<CapturedFrame> captured = source_->read_frame(now)) {
      if ((has_gap_ && !captured->frame.is_keyframe) || !controller_.admit_frame(now, stream_, *captured)) {
        has_gap_ = true;
        continue;
      }
      if (std::exchange(has_gap_, captured->is_still) || captured->is_still) {
        captured->follows_damage = true;
        captured->damage_cause = GapCause::kCameraSilent;
      }
      return captured;
    }
    return std::nullopt;
  }
  [[nodiscard]] MonotonicTime get_next_read_time(MonotonicTime now) const override {
    return source_->get_next_read_time(now);
  }
  [[nodiscard]] GapCause get_pause_cause() const override { return source_->get_pause_cause(); }

 private:
  ReserveController& controller_;
  StreamKind stream_;
  std::unique_ptr<VideoSource> source_;
  // The next frame does not continue the last one that was returned.
  bool has_gap_ = false;
};

ReserveController::ReserveController(const NodeContext& context, const ReserveConfig& config, CameraPower power)
    : config_(config),
      power_(std::move(power)),
      log_message_(
          [log = context.log_warning](std::string_view message) { log(fmt::format("reserve mode: {}", message)); }),
      battery_deadline_(context.boot_time + kFirstReadingTimeout),
      linger_end_time_(context.boot_time + config.linger),
      is_waking_after_restart_(power_.power_switch->was_off_at_boot()),
      live_frame_time_(context.boot_time) {
  if (!is_waking_after_restart_) return;
  log_message_("the node has restarted while the camera was off; switching it on");
  start_boot(context.boot_time, State::kWaking);
}

std::unique_ptr<VideoSource> ReserveController::attach_source(StreamKind stream, std::unique_ptr<VideoSource> source) {
  return std::make_unique<GatedSource>(*this, stream, std::move(source));
}

MonotonicTime ReserveController::poll(MonotonicTime now, const Conditions& conditions) {
  update_battery(now);
  take_switch_result(now);
  if (now >= fault_end_time_) fault_.reset();
  // Whoever woke the camera may have left during its boot, and returns for the video.
  if (conditions.is_needed || state_ == State::kWaking) linger_end_time_ = now + config_.linger;
  should_be_off_ = is_battery_low_ && !fault_ && now >= linger_end_time_;
  is_turning_ = conditions.is_turning;
  if (!running_operation_) update_state(now, conditions);
  return now + (running_operation_ ? kSwitchPollInterval : kIdlePollInterval);
}

void ReserveController::update_battery(MonotonicTime now) {
  const std::optional<BatteryInfo> battery = power_.find_battery();
  is_battery_low_ = battery && is_battery_low(config_, *battery, is_battery_low_);
  if (battery) battery_deadline_ = now;
  const bool is_unreadable = !battery && now >= battery_deadline_;
  if (!std::exchange(is_battery_unreadable_, is_unreadable) && is_unreadable)
    log_message_("there is no recent reading of the battery; keeping the camera on");
}

void ReserveController::take_switch_result(MonotonicTime now) {
  const std::optional<std::string> error = running_operation_ ? power_.power_switch->take_result(now) : std::nullopt;
  if (!error) return;
  const bool is_on = std::exchange(running_operation_, std::nullopt).value_or(true);
  is_switched_on_ = is_on && error->empty();
  switch_time_ = now;
  if (error->empty()) {
    if (!is_on) state_ = State::kOff;
    return;
  }
  record_fault(now, ReserveFault::kHookFailed,
               fmt::format("cannot switch the camera {}: {}", is_on ? "on" : "off", *error));
  // The hook may have cut the power before it failed.
  if (!is_on) start_boot(now, State::kWaking);
}

void ReserveController::update_state(MonotonicTime now, const Conditions& conditions) {
  switch (state_) {
    case State::kOn:
      // Switching off a camera without video would hide its failure, and one that cannot be switched on is lost.
      if (!should_be_off_ || !conditions.has_video || !is_switched_on_) break;
      log_message_("the battery is low; switching the camera off");
      state_ = State::kSwitchingOff;
      still_time_.reset();
      is_waking_after_restart_ = false;
      last_fault_description_.clear();
      return start_switch(now, /*is_on=*/false);
    case State::kSwitchingOff:
      return;
    case State::kOff:
      if (is_switched_on_) return start_switch(now, /*is_on=*/false);
      if (now < switch_time_ + (should_be_off_ ? config_.still_interval : kMinOffDuration)) return;
      start_boot(now, should_be_off_ ? State::kTakingStill : State::kWaking);
      break;
    case State::kTakingStill:
    case State::kWaking:
      if (!should_be_off_) state_ = State::kWaking;
      if (now < boot_time_ + config_.boot_timeout + (first_frame_time_ == kNever ? 0s : 2 * kMaxSettlingTime)) break;
      record_fault(now, fault_.value_or(ReserveFault::kBootTimeout),
                   fmt::format("the camera has sent no picture within reserve.boot_timeout_s, {} s",
                               to_seconds(config_.boot_timeout)));
      state_ = State::kOn;
      break;
  }
  const bool is_repeat_due = !conditions.has_video && now >= switch_time_ + kSwitchRepeatInterval;
  if (is_switched_on_ ? is_repeat_due : now >= switch_time_ + kSwitchRetryInterval) start_switch(now, /*is_on=*/true);
}

void ReserveController::start_switch(MonotonicTime now, bool is_on) {
  running_operation_ = is_on;
  power_.power_switch->start_operation(now, is_on);
}

void ReserveController::start_boot(MonotonicTime now, State state) {
  state_ = state;
  boot_time_ = now;
  first_frame_time_ = kNever;
  switch_time_ = kDistantPast;
}

void ReserveController::record_fault(MonotonicTime now, ReserveFault fault, const std::string& description) {
  fault_ = fault;
  fault_end_time_ = now + kFaultDuration;
  if (std::exchange(last_fault_description_, description) != description)
    log_message_(fmt::format("{}; keeping the camera on for {} min", description, kFaultDuration / 1min));
}

bool ReserveController::admit_frame(MonotonicTime now, StreamKind stream, CapturedFrame& frame) {
  if (state_ == State::kOff) return false;
  if (stream == StreamKind::kSubstream) return state_ != State::kTakingStill;
  if (state_ == State::kTakingStill) return admit_still(now, frame);
  if (state_ == State::kWaking && frame.capture_time >= boot_time_) {
    log_message_(fmt::format("video has resumed {:.1f} s after switching the camera on", to_seconds(now - boot_time_)));
    state_ = State::kOn;
  }
  live_frame_time_ = frame.capture_time;
  return true;
}

bool ReserveController::admit_still(MonotonicTime now, CapturedFrame& frame) {
  first_frame_time_ = std::min(first_frame_time_, now);
  const Duration settling_time =
      is_turning_ || frame.is_date_estimated || frame.is_age_unverified ? kMaxSettlingTime : kMinSettlingTime;
  // The result of a running "on" decides whether the camera may be switched off again.
  if (!frame.frame.is_keyframe || now - first_frame_time_ < settling_time || running_operation_ || !is_switched_on_)
    return false;
  frame.is_still = true;
  still_time_ = frame.capture_time;
  state_ = State::kOff;
  return true;
}

void ReserveController::stop(MonotonicTime now) {
  if (state_ == State::kOn) return;
  const std::string error = power_.power_switch->restore_power(now);
  if (!error.empty()) log_message_("cannot switch the camera on: " + error);
}

std::optional<GapCause> ReserveController::find_pause_cause() const {
  if (state_ == State::kOn) return std::nullopt;
  return should_be_off_ ? GapCause::kReserve : GapCause::kReserveWaking;
}

ReserveStatus ReserveController::make_status(MonotonicTime now, UtcTime still_utc) const {
  ReserveStatus status{.fault = fault_};
  if (!fault_ && is_battery_unreadable_) status.fault = ReserveFault::kBatteryUnreadable;
  if (state_ == State::kOn || state_ == State::kSwitchingOff) return status;
  if (!status.fault && is_waking_after_restart_) status.fault = ReserveFault::kNodeRestarted;
  status.duration = std::max(0us, now - live_frame_time_);
  if (still_time_) status.still = {still_utc, now - *still_time_};
  return status;
}

SourcePower ReserveController::get_source_power() const {
  if (state_ == State::kOff) return SourcePower::kOff;
  return state_ == State::kOn ? SourcePower::kOn : SourcePower::kSwitching;
}

}  // namespace ridgeline
