#include "steering/pan_probe.h"

namespace ridgeline {
namespace {

// Most motors have started a recall by then, and the pose is still marked as moving.
constexpr Duration kStartDelay = 1s;
// On a slower device, a preset command that waits for an operation of the probe can expire in its lookup. The probe
// then starts only after a longer interval without a recall.
constexpr Duration kMaxFastLatency = 400ms;
constexpr Duration kSlowDeviceStartDelay = 5s;
// From the time at which an operation is due.
constexpr Duration kOperationTimeout = 2s;
// A fraction of the full speed. The driver stops the move after kMoveDuration.
constexpr double kPanSpeed = 0.05;
// From the start of the move. Some cameras update their position only at rest.
constexpr Duration kPanChangeTimeout = 2500ms;
// From the start of the move to the last attempt to recall the preset.
constexpr Duration kRecallTimeout = 10s;
constexpr Duration kRetryInterval = 500ms;

}  // namespace

void PanProbe::schedule(MonotonicTime now, const std::string& preset, Duration latency) {
  if (has_moved_) return;
  state_ = State::kScheduled;
  preset_ = preset;
  next_step_time_ = now + (latency <= kMaxFastLatency ? kStartDelay : kSlowDeviceStartDelay);
  deadline_ = next_step_time_ + kOperationTimeout;
}

void PanProbe::cancel() {
  if (!is_active()) return;
  state_ = State::kIdle;
  has_moved_ = false;
}

void PanProbe::cancel_for_preset(const std::string& preset) {
  if (preset == preset_) cancel();
}

std::optional<PtzOperation> PanProbe::take_next_operation(MonotonicTime now, double pan, bool has_pan_changed) {
  if (now >= deadline_ || (state_ == State::kScheduled && has_pan_changed)) state_ = State::kIdle;
  if (state_ == State::kMoving && has_pan_changed) next_step_time_ = now;
  if (!is_active() || now < next_step_time_) return std::nullopt;
  const MonotonicTime expiry_time = next_step_time_ + kOperationTimeout;
  if (state_ == State::kScheduled) {
    state_ = State::kMoving;
    next_step_time_ = now + kPanChangeTimeout;
    deadline_ = now + kRecallTimeout;
    // The direction is away from the nearer limit.
    return PtzOperation{
        .action = PtzAction::kMove, .vector = {pan > 0 ? -kPanSpeed : kPanSpeed}, .expiry_time = expiry_time};
  }
  if (state_ == State::kRecalling) return PtzOperation{PtzAction::kGoToPreset, {}, preset_, preset_token_, expiry_time};
  // Another client may have given the token to another preset since the first recall.
  state_ = State::kListing;
  return PtzOperation{PtzAction::kListPresets};
}

void PanProbe::add_result(MonotonicTime now, PtzAction action, const PtzResult& result) {
  const bool is_applied = result.error.empty() && !result.is_expired;
  if (state_ == State::kMoving && action == PtzAction::kMove) has_moved_ = is_applied;
  const bool is_lookup = state_ == State::kListing && action == PtzAction::kListPresets;
  const bool is_recall = state_ == State::kRecalling && action == PtzAction::kGoToPreset;
  if (!is_lookup && !is_recall) return;
  if (!is_applied) {
    state_ = State::kListing;
    next_step_time_ = now + kRetryInterval;
  } else if (is_lookup && result.preset_tokens.contains(preset_)) {
    state_ = State::kRecalling;
    preset_token_ = result.preset_tokens.at(preset_);
    next_step_time_ = now;
  } else {
    state_ = State::kIdle;
  }
}

}  // namespace ridgeline
